"""`layerfold install`, on stand-in hosts."""

import itertools
import re
import tomllib

import numpy as np
import pytest
from safetensors.numpy import save_file

from layerfold.errors import LayerfoldError
from layerfold.operator import deployment, installing, rolling
from layerfold.trust.hosts import Hosts
from tests.kit import hosts

BEGIN = """
. .venv/bin/activate
export LAYERFOLD_CONFIG=certs/operator/operator.toml
step() { : > "$HOSTS/calls"; "${@:2}" > $1.said 2>&1 || echo FAILED >> $1.said; cp "$HOSTS/calls" $1.calls; }
layerfold certs certs --storage one --aggregator one,two,gone
layerfold certs certs --forget gone
"""


def outcome(clone, step):
    """What it printed, and its changes on the hosts."""
    calls = (clone / f"{step}.calls").read_text()
    changes = re.findall(r"(?m)^(\w+) (?:systemctl )?(apt-get install|pip|stop \S+|enable)", calls)
    return (clone / f"{step}.said").read_text(), changes


def test_a_failed_install_can_be_run_again_and_a_host_gets_only_its_own_keys(tmp_path):
    clone = hosts.clone(tmp_path)
    script = """
    mv "$HOSTS"/two/{enter,down}
    step unreachable layerfold install certs
    mv "$HOSTS"/two/{down,enter}
    touch "$HOSTS/two/apt-fails"
    step full layerfold install certs
    rm "$HOSTS/two/apt-fails"
    mv certs/hosts/two/seal.key vault.key && ln -s ../../../vault.key certs/hosts/two/seal.key
    ln -s /only/on/the/host certs/hosts/two/public.crt
    step again layerfold install certs
    echo 'misspelt = 1' >> certs/hosts/two/aggregator.toml
    step misspelt layerfold install certs TWO. --restart --wait 0
    """
    hosts.run(tmp_path, ["one", "two"], BEGIN + script)

    said, changes = outcome(clone, "unreachable")
    assert "nothing was changed" in said and "two port 22" in said and not changes
    said, changes = outcome(clone, "full")
    assert "one: installed" in said and re.search("two: .*No space left", said) and "FAILED" in said
    said, changes = outcome(clone, "again")
    assert "Every server answers" in said and ("two", "pip") in changes and ("one", "pip") not in changes
    said, changes = outcome(clone, "misspelt")
    assert "journalctl -u layerfold-aggregator" in said and "FAILED" in said
    assert {host for host, _ in changes} == {"two"}

    there, here = tmp_path / "hosts/two/etc/layerfold", clone / "certs/hosts/two"
    assert {path.name for path in there.iterdir()} == {
        "aggregator.toml.old",
        *(p.name for p in here.iterdir()),
    }
    assert "misspelt" not in (there / "aggregator.toml.old").read_text()
    assert (there / "seal.key").read_bytes() == (clone / "vault.key").read_bytes()
    assert str((there / "public.crt").readlink()) == "/only/on/the/host"
    assert not any(path.stat().st_mode & 0o077 for path in (there, *there.glob("*.key")))
    source = tmp_path / "hosts/two/source"
    assert not [*source.rglob("*.key"), *source.rglob("*.so"), *(tmp_path / "hosts/opt").glob("tmp.*")]
    for module in tomllib.loads((source / "pyproject.toml").read_text())["tool"]["setuptools"]["ext-modules"]:
        assert all((source / name).exists() for name in module["sources"] + module.get("depends", []))


