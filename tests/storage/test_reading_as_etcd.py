"""A node's readers of etcd's files agree with a real etcd that starts on those files after a crash."""

import asyncio
import contextlib
import re
import shutil
from types import SimpleNamespace

import pytest

from layerfold.local.ports import Ports
from layerfold.storage.client.peers import Peers, Rejected
from layerfold.storage.messages import Position
from layerfold.storage.node.etcd import child, folder, roll, wal
from layerfold.storage.node.etcd.admin import EtcdAdmin
from layerfold.storage.settings import StorageSettings
from tests.storage.rig import until

pytestmark = pytest.mark.skipif(not child.find_etcd(), reason="needs etcd")


@contextlib.asynccontextmanager
async def etcd_on(path, *flags):
    """The only member of its cluster. It logs where it finds its Raft log to end."""
    ports = Ports()
    settings = StorageSettings(name="a", data_dir="", nodes={"a": f"http://127.0.0.1:{ports.reserve()}"})
    command = child.command(settings, path, {"a": settings.etcd_peer_url}, "token")
    command += ["--snapshot-count=20", "--log-level=info", f"--log-outputs={path}.log", *flags]
    peers = Peers([settings.url], None)
    try:
        async with child.running(command, child.ON_ITS_OWN_MACHINE):
            admin = EtcdAdmin(peers, settings.etcd_client_url)
            await until(admin.barrier)
            yield admin
    finally:
        await peers.close()
        ports.release()


async def where_etcd_goes_on(path):
    async with etcd_on(path):
        found = re.search(
            r"newRaft .* lastindex: (\d+), lastterm: (\d+)", path.with_suffix(".log").read_text()
        )
    return Position(int(found[2]), int(found[1]))


@pytest.fixture(scope="module")
def folders(tmp_path_factory):
    """One member's folder, and the same after two more snapshots."""
    behind, ahead = (tmp_path_factory.mktemp("etcd") / name for name in ("behind", "ahead"))

    async def write(count):
        async with etcd_on(ahead) as admin:
            for _ in range(count):
                await until(admin.barrier)

    asyncio.run(write(30))
    shutil.copytree(ahead, behind)
    asyncio.run(write(50))
    return behind, ahead


def append(path, kind, payload, lost_bytes=0):
    [log] = path.glob("member/wal/0*0.wal")
    size_bytes, checksum = wal._whole_part(content := log.read_bytes())
    record = wal._framed(kind, payload, wal._crc32c(payload, checksum))
    log.write_bytes(content[:size_bytes] + record[: len(record) - lost_bytes] + bytes(4096))


def a_snapshots_file(path, ahead):
    shutil.copy(max(ahead.glob("member/snap/*.snap")), path / "member/snap")


def a_snapshots_file_and_record(path, ahead):
    a_snapshots_file(path, ahead)
    term, entry = wal.last_snapshot(ahead)[0]
    append(path, wal._SNAPSHOT, b"\x08%c\x10%c" % (entry, term))


def a_snapshot_that_the_log_never_recorded(path, ahead):
    """Its entries are committed, since the member took it by itself."""
    shutil.rmtree(path)
    shutil.copytree(ahead, path)
    [log], (term, entry) = path.glob("member/wal/*.wal"), wal.last_snapshot(path)[0]
    records = [wal._fields(record) for record in wal._records(memoryview(log.read_bytes()))]
    log.write_bytes(b"")
    checksum, content = 0, b""
    for numbers, payload in records:
        if numbers[1] != wal._SNAPSHOT or wal._fields(payload)[0].get(1) != entry:
            content += wal._framed(numbers[1], bytes(payload), checksum := wal._crc32c(payload, checksum))
    log.write_bytes(content)
    assert (path / f"member/snap/{term:016x}-{entry:016x}.snap").exists()


