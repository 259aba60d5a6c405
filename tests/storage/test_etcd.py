"""What a node assumes of etcd: its version, its environment and its space."""

import asyncio
import os
from pathlib import Path

import pytest

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.storage import connect
from layerfold.storage.interfaces import Transaction
from layerfold.storage.node.etcd import child
from layerfold.support import tls
from layerfold.trust.authority import Authority
from tests.storage.rig import Rig, until

needs_etcd = pytest.mark.skipif(not child.find_etcd(), reason="needs etcd")


@pytest.fixture
def fake_etcd(tmp_path, monkeypatch):
    def install(script):
        (tmp_path / "etcd").write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / "etcd").chmod(0o755)
        monkeypatch.setenv("PATH", str(tmp_path))

    return install


def test_an_etcd_that_can_corrupt_data_is_refused(fake_etcd):
    for version in ("3.4.22", "3.5.6", "3.5.21"):
        fake_etcd(f"echo etcd Version: {version}")
        child.require_safe_etcd()
    for version in ("3.6.0", "3.10.1"):
        fake_etcd(f"echo etcd Version: {version}")
        with pytest.raises(LayerfoldError, match="untested_etcd = true"):
            child.require_safe_etcd()
        child.require_safe_etcd(allows_untested=True)
    for version in ("3.3.27", "3.4.9", "3.4.21", "3.5.0", "3.5.2", "3.5.5"):
        fake_etcd(f"echo etcd Version: {version}")
        with pytest.raises(LayerfoldError, match=f"etcd {version}, which can corrupt"):
            child.require_safe_etcd(allows_untested=True)


def test_etcd_gets_its_variable_on_arm64(fake_etcd, monkeypatch):
    fake_etcd('[ "$ETCD_UNSUPPORTED_ARCH" = arm64 ] && echo etcd Version: 3.4.23 || echo unsupported >&2')
    monkeypatch.setattr("platform.machine", lambda: "x86_64")
    with pytest.raises(LayerfoldError, match="does not say its version: unsupported"):
        child.require_safe_etcd()
    monkeypatch.setattr("platform.machine", lambda: "aarch64")
    child.require_safe_etcd()


async def fill(rig, key_of):
    with pytest.raises(Unavailable, match="space exceeded"):
        for number in range(1000):
            transaction = Transaction("fill", {}, {key_of(number): os.urandom(1 << 20)})
            try:
                await rig.ledger.write(transaction)
            except Unavailable as error:
                if "space exceeded" in str(error):
                    raise


@needs_etcd
async def test_a_full_ledger_is_not_ready_and_recovers_by_itself_once_there_is_garbage(tmp_path):
    async with Rig(tmp_path, 3, etcd_quota_mb=16) as rig:
        await fill(rig, lambda number: f"big/{number}")
        for node in rig.nodes:
            await node.says("the ledger is full")
            assert not await node.is_ready()
        # Deletes are allowed under the alarm. A restart of every node must get past it too.
        await rig.set({}, [f"big/{number}" for number in range(1, 100)])
        for node in rig.nodes:
            node.kill()
        await rig.start(*rig.nodes)
        await until(lambda: rig.ledger.write(Transaction("test", {}, {"after": b"1"})))
        assert len(await rig.get("big/0")) == 1 << 20


@needs_etcd
async def test_the_quota_of_a_full_ledger_is_raised_one_node_at_a_time(tmp_path):
    async with Rig(tmp_path, 3, etcd_quota_mb=16) as rig:
        await fill(rig, lambda number: f"big/{number}")
        for node in rig.nodes:
            await node.says("the ledger is full")
        rig.settings["etcd_quota_mb"] = 256
        for node in rig.nodes:
            node.kill()
            await rig.start(node)
        await rig.set({"after": b"1"})


@needs_etcd
@pytest.mark.parametrize("file", ["cert", "key", "ca"])
async def test_half_of_a_file_stops_no_member(tmp_path, file):
    theirs = Authority.open_or_create(tmp_path / "tls").issue("node", ["127.0.0.1"], folder=tmp_path / "node")
    ours = Authority.open_or_create(tmp_path / "tls").issue("caller", ["127.0.0.1"])
    async with Rig(tmp_path, 1, theirs) as rig:
        (node,), path = rig.nodes, Path(getattr(theirs, file))
        path.write_bytes(path.read_bytes()[:100])
        await asyncio.sleep(3 * tls.LOOK_EVERY_S)
        async with connect([node.url], ours) as cluster:
            await until(lambda: cluster.ledger.read("x"), 20)
        assert "etcd_stopped" not in node.log.read_text()
