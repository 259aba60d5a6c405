"""One of four voters starts beside two that ran on, whatever has become of the fourth."""

import contextlib
import signal

import psutil
import pytest
from msgspec.structs import replace

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.storage import messages
from layerfold.storage.node.etcd import wal
from layerfold.storage.node.etcd.admin import EtcdAdmin
from tests.storage.model import Model, Node
from tests.storage.model_world import Ledger, World, url
from tests.storage.rig import Rig, until


@pytest.mark.parametrize("part", ["host", "etcd"])
async def test_an_old_disk_starts_beside_a_frozen_member_and_no_write_is_lost(tmp_path, part):
    async with Rig(tmp_path, 4) as rig:
        frozen = await rig.etcd_leader()
        forgets, restarts, _ = rest = [node for node in rig.nodes if node is not frozen]
        for node in rest:
            await until(lambda node=node: rig.peers.call(node.url + messages.STEADY, None, bool, 20))
        put_back = forgets.copy_disk()
        await rig.set({"x": b"1"})
        (etcd,) = psutil.Process(frozen.process.pid).children()
        frozen.signal(signal.SIGSTOP) if part == "host" else etcd.suspend()
        put_back()
        await rig.start(forgets)
        await rig.set({"y": b"2"})
        restarts.kill()
        await rig.start(restarts)
        frozen.signal(signal.SIGCONT)
        await rig.ready()
        assert [await rig.get(key) for key in ("x", "y", records.RESCUE)] == [b"1", b"2", None]


async def test_a_log_shows_its_last_change_of_members(tmp_path):
    async with Rig(tmp_path, 1) as rig:
        (node,) = rig.nodes
        admin = EtcdAdmin(rig.peers, (await node.info()).ledger_url)

        async def has_learner():
            with contextlib.suppress(Unavailable):
                await admin.add_learner(f"http://127.0.0.1:{rig.ports.reserve()}")
            return len(await admin.members()) == 2

        before = (await until(admin.status)).committed
        await until(has_learner)
        await rig.set({"x": b"1"})
        assert before < wal.last_change_of_members(node.data / "etcd") < (await until(admin.status)).committed


WAITS, RAN_ON, FROZEN = Node(phase="starting"), Node(serving=True), Node(phase="frozen")


def starts(*others, me=WAITS, world=World):
    (seen := world(Model(size=len(others) + 1), (me, *others), 0, Ledger())).run()
    return "start" in seen.deeds


class Changing(World):
    def call(self, at, route, *more):
        return (at, route) != (url(2), messages.STEADY) and super().call(at, route, *more)


class CopiedInAChange(World):
    def has_steady_members(self):
        return False


class Reshaped(World):
    def _info(self, j):
        return replace(super()._info(j), reshaped=5)


def test_it_waits_unless_it_alone_may_have_forgotten_and_the_voters_are_surely_four():
    assert starts(RAN_ON, RAN_ON, FROZEN)
    assert starts(RAN_ON, RAN_ON, FROZEN, Node(phase="waiting", blank=True, standing="out"))
    assert not starts(RAN_ON, RAN_ON, FROZEN, FROZEN)
    assert not starts(RAN_ON, RAN_ON, FROZEN._replace(standing="learner"))
    assert not starts(RAN_ON, Node(), FROZEN)
    assert not starts(RAN_ON, RAN_ON, Node())
    assert not starts(RAN_ON, RAN_ON, FROZEN, me=WAITS._replace(blank=True))
    for world in (Changing, CopiedInAChange, Reshaped):
        assert not starts(RAN_ON, RAN_ON, FROZEN, world=world)
