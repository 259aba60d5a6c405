"""Masked rounds through real aggregators and holders. The world checks each version against the bodies."""

import asyncio
import functools
import itertools
from contextlib import nullcontext
from unittest import mock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.aggregator.masking.quorum import Quorums
from layerfold.aggregator.reports.status import Reporter
from layerfold.learning import probe
from layerfold.learning.policy import Policy
from layerfold.learning.state import decode_state
from layerfold.masks import arithmetic, envelope, figures
from layerfold.protocol import names, records, scored
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.messages import CheckIn, ComeBack, Compare
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.scores import BASE, Comparison, RoundScores, Score, leaning
from layerfold.protocol.weights import decode_layer
from layerfold.storage import garbage
from layerfold.storage.interfaces import under
from tests.kit.masked_scenes import check_in, fates, fill, stop
from tests.kit.masked_world import MASKS, MaskedStorm, masked_rounds, simulated
from tests.simulation.world import PROFILE, World, counted, simulate, token, why_late


def hostile(world, **how):
    values = np.random.default_rng(0).integers(2**23, size=4096, dtype="i4")
    with mock.patch.object(arithmetic.Frame, "prepare", lambda *_: values):
        return world.update("hostile", (0, 1), **how)


@simulated
async def test_a_version_moves_by_the_mean_of_what_phones_masked(world):
    await world.start(servers=5, goal=20, aggregator={"bookkeepers": 1})
    deltas = np.random.default_rng(0).normal(0.002, 0.005, (20, 4)).astype(np.float32)
    deltas *= 0.01 / np.linalg.norm(deltas, axis=1, keepdims=True)
    for version in 1, 2, 3:
        await world.terms()
        for at, delta in enumerate(deltas):
            await counted(world.servers[at % 5], world.update(f"p{at}", deltas={0: delta}))
        assert fates(await world.published(version)) == (True, 20, [])
    old, new = (world.history.manifests[version].layers[0] for version in (2, 3))
    old_values, new_values = (
        decode_layer(world.layout.layers[0], world.storage.find(one.float32.name)) for one in (old, new)
    )
    assert new_values - old_values == pytest.approx(deltas.mean(axis=0), abs=2e-5)


@simulated
async def test_a_maker_that_reverses_its_updates_is_measured_from_its_buckets(world):
    """Its first reversal may be one phone's, and only gets it split."""
    makers = {"acme": -1, "bolt": 1, "core": 1}
    await world.start(servers=1, goal=9, makers=tuple(makers), learning=LearningSettings())
    with mock.patch.object(probe, "_recent_kind", lambda _: 0):
        for version in 1, 2, 3:
            await world.terms()
            for (maker, sign), at in itertools.product(makers.items(), range(3)):
                deltas = {0: np.float32([1, -2, 3, 4]) * 1e-6 * sign ** (version > 1)}
                await counted(world.servers[0], world.update(f"{maker}{at}", deltas=deltas, maker=maker))
            manifest = await world.published(version)
    found = decode_state(world.storage.find(manifest.learning.name)).makers
    assert [maker for maker in makers if found[maker].reversals[0] > 0.01] == ["acme"]


@simulated
async def test_masks_go_on_and_off_between_rounds_and_only_phones_that_can_mask_are_invited(world):
    [server] = await world.start(servers=1, masks="off", learning=LearningSettings())
    for number, coming in enumerate([MASKS, MASKS, "off", "off"], 1):
        world.configure(settings=replace(world.config.settings, masks=coming))
        await world.terms()
        old, new = await check_in(server, f"old{number}", masks=False), await check_in(server, f"new{number}")
        assert isinstance(old, ComeBack) == bool(new.terms) == (number in (2, 3))
        for at in range(4):
            update = World.update(world, f"p{at}")
            if new.terms:
                world.history.answered, answered = lambda *_: None, world.history.answered
                assert await server.deliver(update) == "bad_format"
                world.history.answered, update = answered, world.update(f"p{at}")
            await counted(server, update)
        assert (await world.published(number)).round.layers[0].applied


