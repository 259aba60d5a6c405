"""A close takes its sums from the aggregators' memory, and from storage when those fail it."""

import asyncio
from collections import Counter, defaultdict
from functools import partial
from unittest import mock

import numpy as np
import pytest

from layerfold.aggregator.closing import plan, replay, rules, shares
from layerfold.aggregator.closing.flows import Flows
from layerfold.aggregator.counting.layer_sums import Sums
from layerfold.aggregator.peers import messages
from layerfold.aggregator.peers.exchange import SILENCE_S
from layerfold.protocol import records
from layerfold.protocol.privacy import BudgetSettings
from layerfold.storage import garbage
from layerfold.storage.interfaces import under
from layerfold.support.clock import now_s
from tests.simulation.loop import watched
from tests.simulation.peers import PeerLink
from tests.simulation.world import counted, simulate, simulated, why_late


async def fill(world, servers, each=2, log_chance=1):
    """Every server commits to every layer, in a paused round that has then reached its goal."""
    world.log_chance = log_chance
    world.configure(paused=True)
    for number in range(each):
        updates = (
            world.update(f"p{number}-{i}", range(len(world.layout.layers))) for i in range(len(servers))
        )
        await asyncio.gather(*map(counted, servers, updates))


async def close(world, phones, within_s=60.0):
    """Return how long it took."""
    world.configure(paused=False)
    began_s = now_s()
    assert (await world.published(1, within_s)).round.phones == phones
    return now_s() - began_s


def asked(servers, label):
    return sum(server.link.calls[label] for server in servers)


@pytest.mark.parametrize("log_chance", [0, 1])
@pytest.mark.parametrize("count", [2, 3, 9])
@simulated
async def test_a_close_neither_stores_nor_reads_a_sum(world, count, log_chance):
    servers = await world.start(count)
    await fill(world, servers, log_chance=log_chance)
    await asyncio.sleep(10)  # for any greeting to be missed
    commits, world.history.allows_loss = world.history.landed["commit"], True
    for node in world.storage.nodes:
        world.storage.remove(node, garbage.live_sums(world.ledger.read(*garbage.SUM_KEYS)))
    assert await close(world, 2 * count) < 3
    assert world.history.manifests[1].round.unhonoured is None
    assert world.history.landed["commit"] == commits
    assert (asked(servers, "live") + asked(servers, "group"), bool(asked(servers, "group"))) == (
        3 * (count - 1),
        count == 9,
    )


@simulated
async def test_the_old_weights_are_fetched_before_the_close_and_again_if_that_failed(world):
    servers = await world.start()
    servers[1].link.trap("get", "reply_lost", lambda name: "-weights." in name)
    await fill(world, servers)
    await asyncio.sleep(2)
    fetched = [server.link.trap("get", "after", lambda name: "-weights." in name) for server in servers]
    watched(fetched[1].release())
    assert await close(world, 4) < 3
    assert [trap.sprung.is_set() for trap in fetched] == [False, True]


@pytest.mark.parametrize("owner_dies", [False, True])
@simulated
async def test_a_private_round_closes_from_live_sums_too(world, owner_dies):
    servers = await world.start(3, goal=3, privacy=BudgetSettings(epsilon=8, turns=1000, layers=3))
    await fill(world, servers, each=1)
    if owner_dies:
        world.configure(paused=False)
        await world.until(lambda: world.history.round.phase == "sealed")
        servers[2].crash()
    with mock.patch.object(messages, "squeezed", side_effect=AssertionError("a length tells of values")):
        await close(world, 3)
    assert asked(servers, "live")


@simulated
async def test_aggregators_that_cannot_reach_each_other_store_their_sums_and_say_so(world):
    world.is_firewalled = True
    servers = await world.start(3)
    await fill(world, servers)
    await asyncio.sleep(10)
    beats = world.ledger.read(under(records.BEAT)).decoded_under(records.BEAT, records.Beat)
    assert [len(beat.cut_off_from) for beat in beats.values()] == [2, 2, 2]
    assert await close(world, 6) < 3
    assert not any(server.link.logs_read for server in servers)
    for server in servers:
        server.link.is_firewalled = False
    await asyncio.sleep(15)
    beats = world.ledger.read(under(records.BEAT)).decoded_under(records.BEAT, records.Beat)
    assert not any(beat.cut_off_from for beat in beats.values())


