"""No budget is spent on a round, or a layer, that its noise would drown."""

import asyncio
from collections import Counter
from unittest import mock

import pytest
from msgspec.structs import replace

from layerfold.aggregator.reports import diagnosis
from layerfold.privacy import noised_scores, worth
from layerfold.protocol import records
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.privacy import BudgetSettings
from layerfold.support.clock import now_s
from tests.simulation.storm import EndingStorm
from tests.simulation.world import World, counted, simulate, simulated, why_late

BUDGET = BudgetSettings(epsilon=50, rounds=4, turns=1, layers=2)
LEAST, QUORUM = 20, 5


async def start(world, servers=2, is_public=True, **changes):
    started = await world.start(servers, **{"goal": 100, "deadline_s": 30, "privacy": BUDGET} | changes)
    world.configure(is_public=is_public)
    return started


async def send(world, server, name, count, layers=(1, 2)):
    updates = [world.update(f"{name}{number}", layers) for number in range(count)]
    await asyncio.gather(*(counted(server, update) for update in updates))


async def full_round(world, server, name):
    number = world.history.round.number
    await send(world, server, name, LEAST)
    return await world.published(number)


@pytest.mark.parametrize("goal", [100, 5])
@simulated
async def test_a_thin_round_waits_and_invites_until_it_has_enough(world, goal):
    server, other = await start(world, goal=goal)
    await send(world, server, "a", LEAST - 1)
    await asyncio.sleep(300)
    assert world.history.round.phase == "open" and world.history.round.number == 1
    assert f"has {LEAST - 1} phones" in await why_late(other) and f"than {LEAST}," in await why_late(other)
    assert diagnosis.is_stalled(*await other.core.tracker.fresh(), now_s())
    assert isinstance(await other.check_in("late", profile=Profile(1, reach=2)), Invitation)
    await send(world, other, "b", 1)
    assert [layer.applied for layer in (await world.published(1)).round.layers] == [False, True, True]


@pytest.mark.parametrize("changes", [{"is_public": False}, {"simulated_phones": True}])
@simulated
async def test_a_trial_does_not_wait(world, changes):
    [server] = await start(world, 1, **changes)
    await send(world, server, "a", 2)
    assert (await world.published(1)).privacy.rho > 0


@simulated
async def test_a_thin_layer_gets_no_noise(world):
    server, _ = await start(world)
    await send(world, server, "a", QUORUM - 1)
    await send(world, server, "b", LEAST, (2,))
    record = (await world.published(1)).round
    assert (record.quorum, record.layers[1].total_hash, record.layers[2].applied) == (QUORUM, None, True)


@pytest.mark.parametrize("rounds_before", [0, 1])
@pytest.mark.parametrize(("phones", "reverts"), [(0, False), (LEAST - 1, False), (3, True), (LEAST, True)])
@simulated
async def test_a_round_that_is_given_up_costs_no_budget_and_no_turn(world, rounds_before, phones, reverts):
    """The history checks that the next round takes back the noise of the last one that had any."""
    server, _ = await start(world)
    before = (await full_round(world, server, "a")).privacy if rounds_before else None
    number = rounds_before + 1
    await send(world, server, "b", phones)
    revert = records.Revert("id", number, world.history.refs[0]) if reverts else None
    with mock.patch.object(noised_scores, "figures") as scored:
        world.configure(ended_round=number, revert=revert)
        given_up = await world.published(number)
    assert not scored.called and not any(layer.total_hash for layer in given_up.round.layers)
    assert given_up.privacy == before if before else (given_up.privacy.rho, given_up.is_private) == (0, True)
    assert (await full_round(world, server, "b")).privacy.rounds == number


