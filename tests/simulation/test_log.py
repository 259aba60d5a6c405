"""Commits that store logs, and their replay. The history recomputes every total from what was sent."""

import asyncio
import gc
import weakref
from functools import partial
from unittest import mock

import numpy as np
import pytest

from layerfold.aggregator.closing.replay import Replayer
from layerfold.aggregator.counting import backlog
from layerfold.aggregator.fitness import Ailment
from layerfold.errors import Unavailable
from layerfold.learning.sums import squeezed
from layerfold.protocol import records
from layerfold.protocol.operator import Absence
from layerfold.storage import garbage, transactions
from layerfold.storage.interfaces import under
from layerfold.trust.seal import SealKey
from tests.kit.scenes import wipe_a_holder
from tests.kit.seeds import hunt
from tests.simulation.storm import run_seed
from tests.simulation.world import SEAL_KEY, counted, simulate, simulated, why_late


def logs(world):
    return garbage.live_sums(world.ledger.read(under(records.LOG)))


async def log_some(world, server, count=3):
    world.log_chance = 1
    for number in range(count):
        await counted(server, world.update(f"logged-{number}", (number % 2, 2)))
    assert logs(world)


async def start_firewalled(world, **settings):
    """Once they know that they cannot reach each other, aggregators store their sums as a round closes."""
    world.is_firewalled = True
    servers = await world.start(**settings)
    await asyncio.sleep(10)
    return servers


@simulated
async def test_a_live_aggregator_stores_no_sums_for_the_close_and_nothing_is_replayed(world):
    [server] = await world.start(servers=1, goal=4)
    await log_some(world, server)
    assert not garbage.live_sums(world.ledger.read(under(records.SUMS)))
    await counted(server, world.update("last"))
    assert (await world.published(1)).round.phones == 4
    assert (world.history.landed["replay"], world.history.landed["commit"]) == (0, 4)


@simulated
async def test_a_dead_aggregators_log_is_replayed_before_the_close(world):
    survivor, victim = await world.start(goal=4)
    await log_some(world, victim)
    victim.crash()
    await world.until(lambda: not logs(world), what="the replay")
    assert world.history.round.phase == "open"
    await counted(survivor, world.update("last"))
    assert (await world.published(1)).round.phones == 4
    assert world.history.landed["replay"] == 1


@pytest.mark.parametrize("victim", [1, 2])
@simulated
async def test_a_log_is_replayed_before_the_close_though_a_survivor_cannot_store(world, victim):
    servers = await world.start(servers=4, goal=4)
    for server in servers[1:]:
        if server is not servers[victim]:
            server.link.refuses = lambda label: label == "put"
            server.core.fitness.note(Ailment.CANNOT_STORE, "it cannot")
    await log_some(world, servers[victim])
    servers[victim].crash()
    await world.until(lambda: not logs(world), what="the replay")


@simulated
async def test_an_aggregator_that_misses_the_flush_has_its_log_replayed(world):
    leader, slow = await start_firewalled(world, goal=4)
    await log_some(world, slow)
    flush = slow.link.trap("commit")
    await counted(leader, world.update("last"))
    assert (await world.published(1)).round.phones == 4
    assert await flush.release() is None
    assert leader.link.logs_read


@pytest.mark.parametrize("how", ["before", "after", "late", "reply_lost"])
@pytest.mark.parametrize("step", ["get", "put", "replay"])
@simulated
async def test_a_replayer_can_crash_at_any_step(world, step, how):
    replayer, victim = await world.start(goal=4)
    await log_some(world, victim)
    trap = replayer.link.trap(step, how)
    victim.crash()
    await trap.sprung.wait()
    replayer.crash()
    heir = world.new_server(2)
    await world.until(lambda: not logs(world), what="the replay")
    await trap.release()
    await counted(heir, world.update("last"))
    assert (await world.published(1)).round.phones == 4
    assert world.history.landed["replay"] == 1


@pytest.mark.parametrize("how", ["before", "after"])
@pytest.mark.parametrize("step", ["put", "commit", "delete"])
@simulated
async def test_an_aggregator_can_crash_at_any_step_of_its_flush(world, step, how):
    leader, victim = await start_firewalled(world, goal=4)
    await log_some(world, victim)
    await asyncio.sleep(1)
    trap = victim.link.trap(step, how)
    await counted(leader, world.update("last"))
    await trap.sprung.wait()
    victim.crash()
    assert (await world.published(1)).round.phones == 4


