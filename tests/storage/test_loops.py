"""An exception is planted in each of a storage node's background loops in turn."""

import gc
import os
import socket
from urllib.parse import urlsplit

import psutil
import pytest

from layerfold.storage.node import scrub
from layerfold.storage.node.disk import Disk
from layerfold.storage.node.etcd import leadership
from layerfold.storage.node.etcd.inspection import Inspection
from layerfold.storage.node.keeper import Keeper
from layerfold.storage.node.listener import Listener
from tests.kit.node_faults import one_node_in_this_process
from tests.storage.rig import Rig, until
from tests.storage.versions import History

FAILURES = 3


class Plant:
    """Raises when it is called, compared with, or read as a property."""

    def __init__(self):
        self.count = 0

    def __call__(self, *_):
        self.count += 1
        raise RuntimeError("planted")

    __lt__ = __call__


def open_descriptors():
    """Connections are left out while they are in use or pooled."""
    gc.collect()
    process = psutil.Process()
    return process.num_fds() - sum(one.status == "ESTABLISHED" for one in process.net_connections())


@pytest.mark.parametrize(
    ("loop", "owner", "name"),
    [
        ("the repair", Keeper, "_is_due"),
        ("the scrub", Disk, "sizes"),
        ("the probe of the disk", Disk, "probe"),
        ("the care of etcd", Inspection, "has_new_database"),
        ("the watch on etcd's leader", leadership, "SLOW_S"),
        ("the watch on data_dir", Disk, "is_in_place"),
        (None, Listener, "_turn"),
    ],
    ids=["repair", "scrub", "probe", "etcd", "leader", "data_dir", "listener"],
)
async def test_a_failing_loop_is_named_stops_no_write_and_leaks_nothing(
    tmp_path, monkeypatch, loop, owner, name
):
    monkeypatch.setattr("layerfold.support.supervisor.SHOWN_S", 3)
    monkeypatch.setattr(scrub, "SPARE_S", 0.2)
    monkeypatch.setattr(leadership, "POLL_S", 0.2)
    rig, plant = Rig(tmp_path, 3, scrub_interval_s=1), Plant()
    async with rig, one_node_in_this_process(rig, node := rig.nodes[0]):
        await (history := History(rig)).publish()
        await rig.ready()
        await until(lambda: node.blobs().keys() >= history.files[0])
        before = open_descriptors()
        with monkeypatch.context() as planted:
            planted.setattr(owner, name, property(plant) if owner is Inspection else plant)
            if loop:  # Without its listener it is down, as far as anyone can tell.
                await node.says(f"{loop} failed with RuntimeError: planted")
            else:  # The listener sleeps in its last sound turn until somebody connects.
                address = urlsplit(node.url)
                socket.create_connection((address.hostname, address.port)).close()
            await until(lambda: plant.count >= FAILURES)
            await history.publish()
            await history.commit(os.urandom(100_000))
        await rig.ready()
        versions = history.files[0] | history.files[1]
        await until(lambda: node.blobs().keys() >= versions)
        markers = {name for name in versions if "-published." in name}  # Each node writes these for itself.
        await until(lambda: all(one.blobs().keys() >= markers for one in rig.nodes))
        await rig.check_outlasts_any_minority(history.needed())
        await until(lambda: open_descriptors() < before + FAILURES)
