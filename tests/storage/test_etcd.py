"""What a node assumes of etcd: its version, its environment and its space."""

import asyncio
import os
import subprocess
from pathlib import Path
from unittest.mock import AsyncMock, create_autospec

import pytest

from layerfold.aggregator.reports import server_warnings
from layerfold.errors import LayerfoldError
from layerfold.protocol.operator import NodeHealth
from layerfold.storage import connect
from layerfold.storage.interfaces import Transaction
from layerfold.storage.node.etcd import certificates, child, database, wal
from layerfold.storage.node.etcd.admin import EtcdAdmin
from layerfold.storage.node.etcd.hands import Hands
from layerfold.storage.settings import StorageSettings
from layerfold.support import files, tls
from layerfold.trust.authority import Authority
from tests.kit.node_faults import fill, one_node_in_this_process, value_at
from tests.storage.rig import Rig, until

needs_etcd = pytest.mark.skipif(not child.find_etcd(), reason="needs etcd")


@pytest.fixture
def fake_etcd(tmp_path, monkeypatch):
    def install(script):
        (tmp_path / "etcd").write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / "etcd").chmod(0o755)
        monkeypatch.setenv("PATH", str(tmp_path))
        child.installed.cache_clear()

    yield install
    child.installed.cache_clear()


def settings_in(folder, **more):
    return StorageSettings(name="a", data_dir=str(folder), nodes={"a": "http://127.0.0.1:7400"}, **more)


def test_an_etcd_that_can_corrupt_data_is_refused(fake_etcd, tmp_path):
    for version in ("3.5.28", "3.5.36"):
        fake_etcd(f"echo etcd Version: {version}")
        child.require_safe_etcd(settings_in(tmp_path))
    for version in ("3.6.11", "3.10.1"):
        fake_etcd(f"echo etcd Version: {version}")
        with pytest.raises(LayerfoldError, match="untested_etcd = true"):
            child.require_safe_etcd(settings_in(tmp_path))
        child.require_safe_etcd(settings_in(tmp_path, untested_etcd=True))
    for version in ("3.3.27", "3.4.21", "3.4.22", "3.4.40", "3.5.0", "3.5.6", "3.5.27", "3.6.0", "3.6.10"):
        fake_etcd(f"echo etcd Version: {version}")
        with pytest.raises(LayerfoldError, match=f"etcd {version}, which can corrupt"):
            child.require_safe_etcd(settings_in(tmp_path, untested_etcd=True))


def test_etcd_gets_its_variable_on_arm64(fake_etcd, monkeypatch, tmp_path):
    fake_etcd('[ "$ETCD_UNSUPPORTED_ARCH" = arm64 ] && echo etcd Version: 3.5.30 || echo unsupported >&2')
    monkeypatch.setattr("platform.machine", lambda: "x86_64")
    with pytest.raises(LayerfoldError, match="does not say its version: unsupported"):
        child.require_safe_etcd(settings_in(tmp_path))
    monkeypatch.setattr("platform.machine", lambda: "aarch64")
    child.require_safe_etcd(settings_in(tmp_path))


@pytest.mark.parametrize(("version", "prefix"), [("3.5.30", "experimental-"), ("3.6.16", ""), ("3.7.5", "")])
def test_each_line_gets_its_own_flags(fake_etcd, tmp_path, monkeypatch, version, prefix):
    fake_etcd(f"echo etcd Version: {version}")
    monkeypatch.setattr(child, "listen_urls", lambda _: ["", ""])
    flags = child.command(settings_in(tmp_path), tmp_path, {}, None, tls.Identity("cert", "key", "ca"))
    special = [flag for flag in flags[1:] if "=true" in flag and ("experimental" in flag or "san" in flag)]
    assert special == [f"--{prefix}peer-skip-client-san-verification=true"]


def test_a_ledger_of_3_4_skips_no_line(fake_etcd, tmp_path):
    archive = Path(__file__).parents[1] / "fixtures/cluster-format-4-etcd.tar.xz"
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    settings = settings_in(tmp_path / "cluster/ledger-0/data", untested_etcd=True)
    fake_etcd("echo etcd Version: 3.5.30")
    child.require_safe_etcd(settings)
    fake_etcd("echo etcd Version: 3.6.16")
    with pytest.raises(LayerfoldError, match=r"of etcd 3\.4\. First run every node on 3\.5"):
        child.require_safe_etcd(settings)