@pytest.mark.parametrize("change", ["public", "revert"])
@simulated
async def test_what_the_seal_let_out_is_paid_for_whatever_comes_after_it(world, change):
    """That also covers a round that an earlier release sealed."""
    server, _ = await start(world, is_public=change == "revert")
    await send(world, server, "a", 3 if change == "public" else LEAST)
    sealed = asyncio.Event()
    world.ledger.watchers.append(lambda transaction: transaction.label == "seal" and sealed.set())
    await sealed.wait()
    revert = records.Revert("id", 1, world.history.refs[0]) if change == "revert" else None
    world.configure(is_public=True, revert=revert, ended_round=int(bool(revert)))
    assert (await world.published(1)).privacy.rho > 0


@simulated
async def test_a_withheld_round_under_another_budget_ends_the_period(world):
    """After a loss, the count of rounds assumes that each change of the budget began a period."""
    server, _ = await start(world)
    world.configure(settings=replace(world.config.settings, privacy=replace(BUDGET, rounds=5)))
    first = await full_round(world, server, "a")
    world.configure(ended_round=2)
    after = (await world.published(2)).privacy
    assert (after.rho, after.rounds, after.period.first_version) == (first.privacy.rho, 0, 2)


@pytest.mark.parametrize("fleet", [60, 1000], ids=["as stated", "corrected"])
@simulated
async def test_a_fleet_that_has_used_its_turns_idles_until_they_are_back(world, fleet):
    """Two rounds use up the 60 phones, and each counts once in four."""
    server, _ = await start(world, goal=30, fleet=fleet, privacy=replace(BUDGET, rounds=8, turns=2))
    world.history.allows_idling = True
    with mock.patch.object(worth, "least_phones", lambda *_: LEAST):
        for number, name in enumerate("ab", 1):
            await send(world, server, name, 30)
            await world.published(number)
        if fleet != 60:
            await asyncio.sleep(300)
            assert "60 phones rest" in await why_late(server)
            world.configure(settings=replace(world.config.settings, fleet=60), ended_round=3)
            await world.published(3)
        assert "pass idle" in await why_late(server)
        idle = await world.published(world.history.round.number + 1, within_s=90)
        assert idle.privacy.rounds == 4 and idle.layers == world.history.manifests[2].layers
        await asyncio.sleep(300)
        await send(world, server, "straggler", 1)
        assert (await full_round(world, server, "a")).privacy.rounds == 5


@pytest.mark.parametrize("phones", [QUORUM - 1, QUORUM, LEAST - 1])
@simulated
async def test_a_fleet_that_is_out_of_turns_as_a_later_gap_begins_goes_on_with_any_layer_at_q(world, phones):
    """Only the first round's phones have a turn in the fourth, and some of them are gone."""
    server, _ = await start(world, goal=30, fleet=79, privacy=replace(BUDGET, rounds=6, turns=2))
    world.history.allows_idling = True
    with mock.patch.object(worth, "least_phones", lambda *_: LEAST):
        for number, (name, count) in enumerate((("a", LEAST), ("b", 30), ("c", 30)), 1):
            await send(world, server, name, count)
            await world.published(number)
        await send(world, server, "a", phones)
        if phones < QUORUM:
            await asyncio.sleep(300)
            assert world.history.round.number == 4 and "No layer has its quorum" in await why_late(server)
            world.configure(ended_round=4)
        idle = await world.published(4)
        assert idle.privacy.rounds == 4
        assert (idle.layers == world.history.manifests[3].layers) == (phones < QUORUM)
        assert [layer.applied for layer in idle.round.layers[1:]] == [phones >= QUORUM] * 2
        assert (await full_round(world, server, "b")).privacy.rounds == 5


@pytest.mark.parametrize(("rounds", "turns"), [(8, 2), (4, 4)], ids=["early in the first gap", "none rests"])
@simulated
async def test_too_low_a_fleet_neither_idles_nor_is_advised(world, rounds, turns):
    server, _ = await start(world, fleet=LEAST - 1, privacy=replace(BUDGET, rounds=rounds, turns=turns))
    with mock.patch.object(worth, "least_phones", lambda *_: LEAST):
        await full_round(world, server, "a")
        await asyncio.sleep(300)
        assert world.history.round.number == 2
        assert "spends nothing" in (words := await why_late(server)) and "idle" not in words


