"""What the leader remembers of the versions that are kept."""

import asyncio
import gc

from layerfold.aggregator.closing.retention import Pruner
from layerfold.protocol.settings import Retention
from tests.kit.scenes import run_round
from tests.simulation.world import simulated

RECEIPTS_S = 60


def remembered(server):
    ledger = server.core.tracker.ledger
    [pruner] = (one for one in gc.get_objects() if type(one) is Pruner and one._ledger is ledger)
    assert pruner._entries.keys() == pruner._revisions.keys()
    return list(pruner._entries)


async def after_rounds(world, server, count):
    for _ in range(count):
        await run_round(world, server, (0,))
    await asyncio.sleep(2 * RECEIPTS_S)


@simulated
async def test_the_leader_forgets_versions_that_are_kept_for_good_until_the_retention_changes(world):
    [server] = await world.start(servers=1, goal=1)
    world.configure(retention=Retention(receipt_days=RECEIPTS_S / 86_400))
    await after_rounds(world, server, 6)
    await after_rounds(world, server, 6)
    assert remembered(server) == [11, 12]
    flags = [(one.has_weights, one.has_receipts, one.has_state) for one in world.ledger.versions().values()]
    assert flags == [(True, False, False)] * 11 + [(True, False, True)] * 2

    world.configure(retention=Retention(versions=3, receipt_days=0))
    await after_rounds(world, server, 1)
    assert list(world.ledger.versions()) == [11, 12, 13]
