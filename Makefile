PYTHON ?= python3
CORES := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
# Most tests wait for servers, so there are more workers than cores.
TEST_WORKERS ?= $(shell echo $$(($(CORES) + 2)))
# At most 20 workers run tests that start processes, and eight more run the rest. See journal/quick-tests.md.
POOLS = --numprocesses $(TEST_WORKERS) --maxprocesses 28 --cluster-workers 20
FUZZ_RUNS ?= 300
# So that a simulation repeats from its seed. Real servers still draw their own: see conftest.py.
test test-all test-newest-python: export PYTHONHASHSEED ?= 0
export PATH := $(CURDIR)/.venv/bin:$(PATH)
# Tests start hundreds of processes. Without bytecode, each would compile the source.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: setup demo test test-all costs test-new-seeds test-faults test-upgrade test-known-issues test-newest-python test-floors test-sanitized test-newest-tls lint lint-chart reference transcripts fixtures phone kotlin phone-demo test-phone-sanitized test-phone-arm64 test-oldest-runtime

setup: .venv/.installed
	@scripts/install-etcd.sh .venv

.venv/.installed: pyproject.toml constraints.txt $(shell find src phone/shared -name "*.[ch]")
	test -d .venv || $(PYTHON) -m venv .venv
	.venv/bin/pip install --quiet --constraint constraints.txt --editable '.[dev]'
	touch $@

demo: setup
	.venv/bin/layerfold demo

# The promises on real processes, the simulations of races and the close, and every cheap test.
test: setup $(if $(wildcard build/phone),phone)
	.venv/bin/pytest -q $(POOLS) --quick

test-all: setup $(if $(wildcard build/phone),phone)
	.venv/bin/pytest -q $(POOLS) --record-costs build/costs.tsv

# After `make test-all`: its measurements choose the tests of `make test`, and order every run.
costs:
	cp build/costs.tsv tests/costs.tsv

# CI always draws the same cases. A failure here is a bug, and `make test-new-seeds SEED=N` repeats it.
test-new-seeds test-faults: SEED := $(or $(SEED),$(shell date +%s))
test-new-seeds: setup
	LAYERFOLD_SEED=$(SEED) PYTHONHASHSEED=$(SEED) .venv/bin/pytest -q --hypothesis-seed $(SEED) \
		--numprocesses $(TEST_WORKERS) --dist worksteal tests/simulation \
		$$(grep -rlE 'from (hypothesis|tests.simulation.world|tests.kit.seeds)' tests --include 'test_*.py' --exclude-dir simulation)

# Real servers under faults, for longer than CI has. `OLD_RELEASE=FOLDER` adds upgrades from that built checkout.
test-faults: JOBS ?= $(shell echo $$((($(TEST_WORKERS) + 1) / 4)))
test-faults: setup
	status=0; for kind in '' --private --masked '--masked --private' '--masked --models 2' '--models 7' --upgrade; do \
		.venv/bin/layerfold chaos $$kind --seed $(SEED) --seeds 12 --jobs $(JOBS) || status=1; done; \
	$(if $(OLD_RELEASE),$(MAKE) test-upgrade || status=1;) \
	LAYERFOLD_COMMIT_SEEDS=40 .venv/bin/pytest -q -n $(TEST_WORKERS) tests/simulation/test_capacity.py || status=1; \
	.venv/bin/python -m tests.audit.run --seeds $(SEED) $$(($(SEED) + 1)) --jobs $(JOBS) \
		$(if $(OLD_RELEASE),--old-release $(OLD_RELEASE)) && exit $$status

# From the built checkout of the previous release in `OLD_RELEASE`: forward, back, forward and finish.
test-upgrade: setup
	status=0; for kind in --masked '--masked --private' '--private --models 4'; do \
		.venv/bin/python -m tests.upgrade_drill $(OLD_RELEASE) $$kind --seed $(SEED) --seconds 120 || status=1; \
	done; exit $$status

# Every open bug, as an expected failure. `ONLY=word` chooses by name.
test-known-issues: setup
	.venv/bin/pytest -q -rsX --numprocesses auto --maxprocesses 4 -k '$(ONLY)' \
		tests/known_issues/test_*.py tests/known_issues/run_*.py