@simulated
async def test_small_and_spoiled_buckets_are_named_and_only_opened_phones_count_for_the_quorum(world):
    await world.start(goal=14, quorum=5, makers=("acme", "bolt", "core", "dune"))
    world.may_drop.add("too_long")
    small = await fill(world, 2, "b", maker="bolt")
    await fill(world, 3, "c", maker="core")
    await counted(world.servers[0], hostile(world, maker="core"))
    await fill(world, 4, "a")
    await fill(world, 4, "d", [0], maker="dune")
    manifest, dropped = await world.published(1), [("bolt", "too_small", 2), ("core", "too_long", 4)]
    assert [fates(manifest, layer) for layer in (0, 1)] == [(True, 8, dropped), (False, 4, dropped)]
    assert set(manifest.round.layers[0].dropped[0].cells) == {one.layers[0].cell for one in small}
    assert "bolt" not in {maker for _, _, maker, _ in world.opened}


@pytest.mark.parametrize("is_ended", [False, True])
@simulated
async def test_a_round_waits_for_silent_holders_and_loses_nothing_with_a_minority_wiped(world, is_ended):
    first, second = await world.start(holders=9, goal=4 + is_ended)
    stop(world, "h0", "h1", "h2", "h3")
    await fill(world)
    world.configure(ended_round=int(is_ended))
    await asyncio.sleep(90)
    assert "is sealed, and waits" in (why := await why_late(second)) and "h0, h1, h2, h3" in why
    first.crash()
    for name, holder in world.holders.items():  # None has an envelope in memory.
        holder.start(is_wiped=name < "h4")
    assert fates(await world.published(1)) == (True, 4, [])


@simulated
async def test_a_round_stays_open_while_no_bucket_could_be_opened(world):
    await world.start(makers=("acme", "bolt"))
    await fill(world, 2, "a")
    await fill(world, 2, "b", maker="bolt")
    await asyncio.sleep(30)
    assert "in buckets of 3 or more of one maker" in await why_late(world.servers[0])
    assert (await check_in(world.servers[1], "last0")).terms
    await fill(world, 1, "last")
    assert fates(await world.published(1)) == (True, 3, [("bolt", "too_small", 2)])


@simulated
async def test_a_phone_with_far_more_examples_costs_its_bucket_nothing(world):
    await world.start()
    await fill(world)
    await world.published(1)
    await fill(world, 1, "heavy", examples=32)
    await fill(world, 3)
    assert fates(await world.published(2)) == (True, 4, [])


@simulated
async def test_phones_with_a_kit_and_without_never_share_a_bucket(world):
    await world.start(servers=1, quorum=4)
    await fill(world, 2)
    with mock.patch.object(envelope, "Sender", functools.partial(envelope.Sender, uses_kit=True)):
        await fill(world, 3, "kit")
    await asyncio.sleep(30)
    assert "(the best has 3)" in await why_late(world.servers[0])
    await fill(world, 1, "last")
    assert fates(await world.published(1)) == (True, 6, [])
    assert {roll.phones for roll in world.opened.values()} == {
        ("kit0", "kit1", "kit2"),
        ("last0", "p0", "p1"),
    }


@pytest.mark.parametrize("phones", [0, 1])
@simulated
async def test_a_new_kit_waits_for_the_next_round_and_ends_an_empty_one(world, phones):
    [server] = await world.start(servers=1)
    await fill(world, phones, "first")
    kit = records.Kit(names.version_file(1, "kit", b"kit").name, 3, 128)
    world.storage.put({kit.name: b"kit"})
    world.configure(kit=kit)
    await asyncio.sleep(5)
    if phones:
        assert (await check_in(server, "early")).kit is None
        await fill(world, 3)
    await world.published(1)
    await world.terms()
    assert (await check_in(server, "late")).kit.name == world.rounds[2].terms.kit == kit.name


