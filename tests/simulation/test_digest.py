"""An aggregator that is no bookkeeper reads a few keys, and still gives every answer that one would."""

import asyncio
import itertools
from collections import Counter

import pytest

from layerfold.aggregator.counting import claims
from layerfold.aggregator.state import tracker
from layerfold.protocol import records
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.messages import Invitation, Receipt
from layerfold.protocol.privacy import BudgetSettings
from layerfold.storage.interfaces import under
from layerfold.support.clock import now_s
from tests.kit.scenes import lose_a_folded_body
from tests.simulation.loop import watched
from tests.simulation.storm import MAKERS
from tests.simulation.world import counted, simulate, simulated

ONE = {"bookkeepers": 1}


def keys_read(server):
    """A list that grows by the keys of each reply."""
    real, replies = server.link.read, []

    async def read(*keys, after=None):
        snapshot = await real(*keys, after=after)
        replies.append(list(snapshot.entries))
        return snapshot

    server.link.read = read
    return replies


def test_what_it_reads_does_not_grow_with_the_aggregators():
    async def main(world, count):
        servers = await world.start(servers=count, goal=1000, aggregator=ONE)
        await asyncio.sleep(2)
        replies = keys_read(servers[-1])
        for wave in range(3):
            await asyncio.gather(*(counted(s, world.update(f"p{wave}-{i}")) for i, s in enumerate(servers)))
        await asyncio.sleep(2)
        assert servers[-1].core.tracker.state.book.counted == 3 * count
        assert not [key for reply in replies for key in reply if key.startswith(records.COMMIT)]
        return max(map(len, replies))

    assert simulate(lambda world: main(world, 12)) == simulate(lambda world: main(world, 3))


@simulated
async def test_neither_a_close_nor_a_death_has_it_read_the_other_beats(world):
    leader, dying, other, server = await world.start(servers=4, goal=1, aggregator=ONE)
    await asyncio.sleep(2)
    replies, watched_ids = keys_read(server), {leader.core.me.id, server.core.me.id}
    dying.crash()
    for number in (1, 2):
        await counted(other, world.update("a"))
        await world.published(number)
        await asyncio.sleep(2)
    beats = {key for reply in replies for key in reply if key.startswith(records.BEAT)}
    assert beats == {records.BEAT + one for one in watched_ids}
    assert len(server.core.tracker.state.view.members) == 3


@pytest.mark.parametrize("bookkeepers", [1, 2])
def test_a_busy_aggregator_in_a_long_round_makes_two_calls_a_commit(bookkeepers):
    async def main(world):
        settings = {"commit_interval_s": 1.5, "bookkeepers": bookkeepers}
        _, server = await world.start(goal=1000, invite_s=360, aggregator=settings)
        await asyncio.sleep(70)
        for number in range(150):
            if number == 10:
                server.link.calls.clear()
            watched(server.check_in(f"q{number}"))
            watched(server.upload(world.update(f"p{number}")))
            await asyncio.sleep(0.2)
        return server.link.calls

    calls = simulate(main)
    assert calls["claim"] == pytest.approx(calls["commit"], abs=1) == pytest.approx(19, abs=2)
    assert calls["read"] + calls["beat"] + calls["seats"] <= 1


@simulated
async def test_it_finds_a_receipt_or_a_conflict_in_the_commits_of_another(world):
    _, first, second = await world.start(servers=3, goal=1000, aggregator=ONE)
    updates = [world.update(f"p{number}") for number in range(6)]
    receipts = [await counted(first, update) for update in updates]
    assert await asyncio.gather(*map(second.look_up, updates)) == receipts
    assert await second.upload(updates[0]) == receipts[0]
    assert await second.upload(world.update("p1")) == "conflict"
    crowd = await asyncio.gather(*(second.check_in(f"p{number}") for number in range(200)))
    reasons = [getattr(answer, "reason", "invited") for answer in crowd]
    assert reasons == ["already_counted"] * 6 + ["invited"] * 194
    assert await second.look_up(world.update("other")) == "not_received"


@simulated
async def test_in_a_sealed_round_it_tells_a_receipt_from_stale(world):
    leader, first, second = await world.start(servers=3, goal=1, aggregator=ONE)
    late, publish = world.update("late"), leader.link.trap("publish")
    receipt = await counted(first, update := world.update("a"))
    await publish.sprung.wait()
    assert [await second.look_up(update), await second.look_up(late)] == [receipt, "stale"]


@simulated
async def test_it_follows_a_claim_of_an_older_release_through_every_commit(world):
    _, first, second = await world.start(servers=3, goal=1000, aggregator=ONE)
    for number in range(7):
        receipt = await counted(first, update := world.update(f"p{number}"))
    world.ledger.set(world.history.round.claim_key("acme/p6"), first.core.me.id)
    assert await second.look_up(update) == receipt


@pytest.mark.parametrize("has_committed", [True, False])
@simulated
async def test_it_takes_a_fenced_holders_claim_only_if_that_was_not_committed(world, has_committed):
    _, holder, other = await world.start(servers=3, goal=1000, aggregator=ONE)
    update, commit = world.update("a"), holder.link.trap("commit", "after" if has_committed else "before")
    watched(holder.upload(update))
    await commit.sprung.wait()
    holder.crash()
    await counted(other, update)
    await asyncio.sleep(10)
    assert await other.upload(update) == await other.look_up(update)
    assert (world.history.landed["commit"], world.history.landed["claim"]) == (1, 2 - has_committed)