# These need no PyTorch, and reach the C, the event loop, TLS, the processes and the stored data.
test-newest-python: setup
	scripts/test-newest-python.sh --numprocesses $(TEST_WORKERS) --maxprocesses 8 --cluster-workers 8 \
		tests/aggregator tests/holder tests/support \
		$(patsubst %,tests/test_%.py,promises config stored_clusters) \
		$(patsubst %,tests/trust/test_%.py,access certs check_tls keys receipts renewal seal tls tokens) \
		$(patsubst %,tests/storage/test_%.py,wire_secrecy blobs calls coding connections disk etcd grpc ledger node) \
		$(patsubst %,tests/simulation/test_%.py,masked races rulings)

# Between them these use every dependency.
test-floors: setup
	scripts/test-floors.sh tests/trust/test_tokens.py tests/trust/test_tls.py tests/trust/test_certs.py \
		tests/client/test_client.py tests/aggregator/test_operating.py tests/operator/test_commands.py \
		tests/learning/test_codes.py tests/models/test_sources.py tests/support/test_first_decoding.py

test-sanitized: setup
	LAYERFOLD_FUZZ_RUNS=$(FUZZ_RUNS) scripts/test-sanitized.sh tests/fuzz tests/support/test_wire.py \
		tests/support/test_records.py tests/support/test_hostile_peers.py tests/aggregator/test_door.py \
		tests/aggregator/test_lobby.py tests/aggregator/test_batches.py

test-newest-tls: setup
	scripts/test-newest-tls.sh tests/support tests/trust/test_tls.py tests/trust/test_tls_choices.py

# After a change to a setting, a command or their words.
reference:
	.venv/bin/python scripts/reference.py

# After a change to what phones do. Both clients must replay these.
transcripts:
	.venv/bin/python -m tests.transcripts

# After a change to what is stored. It replaces this release's archives, so raise a released number first.
fixtures: RELEASE = $(shell sed -n 's/^version = "\(.*\)"/\1/p' pyproject.toml)
fixtures: setup phone
	rm -f tests/fixtures/cluster-$(RELEASE)-*.tar.xz tests/fixtures/models-$(RELEASE).tar.xz tests/fixtures/sites-$(RELEASE).tar.xz
	.venv/bin/python -m tests.fixtures.store_cluster $(RELEASE)
	.venv/bin/python -m tests.fixtures.store_models $(RELEASE)
	.venv/bin/python -m tests.fixtures.store_sites $(RELEASE)
	.venv/bin/python -m tests.fixtures.fields

# The tests of the phone library skip until this has been made once.
phone:
	scripts/build-phone.sh phone

# The test of the manual's Kotlin skips until this has been made once.
kotlin:
	test -x .tools/kotlin/bin/kotlinc || micromamba create -y -q -p "$(CURDIR)/.tools/kotlin" -c conda-forge --no-deps kotlin=2.3.20

phone-demo: setup phone
	.venv/bin/python examples/distilgpt2/native_phones.py

test-phone-sanitized: setup
	scripts/build-phone.sh phone-sanitized -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++ -DLAYERFOLD_SANITIZE=ON
	LAYERFOLD_PHONE_BUILD=phone-sanitized LAYERFOLD_FUZZ_RUNS=$(FUZZ_RUNS) .venv/bin/pytest -q --numprocesses auto \
		--maxprocesses 12 --dist worksteal tests/phone --ignore tests/phone/test_kit.py --ignore tests/phone/test_cluster.py \
		tests/transcripts/test_native.py -k 'not java and not any_point'

test-phone-arm64: setup
	scripts/test-phone-arm64.sh

test-oldest-runtime: setup
	scripts/test-oldest-runtime.sh

lint: setup
	.venv/bin/ruff check .
	.venv/bin/ruff format --check .
	.venv/bin/mypy

# The chart's tests skip until this has been made once.
lint-chart:
	scripts/install-kubernetes.sh
	.tools/kubernetes/bin/helm lint deploy/helm/layerfold