@simulated
async def test_an_app_of_the_last_release_is_told_why_it_is_turned_away(world):
    [server] = await world.start(servers=1)
    await server.process.start(server.core.tracker.fresh())
    with pytest.raises(Refusal, match="too old for masked rounds"):
        server.core.desk.check_in(token("old", "acme"), old := CheckIn(PROFILE, masks=True))
    assert server.core.desk.is_beyond(old), "or it would be turned away from its other models too"


@simulated
async def test_stored_settings_that_masks_cannot_keep_invite_nobody_until_they_are_changed(world):
    [server] = await world.start(servers=1)
    sound = world.config.settings
    world.configure(settings=replace(sound, learning=LearningSettings(weights="examples")), ended_round=1)
    await world.published(1)
    await asyncio.sleep(20)
    status = await server.process.start(Reporter(server.core).status(await server.core.tracker.fresh(), 0))
    assert isinstance(await check_in(server, "p"), ComeBack) and "weighted by examples" in status.waiting_for
    world.configure(settings=sound, ended_round=2)
    await world.published(2)
    await fill(world)
    assert fates(await world.published(3)) == (True, 4, [])


@simulated
async def test_a_holder_of_the_last_release_is_not_ready(world):
    [server] = await world.start(servers=1)
    greet = world.holders["h0"].core.greet
    world.holders["h0"].core.greet = lambda: replace(greet(), terms_format=1)
    status = await server.process.start(Reporter(server.core).status(await server.core.tracker.fresh(), 0))
    assert [one.name for one in status.holders if "upgrade" in one.trouble] == ["h0"]


@simulated
async def test_bits_rise_to_what_the_buckets_need_and_status_gives_those(world):
    [server] = await world.start(servers=1, masks=replace(MASKS, most_phones=74))
    status = await server.process.start(Reporter(server.core).status(await server.core.tracker.fresh(), 0))
    assert (status.round.settings.masks.bits, status.round.mask_bits, world.rounds[1].terms.bits) == (
        9,
        12,
        12,
    )


@simulated
async def test_a_row_that_no_phone_trained_does_not_move(world):
    await world.start(servers=1, learning=LearningSettings(optimiser="adam"))
    await fill(world, deltas={0: np.array([0.01, -0.01, 0, 0], "f4")})
    files = world.history.manifests[0].layers[0], (await world.published(1)).layers[0]
    old, new = (decode_layer(world.layout.layers[0], world.storage.find(one.float32.name)) for one in files)
    assert (old != new).tolist() == [True, True, False, False]


@simulated
async def test_dropped_buckets_leave_the_limit_on_a_makers_share_in_force(world):
    await world.start(goal=7, makers=("acme", "bolt", "core"), max_maker_share=0.5)
    for maker, phones in ("bolt", 2), ("core", 2), ("acme", 3):
        await fill(world, phones, maker, maker=maker)
    assert (await world.published(1)).round.layers[0].rate == pytest.approx(0.5, rel=0.001)


@simulated
async def test_faint_phones_do_not_pull_the_clip_under_the_others_norms(world):
    await world.start(servers=1, goal=5, learning=LearningSettings(optimiser="mean"))
    await fill(world)
    await fill(world, 1, "faint", deltas={0: np.full(4, 1e-9, "f4")})
    await world.published(1)
    await world.terms()
    assert world.rounds[2].terms.layers[0].clip == pytest.approx(3 * 0.008, rel=0.05)


@mock.patch.object(Policy, "closed_layers", lambda *_: [0, 1, 2])
@simulated
async def test_a_short_bucket_is_waited_for_on_a_closed_layer_that_has_its_quorum_all_the_same(world):
    await world.start(servers=1, makers=("acme", "bolt"), goal=5, max_maker_share=1, quorum_wait_s=60)
    await fill(world, 3, layers=[0])
    await fill(world, 2, "b", [0], maker="bolt")
    await asyncio.sleep(20)
    await fill(world, 1, "last", [0], maker="bolt")
    assert fates(await world.published(1)) == (True, 6, [])