@simulated
async def test_a_firewall_that_nobody_has_noticed_yet_is_got_round_by_replays(world):
    servers = await world.start(3)
    await fill(world, servers)
    for server in servers:
        server.link.is_firewalled = True
    await close(world, 6)
    assert all(server.link.logs_read for server in servers)


@pytest.mark.parametrize("log_chance", [0, 1])
@pytest.mark.parametrize(("count", "senders", "cut"), [(2, 2, 2), (3, 3, 1), (9, 9, 9), (9, 6, 9), (9, 9, 4)])
@simulated
async def test_aggregators_cut_from_each_other_in_a_close_soon_go_by_storage(
    world, count, senders, cut, log_chance
):
    """Not one after another for its sum, its group and its logs. Those with no sums still help with logs."""
    servers = await world.start(count)
    await fill(world, servers[:senders], each=9, log_chance=log_chance)
    for server in servers[-cut:]:
        server.link.is_firewalled = True
    assert await close(world, 9 * senders) < 2 * SILENCE_S + 2


@simulated
async def test_survivors_share_the_logs_of_one_that_dies_at_the_seal(world):
    *survivors, victim = servers = await world.start(4, layers=4)
    await fill(world, servers, each=6)
    sealing, owner = survivors[0].link.trap("seal"), victim.core.me.id
    world.configure(paused=False)
    await sealing.sprung.wait()
    victim.crash()
    await sealing.release()
    await close(world, 24)
    read = [server.link.logs_read for server in survivors]
    assert [len(names) for names in read] == [2, 2, 2]
    assert len({name for names in read for name in names if owner in name}) == 6
    assert not world.history.landed["replay"]


@simulated
async def test_survivors_share_the_layers_of_a_reducer_that_dies(world):
    *survivors, victim = servers = await world.start(3, layers=6)
    await fill(world, servers, each=1)
    sealing = survivors[0].link.trap("seal")
    world.configure(paused=False)
    await sealing.sprung.wait()
    victim.crash()
    await sealing.release()
    await close(world, 3)
    assert [server.link.calls["reduce"] for server in survivors] == [3, 3]


@pytest.mark.parametrize("layers", [3, 8])
def test_a_slow_aggregator_only_sends_its_sums_and_a_leader_that_can_be_spared_too(layers):
    async def put_at(bytes_per_s, put, blobs, storage):
        """Servers are judged by bytes a second, and their commits differ in size by more than two to one."""
        await asyncio.sleep(sum(memoryview(data).nbytes for data in blobs.values()) / bytes_per_s)
        await put(blobs, storage)

    async def main(world):
        leader, *_, slow = servers = await world.start(5, layers=layers, goal=20)
        for server in servers:
            server.link.put = partial(put_at, 400 if server is slow else 800, server.link.put)
        with mock.patch("layerfold.aggregator.counting.speed._ENOUGH_BYTES", 1):
            await fill(world, servers, each=4)  # The plan is made near the goal, once all have committed.
            await close(world, 20)
        assert not asked([slow], "live") + asked([slow], "reduce")
        assert bool(asked([leader], "reduce")) == (layers == 8)

    simulate(main)


@simulated
async def test_the_fastest_take_the_extra_layers_and_have_their_old_weights_before_the_seal(world):
    servers = await world.start(5, layers=7)
    for server, seconds in zip(servers, [10, 11, 10.5, 9, 9.5], strict=True):
        server.core.load.commits.speed.stored(seconds, 10**9)
    await asyncio.sleep(2)
    await fill(world, servers)
    await asyncio.sleep(5)
    late = [server.link.trap("get", matches=lambda name: "-weights." in name) for server in servers]
    await close(world, 10)
    assert not any(trap.sprung.is_set() for trap in late)
    assert [server.link.calls["reduce"] for server in servers] == [1, 1, 1, 2, 2]


@simulated
async def test_too_many_to_share_are_replayed_one_each(world):
    servers = await world.start(6)
    await fill(world, servers)
    sealing = servers[0].link.trap("seal")
    world.configure(paused=False)
    await sealing.sprung.wait()
    for server in servers:
        server.crash()
    await sealing.release()
    world.new_server(6)
    await close(world, 12)
    assert world.history.landed["replay"] == 6


