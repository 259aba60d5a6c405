import errno
import fcntl
import mmap
import os
import re
from functools import partial
from pathlib import Path

import numpy as np
import pytest

from layerfold.protocol import names
from layerfold.storage.coding import pieces
from layerfold.storage.node import disk
from layerfold.storage.node.datadir import DataDir
from layerfold.storage.node.earmarks import BLOCK_BYTES
from layerfold.storage.node.state import NodeState
from layerfold.storage.settings import StorageSettings
from layerfold.support.files import write
from tests.kit.node_faults import put
from tests.storage.rig import a_sum


@pytest.fixture
def store(tmp_path):
    store = disk.Disk(tmp_path / "blobs")
    store.prepare()
    return store


@pytest.fixture(autouse=True)
def spares_last(monkeypatch):
    monkeypatch.setattr(disk, "SPARE_S", 600)


def files(store):
    return [path for path in store.root.rglob("*") if path.is_file()]


@pytest.mark.parametrize("ratio", [0.6, 1, 1.9])
@pytest.mark.parametrize("size", [10, 3 * BLOCK_BYTES + 1])
def test_a_deleted_sums_file_takes_the_next_of_about_its_size(store, size, ratio):
    old, new, longer = os.urandom(size), os.urandom(int(ratio * size)), os.urandom(3 * size)
    store.delete([put(store, old)])
    assert store.names(None) == set()
    assert store.load(put(store, longer)) == longer
    assert len(files(store)) == 2
    assert store.load(put(store, new)) == new
    assert len(files(store)) == 2


def test_a_write_that_fails_over_a_spare_leaves_nothing(store):
    store.delete([put(store, b"old")])
    with pytest.raises(disk.BadBlob):
        put(store, b"bad", a_sum(b"new"))
    assert files(store) == []


def test_spares_are_few_and_go_with_time_or_a_restart(store, monkeypatch):
    store.delete([put(store, b"%03d" % number) for number in range(disk.MAX_SPARES + 5)])
    assert len(files(store)) == disk.MAX_SPARES
    monkeypatch.setattr(disk, "SPARE_S", -1)
    store.drop_old_spares()
    assert files(store) == []

    monkeypatch.setattr(disk, "SPARE_S", 600)
    store.delete([put(store, b"one")])
    disk.Disk(store.root).prepare()
    assert files(store) == []


def test_snapshots_version_files_and_damaged_files_are_not_written_over(store, tmp_path):
    linked, damaged = put(store, b"one"), put(store, b"two")
    os.link(store.root / "sums" / linked, tmp_path / "snapshot")
    (store.root / "sums" / damaged).write_bytes(b"rot")
    store.delete([linked, put(store, b"six", names.version_file(1, "weights", b"six").name)])
    assert store.set_aside_if_damaged(damaged)
    store.delete([damaged])
    assert files(store) == []
    put(store, b"new")
    assert (tmp_path / "snapshot").read_bytes() == b"one"


def test_a_sum_written_over_during_its_scrub_is_not_reported_as_damage(store, monkeypatch):
    old, new = os.urandom(disk.CHUNK_BYTES + 9), os.urandom(disk.CHUNK_BYTES + 9)
    name, read, seen = put(store, old), store.read, []

    def interrupted(name):
        for chunk in read(name):
            seen.append(bytes(chunk))
            yield chunk
            if len(seen) == 1:
                store.delete([name])
                put(store, new)

    monkeypatch.setattr(store, "read", interrupted)
    assert not store.set_aside_if_damaged(name)
    assert seen == [old[:-9], new[-9:]]
    assert store.load(a_sum(new)) == new


def test_a_blob_that_fails_one_read_is_served_again_once_it_reads_well(store, monkeypatch):
    name = put(store, b"the only copy")

    def fail(*_):
        raise OSError(errno.EIO, "a loose cable")

    with monkeypatch.context() as broken:
        broken.setattr(os, "readv", fail)
        assert store.set_aside_if_damaged(name)
        with pytest.raises(FileNotFoundError):
            store.size(name)
    assert (store.size(name), store.load(name), store.set_aside) == (13, b"the only copy", set())


def test_a_damaged_blob_stays_until_it_is_replaced(store):
    path = store.root / "sums" / (name := put(store, b"two"))
    path.write_bytes(b"tw0")
    assert [store.set_aside_if_damaged(name) for _ in range(2)] == [True, False]
    assert (path.read_bytes(), store.set_aside) == (b"tw0", {name})
    put(store, b"two")
    assert (store.load(name), store.set_aside) == (b"two", set())


@pytest.mark.skipif(not hasattr(mmap, "MADV_DONTFORK"), reason="needs Linux")
def test_a_fork_does_not_copy_the_memory_of_direct_io(store):
    for chunk in store.read(put(store, b"one")):
        start = np.frombuffer(chunk, np.uint8).ctypes.data
        for mapping in re.findall(
            r"(?ms)^(\w+)-(\w+) .*?^VmFlags:(.*?)$", Path("/proc/self/smaps").read_text()
        ):
            if int(mapping[0], 16) <= start < int(mapping[1], 16):
                flags = mapping[2].split()
    assert "dc" in flags


