"""Rounds that cannot finish by themselves, and what an operator's `end-round` does with them."""

import asyncio
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from layerfold.protocol import records
from layerfold.protocol.messages import Unhonoured
from layerfold.storage import garbage
from layerfold.storage.interfaces import under
from layerfold.support import logs
from tests.simulation.world import counted, simulated, why_late


@pytest.mark.parametrize("phones", [0, 1])
@pytest.mark.parametrize("paused", [False, True])
@simulated
async def test_a_round_below_its_quorum_ends_with_every_layer_carried_over(world, phones, paused):
    [server] = await world.start(servers=1, goal=5, quorum=5, deadline_s=2)
    updates = [world.update(f"p{number}") for number in range(phones)]
    receipts = [await counted(server, update) for update in updates]
    await asyncio.sleep(5)
    assert "`layerfold end-round`" in await why_late(server)
    world.configure(ended_round=1, paused=paused)
    manifest = await world.published(1)
    assert manifest.layers == world.history.manifests[0].layers
    assert (manifest.round.ended, manifest.round.phones, manifest.round.unhonoured) == (True, phones, None)
    assert [await server.deliver(update) for update in updates] == receipts
    assert await server.deliver(world.update("late", number=1)) == "stale"
    await asyncio.sleep(10)
    assert world.history.round.number == 2, "only the round that was named ends"


@pytest.mark.parametrize("log_chance", [0, 1])
@simulated
async def test_the_record_names_the_receipts_that_lost_disks_took(world, log_chance):
    sound, unlucky = await world.start(goal=3)
    world.log_chance, world.history.allows_loss = log_chance, True
    await counted(unlucky, taken := world.update("unlucky", (0, 1)))
    unlucky.crash()
    doomed = garbage.live_sums(world.ledger.read(under(records.SUMS), under(records.LOG)))
    for node in world.storage.nodes:
        world.storage.remove(node, doomed if log_chance else [min(doomed)])
    for phone in "ab":
        await counted(sound, world.update(phone, (0, 2)))
    incarnation = sound.core.me
    await asyncio.sleep(40)
    assert "`layerfold end-round`" in await why_late(sound)
    assert (sound.core.me, world.history.round.number) == (incarnation, 1), "nothing is given up unasked"
    world.configure(ended_round=1)
    record = (await world.published(1)).round
    layers = [0, 1] if log_chance else [0]
    assert [(one.phones, one.lost) for one in record.layers] == [(2, 1), (1 - log_chance, log_chance), (2, 0)]
    listed = msgspec.json.decode(world.storage.find(record.unhonoured.name), type=list[Unhonoured])
    assert listed == [Unhonoured("acme", "unlucky", taken.digest, layers)]


@simulated
async def test_an_ended_round_gives_up_nothing_that_a_node_which_is_down_may_have(world):
    [server] = await world.start(servers=1, goal=5)
    await counted(server, world.update("a"))
    [name] = garbage.live_sums(world.ledger.read(under(records.SUMS)))
    holders = [node for node in world.storage.nodes if name in node.disk]
    for node in holders:
        node.up = False
    world.configure(ended_round=1)
    await asyncio.sleep(10)
    for node in holders:
        node.up = True
    assert (await world.published(1)).round.layers[0].phones == 1


@pytest.mark.parametrize("is_ended_first", [False, True], ids=["lost at the close", "lost in a replay"])
@pytest.mark.parametrize("kind", [records.LOG, records.SUMS])
@simulated
async def test_a_lost_blob_takes_only_the_updates_that_it_held(world, is_ended_first, kind):
    _, *unlucky = await world.start(servers=4 if is_ended_first else 2, goal=99)
    world.history.allows_loss, doomed, lost = True, [], []
    for index, server in enumerate(unlucky):
        for commit in range(1, 6):
            world.log_chance = commit > 1
            await counted(server, world.update(f"p{index}-{commit}", (0, 1)))
        key = records.log_key(server.core.me.id, 3) if kind == records.LOG else kind + server.core.me.id
        doomed += garbage.live_sums(world.ledger.read(under(key)))
        lost.append(f"p{index}-{3 if kind == records.LOG else 1}")
    for server in unlucky:
        server.crash()
    for node in world.storage.nodes:
        world.storage.remove(node, doomed)
    await asyncio.sleep(0 if is_ended_first or kind == records.SUMS else 10)
    world.configure(ended_round=1)
    record = (await world.published(1)).round
    listed = msgspec.json.decode(world.storage.find(record.unhonoured.name), type=list[Unhonoured])
    assert [(one.phone, one.layers) for one in listed] == [(phone, [0, 1]) for phone in lost]
    assert [one.phones for one in record.layers] == [4 * len(unlucky)] * 2 + [0]


@simulated
async def test_a_close_is_logged_though_its_answer_is_lost_and_its_witness_overwritten(world):
    [server] = await world.start(servers=1)
    ledger = server.core.tracker.ledger
    write = ledger.write

    async def overtaken(transaction):
        landed = await write(transaction)
        if transaction.label != "close":
            return landed
        sealed = replace(world.history.round, phase="sealed", reducers=(server.core.me.id,))
        return world.ledger.set(records.ROUND, sealed, "seal")

    with mock.patch.object(ledger, "write", overtaken), mock.patch.object(logs, "event") as logged:
        world.configure(ended_round=1)
        await world.published(1)
    assert "closing" in [call.args[1] for call in logged.call_args_list]