@simulated
async def test_one_slow_owner_is_not_waited_for(world):
    *others, slow = servers = await world.start(3)
    await fill(world, servers)

    async def crawl(request):
        await asyncio.sleep(1000)

    slow.link._answer, incarnation = crawl, slow.core.me
    await close(world, 6, within_s=20)
    assert slow.core.me is incarnation and any(server.link.logs_read for server in others)


@simulated
async def test_an_owner_is_asked_for_one_layer_at_a_time_until_few_others_are_awaited(world):
    async def fetch(owner):
        async with flows.turn(owner):
            began_s[owner].append(now_s())
            await asyncio.sleep(10 if owner == "lagging" else 1)

    flows, began_s, start_s = Flows(), defaultdict(list), now_s()
    fetching = [asyncio.create_task(fetch(owner)) for _ in range(3) for owner in [*"abcdefg", "lagging"]]
    await asyncio.sleep(0.5)
    fetching[8].cancel()
    await asyncio.wait(fetching)
    waited_s = {owner: [round(at_s - start_s) for at_s in times] for owner, times in began_s.items()}
    assert (waited_s["a"], waited_s["b"], waited_s["lagging"]) == ([0, 1], [0, 1, 2], [0, 3, 3])


@simulated
async def test_owners_that_are_all_slow_are_waited_for(world):
    servers = await world.start(3)
    await fill(world, servers)
    with mock.patch.object(rules, "is_stuck", lambda *_: False):
        traps = [server.link.trap("live_answer") for server in servers for _ in range(2)]
        world.configure(paused=False)
        await asyncio.sleep(20)
        await asyncio.gather(*(trap.release() for trap in traps))
        await close(world, 6)
    assert not any(server.link.logs_read for server in servers)


@pytest.mark.parametrize("who", ["asker", "asked"])
@pytest.mark.parametrize("step", ["live", "live_answer", "group", "group_answer", "logs", "logs_answer"])
@simulated
async def test_either_end_can_crash_at_any_step(world, step, who):
    servers = await world.start(7, layers=2)
    await fill(world, servers, each=4)
    traps = {server: server.link.trap(step) for server in servers}
    sealing = servers[0].link.trap("seal")
    world.configure(paused=False)
    await sealing.sprung.wait()
    if step.startswith("logs"):
        servers[-1].crash()
    await sealing.release()
    await world.until(lambda: any(trap.sprung.is_set() for trap in traps.values()), what=step)
    asker = next(server for server, trap in traps.items() if trap.sprung.is_set())
    receiver = next(server for server in servers if server.link is asker.link.receivers[traps[asker]])
    (asker if who == "asker" else receiver).crash()
    for server, trap in traps.items():
        if not server.link.disarm(trap):
            await trap.release()
    await close(world, 28)


async def seal_over_an_uncommitted_update(world, log_chance):
    leader, zombie = servers = await world.start()
    await fill(world, servers, log_chance=log_chance)
    committing = zombie.link.trap("commit")
    deltas = dict.fromkeys(range(3), np.ones(4, np.float32))  # Random ones may round to nothing.
    late = watched(zombie.deliver(world.update("folded and never committed", deltas=deltas)))
    await committing.sprung.wait()
    await close(world, 4, within_s=90)
    assert leader.link.calls["live_answer"], "its live sum was offered"
    assert await committing.release() is None
    assert await late == "stale"


@pytest.mark.parametrize("log_chance", [0, 1])
@simulated
async def test_a_live_sum_that_holds_an_uncommitted_update_is_refused(world, log_chance):
    await seal_over_an_uncommitted_update(world, log_chance)


def test_a_planted_trust_in_live_sums_is_stopped_by_the_check_of_the_total():
    with (
        mock.patch.object(shares, "is_exact", lambda *_: True),
        pytest.raises(AssertionError, match="miscount"),
    ):
        simulate(partial(seal_over_an_uncommitted_update, log_chance=1))


