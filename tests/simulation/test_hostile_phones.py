"""A hostile phone spoils its bucket. Its maker is then split, so that the next one spoils little."""

import asyncio
import contextlib
import os
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from layerfold.aggregator.reports.status import Reporter
from layerfold.holder import core
from layerfold.learning import splits
from layerfold.masks import sharing
from layerfold.privacy import worth
from layerfold.protocol import records
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import ComeBack
from tests.kit import masked_world, noised_world
from tests.kit.masked_scenes import check_in, fates, fill

PHONES = 24


def garbage():
    def write(codes, *_):
        codes[:] = os.urandom(len(codes))

    return mock.patch("layerfold.masks.arithmetic._mask", write)


def false_shares():
    split = sharing.split
    return mock.patch.object(
        sharing,
        "split",
        lambda rows, *more: split([(row + (1 << 60)) % sharing.FIELD for row in rows], *more),
    )


async def played(world, hostility=contextlib.nullcontext):
    """One phone of acme's 24 may be hostile, and bolt has four. Returns the version."""
    number = world.history.round.number
    await world.terms()
    if world.config.settings.budget:
        await world.until(lambda: len(world.noises()) == 2, what="noise")
    with hostility():
        first = world.update(f"first{number}", (1, 2))
    await world.servers[0].deliver(first)
    await fill(world, PHONES - 1, f"a{number}-", (1, 2))
    await fill(world, 4, f"b{number}-", (1, 2), maker="bolt")
    return await world.published(number)


async def start(world, **changes):
    await world.start(goal=PHONES + 4, max_maker_share=1, deadline_s=600, **changes)
    world.may_drop = {"too_long", "no_key"}


def draws(world, number, maker="acme"):
    return sorted(
        (one for one, roll in world.opened_draws(number, 2).items() if roll.maker == maker),
        key=lambda one: one.strand,
    )


async def warnings(world):
    server = world.servers[0]
    status = await server.process.start(Reporter(server.core).status(await server.core.tracker.fresh(), 0))
    return " ".join(status.warnings)


@pytest.mark.parametrize(("hostility", "why"), [(garbage, "too_long"), (false_shares, "no_key")])
@noised_world.simulated
async def test_under_a_budget_a_phone_that_keeps_coming_spoils_one_small_bucket(world, hostility, why):
    await start(world)
    assert fates(await played(world, hostility), 2) == (True, 4, [("acme", why, PHONES)])
    for number in 2, 3, 4:
        assert fates(await played(world, hostility), 2) == (True, PHONES + 1, [("acme", why, 3)])
        assert (len(draws(world, number)), len(draws(world, number, "bolt"))) == (8, 1)
    assert "A bucket of acme was spoiled" in await warnings(world)


@noised_world.simulated
async def test_each_draw_takes_back_the_last_of_its_strand_that_reached_the_weights(world):
    await start(world)
    last = {}
    for hostility in contextlib.nullcontext, garbage, garbage, garbage, contextlib.nullcontext:
        for draw in draws(world, (await played(world, hostility)).version):
            assert draw.parents.get(2) == last.get(draw.strand)
            if (draw.source.secret, 2) in world.in_the_weights:
                last[draw.strand] = draw.source
    assert len(last) == 8


@noised_world.simulated
async def test_a_maker_is_joined_again_after_rounds_in_which_no_bucket_was_spoiled(world):
    with mock.patch.object(splits, "FIRST_ROUNDS", 3):
        await start(world)
        await played(world, garbage)
        for _ in range(4):
            assert fates(await played(world), 2) == (True, PHONES + 4, [])
    assert [len(draws(world, number)) for number in range(1, 6)] == [1, 8, 8, 8, 1]
    assert "was spoiled" not in await warnings(world)


@noised_world.simulated
async def test_a_split_makers_phones_wait_for_its_last_draw_which_a_new_leader_fetches(world):
    send, is_held = world.send, True

    async def holding(url, body):
        while is_held and url.endswith("/noise") and msgspec.msgpack.decode(body)["strand"] == 5:
            await asyncio.sleep(1)
        return await send(url, body)

    world.send = holding
    await start(world, servers=3)
    await played(world, garbage)
    await asyncio.sleep(20)
    assert isinstance(await check_in(world.servers[1], "early"), ComeBack)
    world.servers.pop(0).crash()
    world.holders["acme"].start()
    is_held = False
    assert fates(await played(world), 2) == (True, PHONES + 4, []) and len(draws(world, 2)) == 8


@noised_world.simulated
async def test_nobody_is_split_while_a_holder_could_not_open_several_draws(world):
    await start(world)
    old = world.holders["h0"].core
    old.greet = lambda: replace(core.Holder.greet(old), most_strands=1)
    await played(world, garbage)
    assert fates(await played(world), 2) == (True, PHONES + 4, []) and len(draws(world, 2)) == 1
    await world.terms()
    assert "one bucket until every key holder has been upgraded" in await warnings(world)


@noised_world.simulated
async def test_a_holder_that_gives_one_draw_twice_keeps_only_its_own_phones_out(world):
    await start(world)
    own = world.holders["acme"].core
    own.noise = lambda request: core.Holder.noise(own, replace(request, strand=0))
    await played(world, garbage)
    await asyncio.sleep(20)
    assert isinstance(await check_in(world.servers[0], "early"), ComeBack)
    await fill(world, PHONES + 4, layers=(1, 2), maker="bolt")
    assert fates(await world.published(2), 2) == (True, PHONES + 4, [])


@masked_world.simulated
async def test_without_a_budget_a_phone_that_keeps_coming_spoils_the_smallest_bucket(world):
    await start(
        world, servers=1, makers=("acme", "bolt"), masks=MaskSettings(bits=9, least_phones=3, most_phones=9)
    )
    assert fates(await played(world, garbage), 2) == (True, PHONES - 2, [("acme", "too_long", 6)])
    assert fates(await played(world, garbage), 2) == (True, PHONES + 1, [("acme", "too_long", 3)])
    assert [own[2].phones for own in world.rounds[2].terms.makers.values()] == [3, 0]


@pytest.mark.parametrize(("least_phones", "due"), [(7, 8), (14, 4), (28, 1)])
@noised_world.simulated
async def test_a_round_that_real_phones_reach_gets_only_the_draws_that_it_can_bear(world, least_phones, due):
    """One draw takes `least_phones`, so 28 phones bear 16 draws, or 4, or 1."""
    await start(world)
    world.configure(is_public=True)
    with mock.patch.object(worth, "least_phones", lambda *_: least_phones):
        await played(world, garbage)
        await played(world)
    assert len(draws(world, 2)) == due
    assert ("too few phones for more draws" in await warnings(world)) == (due == 1)


@noised_world.simulated
async def test_a_revert_to_a_version_from_before_the_attack_keeps_the_split(world):
    await start(world)
    await played(world)
    assert fates(await played(world, garbage), 2) == (True, 4, [("acme", "too_long", PHONES)])
    world.configure(ended_round=3, revert=records.Revert("id", 3, world.history.refs[1]))
    assert (await world.published(3)).reverted_to == 1
    assert fates(await played(world, garbage), 2) == (True, PHONES + 1, [("acme", "too_long", 3)])