async def play_with_a_liar(world, phones, octaves, scale=1):
    """One phone of acme gives its bucket that norm, and the other mean's extreme to go with it."""
    number, size = world.history.round.number, 3
    await world.terms()
    for maker, count in phones.items():
        for at in range(count):
            is_liar = octaves and (maker, at) == ("acme", 0)
            lie = [
                1,
                size * octaves * 256,
                (size - 1) * 2**40 * (octaves > 0) - int(2**40 * 0.66) * (octaves < 0),
            ]
            delta = np.full(4, 0.005 * (scale if maker == "acme" else 1), "f4")
            with (
                mock.patch.object(figures, "of_layer", lambda *_, lie=lie: lie) if is_liar else nullcontext()
            ):
                update = world.update(f"{maker}{at}", maker=maker, deltas={0: delta})
            await counted(world.servers[0], update)
    manifest = await world.published(number)
    assert fates(manifest)[2] == []
    state = decode_state(world.storage.find(manifest.learning.name))
    return state, Policy(state, world.layout, world.history.round.settings)


@pytest.mark.parametrize("octaves", [70, -70])
@pytest.mark.parametrize(("rivals", "own"), [(2, 3), (2, 12), (1, 3), (1, 12), (0, 12)])
@pytest.mark.parametrize("honest_rounds", [0, 1])
@simulated
async def test_one_phones_false_norm_cuts_no_maker_and_moves_no_clip(
    world, octaves, rivals, own, honest_rounds
):
    phones = {"acme": own} | dict.fromkeys(["bolt", "core"][:rivals], 3)
    learning = LearningSettings(optimiser="mean", first_clip=0.03)
    given = {"goal": sum(phones.values()), "max_maker_share": 1, "learning": learning}
    await world.start(servers=1, makers=tuple(phones), **given)
    world.check_version = lambda *_, **__: None  # The phone sets its own bucket's length.
    for number in range(5):
        state, policy = await play_with_a_liar(world, phones, octaves * (number >= honest_rounds))
        assert 0.009 < state.median_norms[0] < 0.033
        assert [policy.credit(maker, 0) for maker in phones] == [1] * len(phones) and not policy.concerns()


@pytest.mark.parametrize("rivals", [1, 2])
@simulated
async def test_one_phones_false_norm_keeps_no_rate_from_rising(world, rivals):
    phones, rates = dict.fromkeys(["acme", "bolt", "core"][: 1 + rivals], 3), []
    learning = LearningSettings(optimiser="momentum")
    await world.start(
        servers=1, makers=tuple(phones), goal=3 + 3 * rivals, max_maker_share=1, learning=learning
    )
    world.check_version = lambda *_, **__: None
    for octaves in 0, 0, 70, 70, 70:
        state, _ = await play_with_a_liar(world, phones, octaves)
        rates.append(state.paces[0].rate)
    assert rates[1] < rates[2] < rates[3] < rates[4]


@simulated
async def test_the_norm_of_a_lone_makers_only_bucket_falls_no_faster_than_it_can_rise(world):
    await world.start(servers=1, goal=3, learning=LearningSettings(optimiser="mean"))
    world.check_version = lambda *_, **__: None
    for octaves in 0, -70, -70, -70, 0, 0, 0, 0:
        state, _ = await play_with_a_liar(world, {"acme": 3}, octaves)
    assert state.median_norms[0] == pytest.approx(0.01, rel=0.05)


@simulated
async def test_a_maker_whose_norms_are_all_outsized_is_split_and_then_cut(world):
    phones = {"acme": 6, "bolt": 3, "core": 3}
    given = {"goal": 12, "max_maker_share": 1, "learning": LearningSettings(optimiser="mean")}
    await world.start(servers=1, makers=tuple(phones), **given)
    credits = [
        (await play_with_a_liar(world, phones, 0, scale))[1].credit("acme", 0) for scale in (1, 1e4, 1e4)
    ]
    assert credits == pytest.approx([1, 1, 1e-4], rel=0.1)


