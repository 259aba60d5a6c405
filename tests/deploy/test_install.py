"""`layerfold install`, on stand-in hosts."""

import re
import tomllib

import pytest

from layerfold.errors import LayerfoldError
from layerfold.operator import deployment, installing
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


def test_a_program_changes_only_under_stopped_servers_and_a_release_only_on_all_at_once(tmp_path):
    clone = hosts.clone(tmp_path)
    script = """
    layerfold install certs
    echo >> src/layerfold/errors.py
    step patched layerfold install certs
    sed -i 's/^version = .*/version = "99.0"/' pyproject.toml
    step newer layerfold install certs
    step half layerfold install certs two --restart
    step upgrade layerfold install certs --restart
    """
    hosts.run(tmp_path, ["one", "two"], BEGIN + script)

    said, changes = outcome(clone, "patched")
    assert said.count("stays as it is") == 2 and {change for _, change in changes} == {"enable"}
    for step in "newer", "half":
        said, changes = outcome(clone, step)
        assert "this is layerfold 99.0, and" in said and "one runs layerfold 0." in said and not changes
    said, changes = outcome(clone, "upgrade")
    order = [change for _, change in changes]
    assert order[:3] == ["stop layerfold-aggregator"] * 2 + ["stop layerfold-storage"]
    assert order.count("pip") == 2 and "Every server answers" in said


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
        await installing.install(tmp_path / folder, source, names, True, 0, print)
