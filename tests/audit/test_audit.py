"""One short run from the outside, and proof that its checker can fail. PROMISES.md has the long runs."""

import contextlib
import json
import os
import shutil
import sys
from pathlib import Path

import numpy as np
import pytest

from tests.audit import formats
from tests.audit.checker import Report, check
from tests.audit.cluster import why_no_partitions
from tests.audit.corruptions import CORRUPTIONS
from tests.audit.record import load
from tests.audit.run import keep_failure, run, run_within


class Noticed(Exception):
    pass


class Expecting(Report):
    """Ends the check at the first violation with this name."""

    def __init__(self, name):
        super().__init__()
        self.name = name

    def require(self, holds, name, *evidence):
        if not holds and name == self.name:
            raise Noticed
        return holds


def test_the_audits_arithmetic_gives_the_protocols_test_vectors():
    page = json.loads((Path(__file__).parents[2] / "docs/vectors.json").read_text())
    vectors, packed = page["arithmetic"], page["packed"]
    for kind, shape in (("int4", (-1, 18)), ("int6", (-1, 52)), ("factored", -1)):
        rows = np.frombuffer(bytes.fromhex(packed[kind]["data"]), "u1").reshape(shape)
        assert formats.unpack_rows(rows, packed[kind]["shape"]).ravel().tolist() == packed[kind]["values"]
    noise = np.random.default_rng(0).normal(size=1000).astype("f4")
    assert abs(formats.unpack_rows(formats.pack_int4(noise), [1000]) - noise).max() < abs(noise).max() / 14
    total = np.zeros(3, np.int64)
    for update in vectors["updates"]:
        body = len(update["header"]).to_bytes(8, "little") + update["header"].encode()
        body += bytes.fromhex(update["data"])
        tensors, metadata = formats.unpack(body)
        values = formats.widen(tensors["w"], metadata.get("scale.0"))
        norm = formats.norm([values])
        _, multiplier, shift = formats.scaling(norm, 3, update["weight"], vectors["clip"])
        mine = {"digest": formats.file_hash(body), "norm": norm, "multiplier": multiplier, "shift": shift}
        assert update | mine == update
        total += formats.term(values, multiplier, shift)
    assert total.tolist() == vectors["total"]
    assert formats.file_hash(total.tobytes()) == vectors["total_hash"]


def test_a_run_that_never_ends_is_ended():
    assert run_within(["sh", "-c", "exit 3"], 600) == 3
    assert run_within(["sleep", "600"], 0.1).startswith("no end")


def test_a_failed_run_is_kept_with_every_violation(tmp_path):
    (tmp_path / "run/record").mkdir(parents=True)
    report = Report()
    for number in range(10):
        report.require(False, "progress", f"stall {number}")
    kept = keep_failure(tmp_path / "run", report, tmp_path / "failed")
    assert (kept / "record").is_dir() and kept.parent == tmp_path / "failed"
    assert (kept / "violations.txt").read_text().count("stall") == 10


@pytest.fixture
def no_partitions():
    if not shutil.which("etcd", path=f"{Path(sys.executable).parent}:{os.environ['PATH']}"):
        pytest.skip("needs etcd")
    if sys.platform != "linux":
        pytest.skip("needs more loopback addresses than 127.0.0.1")
    return why_no_partitions()


def test_a_step_is_near_the_true_mean_of_packed_updates(tmp_path, no_partitions):
    report = run(tmp_path, "precision", seed=0, seconds=0, namespaces=not no_partitions)
    assert report.violations == [], f"the record and logs are in {tmp_path}"
    assert report.seen["corruptions noticed"]


def test_the_promises_hold_under_faults_and_a_corrupted_record_fails(tmp_path, subtests, no_partitions):
    report = run(tmp_path, "tiny", seed=0, seconds=0, namespaces=not no_partitions)
    assert report.violations == [], f"the record and logs are in {tmp_path}"
    exercised = ["counted xxh3", "counted blake3", "counted float32", "counted uint16", "counted int8"]
    exercised += ["refused stale", "refused conflict", "refused no_longer_known", "sent after the seal"]
    exercised += ["layers carried with contributions", "clipped layers", "fault restart_all"]
    exercised += [
        "resumed",
        "bundles",
        "bundle ranges",
        "counted uint8",
        "counted with factors",
        "packed weights",
        "replays",
        "sealed blobs",
    ]
    exercised += ["ended rounds", "revert rounds", "releases", "keys replaced", "proofs", "points of curves"]
    exercised += ["private totals", "plain digests on disks", "figures of whole words"]
    assert [name for name in exercised if not report.seen[name]] == []

    with subtests.test("partitions"):
        if no_partitions:
            pytest.skip(no_partitions)
        assert report.seen["fault cut_minority"] and report.seen["fault cut_aggregator"]

    events, data = load(tmp_path / "record")
    bodies = {event["body"]: data[event["body"]] for event in events if event["op"] == "scored"}
    for expected, corrupt in CORRUPTIONS:
        changed = load(tmp_path / "record")
        changed[1].update(bodies)
        corrupt(*changed)
        with contextlib.suppress(Noticed):
            check(*changed, Expecting(expected))
            pytest.fail(f"{expected} did not notice {corrupt.__name__}")