@simulated
async def test_a_round_opens_again_if_a_phone_that_its_close_counts_leaves_no_layer_at_quorum(world):
    real_add = Quorums.add

    def falls_at_five(quorums, commit):
        return [0 if phones == 5 else phones for phones in real_add(quorums, commit)]

    with mock.patch.object(Quorums, "add", falls_at_five):
        first, second = await world.start()
        await fill(world, 3)
        tally = second.core._tally
        add = tally.add

        async def add_in_the_close(*given, **named):
            await world.until(lambda: world.history.round.phase == "closing")
            await add(*given, **named)

        tally.add = add_in_the_close
        fifth = asyncio.ensure_future(counted(second, world.update("fifth", (0, 1))))
        await asyncio.sleep(0.1)
        await counted(first, world.update("fourth", (0, 1)))
        await fifth
        tally.add = add
        await asyncio.sleep(30)
        assert world.history.landed["reopen"] == 1 and "stays open" in await why_late(first)
        assert (await check_in(second, "last0")).terms
        await fill(world, 2, "last")
        assert fates(await world.published(1)) == (True, 7, [])


@simulated
async def test_status_says_so_if_garbage_leaves_no_layer_at_quorum(world):
    [server] = await world.start(servers=1)
    world.may_drop.add("too_long")
    await fill(world, 3)
    await counted(server, hostile(world))
    assert (await world.published(1)).layers == world.history.manifests[0].layers
    status = await server.process.start(Reporter(server.core).status(await server.core.tracker.fresh(), 1))
    assert any("8 too_long" in one and "no weight changed" in one for one in status.warnings)


@pytest.mark.parametrize("change", ["seats", "keys"])
@pytest.mark.parametrize("phones", [0, 1])
@simulated
async def test_outdated_terms_end_an_empty_round_and_are_named_in_any_other(world, change, phones):
    [server] = await world.start(servers=1)
    await fill(world, phones)
    seats = dict(list(world.config.holders.items())[1:])
    world.configure(**{"holders": seats} if change == "seats" else {"makers": {"acme": {"new": "0" * 64}}})
    await asyncio.sleep(30)
    assert (1 in world.history.manifests) == (not phones)
    if phones:
        status = await server.process.start(
            Reporter(server.core).status(await server.core.tracker.fresh(), 0)
        )
        assert any("have changed since" in warning for warning in status.warnings)
    elif change == "seats":
        assert list(world.rounds[2].positions) == list(seats)


@simulated
async def test_once_the_votes_are_stored_a_bare_majority_finishes_under_any_leader(world):
    [server] = await world.start(servers=1, holders=9)
    for holder in world.holders.values():
        holder.silent_on = "release"
    await fill(world)
    await world.until(lambda: world.history.landed["votes"])
    server.crash()
    stop(world, "h0", "h1", "h2", "h3")
    for holder in world.holders.values():
        holder.silent_on = None
    world.new_server(1)
    assert fates(await world.published(1)) == (True, 4, [])


@pytest.mark.parametrize("call", ["vote", "release"])
@simulated
async def test_a_revert_needs_no_holder_and_opens_nothing(world, call):
    await world.start()
    for holder in world.holders.values():
        holder.silent_on = call
    await fill(world)
    await asyncio.sleep(30)
    world.configure(ended_round=1, revert=records.Revert("id", 1, world.history.refs[0]))
    assert (await world.published(1)).reverted_to == 0 and not world.opened


@pytest.mark.parametrize("call", ["vote", "release"])
@simulated
async def test_keys_are_given_up_only_once_their_seats_are_gone_and_the_round_is_ended(world, call):
    await world.start()
    for name in "h0", "h1", "h2":
        world.holders[name].silent_on = call
    await fill(world)
    await asyncio.sleep(30)
    world.configure(holders={name: seat for name, seat in world.config.holders.items() if name > "h2"})
    await asyncio.sleep(60)
    assert 1 not in world.history.manifests
    world.may_drop.add("no_key")
    world.configure(ended_round=1)
    assert fates(await world.published(1)) == (False, 0, [("acme", "no_key", 4)])