def a_torn_entry(path, _):
    """A power cut kept the sector with the entry's term and number, and lost the rest."""
    term, entry = wal.last_position(path)
    data = b"\x22" + wal._as_varint(2000) + b"x" * 2000
    append(path, wal._ENTRY, b"\x08\0\x10%c\x18%c%b" % (term + 1, entry + 1, data), lost_bytes=1900)


def a_stray_copy_of_a_log(path, ahead):
    shutil.copy(max(ahead.glob("member/wal/*.wal")), path / "member/wal/kept.wal")


CRASHES = [
    a_snapshots_file,
    a_snapshots_file_and_record,
    a_snapshot_that_the_log_never_recorded,
    a_torn_entry,
    a_stray_copy_of_a_log,
]


@pytest.fixture
def crashed(request, folders, tmp_path):
    path = shutil.copytree(folders[0], tmp_path / "etcd")
    request.param(path, folders[1])
    return path


@pytest.mark.parametrize("crashed", CRASHES, indirect=True)
async def test_every_reader_ends_the_log_where_etcd_does(crashed):
    ends = {wal.last_position(crashed), wal.sound_position(crashed), roll.read(crashed).end}
    snapshot = wal.last_snapshot(crashed)[0]
    assert ends == {await where_etcd_goes_on(crashed)}
    loaded = re.search(r'recovered v2 store.*"snapshot-index":(\d+)', crashed.with_suffix(".log").read_text())
    assert snapshot.entry == int(loaded[1])


@pytest.mark.parametrize("crashed", [a_snapshots_file_and_record], indirect=True)
async def test_a_rescue_never_comes_to_load_a_snapshot_of_the_history_that_it_left(crashed, folders):
    began_from, ignored = wal.last_position(crashed), wal.last_snapshot(folders[1])[0]
    wal.commit_all(crashed, began_from)
    async with etcd_on(crashed, child.AS_THE_ONLY_VOTER, "--snapshot-count=5000") as admin:
        for _ in range(ignored.entry):
            await until(admin.barrier)
    assert wal.last_snapshot(crashed)[0] <= began_from


@pytest.mark.parametrize("crashed", [a_snapshots_file], indirect=True)
def test_only_the_snapshot_that_etcd_would_load_is_checked_for_damage(crashed):
    data = SimpleNamespace(etcd=crashed)
    *_, loaded, ignored = sorted(crashed.glob("member/snap/*.snap"))
    loaded.write_bytes((sound := loaded.read_bytes()).replace(b"peerURLs", b"beerURLs"))
    assert folder.has_damaged_log(data)
    loaded.write_bytes(sound)
    ignored.write_bytes(ignored.read_bytes()[:100])
    assert not folder.has_damaged_log(data)


@pytest.mark.parametrize("crashed", [a_snapshots_file], indirect=True)
def test_a_database_that_came_with_an_ignored_snapshot_mentions_nothing(crashed):
    data, entry = SimpleNamespace(etcd=crashed), max(crashed.glob("member/snap/*.snap")).stem[-16:]
    (crashed / f"member/snap/{entry}.snap.db").write_bytes(b"a later node")
    assert folder.mentioned(data, ["a later node", "peerURLs"], False) == {"peerURLs"}
    assert folder.mentioned(data, ["a later node"], True), "a member that runs is about to load it"


async def test_an_addition_that_etcd_refused_is_no_member(tmp_path):
    """etcd commits a change of members, and checks it only as it applies it."""
    async with etcd_on(path := tmp_path / "etcd", "--snapshot-count=5000") as admin:
        [own] = await admin.members()
        with pytest.raises(Rejected, match="Peer URLs already exists"):
            await admin.add_learner(own.peer_urls[0])
        with contextlib.ExitStack() as stack:
            stack.callback((ports := Ports()).release)
            first, second = (f"http://127.0.0.1:{ports.reserve()}" for _ in range(2))
            listed = await admin.add_learner(first)
            with pytest.raises(Rejected, match="too many learner"):
                await admin.add_learner(second)
            await admin.barrier()
            assert roll.replay(path).ids == {one.peer_urls[0]: one.id for one in listed}