def test_writes_that_begin_together_leave_the_reserve(store, monkeypatch):
    monkeypatch.setattr(store, "free_bytes", lambda: disk.RESERVE_BYTES + BLOCK_BYTES)

    def meanwhile(view, hashing):
        with pytest.raises(OSError, match="full"):
            put(store, b"two")
        view[:] = b"one"
        hashing.update(bytes(view))

    store.write([(a_sum(b"one"), 3)], meanwhile)
    assert store.load(put(store, b"two")) == b"two"


def test_a_write_is_not_acknowledged_on_a_disk_that_was_swapped(store, tmp_path):
    store.root.rename(tmp_path / "hidden")
    disk.Disk(store.root).prepare()
    with pytest.raises(OSError, match="no longer the folder"):
        put(store, b"one")


def test_a_read_only_disk_still_opens_and_serves(store, monkeypatch):
    name = put(store, b"one")
    (store.root / "incoming/left").touch()

    def refuse(*_, **__):
        raise OSError(errno.EROFS, "Read-only file system")

    for call in ("unlink", "rmdir", "mkdir"):
        monkeypatch.setattr(os, call, refuse)
    (again := disk.Disk(store.root)).prepare()
    assert again.load(name) == b"one"


def test_a_filesystem_that_refuses_our_direct_blocks_is_used_through_its_cache(store, monkeypatch):
    flags = {}
    monkeypatch.setattr(fcntl, "fcntl", lambda fd, command, value=0: flags.update({fd: value}) or 0)

    def strict(real, descriptor, memory):
        if flags.pop(descriptor, os.O_DIRECT) & os.O_DIRECT:
            raise OSError(errno.EINVAL, "Invalid argument")
        return real(descriptor, memory)

    for call in ("write", "readv"):
        monkeypatch.setattr(os, call, partial(strict, getattr(os, call)))
    assert [bytes(chunk) for chunk in store.read(put(store, b"one"))] == [b"one"]


class PowerCut:
    """Keeps what a power cut is sure to leave: each file's bytes and each folder's names as last synced."""

    def __init__(self, monkeypatch):
        self._synced, fsync = {}, os.fsync

        def noting(descriptor):
            path = Path(f"/proc/self/fd/{descriptor}")
            inode = os.fstat(descriptor).st_ino
            is_folder = path.is_dir()
            self._synced[inode] = (
                {e.name: e.inode() for e in os.scandir(path)} if is_folder else path.read_bytes()
            )
            fsync(descriptor)

        monkeypatch.setattr(os, "fsync", noting)

    def left(self, top, path):
        found = self._synced.get(top.stat().st_ino)
        for part in path.relative_to(top).parts:
            found = self._synced.get((found or {}).get(part))
        return found


async def test_whatever_a_node_has_acknowledged_outlasts_a_power_cut(tmp_path, monkeypatch):
    cut = PowerCut(monkeypatch)
    settings = StorageSettings(name="a", data_dir=str(tmp_path / "data"), nodes={"a": "http://127.0.0.1:1"})
    async with DataDir(settings) as data:
        data.remember(epoch=7)
        assert cut.left(tmp_path, data.path / "node.json") == (data.path / "node.json").read_bytes()
        (store := disk.Disk(data.blobs)).prepare()
        for folder, name in (("sums", a_sum(b"one")), ("v1", names.version_file(1, "weights", b"one").name)):
            assert cut.left(tmp_path, data.blobs / folder / put(store, b"one", name)) == b"one"


def test_a_file_in_new_folders_outlasts_a_power_cut(tmp_path, monkeypatch):
    cut, path = PowerCut(monkeypatch), tmp_path / "a/b/file"
    write(path, b"one")
    assert cut.left(tmp_path, path) == b"one"


def test_asking_for_many_sums_lists_their_folder_once(store, monkeypatch):
    here = [put(store, b"%03d" % number) for number in range(20)]
    absent = [a_sum(b"absent %d" % number) for number in range(20)]
    listed, listing = [], disk._listing
    monkeypatch.setattr(disk, "_listing", lambda folder: listed.append(folder) or listing(folder))
    monkeypatch.setattr(disk, "RELIST_S", 600, raising=False)
    for name, other in zip(here, absent, strict=True):
        assert store.stored([name]) == store.stored([name, other]) == [name]
        store.delete([name, other])
        assert store.stored([name]) == []
    assert len(listed) <= 1


def test_a_sum_that_was_copied_in_is_found(store, monkeypatch):
    monkeypatch.setattr(disk, "RELIST_S", 0)
    (store.root / "sums" / (name := a_sum(b"copied"))).write_bytes(b"copied")
    assert store.stored([name]) == [name]


async def test_a_publication_ends_the_vouching_for_its_models_older_files_and_parses_no_name(
    tmp_path, monkeypatch
):
    settings = StorageSettings(name="a", data_dir=str(tmp_path / "data"), nodes={"a": "http://127.0.0.1:1"})
    files = [names.scoped(a_sum(b"x", round=number), scope) for scope in ("", "a" * 16) for number in (1, 2)]
    async with DataDir(settings) as data:
        state = NodeState(settings, data, disk.Disk(data.blobs))
        state.vouch_for(files)
        with monkeypatch.context() as patch:
            patch.delattr(pieces, "parse_blob")
            state.forget_writes_before({"": 2, "a" * 16: 1})
        assert state.vanished(set(files), set()) == set(files[1:])
