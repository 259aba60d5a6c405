"""An update with a receipt is applied, whatever becomes of key holders, their links and makers' keys."""

import asyncio
import time
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from layerfold.aggregator.counting import envelopes
from layerfold.aggregator.reports.status import Reporter
from layerfold.holder import core
from layerfold.holder.client import Holders, first_asked
from layerfold.protocol import records, tokens
from layerfold.protocol.messages import ComeBack, Receipt
from layerfold.storage.interfaces import Transaction
from tests.kit import noised_world, seeded_boxes
from tests.kit.masked_scenes import check_in, cut_off, fates, fill, stop
from tests.kit.masked_world import seeded_key, simulated
from tests.simulation.world import KEY, KEY_ID, counted, why_late


@simulated
async def test_rounds_open_while_the_leader_alone_cannot_reach_the_holders(world):
    leader, *_ = await world.start(servers=3, aggregator={"bookkeepers": 1})
    cut_off(world, leader)
    world.configure(ended_round=1)
    await world.published(1)
    await fill(world)
    assert fates(await world.published(2)) == (True, 4, [])


@pytest.mark.parametrize("after_the_votes", [False, True])
@simulated
async def test_a_round_closes_while_only_one_aggregator_reaches_the_holders(world, after_the_votes):
    leader, second, third = await world.start(servers=3)
    for holder in world.holders.values():
        holder.silent_on = "release" if after_the_votes else "vote"
    await fill(world)
    await world.until(lambda: world.history.landed["votes" if after_the_votes else "seal"])
    cut_off(world, leader, "h0", "h1", "h2")
    cut_off(world, second, "h2", "h3", "h4")
    for holder in world.holders.values():
        holder.silent_on = None
    assert fates(await world.published(1)) == (True, 4, []) and third.is_leader


@noised_world.simulated
async def test_a_makers_noise_comes_though_the_leader_cannot_reach_its_holder(world):
    leader, _ = await world.start()
    cut_off(world, leader, "bolt")
    world.configure(ended_round=1)
    await world.published(1)
    await world.until(lambda: world.noises() == {"acme", "bolt"})


@simulated
async def test_the_lead_stays_while_nobody_reaches_the_holders(world):
    await world.start(servers=3)
    stop(world, "h0", "h1")
    await fill(world)
    await asyncio.sleep(90)
    assert world.history.landed["lead"] == 1


def only_the_new_key(world):
    """The world's makers vouch with a key of their own, and then with the one that signs tokens."""
    world.keys["acme"] = KEY
    return world.config.makers | {"acme": {KEY_ID: world.config.makers["acme"][KEY_ID]}}


def pin(world, makers, *holders):
    for holder in map(world.holders.get, holders or world.holders):
        holder.trust = holder.core.trust = holder.trust._replace(makers=makers)


@simulated
async def test_a_revoked_keys_voucher_is_refused_but_its_earlier_receipt_stands(world):
    first, second = await world.start(goal=5, aggregator={"bookkeepers": 1})
    early, late = world.update("early", (0, 1)), world.update("late", (0, 1))
    await counted(first, early)
    world.configure(makers=only_the_new_key(world))
    for wait_s in 3, 40:
        await asyncio.sleep(wait_s)
        assert await second.upload(late) == "key_revoked" and isinstance(await second.upload(early), Receipt)
    await fill(world)
    assert fates(await world.published(1)) == (True, 5, [])


@simulated
async def test_a_voucher_gets_no_final_refusal_while_its_key_could_come_back(world):
    [server] = await world.start(servers=1)
    update, every = world.update("late", (0, 1)), world.config.makers
    world.configure(makers=only_the_new_key(world))
    await asyncio.sleep(60)
    assert await server.upload(update) == "key_revoked"
    world.configure(makers=every)
    await counted(server, update)


@simulated
async def test_a_holder_with_an_empty_disk_is_no_reason_to_mix_in_a_key_that_others_dropped(world):
    await world.start()
    world.may_drop.add("no_key")
    await fill(world, 1, "old")
    pin(world, only_the_new_key(world), "h0", "h1")
    world.holders["h2"].start(is_wiped=True)
    await fill(world, 3)
    assert fates(await world.published(1)) == (True, 3, [("acme", "no_key", 1)])


@pytest.mark.parametrize("old_phones", [1, 3])
@simulated
async def test_a_key_that_holders_drop_after_its_receipts_costs_only_its_own_phones(world, old_phones):
    await world.start(goal=3 + old_phones)
    world.may_drop.add("no_key")
    await fill(world, old_phones, "old")
    pin(world, only_the_new_key(world))
    await fill(world, 3)
    assert fates(manifest := await world.published(1)) == (True, 3, [("acme", "no_key", old_phones)])
    assert manifest.round.scores