def test_no_storm_releases_a_thin_round_or_pays_for_one(seeds=range(12), least=6):
    worlds, real_start, seen = [], World.start, Counter()

    async def start_public(world, **settings):
        servers = await real_start(world, **settings)
        world.configure(is_public=True)
        worlds.append(world)
        return servers

    with (
        mock.patch.object(World, "start", start_public),
        mock.patch.object(worth, "least_phones", lambda *_: least),
    ):
        for seed in seeds:
            simulate(lambda world: EndingStorm(world, private=True).run(), seed)
    for record in filter(None, (one.round for world in worlds for one in world.history.manifests.values())):
        seen[record.phones >= least, any(layer.total_hash for layer in record.layers)] += 1
    assert seen[True, True] and seen[False, False] and not seen[False, True], seen


@simulated
async def test_a_round_that_may_pass_idle_invites_nobody_until_enough_come_for_q(world):
    with mock.patch.object(worth, "least_phones", lambda *_: LEAST):
        [server] = await _out_of_turns(world, 1)
        invited = [await _is_invited(server, phone) for phone in ("x", "a0", *"x123456789")]
        assert await server.core.tracker.state.book.scheme.rounds_of_rest("acme/a0") == 2
    assert invited == [False] * (2 * QUORUM + 1) + [True]


@simulated
async def test_a_round_below_q_stays_open_and_invites_though_the_fleet_is_out_of_turns(world):
    server, other = await start(world, goal=30, fleet=60, privacy=replace(BUDGET, rounds=8, turns=2))
    with mock.patch.object(worth, "least_phones", lambda *_: LEAST):
        for number, name in enumerate("ab", 1):
            await send(world, server, name, 30)
            await world.published(number)
        await send(world, server, "straggler", 1)
        await asyncio.sleep(300)
        assert world.history.round.number == 3 and isinstance(await other.check_in("late"), Invitation)
        await send(world, server, "more", QUORUM - 1)
        assert (await world.published(3)).round.layers[2].applied


@simulated
async def test_a_round_that_opened_before_there_was_a_least_number_does_not_wait_for_it(world):
    with mock.patch.object(records.Round, "first_format", 4):
        [server] = await start(world, 1)
        await send(world, server, "a", 2)
        assert (await world.published(1)).round.layers[2].applied


async def _out_of_turns(world, servers, **aggregator):
    """Round 3 may pass idle. It takes `2 * QUORUM` phones for one of its two layers to be sure of Q."""
    privacy = replace(BUDGET, rounds=8, turns=2)
    started = await start(world, servers, goal=30, fleet=62, privacy=privacy, aggregator=aggregator)
    for number, name in enumerate("ab", 1):
        await send(world, started[0], name, 30)
        await world.published(number)
    await asyncio.sleep(2)
    return started


async def _is_invited(server, phone):
    return isinstance(await server.check_in(phone), Invitation)


@pytest.mark.parametrize("bookkeepers", [1, 3], ids=["by the digest", "by their own keys"])
@simulated
async def test_the_phones_that_wait_at_several_aggregators_count_together_and_once_each(world, bookkeepers):
    with mock.patch.object(worth, "least_phones", lambda *_: LEAST):
        servers = await _out_of_turns(world, 3, bookkeepers=bookkeepers)
        for number in range(2 * QUORUM - 1):  # Each asks two of the three.
            for server in servers[number % 3], servers[(number + 1) % 3]:
                assert not await _is_invited(server, f"x{number}")
        await asyncio.sleep(6)
        assert not await _is_invited(servers[2], "x0")
        assert await _is_invited(servers[2], "last")
        await asyncio.sleep(6)
        assert await _is_invited(servers[1], "x0")