@simulated
async def test_a_dead_servers_cells_are_fetched_before_the_close(world):
    first, second = await world.start(goal=40)
    await fill(world, 30)
    second.crash()
    blobs, fetched = first.core.tracker.blobs, []
    get = blobs.get
    blobs.get = lambda name: fetched.append((name, world.history.round.phase)) or get(name)
    for at in range(10):
        await counted(first, world.update(f"last{at}", (0, 1)))
        await asyncio.sleep(3)
    assert fates(await world.published(1)) == (True, 40, [])
    assert {phase for name, phase in fetched if name.startswith("sum")} == {"open"}


@simulated
async def test_a_lost_sum_costs_only_its_bucket_once_the_round_is_ended(world):
    first, second = await world.start(goal=99, makers=("acme", "bolt"))
    for at in range(3):
        await counted(first, world.update(f"a{at}"))
    await fill(world, 4, "b", [0], maker="bolt")
    second.crash()
    world.history.allows_loss = True
    world.may_drop.add("lost")
    for node in world.storage.nodes:
        world.storage.remove(
            node, garbage.live_sums(world.ledger.read(under(records.SUMS + second.core.me.id)))
        )
    world.configure(ended_round=1)
    assert fates(await world.published(1)) == (True, 3, [("bolt", "lost", 4)])


@simulated
async def test_a_round_invites_nobody_until_enough_holders_answer_and_a_silent_one_keeps_its_seat(world):
    [server] = await world.start(servers=1)
    stop(world, "h0", "h1")
    world.configure(ended_round=1)
    await world.published(1)
    await asyncio.sleep(20)
    assert isinstance(await check_in(server, "early"), ComeBack)
    status = await server.process.start(Reporter(server.core).status(await server.core.tracker.fresh(), 0))
    assert status.stalled and "4 of the 5 key holders must answer" in status.waiting_for
    assert [one.name for one in status.holders if one.trouble] == ["h0", "h1"]
    world.holders["h1"].start()
    await fill(world)
    assert fates(await world.published(2)) == (True, 4, [])
    assert world.rounds[2].terms.holders[0] == world.rounds[1].terms.holders[0]


@simulated
async def test_a_maker_whose_key_the_holders_do_not_pin_sits_out(world):
    [server] = await world.start(servers=1, makers=("acme", "bolt"))
    for name in "h0", "h1":
        trust = world.holders[name].trust
        world.holders[name].start(trust._replace(makers={"acme": trust.makers["acme"]}))
    world.configure(ended_round=1)
    await world.published(1)
    await world.terms()
    assert (await check_in(server, "a")).terms and isinstance(await check_in(server, "b", "bolt"), ComeBack)
    status = await server.process.start(Reporter(server.core).status(await server.core.tracker.fresh(), 0))
    assert any("of bolt" in warning for warning in status.warnings)


@simulated
async def test_scores_and_comparisons_come_from_sums(world):
    await world.start()
    await fill(world)
    refs = world.history.refs
    await world.published(1)
    world.configure(comparison=Comparison(3, refs[1], refs[0], 60, "float32"), ended_round=2)
    await world.published(2)
    await world.terms()
    for loss in range(1, 5):
        report = {BASE: Score(loss, 0.25, 0.5, 0.125, 0.25), 0: Score(loss, 0, 0), 1: Score(loss - 0.5, 0, 0)}
        update = world.update(f"p{loss}", report=report, compare=Compare((refs[1], refs[0]), "float32"))
        await counted(world.servers[0], update)
    found = msgspec.json.decode(
        world.storage.find((await world.published(3)).round.scores.name), type=RoundScores
    )
    own = found.base.makers["acme"]
    assert (own.phones, own.loss.mean, own.top3.mean, own.words.top1.mean) == (4, 2.5, 0.5, 0.125)
    assert own.loss.margin == pytest.approx(3.182 * np.std([1, 2, 3, 4], ddof=1) / 2)
    compared = found.compared.makers["acme"]  # One bucket has no vote, and `release` still heeds its mean.
    assert (found.compared.verdict, leaning(compared), compared.loss.mean) == ("unclear", "better", -0.5)