def test_a_program_changes_only_under_stopped_servers_and_release_0_6_0_only_on_all_at_once(tmp_path):
    clone = hosts.clone(tmp_path)
    script = """
    sed -i.kept 's/^version = .*/version = "0.6.0"/' pyproject.toml
    layerfold install certs
    echo >> src/layerfold/errors.py
    step patched layerfold install certs
    (cd "$HOSTS/two/opt/layerfold" && cp -r "programs/$(basename "$(dirname "$(readlink bin)")")/bin" real)
    (cd "$HOSTS/two/opt/layerfold" && rm bin && mv real bin && touch pyvenv.cfg)  # As 0.6.0 left it.
    mv pyproject.toml.kept pyproject.toml
    step newer layerfold install certs
    step half layerfold install certs two --restart
    step upgrade layerfold install certs --restart
    """
    hosts.run(tmp_path, ["one", "two"], BEGIN + script)

    said, changes = outcome(clone, "patched")
    assert said.count("stays as it is") == 2 and not [change for _, change in changes if "stop" in change]
    for step in "newer", "half":
        said, changes = outcome(clone, step)
        assert "stops every server first" in said and "one runs layerfold 0.6.0" in said and not changes
    said, changes = outcome(clone, "upgrade")
    order = [change for _, change in changes if change != "apt-get install"]
    assert order[:5] == ["pip"] * 2 + ["stop layerfold-aggregator"] * 2 + ["stop layerfold-storage"]
    assert "Every server answers" in said and "stays as it is" not in said
    assert {path.name for path in (tmp_path / "hosts/two/opt/layerfold").iterdir()} == {"bin", "programs"}
    assert len([*(tmp_path / "hosts/one/opt/layerfold/programs").iterdir()]) == 2


def test_an_upgrade_takes_one_host_at_a_time_and_can_be_undone_until_it_is_finished(tmp_path):
    clone = hosts.clone(tmp_path)
    save_file({f"blocks.{n}.weight": np.ones((8, 9), "f4") for n in range(2)}, clone / "model.safetensors")
    script = f"""
    layerfold certs certs --storage two,three
    layerfold install certs
    layerfold init model.safetensors --set privacy=off --yes
    mkdir ../next && cp -r deploy phone scripts src pyproject.toml README.md ../next
    sed -i 's/^version = .*/version = "99.0.0"/' ../next/pyproject.toml
    next() {{ PYTHONPATH={hosts.ROOT} python -m tests.kit.next_release "$@"; }}
    step old-command layerfold install certs --restart --source ../next
    ssh three 'systemctl stop layerfold-storage'
    step one-is-down next install certs one --restart --source ../next --wait 0
    step forward next install certs --restart --source ../next
    step back layerfold install certs two --restart
    step too-soon next upgrade finish --yes
    next install certs two --restart --source ../next
    next upgrade finish --yes
    step too-late layerfold install certs --restart
    step all-too-late layerfold install certs --all-at-once
    """
    hosts.run(tmp_path, ["one", "two", "three"], BEGIN + script)

    said, changes = outcome(clone, "old-command")
    assert "use its command" in said and not changes
    said, changes = outcome(clone, "one-is-down")
    assert "stopping one would stop the rounds, since these are not ready: three." in said
    assert {change for _, change in changes} == {"apt-get install", "pip"}
    said, changes = outcome(clone, "forward")
    assert "Every server answers" in said
    assert sorted(changes[:4]) == [(h, c) for h in ("three", "two") for c in ("apt-get install", "pip")]
    turns = [host for host, _ in itertools.groupby(host for host, _ in changes[4:])]
    assert turns == ["three", "one", "two"]
    said, changes = outcome(clone, "back")
    assert "Every server answers" in said and ("two", "pip") not in changes
    assert "not upgraded: node two, aggregator two" in outcome(clone, "too-soon")[0]
    for step in "too-late", "all-too-late":
        said, changes = outcome(clone, step)
        assert "An upgrade has been finished" in said and not changes


@pytest.mark.parametrize(
    ("role", "count", "ready", "is_safe"),
    [
        ("storage", 3, "012", True),
        ("storage", 3, "12", True),
        ("storage", 3, "01", False),
        ("ledger", 4, "012", False),
        ("storage", 5, "0123", True),
        ("storage", 6, "0123", False),
        ("storage", 2, "01", True),
        ("storage", 2, "0", False),
        ("aggregator", 1, "0", True),
        ("aggregator", 3, "0", False),
        ("aggregator", 3, "02", True),
        ("aggregator", 3, "", True),
    ],
)
def test_a_server_stops_only_if_its_own_kind_can_spare_it(role, count, ready, is_safe):
    fellows = [rolling.Server(str(number), role) for number in range(count)]
    others = [rolling.Server(name, "storage" if role == "ledger" else "ledger") for name in "abcde"]
    well = [one for one in fellows if one.name in ready] + others
    assert (rolling.why_not_stop(fellows[0], fellows + others, rolling.Look(well)) is None) == is_safe


NODES = [rolling.Server(name, "storage") for name in "012"]
AGGREGATOR = rolling.Server("a", "aggregator")


