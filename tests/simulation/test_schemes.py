"""What every kind of round owes the code that calls it. The history checks each version's arithmetic."""

import asyncio
import contextlib
import functools

import numpy as np
import pytest
from blake3 import blake3
from xxhash import xxh3_128

from layerfold.aggregator.counting import log
from layerfold.aggregator.reports import diagnosis
from layerfold.aggregator.schemes.opening import Schemes
from layerfold.aggregator.state.reads import Booked
from layerfold.aggregator.state.scheme import Guest, Sent
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.messages import Profile
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.records import Count, Reduced
from layerfold.support.clock import now_s
from tests.kit.held import held_rounds
from tests.simulation.storm import run_seed
from tests.simulation.world import SEAL_KEY, counted, simulate, why_late

MUON = {"learning": LearningSettings()}
KINDS = {
    "plain": (contextlib.nullcontext, MUON),
    "private": (contextlib.nullcontext, {"privacy": BudgetSettings(epsilon=8, rounds=6, turns=2, layers=2)}),
    "held": (held_rounds, MUON),
}
LAYERS = (1, 2)


def contract(test):
    """Run `async def test(world, server, scheme, twin)` in each kind's second round.

    The twin is what an aggregator that has only just started would build.
    """

    @pytest.mark.parametrize("kind", KINDS)
    def run(kind):
        context, settings = KINDS[kind]

        async def main(world):
            [server] = await world.start(servers=1, goal=6, **settings)
            await fill(world, server, "first")
            await world.published(1)
            view, book = await server.core.tracker.fresh()
            await test(
                world, server, book.scheme, await Schemes(server.link, SEAL_KEY, server.link, None).open(view)
            )

        with context():
            simulate(main)

    return run


async def fill(world, server, name):
    updates = [world.update(f"{name}-{number}", LAYERS) for number in range(6)]
    for update in updates:
        await counted(server, update)
    return updates


async def at_once(work):
    return work()


def checked(scheme, update):
    return scheme.check(update.ticket, update.digest, update.body)


@contract
async def test_every_aggregator_invites_a_phone_alike_and_counts_what_it_asked_for(
    world, server, scheme, twin
):
    invitation = await server.check_in("new", profile=Profile(1))
    assert twin.invite(invitation, Guest("acme", "new", Profile(1), [0] * 3, None)) == invitation
    assert len(invitation.prices) == 3 and bool(invitation.private_layers) == scheme.needs_proofs
    cheapest = int(np.argmin(invitation.prices))
    assert cheapest in scheme.layers
    assert [one.layer for one in (await counted(server, world.update("new", (cheapest,)))).layers] == [
        cheapest
    ]
    for each in (scheme, twin):
        assert [await each.rounds_of_rest(f"acme/{phone}") for phone in ("first-0", "other")] == [
            scheme.gap - 1,
            0,
        ]


@contract
async def test_a_body_gets_one_verdict_however_often_and_wherever_it_is_checked(world, server, scheme, twin):
    update = world.update("a", LAYERS)
    assert len(update.body) <= scheme.format.max_bytes
    (receipt, layers), *others = (checked(each, update) for each in (scheme, scheme, twin))
    assert [other for other, _ in others] == [receipt] * 2
    assert [(one.layer, one.weight) for one in receipt.layers] == [
        (one.counted.layer, one.counted.weight) for one in layers
    ]
    for body in (b"", update.body[:-1], update.body + b"\0"):
        with pytest.raises(Refusal) as refused:
            scheme.check(update.ticket, update.digest, body)
        assert refused.value.reason.final


@contract
async def test_bodies_that_are_checked_together_get_the_verdicts_that_each_would_alone(
    world, server, scheme, twin
):
    a, b, c = (world.update(phone, LAYERS) for phone in "abc")
    not_finite = world.update("d", deltas=dict.fromkeys(LAYERS, np.full(4, np.nan, np.float32)))
    flipped = c.body[:-1] + bytes([c.body[-1] ^ 1])
    bodies = [
        Sent(one.ticket, hasher(hashed).hexdigest(), body)
        for hasher in (xxh3_128, blake3)
        for one, hashed, body in (
            (a, a.body, a.body),
            (c, c.body, flipped),
            (c, c.body, c.body[:-1]),
            (c, c.body[:-1], c.body[:-1]),
            (not_finite, not_finite.body, not_finite.body),
            (b, b.body, b.body),
        )
    ]

    def told(verdicts):
        return [one.reason if isinstance(one, Refusal) else one[0] for one in verdicts]

    together = told(scheme.check_all(bodies))
    assert together == told(map(twin.verdict_on, bodies))
    assert together[1:4] == together[7:10] == [Reason.DIGEST_MISMATCH] * 2 + [Reason.BAD_FORMAT]
    assert [together[at].phone for at in (0, 5, 6, 11)] == list("abab")