@simulated
async def test_so_does_one_that_they_drop_after_their_votes(world):
    await world.start(goal=6)
    world.may_drop.add("no_key")
    for holder in world.holders.values():
        holder.silent_on = "release"
    await fill(world, 3, "old")
    makers = only_the_new_key(world)
    await fill(world, 3)
    await world.until(lambda: world.history.landed["votes"])
    pin(world, makers)
    for holder in world.holders.values():
        holder.silent_on = None
    assert fates(await world.published(1)) == (True, 3, [("acme", "no_key", 3)])


@simulated
async def test_the_plan_waits_for_a_silent_holder_that_may_have_dropped_a_key(world):
    await world.start()
    world.may_drop.add("no_key")
    await fill(world, 1, "old")
    pin(world, only_the_new_key(world), "h0", "h1", "h2")
    stop(world, "h0")
    await fill(world, 3)
    await asyncio.sleep(30)
    world.holders["h0"].is_up = True
    assert fates(await world.published(1)) == (True, 3, [("acme", "no_key", 1)])


@noised_world.simulated
async def test_under_a_budget_a_dropped_key_leaves_the_other_phones_with_the_noise(world):
    server, _ = await world.start(goal=5)
    world.check_version = lambda *_, **__: None  # It takes a maker's phones to share one fate.
    await world.until(lambda: len(world.noises()) == 2)
    await counted(server, world.update("old", (1, 2)))
    pin(world, only_the_new_key(world))
    await fill(world, layers=(1, 2))
    assert fates(await world.published(1), 2) == (True, 4, [("acme", "no_key", 1)])


async def warnings(server):
    status = await server.process.start(Reporter(server.core).status(await server.core.tracker.fresh(), 0))
    return " ".join(status.warnings)


def raise_least_phones(holder):
    holder.start(holder.trust._replace(settings=replace(holder.trust.settings, least_phones=4)))


@simulated
async def test_an_empty_round_whose_keys_are_gone_ends_before_it_counts_anybody(world):
    await world.start()
    for name in "h0", "h1", "h2":
        world.holders[name].start(is_wiped=True)
    assert not (await world.published(1)).round.phones
    await fill(world)
    assert fates(await world.published(2)) == (True, 4, [])


@pytest.mark.parametrize("change", ["wiped", "dropped", "raised"])
@simulated
async def test_no_aggregator_counts_what_too_few_holders_would_open(world, change):
    _, second = await world.start(goal=99, aggregator={"bookkeepers": 1})
    await fill(world)
    for name in "h0", "h1", "h2":
        if change == "raised":
            raise_least_phones(world.holders[name])
        else:
            pin(world, {}, name) if change == "dropped" else world.holders[name].start(is_wiped=True)
    await asyncio.sleep(10)
    assert isinstance(await check_in(second, "late"), ComeBack) and "sit out this round" in await warnings(
        second
    )
    assert await second.upload(world.update("late")) == "unavailable"
    if change == "raised":
        world.configure(ended_round=1)
        assert fates(await world.published(1, 120)) == (True, 4, [])


@simulated
async def test_a_key_is_taken_once_every_holder_lists_it_and_an_empty_round_then_makes_way(world):
    [server] = await world.start(servers=1, holders=9, makers=("acme", "bolt"), deadline_s=40)
    every = world.config.makers
    pin(world, {"acme": every["acme"]})
    world.configure(ended_round=1)
    await world.published(1)
    await world.terms()
    pin(world, every, *(f"h{at}" for at in range(1, 9)))
    world.configure(ended_round=2)
    await world.published(2)
    await world.terms()
    assert isinstance(await check_in(server, "b", "bolt"), ComeBack) and "of bolt (at h0)" in await warnings(
        server
    )
    pin(world, every)
    await world.published(3)
    await world.terms()
    assert (await check_in(server, "b", "bolt")).terms
    await asyncio.sleep(200)
    assert 4 not in world.history.manifests


@pytest.mark.parametrize("is_revoked", [False, True])
@pytest.mark.parametrize("old_phones_are_dropped", [False, True])
@simulated
async def test_an_overdue_round_with_receipts_takes_its_makers_new_key(
    world, is_revoked, old_phones_are_dropped
):
    first, second = await world.start(deadline_s=20)
    await fill(world, 2, "old")
    public = tokens.public_hex(key := seeded_key())
    kept = {KEY_ID: tokens.public_hex(KEY)} if is_revoked else world.config.makers["acme"]
    both = {"acme": world.config.makers["acme"] | {tokens.key_id(public): public}}
    world.configure(makers={"acme": kept | {tokens.key_id(public): public}})
    world.keys["acme"] = key
    pin(world, both, "h0", "h1", "h2", "h3")
    await asyncio.sleep(40)
    assert await second.upload(world.update("early", (0, 1))) == "unavailable"
    pin(world, both)
    await asyncio.sleep(20)
    if old_phones_are_dropped:
        world.may_drop.add("no_key")
        pin(world, {"acme": {tokens.key_id(public): public}})
    first.crash()
    world.new_server(0)
    await asyncio.gather(*(counted(second, world.update(f"new{at}", (0, 1))) for at in range(3)))
    due = (True, 3, [("acme", "no_key", 2)]) if old_phones_are_dropped else (True, 5, [])
    assert fates(await world.published(1)) == due


