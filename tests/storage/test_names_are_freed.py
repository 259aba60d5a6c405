import sys

from layerfold.protocol import names
from layerfold.storage.node.disk import Disk
from tests.kit.node_faults import put


def test_storing_and_loading_a_version_interns_no_name(tmp_path, monkeypatch):
    """`pathlib` interns every part of a path, and Python 3.12.1 keeps those for good."""
    (disk := Disk(tmp_path / "blobs")).prepare()
    interned = []
    with monkeypatch.context() as patch:
        patch.setattr(sys, "intern", lambda text: interned.append(text) or text)
        for data in (b"one", b"two"):
            assert disk.load(put(disk, data, names.version_file(7, "manifest", data).name)) == data
    disk.close()
    assert not [text for text in interned if text.startswith("v7")]
