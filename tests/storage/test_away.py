"""A node that was away is ready only with what was published meanwhile."""

import asyncio
import signal

from layerfold.errors import Unavailable
from layerfold.storage.node import keeper, refill, state
from layerfold.storage.node.etcd.upkeep import SETTLED_POLL_S
from tests.kit.node_faults import one_node_in_this_process
from tests.storage.rig import Rig, until
from tests.storage.versions import History


async def test_a_frozen_node_is_not_ready_without_a_version_that_it_missed(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        await (history := History(rig)).publish()
        (away := rig.nodes[0]).process.send_signal(signal.SIGSTOP)
        for _ in range(5):
            await history.publish(layers=20)
        await asyncio.sleep(SETTLED_POLL_S + state.FROZEN_S)
        away.process.send_signal(signal.SIGCONT)
        await rig.ready(away)
        assert away.blobs().keys() >= history.needed()


async def test_nor_is_one_that_was_without_the_ledger(tmp_path, monkeypatch):
    async def unanswered(_):
        raise Unavailable("planted")

    async def has_the_ledger():
        return (info := await away.info()).ready or "refilling" in info.detail

    async def is_unready():
        return not await away.is_ready()

    async with Rig(tmp_path, 3) as rig, one_node_in_this_process(rig, away := rig.nodes[0]):
        await rig.ready()
        await (history := History(rig)).publish()
        with monkeypatch.context() as slow:
            slow.setattr(refill.Refill, "_store", lambda *_: ())
            with monkeypatch.context() as cut:
                cut.setattr(keeper.Keeper, "_read_news", unanswered)
                await until(is_unready)
                await history.publish()
            await until(has_the_ledger)
            assert not await away.is_ready()
        await rig.ready(away)
        assert away.blobs().keys() >= history.needed()