@pytest.mark.parametrize("how", ["in two precisions", "reverted", "given up"])
@simulated
async def test_a_comparison_that_phones_made_is_never_said_to_have_had_too_few(world, how):
    await world.start(servers=1, goal=7)
    await fill(world, 7)
    refs = world.history.refs
    await world.published(1)
    asked = Comparison(3, refs[1], refs[0], 60, "average")
    if how == "in two precisions":
        stand_in = msgspec.structs.replace(refs[1], manifest=refs[0].manifest)
        asked = msgspec.structs.replace(asked, against_precision="int8", stand_in=stand_in)
    world.configure(comparison=asked, ended_round=2)
    await world.published(2)
    await world.terms()
    report = {BASE: Score(2, 0, 0), 0: Score(2, 0, 0), 1: Score(3, 0, 0)}
    for at in range(6):
        await counted(world.servers[0], world.update(f"p{at}", report=report, compare=asked.for_phones()))
    for holder in world.holders.values() if how == "given up" else ():
        holder.start(is_wiped=True)
        world.may_drop = {"no_key"}
    world.configure(ended_round=3, revert=records.Revert("id", 3, refs[0]) if how == "reverted" else None)
    file = (await world.published(3)).round.scores
    found = msgspec.json.decode(world.storage.find(file.name), type=RoundScores) if file else RoundScores()
    result = scored.result(asked, found)
    assert (result.verdict, result.is_void) == (("worse", False) if asked.stand_in else (None, True))
    assert world.rounds[3].terms.compared_precision == asked.for_phones().precision


@simulated
async def test_a_phone_that_understates_its_square_cannot_turn_its_makers_verdict(world):
    await world.start(servers=1, goal=40)
    await fill(world, 40)
    refs = world.history.refs
    await world.published(1)
    world.configure(comparison=Comparison(3, refs[1], refs[0], 60, "float32"), ended_round=2)
    await world.published(2)
    worse = {
        "report": {0: Score(4, 0, 0), 1: Score(4.1, 0, 0)},
        "compare": Compare((refs[1], refs[0]), "float32"),
    }
    await fill(world, 39, **worse)
    with mock.patch.object(figures, "of_score", lambda _: [1, -30 * 2**14, 0, 0, 85 * 2**28, 0, 0]):
        await fill(world, 1, "hostile", **worse)
    file = (await world.published(3)).round.scores
    compared = msgspec.json.decode(world.storage.find(file.name), type=RoundScores).compared
    assert compared.makers["acme"].loss.mean < 0 and compared.verdict != "better"


@simulated
async def test_one_phone_cannot_turn_the_verdict_of_a_maker_with_one_bucket_of_reports(world):
    await world.start(servers=1, goal=5)
    await fill(world, 5)
    await world.published(1)
    pair = world.history.refs[1], world.history.refs[0]
    world.configure(comparison=Comparison(3, *pair, 60, "float32"), ended_round=2)
    await world.published(2)
    worse = {"report": {0: Score(4, 0, 0), 1: Score(4.1, 0, 0)}, "compare": Compare(pair, "float32")}
    await fill(world, 4, **worse)
    with mock.patch.object(figures, "of_score", lambda _: [1, -3 * 2**14, 0, 0, 7 * 2**28 // 5, 0, 0]):
        await fill(world, 1, "hostile", **worse)
    file = (await world.published(3)).round.scores
    assert msgspec.json.decode(world.storage.find(file.name), type=RoundScores).compared.verdict != "better"


@pytest.mark.parametrize("seed", range(6))
def test_storms(seed):
    with masked_rounds():
        counts = simulate(lambda world: MaskedStorm(world).run(), seed)
    assert counts["versions"] >= 2
