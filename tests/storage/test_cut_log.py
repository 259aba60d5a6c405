"""A full disk can end a member's log anywhere, and etcd then drops the record that was cut."""

import pytest

from layerfold.storage.messages import Position
from layerfold.storage.node.etcd import wal


@pytest.mark.parametrize("missing_bytes", [1, 8, 30, 60, 100])
def test_a_fence_replaces_a_record_that_was_cut_short(tmp_path, missing_bytes):
    def fenced(name, tail):
        wal.begin(folder := tmp_path / name, wal.Identity(1, 2))
        [path] = folder.glob("member/wal/*.wal")
        path.write_bytes(path.read_bytes() + tail)
        wal.fence(folder, Position(3, 4))
        return path.read_bytes()

    entry = wal._framed(wal._ENTRY, b"\x08\0\x10\x02\x18\x01\x22\x5a" + b"x" * 90, 7)
    assert fenced("cut", entry[:-missing_bytes]) == fenced("whole", b"")