async def finish_without(world, victim, survivor, layer, when):
    """The layer gets one more logged update, so that its stored sum is not all of it."""
    world.log_chance = 1
    with mock.patch.object(backlog, "COMMITS_A_CHECKPOINT", 10**6):
        await counted(victim, world.update("later", (layer,)))
    victim.crash()
    if when == "open":
        await world.until(lambda: not logs(world), what="the replay")
    else:
        survivor.link.refuses = lambda label: label == "replay"
    await counted(survivor, world.update("last"))
    assert (await world.published(1)).round.phones == world.history.round.settings.goal
    assert world.history.landed["replay"] == (when == "open")


async def crash_after_a_partial_checkpoint(world, when):
    survivor, victim = await world.start(goal=6)
    await log_some(world, victim)
    world.log_chance = 0
    await counted(victim, world.update("summed", (2,)))  # the logs still hold layer 2's earlier updates
    await finish_without(world, victim, survivor, 2, when)


async def crash_after_a_commit_with_a_log_and_a_checkpoint(world, when):
    survivor, victim = await world.start(goal=3)
    world.log_chance = 1
    with mock.patch.object(backlog, "COMMITS_A_CHECKPOINT", 3):  # one of the three layers a commit
        await counted(victim, world.update("both", (0, 1)))
    assert logs(world) and garbage.live_sums(world.ledger.read(under(records.SUMS)))
    await finish_without(world, victim, survivor, 0, when)


@pytest.mark.parametrize("when", ["open", "sealed"])
@pytest.mark.parametrize(
    ("story", "planted"),
    [
        (crash_after_a_partial_checkpoint, lambda through, log: True),
        (crash_after_a_commit_with_a_log_and_a_checkpoint, lambda through, log: through <= log),
    ],
)
def test_a_replay_skips_what_a_stored_sum_holds_and_a_double_one_is_refused(story, planted, when):
    for seed in range(3):
        simulate(partial(story, when=when), seed)
    with mock.patch.object(backlog, "is_owed", planted), pytest.raises(AssertionError, match="miscounted"):
        simulate(partial(story, when=when))


def test_the_storms_catch_a_double_replay_too():
    with mock.patch.object(backlog, "is_owed", lambda *_: True), pytest.raises(AssertionError):
        hunt(run_seed, recorded=29, among=300)


@simulated
async def test_checkpoints_bound_the_log_and_old_logs_are_deleted(world):
    [server] = await world.start(servers=1, goal=200)
    world.log_chance, longest = 1, 0
    for number in range(200):
        with mock.patch.object(backlog, "COMMITS_A_CHECKPOINT", 64):
            await counted(server, world.update(f"p{number}", (number % 3,)))
        held = {name for node in world.storage.nodes for name in node.disk if name.startswith("log-")}
        longest = max(longest, len(held))
    assert 0 < longest <= 64 + 2
    await world.published(1)


@pytest.mark.parametrize("log_chance", [0, 1])
@simulated
async def test_no_disk_shows_an_update(world, log_chance):
    [server] = await world.start(servers=1)
    world.log_chance = log_chance
    update = world.update("alone", deltas={0: np.array([0.5, -0.25, 0.125, 0.25], np.float32)})
    [layer] = (await counted(server, update)).layers
    values = world.history.sent[1, "alone", update.digest][0]
    integers = np.rint(values * np.float32(layer.multiplier)).astype("<i4")
    stored = [data for node in world.storage.nodes for name, data in node.disk.items() if name[0] != "v"]
    assert stored
    for plain in values.tobytes(), integers.tobytes(), bytes(squeezed(integers.data.cast("B"))[:33]):
        assert not [data for data in stored if plain in data]


@simulated
async def test_an_aggregator_with_another_seal_key_does_not_join(world):
    await world.start(servers=1)
    with mock.patch("tests.simulation.world.SEAL_KEY", SealKey(b"x" * 32)):
        stranger = world.new_server(1)
    await asyncio.sleep(5)
    assert "seal key" in stranger.core.fitness.trouble
    assert await stranger.upload(world.update("a")) == "unavailable"
    tracker = stranger.core.tracker
    for read in (tracker.fresh_in_time, tracker.fresh_soon, tracker.lately):  # for `latest` and look-ups
        with pytest.raises(Unavailable, match="seal key"):
            await read()


@simulated
async def test_a_published_round_is_freed_without_a_collection(world):
    [server] = await world.start(servers=1, goal=4)
    gc.disable()
    try:
        await log_some(world, server)
        book = weakref.ref(server.core.tracker.state.book)
        await counted(server, world.update("last"))
        await world.published(1)
        await asyncio.sleep(10)
        assert book() is None
    finally:
        gc.enable()