@simulated
async def test_two_holders_that_stop_listing_a_key_in_use_do_not_stop_its_phones(world):
    await world.start(holders=9)
    pin(world, {}, "h0", "h1")
    world.configure(ended_round=1)
    await world.published(1)
    await fill(world)
    assert fates(await world.published(2)) == (True, 4, [])


@simulated
async def test_a_key_that_sat_out_one_round_is_still_in_use(world):
    [server] = await world.start(servers=1, holders=9, makers=("acme", "bolt"))
    pin(world, {"acme": world.config.makers["acme"]}, "h0")
    stop(world, "h1", "h2")
    for number in 1, 2:
        world.configure(ended_round=number)
        await world.published(number)
        await world.terms()
        assert isinstance(await check_in(server, "b", "bolt"), ComeBack) == (number == 1)
        world.holders["h1"].is_up = world.holders["h2"].is_up = True


@pytest.mark.parametrize("beside", ["nothing", "a restart", "an empty disk", "the close", "end-round"])
@simulated
async def test_a_round_with_receipts_waits_while_holders_need_larger_buckets_than_its_terms(world, beside):
    [server] = await world.start(servers=1, goal=5, deadline_s=30)

    def need(phones):
        for holder in list(world.holders.values())[: 2 if beside == "an empty disk" else 5]:
            settings = replace(holder.trust.settings, least_phones=phones)
            holder.trust = holder.core.trust = holder.trust._replace(settings=settings)

    await fill(world)
    if beside == "an empty disk":
        world.holders["h4"].start(is_wiped=True)
    if beside == "the close":
        world.ledger.watchers.append(lambda transaction: transaction.label == "seal" and need(5))
    else:
        need(5)
    await asyncio.sleep(60)
    if beside == "a restart":
        server.crash()
        server = world.new_server(1)
        await asyncio.sleep(60)
    assert 1 not in world.history.manifests and "`least_phones`" in await why_late(server)
    if beside == "end-round":
        world.may_drop.add("no_key")
        world.configure(ended_round=1)
        assert fates(await world.published(1)) == (False, 0, [("acme", "no_key", 4)])
    else:
        need(3)
        assert fates(await world.published(1)) == (True, 4, [])


@simulated
async def test_a_bucket_waits_for_silent_holders_that_could_open_it(world):
    await world.start(holders=9)
    await fill(world, 3)
    pin(world, {}, "h0", "h1", "h2")
    stop(world, "h7", "h8")
    await fill(world, 1, "last")
    await asyncio.sleep(60)
    world.holders["h8"].is_up = True
    assert fates(await world.published(1)) == (True, 4, [])


@pytest.mark.parametrize("eighth", ["down", "lacks the key", "needs larger buckets", "up"])
@simulated
async def test_a_phone_that_seals_junk_to_some_holders_makes_no_round_wait_for_one_that_is_down(
    world, eighth
):
    await world.start(holders=9, makers=("acme", "bolt"), goal=7, max_maker_share=1)
    world.may_drop.add("no_key")
    await fill(world, 2)
    encrypt = seeded_boxes.encrypt

    def for_four(share, key, context):
        return encrypt(share, key, context if context[-1] < 4 else b"junk")

    with mock.patch.object(seeded_boxes, "encrypt", for_four):
        hostile = world.update("hostile", (0, 1))
    await counted(world.servers[0], hostile)
    await fill(world, 3, "b", maker="bolt")
    stop(world, "h8", *["h7"] * (eighth == "down"))
    holder = world.holders["h7"].core
    if eighth == "lacks the key":
        holder.trust = holder.trust._replace(makers={"bolt": holder.trust.makers["bolt"]})
    if eighth == "needs larger buckets":
        holder.trust = holder.trust._replace(settings=replace(holder.trust.settings, least_phones=4))
    await fill(world, 1, "last", maker="bolt")
    assert fates(await world.published(1)) == (True, 4, [("acme", "no_key", 3)])


@simulated
async def test_a_removed_holder_is_asked_until_its_round_is_published(world):
    [server] = await world.start(servers=1, holders=3, goal=99)
    await fill(world)
    server.crash()
    world.configure(holders={name: seat for name, seat in world.config.holders.items() if name != "h0"})
    world.configure(ended_round=1)
    world.new_server(1)
    assert fates(await world.published(1)) == (True, 4, [])
    await world.terms()
    assert list(world.rounds[2].positions) == ["h1", "h2"]