@pytest.mark.parametrize(
    ("ready", "stopped", "is_safe"),
    [
        ("1a", "0", True),
        ("", "", True),
        ("1", "", True),
        ("1a", "", False),
        ("1a", "2", False),
        ("0", "12", False),
    ],
)
def test_a_node_that_is_not_ready_stops_at_once_only_if_it_gives_the_rounds_nothing(ready, stopped, is_safe):
    everyone = [*NODES, AGGREGATOR]
    look = rolling.Look(*([one for one in everyone if one.name in names] for names in (ready, stopped)))
    assert (rolling.why_not_stop(NODES[0], everyone, look) is None) == is_safe


@pytest.mark.parametrize("is_crashing", [True, False])
@pytest.mark.parametrize("order", list(itertools.permutations(NODES)))
async def test_any_mix_of_broken_and_sound_nodes_is_mended_without_losing_a_majority(order, is_crashing):
    """The broken ones have the wrong release, as a cut upgrade or a bad one leaves them."""
    for count in range(4):
        broken, left = set(NODES[:count]), {one: [one] for one in order}

        async def look(broken=broken):
            sound = [*(one for one in NODES if one not in broken), AGGREGATOR]
            return rolling.Look(sound if len(broken) < 2 else [], broken if is_crashing else ())

        async def replace(node, broken=broken):
            assert len(broken) >= 2 or broken <= {node}
            broken.discard(node)

        while left:
            del left[await rolling.restart_one(left, [*NODES, AGGREGATOR], look, replace, 0)]
        assert not (broken or left)


def test_a_rolling_restart_mends_a_broken_cluster_and_breaks_no_sound_one(tmp_path):
    clone = hosts.clone(tmp_path)
    save_file({f"blocks.{n}.weight": np.ones((8, 9), "f4") for n in range(2)}, clone / "model.safetensors")
    script = f"""
    layerfold certs certs --storage two,three
    layerfold install certs
    layerfold init model.safetensors --set privacy=off --yes
    mkdir ../next && cp -r deploy phone scripts src pyproject.toml README.md ../next
    sed -i 's/^version = .*/version = "99.0.0"/' ../next/pyproject.toml
    next() {{ PYTHONPATH={hosts.ROOT} python -m tests.kit.next_release "$@"; }}
    lose_two() {{ for host in two three; do ssh $host 'systemctl stop layerfold-storage'; done; }}
    lose_two
    step forward next install certs --restart --source ../next
    lose_two
    step back layerfold install certs --all-at-once
    layerfold certs certs --new-authority
    step one-first layerfold install certs one --restart
    step new-authority layerfold install certs --restart
    echo 'ssh three "systemctl stop layerfold-storage"' > "$HOSTS/one/while-draining"
    step one-dies layerfold install certs one --restart --wait 5
    """
    hosts.run(tmp_path, ["one", "two", "three"], BEGIN + script)

    for step in "forward", "back", "new-authority":
        assert "Every server answers" in outcome(clone, step)[0], step
    said, changes = outcome(clone, "one-first")
    assert "has a new authority" in said and not changes
    said, changes = outcome(clone, "one-dies")
    assert "these are not ready: three." in said and ("one", "stop layerfold-storage") not in changes
    assert (clone / "one-dies.calls").read_text().endswith("one systemctl start layerfold-aggregator\n")


@pytest.mark.parametrize(
    ("folder", "source", "names", "cause"),
    [
        ("certs/hosts", hosts.ROOT, [], "lists no hosts"),
        ("certs", hosts.ROOT / "docs", [], "not a checkout"),
        ("certs", hosts.ROOT, ["holder"], "not among the cluster's hosts"),
        ("certs", hosts.ROOT, [""], "is not HOST"),
        ("certs", hosts.ROOT, ["-oProxyCommand=x"], "neither a host's name"),
    ],
)
async def test_a_mistake_is_named_before_any_host_is_called(
    tmp_path, monkeypatch, folder, source, names, cause
):
    listed = Hosts().changed(storage=["one"], aggregators=["two"], holders=["holder"])
    deployment.write(tmp_path / "certs", listed)
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(LayerfoldError, match=cause):
        await installing.install(tmp_path / folder, source, names, "in_turn", 0, print)