@simulated
async def test_a_log_that_comes_back_is_no_longer_called_lost(world):
    survivor, victim = await world.start(goal=4)
    await log_some(world, victim)
    victim.crash()
    world.history.allows_loss, name = True, min(logs(world))
    data = world.storage.find(name)
    for node in world.storage.nodes:
        world.storage.remove(node, [name])
    await asyncio.sleep(10)
    assert "`layerfold end-round`" in await why_late(survivor)
    for node in world.storage.nodes:
        node.disk[name] = data
    await asyncio.sleep(10)
    assert "`layerfold end-round`" not in await why_late(survivor)
    await counted(survivor, world.update("last"))
    assert (await world.published(1)).round.unhonoured is None


@simulated
async def test_a_replay_that_another_finished_first_changes_nothing_and_raises_no_alarm(world):
    *others, victim = await world.start(servers=3, goal=4)
    await log_some(world, victim)
    traps = [server.link.trap("get", matches=lambda name: name.startswith("log-")) for server in others]
    owner = victim.core.me.id
    victim.crash()
    await world.until(lambda: any(trap.sprung.is_set() for trap in traps))
    (slow, trap), (quick, unused) = sorted(
        zip(others, traps, strict=True), key=lambda of: not of[1].sprung.is_set()
    )
    quick.link.disarm(unused)
    tracker = quick.core.tracker
    await Replayer(tracker, quick.core.me, SEAL_KEY).store(await tracker.fresh(), owner)
    await asyncio.sleep(10)
    assert await trap.release() is None, "the log is swept"
    for _ in range(30):
        assert "`layerfold end-round`" not in await why_late(slow)
        await asyncio.sleep(0.1)
    await counted(slow, world.update("last"))
    assert ((await world.published(1)).round.phones, world.history.landed["replay"]) == (4, 1)


@simulated
async def test_a_late_replay_cannot_land_twice(world):
    replayer, victim = await world.start(goal=4)
    await log_some(world, victim)
    late = replayer.link.trap("replay", "late")
    victim.crash()
    await world.until(lambda: not logs(world), what="the second try")
    assert await late.release() is None


@simulated
async def test_a_fenced_replayer_cannot_list_sums_that_nodes_may_have_swept(world):
    replayer, victim = await world.start(goal=4)
    await log_some(world, victim)
    trap = replayer.link.trap("replay")
    victim.crash()
    await trap.sprung.wait()
    replayer.pause()
    world.ledger.write(transactions.leave([replayer.core.me.id], Absence("replayer", 0, "")))
    assert await trap.release() is None
    replayer.resume()
    await counted(replayer, world.update("last"))
    assert (await world.published(1)).round.phones == 4


@simulated
async def test_a_node_wiped_before_the_replay_lands_does_not_leave_too_few_copies(world):
    replayer, victim = await world.start(goal=4)
    await log_some(world, victim)
    trap = replayer.link.trap("replay")
    victim.crash()
    await trap.sprung.wait()
    await wipe_a_holder(
        world, min(n for node in world.storage.nodes for n in node.disk if n.startswith("sum-"))
    )
    assert await trap.release() is None
    await counted(replayer, world.update("last"))
    assert (await world.published(1)).round.phones == 4


@simulated
async def test_the_seal_key_is_not_replaced_over_a_commit_that_the_operator_did_not_see(world):
    [server] = await world.start(servers=1)
    seen = world.ledger.read(under(records.LIVE))
    await counted(server, world.update("a"))
    assert world.ledger.write(transactions.unseal(seen)) is None


@simulated
async def test_the_seal_key_is_not_replaced_over_an_aggregator_that_came_and_went(world):
    [server] = await world.start(servers=1)
    server.crash()
    seen = world.ledger.read(under(records.LIVE))
    await counted(brief := world.new_server(1), world.update("a"))
    brief.crash()
    assert world.ledger.write(transactions.unseal(seen)) is None


@simulated
async def test_a_late_copy_of_replacing_the_seal_key_does_nothing(world):
    [server] = await world.start(servers=1)
    server.crash()
    unseal = transactions.unseal(world.ledger.read(under(records.LIVE)))
    assert world.ledger.write(unseal)
    await counted(world.new_server(1), world.update("a"))
    assert world.ledger.write(unseal) is None


def test_stored_sums_keep_their_bytes():
    """A run of 256 values: the bits that each needs, then rows of eight words. These are on disks."""
    values = np.zeros(17, np.int32)
    values[[0, 1, 8, 16]] = 1, -4, 3, -1
    words = np.zeros((3, 8), "<u4")
    words[0, :2] = 0b111_011_001, 0b100
    assert squeezed(values.data.cast("B")) == b"\3" + words.tobytes()
