"""Would etcd apply a joint change of its members, if one were written into its log?

python -m journal.experiments.joint_change
"""

import subprocess
import tempfile
from pathlib import Path

from layerfold.local.ports import Ports
from layerfold.storage.node.etcd import child, wal
from layerfold.storage.settings import StorageSettings

NORMAL, JOINT = 0, 2
TWO_NEW_VOTERS = b"\x12\x04\x08\x00\x10\x01\x12\x04\x08\x00\x10\x02"


def run(command: list[str]) -> str:
    done = subprocess.run(["timeout", "8", *command], capture_output=True, text=True)
    return "it runs" if done.returncode == 124 else done.stderr[:300]


for kind, data in ((NORMAL, b""), (JOINT, TWO_NEW_VOTERS)):
    with tempfile.TemporaryDirectory() as name:
        own = StorageSettings(name="a", data_dir=name, nodes={"a": f"http://127.0.0.1:{Ports().reserve()}"})
        run(command := child.command(own, folder := Path(name), {"a": own.etcd_peer_url}, "x"))
        term, index = wal.last_position(folder)
        entry = bytes([8, kind, 16, term, 24, index + 1, 34, len(data)]) + data
        [path] = folder.glob("member/wal/*.wal")
        size_bytes, checksum = wal._whole_part(log := path.read_bytes())
        path.write_bytes(log[:size_bytes] + wal._framed(wal._ENTRY, entry, wal._crc32c(entry, checksum)))
        wal._move_on(folder, term + 1, index + 1)
        print(f"an entry of kind {kind}:", run(command))
