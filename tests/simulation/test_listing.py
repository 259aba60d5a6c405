"""A version's lists of receipts are the same, however much of them the leader made before the seal."""

import asyncio

import pytest

from layerfold.aggregator.closing import listing
from layerfold.protocol import receipts
from tests.simulation.world import counted, simulated


@pytest.mark.parametrize("least", [1, 7, 1000])
@simulated
async def test_a_head_start_changes_no_list_and_no_shard(world, monkeypatch, least):
    monkeypatch.setattr(listing, "_LEAST_FOR_A_HEAD_START", least)
    monkeypatch.setattr(listing.archive, "RECEIPTS_A_SHARD", 3)
    makers = "acme", "bolt", "core"
    servers = await world.start(makers=makers, goal=20)
    for version in 1, 2:
        updates, has_begun = [world.update(f"p{n}", maker=makers[n // 9]) for n in range(20)], False
        given = {maker: [] for maker in makers}
        for update in updates:
            await asyncio.sleep(2)
            has_begun |= bool(servers[0].core._closing[1]._lister._head_start)
            receipt = await counted(world.rng.choice(servers), update)
            given[receipt.maker].append(receipts.statement(receipt))
        manifest = await world.published(version)
        assert has_begun == (least < 20)
        assert manifest.round.receipt_lists == receipts.list_hashes(given.values())
        await asyncio.sleep(5)
        for update in updates:
            assert receipts.statement(await servers[1].look_up(update)) in given[update.ticket.maker]