def replayed(scheme, update):
    record, seal = log.Record(checked(scheme, update)[1][0]), SEAL_KEY.for_round(2)
    record.write(seal, data := memoryview(bytearray(record.size_bytes)))
    return list(log.read(data, seal, scheme.format, {1}))


def total_of(scheme, parts):
    total = scheme.new_total(1)
    for part in parts:
        total.add(part)
    return total


@contract
async def test_a_total_is_released_alike_by_whatever_way_its_updates_came(world, server, scheme, twin):
    """In one live sum, or backwards through logs, stored parts and a helper's total."""
    book = server.core.tracker.state.book
    updates = await fill(world, server, "second")
    published, final = await world.published(2), book.final
    layers = [checked(scheme, update)[1][0] for update in updates]
    (live := scheme.new_sum(1)).add(*layers)
    sums, stored = [twin.new_sum(1), twin.new_sum(1)], {}
    for number, update in enumerate(reversed(updates)):
        sums[number % 2].add(*replayed(twin, update))
        for key, part in sums[number % 2].parts().items():
            stored[number % 2, key] = part._replace(data=memoryview(bytes(part.data)))
    passed_on = total_of(twin, stored.values()).parts(not twin.hides_lengths)
    count, blank = Count(6, final.counts.weights[1]), Reduced(0, "", scheme.base.layers[1], 0.0)
    one, other = [
        await each.release(final, 1, total_of(each, parts), count, blank, at_once)
        for each, parts in ((scheme, live.whole()), (twin, passed_on))
    ]
    assert one.result == other.result and one.mean.tobytes() == other.mean.tobytes()
    assert one.result.total_hash == published.round.layers[1].total_hash


@contract
async def test_any_bookkeeper_comes_to_the_same_verdicts_and_record(world, server, scheme, twin):
    view, book = server.core.tracker.state
    await fill(world, server, "second")
    published, sealed = await world.published(2), Booked(view, book).sealed()
    assert await twin.finalise(sealed, at_once) == book.final
    assert twin.advance(book.receipts.whole()) == scheme.advance(book.receipts.whole())
    spent, files = twin.spending(sealed)
    assert (spent, files) == scheme.spending(sealed)
    assert (spent and spent.rho) == (published.privacy and published.privacy.rho)
    assert not twin.outcome(book.final, 0, Count(), None, 1).applied


@pytest.mark.parametrize("call", ["vote", "release"])
@pytest.mark.parametrize("bookkeepers", [1, 3])
def test_a_close_waits_for_another_party_through_a_change_of_leader(call, bookkeepers):
    async def main(party, world):
        leader, *others = await world.start(servers=3, goal=6, aggregator={"bookkeepers": bookkeepers})
        party.silent_on = call
        await fill(world, leader, "a")
        incarnations = [server.core.me for server in others]
        for crash in (leader.crash, lambda: None):
            await asyncio.sleep(120)
            state = await others[0].core.tracker.with_every_beat(await others[0].core.tracker.fresh())
            assert f"waits: the party has not answered a {call}" in diagnosis.waiting_for(*state, 0, now_s())
            assert diagnosis.is_stalled(*state, now_s())
            crash()
        assert [server.core.me for server in others] == incarnations, "waiting is no reason to give up"
        party.silent_on = None
        assert (await world.published(1)).round.phones == 6
        assert "party" not in await why_late(others[0])

    with held_rounds() as party:
        simulate(functools.partial(main, party))


@pytest.mark.parametrize("seed", range(6))
def test_storms_break_no_promise_in_rounds_of_a_third_kind(seed):
    with held_rounds() as party:
        assert 0 < run_seed(seed)["versions"] <= len(party.plans)