@simulated
async def test_first_terms_take_a_silent_holders_offer_from_what_the_server_has_heard(world):
    [server] = await world.start(servers=1)
    assert Holders(None, server.core.server.holders).last_offers.keys() == world.holders.keys()
    stop(world, "h0")
    world.configure(ended_round=1, paused=True)
    await world.published(1)
    world.ledger.write(Transaction("test", {}, {}, [records.TERMS]))
    world.configure(paused=False)
    await fill(world)
    assert fates(await world.published(2)) == (True, 4, [])


@simulated
async def test_no_terms_are_drawn_up_that_apps_would_refuse_for_a_holders_clock(world):
    [server] = await world.start(servers=1, holders=3)
    holder, greet = world.holders["h0"].core, world.holders["h0"].core.greet

    def a_year_behind():
        with mock.patch.object(core, "time", mock.Mock(time=lambda: time.time() - 365 * 86_400)):
            return greet()

    holder.greet = a_year_behind
    world.configure(ended_round=1)
    await asyncio.sleep(30)
    assert 2 not in world.rounds and "h0: see to their clocks" in await why_late(server)
    holder.greet = greet
    await fill(world)
    assert fates(await world.published(2)) == (True, 4, [])


@simulated
async def test_rounds_open_with_holders_that_answer_late(world):
    await world.start(servers=1)
    send = world.send

    async def late(url, body):
        await asyncio.sleep(3 * (url.split("/")[2] < "h2"))
        return await send(url, body)

    world.send = late
    world.configure(ended_round=1)
    await world.published(1)
    await fill(world)
    assert fates(await world.published(2)) == (True, 4, [])


@simulated
async def test_envelopes_get_through_a_link_that_needs_a_minute_for_them(world):
    [server] = await world.start(servers=1, holders=3, goal=12)
    send, links = world.send, {name: asyncio.Lock() for name in world.holders}

    async def slowly(url, body):
        if url.endswith("/hear"):
            async with links[url.split("/")[2]]:
                await asyncio.sleep(5 * len(msgspec.msgpack.decode(body)["parts"]))
        return await send(url, body)

    world.send = slowly
    await asyncio.gather(*(counted(server, world.update(f"p{at}", (0, 1, 2))) for at in range(12)))
    assert fates(await world.published(1, 150)) == (True, 12, [])


@simulated
async def test_an_empty_round_outlasts_the_loss_of_a_minority_of_the_holders_disks(world):
    await world.start(deadline_s=10)
    for name in "h0", "h1":
        world.holders[name].start(is_wiped=True)
    await asyncio.sleep(60)
    await fill(world, 3)
    assert fates(await world.published(1)) == (True, 3, [])


@pytest.mark.parametrize("dead", [("h0", "h1"), ("h2", "h3"), ("h4", "h5"), ("h6", "h7"), ("h8", "h0")])
@simulated
async def test_no_holder_must_be_brought_up_to_date_in_a_close_after_two_have_died(world, dead):
    await world.start(holders=9, goal=40)
    await fill(world, 36)
    await asyncio.sleep(10)
    stop(world, *dead)
    with mock.patch.object(envelopes, "read", side_effect=AssertionError("stored envelopes were read")):
        await fill(world, 4, "q")
        assert fates(await world.published(1, within_s=5)) == (True, 40, [])


@simulated
async def test_a_holder_that_stays_frozen_delays_neither_a_close_nor_the_next_terms(world):
    await world.start(servers=1, holders=9)

    async def simulated_seconds(number):
        await fill(world, 3)
        await asyncio.sleep(10)
        await fill(world, 1, "last")
        began_s = asyncio.get_running_loop().time()
        await world.published(number)
        await world.terms()
        return asyncio.get_running_loop().time() - began_s

    usual_s = await simulated_seconds(1)
    world.holders[min(first_asked(world.rounds[2]))].silent_on = "all"
    assert await simulated_seconds(2) < usual_s + 0.5


@simulated
async def test_holders_hear_of_a_lost_aggregators_last_envelopes_before_the_close(world):
    leader, other = await world.start(goal=8, deadline_s=600)
    with mock.patch.object(Holders, "tell"):
        for at in range(4):
            await counted(other, world.update(f"early{at}", (0, 1)))
        other.crash()
    await asyncio.sleep(60)
    with mock.patch.object(envelopes, "read", side_effect=AssertionError("stored envelopes were read")):
        for at in range(4):
            await counted(leader, world.update(f"late{at}", (0, 1)))
        assert fates(await world.published(1)) == (True, 8, [])
