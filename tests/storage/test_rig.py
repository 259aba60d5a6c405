"""The rig that the storage tests share."""

import subprocess
import time

import psutil

from layerfold.local.process import is_alive
from tests.storage.rig import Node, Rig


def test_a_kill_returns_only_when_the_nodes_child_is_dead_too(tmp_path, monkeypatch):
    """A killed etcd keeps its ports until its fsync returns. This child ends by itself, a little later."""
    node = Node(rig := Rig(tmp_path, 0), "s0")
    node.process = subprocess.Popen(["sh", "-c", "sleep 2 & wait"], start_new_session=True)
    while not (children := psutil.Process(node.process.pid).children()) and node.process.poll() is None:
        time.sleep(0.01)
    monkeypatch.setattr(node, "signal", node.process.send_signal)
    node.kill()
    rig.ports.release()
    assert not any(map(is_alive, children))
