"""An operator trains on from an older version, whatever the open round is doing."""

import asyncio

import pytest

from layerfold.protocol import records
from layerfold.protocol.settings import Retention
from layerfold.storage import transactions
from tests.kit.scenes import run_round
from tests.simulation.world import counted, simulated


async def ask_to_revert(server, version):
    """As the route does."""
    while True:
        entry, kept = await server.core.archive.kept(version)
        view = (await server.core.tracker.fresh()).view
        wanted = records.Revert("id", view.round.number, entry.ref)
        if await server.core.tracker.ledger.write(transactions.revert(view, kept, view.config, wanted)):
            return view.round.number


async def after_three_rounds(world):
    servers = await world.start()
    for _ in range(3):
        await run_round(world, servers[0], (0, 1), (0,))
    return servers


def weights(manifest):
    return [(layer.float32, layer.bfloat16) for layer in manifest.layers]


@pytest.mark.parametrize("how", ["before", "after", "late"])
@pytest.mark.parametrize("step", ["seal", "reduce", "put", "publish"])
@simulated
async def test_a_revert_counts_the_open_round_once_through_a_crash_at_any_step(world, step, how):
    leader, other = await after_three_rounds(world)
    receipt = await counted(leader, update := world.update("a", (0, 1, 2)))
    trap = leader.link.trap(step, how)
    assert await ask_to_revert(other, 1) == 4
    world.configure(retention=Retention(versions=1))
    await trap.sprung.wait()
    leader.crash()
    manifest = await world.published(4)
    await trap.release()
    assert (manifest.reverted_to, weights(manifest)) == (1, weights(world.history.manifests[1]))
    assert await other.deliver(update) == receipt == world.history.receipts[4]["a"]
    await asyncio.sleep(15)
    assert not world.ledger.versions()[1].has_weights
    assert (await run_round(world, other, (0,), (1,))).reverted_to is None


@simulated
async def test_a_revert_wins_over_a_publication_and_a_pruning_that_are_on_the_way(world):
    leader, other = await after_three_rounds(world)
    traps = [leader.link.trap("publish", "late"), leader.link.trap("prune", "late")]
    leader.link.refuses = lambda label: any(t.label == label and t.sprung.is_set() for t in traps)
    world.configure(retention=Retention(versions=1))
    await traps[1].sprung.wait()
    await asyncio.gather(*(counted(other, world.update(name)) for name in "ab"))
    await traps[0].sprung.wait()
    assert world.ledger.get(records.ROUND, records.Round).phase == "sealed"
    assert await ask_to_revert(other, 1) == 4
    assert [await trap.release() for trap in traps] == [None, None]
    leader.link.refuses = lambda label: False
    manifest = await world.published(4)
    assert (manifest.reverted_to, manifest.round.phones) == (1, 2)