@needs_etcd
async def test_an_older_line_is_refused_before_it_touches_the_ledger(tmp_path, fake_etcd):
    async with Rig(tmp_path, 1) as rig:
        (node,) = rig.nodes
        assert (await rig.blobs.health())[0].etcd_version == str(child.installed())
        await until(lambda: database.cluster_version(node.data / "etcd/member/snap/db") > "3.4.0")
        node.kill()
        fake_etcd("echo etcd Version: 3.4.23")
        node.start()
        assert node.process.wait(60) == 1
        assert "3.4.23, which cannot open this node's ledger" in node.log.read_text()


@pytest.mark.parametrize(("version", "is_named"), [("3.5.16", True), ("3.5.28", False)])
def test_status_names_an_earlier_releases_node_whose_etcd_has_known_bugs(version, is_named):
    warnings = server_warnings.warnings([], [], [NodeHealth("s0", "", True, "ready", etcd_version=version)])
    assert any(f"etcd {version}, on s0, has known bugs" in one for one in warnings) == is_named


def test_a_removed_member_may_end_in_either_way():
    words = '{"level":"fatal","msg":"listener failed","error":"server is stopping"}'
    assert child.blame(1, words) == child.blame(0, "") == "folder"


def test_certificates_are_guarded_in_a_python_without_memfd(tmp_path, monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    identity = Authority.open_or_create(tmp_path).issue("node", [])
    with certificates.copies_of(certificates.follow(identity).current()) as copies:
        assert Path(copies.identity.key).read_bytes() == Path(identity.key).read_bytes()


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
async def test_half_of_a_file_stops_no_member(tmp_path, monkeypatch, file):
    theirs = Authority.open_or_create(tmp_path / "tls").issue("node", ["127.0.0.1"], folder=tmp_path / "node")
    ours = Authority.open_or_create(tmp_path / "tls").issue("caller", ["127.0.0.1"])
    looks = create_autospec(certificates.Copies.fill, side_effect=certificates.Copies.fill)
    monkeypatch.setattr(certificates.Copies, "fill", looks)
    monkeypatch.setattr(Hands, "log_stop", stops := AsyncMock())
    async with Rig(tmp_path, 1, theirs) as rig, one_node_in_this_process(rig, rig.nodes[0]):
        await rig.ready()
        (node,), path = rig.nodes, Path(getattr(theirs, file))
        path.write_bytes(path.read_bytes()[:100])
        looks.reset_mock()
        await until(lambda: looks.call_count > 3)
        async with connect([node.url], ours) as cluster:
            await until(lambda: cluster.ledger.read("x"), 20)
        assert not stops.called


async def test_the_folder_is_synced_once_etcd_has_renamed_a_database_into_it(tmp_path, monkeypatch):
    synced, sync = set(), files.sync_directory

    def noting(path):
        if path.name == "snap":
            synced.add((path / "db").stat().st_ino)
        sync(path)

    monkeypatch.setattr(files, "sync_directory", noting)
    async with Rig(tmp_path, 1) as rig, one_node_in_this_process(rig, node := rig.nodes[0]):
        await rig.ready()
        admin = EtcdAdmin(rig.peers, (await node.info()).ledger_url)
        await admin.shrink((await until(admin.status)).header.revision)
        await until(lambda: (node.data / "etcd/member/snap/db").stat().st_ino in synced)


async def test_a_member_whose_new_database_lost_its_name_in_a_power_cut_is_replaced(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        (node := rig.nodes[2]).kill()
        old = (path := node.data / "etcd/member/snap/db").read_bytes()
        await rig.start(node)

        async def write():
            while not wal.last_snapshot(node.data / "etcd"):
                await rig.set({}, ["nothing"])

        await rig.set({"x": b"1"})
        await asyncio.gather(*(write() for _ in range(50)))
        for one in rig.nodes:
            one.kill()
        path.write_bytes(old)
        await rig.start(*rig.nodes)
        assert await value_at(node, "x") == b"1"