@simulated
async def test_a_makers_share_is_exact_and_a_fenced_servers_seats_come_free(world):
    settings = {"makers": MAKERS, "goal": 200, "max_maker_share": 0.5, "aggregator": ONE}
    _, *servers = await world.start(servers=4, **settings)
    updates = [world.update(f"p{number}") for number in range(130)]
    await counted(servers[0], updates[0])
    servers.pop(0).crash()
    await asyncio.gather(*(world.rng.choice(servers).upload(update) for update in updates))
    await asyncio.sleep(8)
    for server in servers:
        answers = await asyncio.gather(*map(server.upload, updates))
    assert Counter(map(type, answers)) == {Receipt: 100, str: 30}


@pytest.mark.parametrize(
    "privacy", ["off", BudgetSettings(epsilon=8, turns=500, layers=3)], ids=["plain", "private"]
)
@simulated
async def test_it_steps_its_layers_as_a_bookkeeper_would(world, privacy):
    """The history recomputes every version."""
    learning = LearningSettings(optimiser="momentum")
    servers = await world.start(servers=3, goal=3, learning=learning, privacy=privacy, aggregator=ONE)
    for number in (1, 2, 3):
        updates = [world.update(f"p{number}-{index}", (0, 1, 2)) for index in range(3)]
        await asyncio.gather(*map(counted, servers, updates))
        await world.published(number, within_s=5)
    assert all(server.link.calls["reduce"] == 3 for server in servers)


@simulated
async def test_a_new_leader_publishes_only_once_it_has_read_every_commit(world, monkeypatch):
    monkeypatch.setattr(tracker, "_COMMITS_A_READ", 1)
    monkeypatch.setattr(tracker, "_READS_A_STEP", 1)
    leader, _ = await world.start(goal=12, aggregator=ONE)
    final = leader.link.trap("final", "after")
    for number in range(12):
        await counted(leader, world.update(f"p{number}"))
    await final.sprung.wait()
    leader.crash()
    assert (await world.published(1)).round.phones == 12


@simulated
async def test_the_only_bookkeeper_gives_way_if_it_cannot_publish(world):
    leader, other = await world.start(goal=1, aggregator=ONE)
    leader.link.refuses = lambda label: label == "publish"
    await counted(other, world.update("a"))
    await world.published(1)
    assert other.is_leader


@simulated
async def test_invitations_are_pooled_and_outlive_their_process_and_the_leader(world):
    leader, gone, heir, last = await world.start(servers=4, goal=1000, aggregator=ONE)
    for index, server in enumerate([gone, gone, heir, last, last, last]):
        assert isinstance(await server.check_in(f"p{index}"), Invitation)
    for victim in (gone, leader):
        await asyncio.sleep(3)
        victim.crash()
        await asyncio.sleep(8)
        assert heir.core.tracker.state.view.others.invited == {"acme": 5}
        others = last.core.tracker.state.view.others
        assert (others.invited, others.mine_heard) == ({"acme": 3}, 3)


@simulated
async def test_a_lost_body_may_be_sent_again_to_one_that_reads_neither_beat_nor_commit(world):
    leader, loser, other = await world.start(servers=3, goal=1, aggregator=ONE)
    update = await lose_a_folded_body(world, leader, loser)
    await asyncio.sleep(3)
    assert isinstance(await other.upload(update), Receipt)
    assert (await world.published(1, within_s=5)).round.phones == 2


@pytest.mark.parametrize("victim", [0, 2], ids=["the leader", "another"])
@simulated
async def test_one_that_dies_in_a_long_round_is_fenced_within_five_seconds(world, victim):
    servers = await world.start(servers=3, goal=1000, aggregator=ONE)
    await asyncio.sleep(70 + world.rng.uniform(0, 3))
    assert servers[1].core.tracker.spacing_s == 1.5
    servers[victim].crash()
    died_s = now_s()
    await world.until(lambda: world.history.landed["fence"])
    assert now_s() - died_s < 5
    await asyncio.sleep(30)
    assert world.history.landed["fence"] == 1


@simulated
async def test_old_claims_go_a_few_at_a_time_and_the_open_rounds_stay(world, monkeypatch):
    monkeypatch.setattr(claims, "_CLAIMS_A_SWEEP", 40)
    [server] = await world.start(servers=1, goal=300)
    await asyncio.gather(*(counted(server, world.update(f"p{number}")) for number in range(300)))
    left = [300]

    def count(transaction):
        if transaction.label == "sweep":
            left.append(len(world.ledger.read(under(records.claims_of(1))).entries))

    world.ledger.watchers.append(count)
    await world.published(1)
    await counted(server, world.update("a"))
    await asyncio.sleep(10)
    assert [*world.ledger.read(under(records.CLAIMS)).entries] == [world.history.round.claim_key("acme/a")]
    assert left[-1] == 0 and max(before - after for before, after in itertools.pairwise(left)) <= 40


def test_a_full_batch_of_claims_fits_in_one_call_beside_any_number_of_bookkeepers():
    async def main(world):
        *_, last = await world.start(servers=10, goal=1000, aggregator={"bookkeepers": 9})
        await asyncio.sleep(2)
        sizes, real = [], last.link.read

        async def read(*keys, after=None):
            sizes.append(len(keys) + (len(after.puts) + len(after.deletes) if after else 0))
            return await real(*keys, after=after)

        last.link.read = read
        for wave in range(3):
            last.core.tracker.ask_for_claims([f"asked-{i}" for i in range(40)])
            await asyncio.gather(*(counted(last, world.update(f"p{wave}-{i}")) for i in range(120)))
        return max(sizes)

    assert 2 * claims._MAX_BATCH < simulate(main) <= tracker._MOST_ASKED