def test_a_planted_live_sum_with_a_false_tag_is_caught_by_the_history():
    real = Sums.freeze

    def as_committed(self, layer):
        """As if tagged with the last commit, and not with everything folded."""
        return shares.Tagged(committed[self._me.id][layer], real(self, layer).parts)

    async def story(world):
        def note(transaction):
            found = world.ledger.read(under(records.COUNTED))
            committed.update(found.decoded_under(records.COUNTED, list[records.Count]))

        start = world.start

        async def start_and_watch():
            servers = await start()
            world.ledger.watchers.append(note)
            return servers

        world.start = start_and_watch
        await seal_over_an_uncommitted_update(world, 1)

    committed = {}
    with mock.patch.object(Sums, "freeze", as_committed), pytest.raises(AssertionError, match="total"):
        simulate(story)


@pytest.mark.parametrize("field", ["phones", "weight"])
@simulated
async def test_a_total_that_is_not_the_receipts_is_never_published(world, field):
    [server] = servers = await world.start(1)
    await fill(world, servers)
    real = shares.Shares.total

    async def off_by_one(self, layer, owners):
        count, total = await real(self, layer, owners)
        return count + records.Count(**{field: layer == 1 and bool(owners)}), total

    with mock.patch.object(replay, "logs"):  # which would fail the simulation
        with mock.patch.object(shares.Shares, "total", off_by_one):
            world.configure(paused=False)
            await asyncio.sleep(30)
            assert world.history.round.number == 1
            assert "the total of layer 1 holds" in await why_late(server)
        await close(world, 2)


@pytest.mark.parametrize("dead", [0, 3])
def test_no_reducer_has_much_more_to_do_than_the_mean(dead):
    """One with a second layer to step is spared fetches on purpose, so the others have a few more."""
    for count in range(1, 65):
        fetches, extra_steps = planned(count, dead)
        work = fetches + Counter({one: 7 * steps for one, steps in extra_steps.items()})
        assert above_mean(work, count) <= 2 and above_mean(fetches, count) <= 6
        with mock.patch.object(plan, "_FETCHES_A_STEP", 0):
            assert above_mean(planned(count, dead)[0], count) <= 2


def above_mean(work, count):
    return max(work.values(), default=0) - work.total() / count


def planned(count, dead):
    reducers, sizes = [f"{i:02x}" for i in range(count)], [100] * 24
    owners = reducers + [f"dead-{i}" for i in range(dead)]
    layers, fetches = {layer: reducers[layer % count] for layer in range(24)}, Counter()
    for layer, groups in plan.groups(layers, sizes, reducers, owners).items():
        grouped = [owner for group in groups.values() for owner in group]
        assert len(grouped) == len(set(grouped)) and layers[layer] not in {*grouped, *groups}
        fetches[layers[layer]] += len(owners) - 1 - len(grouped) + len(groups)
        fetches.update({helper: len(group) - 1 for helper, group in groups.items()})
    assert fetches.total() == 24 * (len(owners) - 1)
    return fetches, {one: taken - 1 for one, taken in Counter(layers.values()).items()}


@pytest.mark.parametrize("reply", [lambda request: [request], lambda _: [b"x"], lambda _: [b""]])
@simulated
async def test_an_answer_that_is_no_sum_only_sends_the_close_by_storage(world, reply):
    """Such as an echo, from whatever has taken over an aggregator's address."""
    servers = await world.start(3)
    await fill(world, servers)

    async def answer(request):
        return reply(request)

    servers[2].link._answer = answer
    await close(world, 6)


@simulated
async def test_an_answer_to_another_question_is_not_taken(world):
    """Two layers with the same phones have the same count, so only the seal can tell their sums apart."""
    real_call, first_answers = PeerLink.call, {}

    async def swapping(link, member, request):
        frames = await real_call(link, member, request)
        is_live = isinstance(messages.decode_request(request, link._seal).asks, messages.Live)
        return first_answers.setdefault(member.name, frames) if is_live else frames

    with mock.patch.object(PeerLink, "call", swapping):
        for number, server in enumerate(await world.start(layers=4)):
            update = world.update(f"p{number}", deltas=dict(enumerate(np.eye(4, dtype=np.float32))))
            await counted(server, update)
        await world.published(1)  # The history checks every total.
    assert first_answers
