"""Masked rounds under a budget. The world works out each step again from the holders' secrets."""

import asyncio
from unittest import mock

import msgspec
import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from layerfold.aggregator.reports.status import Reporter
from layerfold.aggregator.schemes.noised import NoisedScheme
from layerfold.masks import rooms
from layerfold.privacy import noised_scores
from layerfold.protocol import records, tokens
from layerfold.protocol.messages import CheckIn, ComeBack, Compare, Receipt
from layerfold.protocol.scores import BASE, Comparison, RoundScores, Score
from layerfold.storage import garbage
from tests.kit.masked_world import MASKS
from tests.kit.noised_world import BUDGET, NoisedStorm, noised_rounds, simulated
from tests.simulation.storm import EndingStorm
from tests.simulation.world import PROFILE, World, counted, simulate, token, why_late


async def fill(world, phones=4, maker="acme", layers=(1, 2), name="", **how):
    await world.until(lambda: maker in world.noises(), what=f"{maker}'s noise")
    for at in range(phones):
        update = world.update(f"{name or maker}{world.history.round.number}-{at}", layers, maker=maker, **how)
        await counted(world.servers[at % len(world.servers)], update)


async def played(world, **how):
    number = world.history.round.number
    await world.until(lambda: len(world.noises()) == 2)
    await fill(world, **how)
    return await world.published(number)


async def check_in(server, phone, maker="acme"):
    await server.process.start(server.core.tracker.fresh())
    return await server.process.start(
        server.core.desk.answer(token(phone, maker), CheckIn(PROFILE, masks=True, terms_format=2))
    )


async def status(server):
    return await server.process.start(Reporter(server.core).status(await server.core.tracker.fresh(), 0))


def fates(manifest, layer=2):
    outcome = manifest.round.layers[layer]
    return outcome.applied, outcome.opened, [(one.maker, one.why, one.phones) for one in outcome.dropped]


def takes_back(world, number, maker="acme"):
    taken = world.opened_noise(number, 2, maker)[1]
    return taken and taken == world.opened_noise(number - 1, 2, maker)[0]


@simulated
async def test_a_period_runs_to_its_end_with_turns_and_each_round_takes_back_the_last_ones_noise(world):
    server, *_ = await world.start(servers=4, aggregator={"bookkeepers": 1})
    for number in range(1, 7):
        await world.until(lambda: "acme" in world.noises())
        answer = await check_in(server, "acme1-0")
        assert isinstance(answer, ComeBack) == (number in (2, 3))
        if number == 2:
            assert await server.deliver(world.update("acme1-0", (1, 2))) == "forbidden"
            assert await server.deliver(world.update("low", (0, 2))) == "bad_layout"
            await fill(world, 2, "bolt", [2])
        assert fates(await played(world, phones=3 if number == 2 else 4))[0]
    assert fates(world.history.manifests[2]) == (True, 3, [("bolt", "too_small", 2)])
    assert all(takes_back(world, number, maker) for number in range(2, 7) for maker in ("acme", "bolt"))
    assert (answer.private_layers, answer.budget.epsilon) == ((1, 2), 50)
    await asyncio.sleep(30)
    assert isinstance(await check_in(server, "late"), ComeBack) and 7 not in world.rounds
    assert 49.9 < (seen := await status(server)).privacy.epsilon <= 50 and "spent" in seen.waiting_for
    world.configure(settings=replace(world.config.settings, privacy="off"))
    await world.published(7)


@pytest.mark.parametrize("is_wiped", [False, True])
@simulated
async def test_a_holder_that_restarts_loses_no_update_and_takes_nothing_back(world, is_wiped):
    await world.start()
    await played(world)
    await fill(world, 2, name="early")
    world.holders["acme"].is_up = False
    world.servers.pop(0).crash()
    await fill(world, 2)
    assert fates(await world.published(2)) == (True, 4, []) and takes_back(world, 2)
    world.holders["acme"].start(is_wiped=is_wiped)
    await played(world)
    await played(world)
    assert (
        world.opened_noise(3, 2, "acme")[1] is None and takes_back(world, 3, "bolt") and takes_back(world, 4)
    )


def replace_holders(world, *names):
    """With empty disks and new identities. All restart, and none pins the old ones."""
    new = {name: Ed25519PrivateKey.generate() for name in names}
    pins = world.pins | {name: (tokens.public_hex(key),) for name, key in new.items()}
    for name, holder in world.holders.items():
        trust = holder.trust._replace(settings=replace(holder.trust.settings, holders=pins))
        holder.start(trust._replace(identities=[new[name]]) if name in new else trust, name in new)
    world.configure(
        holders={name: replace(seat, keys=pins[name]) for name, seat in world.config.holders.items()}
    )


@simulated
async def test_a_holder_that_is_replaced_with_its_identity_costs_its_maker_no_update(world):
    await world.start()
    await fill(world, 2, name="early")
    replace_holders(world, "acme")
    await fill(world, 2)
    assert fates(await world.published(1)) == (True, 4, [])


@pytest.mark.parametrize(
    ("is_wiped", "down", "lost"),
    [(False, [], []), (True, [], []), (False, ["h0", "h1"], ["h2", "h3", "h4"])],
)
@simulated
async def test_noise_that_only_an_identity_signed_outlasts_that_identity(world, is_wiped, down, lost):
    await world.start(holders=7)
    await world.until(lambda: len(world.noises()) == 2)
    (own := world.holders["acme"]).silent_on = "noise"
    await played(world)
    await world.until(lambda: "bolt" in world.noises())
    for name in down:
        world.holders[name].is_up = False
    own.start(is_wiped=is_wiped)
    own.silent_on = None
    await fill(world, 2, name="early")
    replace_holders(world, "acme", *lost)
    await fill(world, 2)
    assert fates(await world.published(2)) == (True, 4, [])


@simulated
async def test_a_new_holders_phones_sit_out_until_the_other_holders_pin_it(world):
    server, _ = await world.start()
    await world.until(lambda: len(world.noises()) == 2)
    world.holders["acme"].silent_on = "noise"
    await played(world)
    await world.until(lambda: "bolt" in world.noises())
    identity, own = Ed25519PrivateKey.generate(), world.holders["acme"]
    pins = world.pins | {"acme": (tokens.public_hex(identity), *world.pins["acme"])}

    def pinning(holder):
        return holder.trust._replace(settings=replace(holder.trust.settings, holders=pins))

    own.start(pinning(own)._replace(identities=[identity]), is_wiped=True)
    own.silent_on = None
    world.configure(
        holders={name: replace(seat, keys=pins[name]) for name, seat in world.config.holders.items()}
    )
    await asyncio.sleep(90)
    assert isinstance(await check_in(server, "early"), ComeBack)
    assert any("not pinned" in warning for warning in (await status(server)).warnings)
    for holder in world.holders.values():
        holder.start(pinning(holder))
    await fill(world)
    assert fates(await world.published(2)) == (True, 4, [])


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("when", ["before", "late"])
@simulated
async def test_a_leader_that_stalls_with_a_makers_noise_in_hand_stores_no_second(world, when, restarts):
    first, second = await world.start(makers=["acme"])
    await world.until(world.noises)
    trap = first.link.trap("noise", when)
    await fill(world)
    await trap.sprung.wait()
    first.pause()
    if restarts:
        world.holders["acme"].start()
    await world.until(lambda: second.is_leader and world.noises())
    await trap.release()
    first.resume()
    await fill(world)
    assert fates(await world.published(2)) == (True, 4, [])
    assert bool(takes_back(world, 2)) != restarts


@pytest.mark.parametrize("call", ["noise", "codes"])
@simulated
async def test_a_silent_holders_phones_sit_out_until_it_answers_and_rounds_go_on(world, call):
    server, _ = await world.start(goal=6)
    await world.until(lambda: len(world.noises()) == 2)
    world.holders["bolt"].silent_on = call
    for number in 1, 2:
        await fill(world, 6)
        assert fates(await world.published(number)) == (True, 6, [])
    await asyncio.sleep(20)
    assert isinstance(await check_in(server, "b", "bolt"), ComeBack) and (await check_in(server, "a")).terms
    assert any("noise: bolt" in warning for warning in (await status(server)).warnings)
    world.holders["bolt"].silent_on = None
    await fill(world, 3, "bolt")
    assert (await check_in(world.servers[1], "c", "bolt")).terms
    assert not any("noise" in warning for warning in (await status(server)).warnings if "sit out" in warning)
    await fill(world, 3)
    assert fates(await world.published(3)) == (True, 6, [])


@pytest.mark.parametrize("reverts", [False, True])
@simulated
async def test_a_round_that_is_ended_thin_or_reverted_opens_nothing_and_costs_nothing(world, reverts):
    await world.start()
    first = await played(world)
    world.configure(is_public=True, settings=replace(world.config.settings, simulated_phones=True))
    await fill(world)
    await asyncio.sleep(30)
    assert 2 not in world.history.manifests
    world.configure(
        paused=True, ended_round=2, revert=records.Revert("id", 2, world.history.refs[0]) if reverts else None
    )
    ended = await world.published(2)
    assert (ended.privacy.rho, ended.privacy.rounds, fates(ended)[0]) == (first.privacy.rho, 1, False)
    assert world.rounds[2].digest not in {key[0] for key in world.opened}
    await asyncio.sleep(10)
    for server in world.servers:  # As after a restart.
        server.core.tracker.holders.closed = None
    world.configure(paused=False)
    await played(world)
    in_the_weights = None if reverts else world.opened_noise(1, 2, "acme")[0]
    assert world.opened_noise(3, 2, "acme")[1] == in_the_weights


@simulated
async def test_a_revert_after_the_seal_is_paid_for_and_its_noise_is_not_taken_back(world):
    await world.start()
    for holder in world.holders.values():
        holder.silent_on = "release"
    await fill(world)
    await world.until(lambda: world.history.landed["votes"])
    world.configure(ended_round=1, revert=records.Revert("id", 1, world.history.refs[0]))
    assert (reverted := await world.published(1)).reverted_to == 0 and reverted.privacy.rho > 0
    for holder in world.holders.values():
        holder.silent_on = None
    await played(world)
    assert world.opened_noise(2, 2, "acme")[1] is None


@simulated
async def test_noise_that_no_disk_has_costs_only_its_makers_bucket_once_the_round_is_ended(world):
    server, _ = await world.start(goal=7)
    await fill(world, 3, "bolt")
    world.history.allows_loss = True
    world.may_drop |= {"lost"}
    names = garbage.live_sums(world.ledger.read(records.ENVELOPES + "noise/bolt"))
    for node in world.storage.nodes:
        world.storage.remove(node, names)
    await fill(world)
    await asyncio.sleep(60)
    assert "end-round" in await why_late(server) and 1 not in world.history.manifests
    world.configure(ended_round=1)
    assert fates(await world.published(1)) == (True, 4, [("bolt", "lost", 3)])


@simulated
async def test_masks_go_off_and_on_within_a_period_and_each_takes_back_only_its_own_noise(world):
    [server] = await world.start(servers=1)
    masked = world.config.settings
    world.configure(settings=replace(masked, masks="off"))
    await played(world)
    world.configure(settings=masked)
    await server.process.start(server.core.tracker.fresh())
    private = server.core.tracker.state.book.scheme
    fresh = private.round.noise(private._key, "id", 2)
    private.round._last_noise_id = ""
    assert (fresh == private.round.noise(private._key, "id", 2)).all()
    assert await server.deliver(World.update(world, "acme1-0", [2])) == "forbidden"
    world.configure(ended_round=2)
    await world.published(2)
    assert (await played(world)).privacy.rounds == 3
    assert world.opened_noise(3, 2, "acme")[1] == world.opened_noise(1, 2, "acme")[0]


@pytest.mark.parametrize("restarts", [False, True])
@simulated
async def test_a_holder_that_missed_a_close_and_a_round_still_takes_its_last_noise_back(world, restarts):
    await world.start(servers=1)
    await world.until(lambda: len(world.noises()) == 2)
    world.holders["bolt"].is_up = False
    for number in 1, 2:
        await world.until(lambda: "acme" in world.noises())
        await fill(world, name=f"p{number}-", layers=(1, 2))
        await world.published(number)
    if restarts:
        world.servers[0].crash()
        world.servers[0] = world.new_server(0)
    world.holders["bolt"].is_up = True
    await played(world)
    assert world.opened_noise(3, 2, "bolt")[1] == world.opened_noise(1, 2, "bolt")[0]


@pytest.mark.parametrize("fault", ["slow", "cut off"])
@simulated
async def test_a_draw_that_misses_the_seal_is_passed_over_and_the_last_one_is_taken_back(world, fault):
    send = world.send

    async def hindered(url, body):
        if "//bolt/" in url and url.endswith("/codes") and world.history.round.number == 2:
            world.holders["bolt"].is_up = fault == "slow"
            await asyncio.sleep(20 * (fault == "slow"))
        return await send(url, body)

    world.send = hindered
    await world.start(servers=1)
    await played(world)
    await world.until(lambda: sum(one.source.round == 2 for one in world.draws.values()) == 2)
    await fill(world)
    await world.published(2)
    assert [roll.maker for roll in world.opened_draws(2, 2).values()] == ["acme"]
    world.holders["bolt"].is_up = True
    await played(world)
    assert world.opened_noise(3, 2, "bolt")[1] == world.opened_noise(1, 2, "bolt")[0]


@simulated
async def test_a_close_does_not_wait_out_a_holder_that_died_as_it_drew(world):
    send = world.send

    async def dying(url, body):
        world.holders["bolt"].is_up &= not ("//bolt/" in url and url.endswith("/codes"))
        return await send(url, body)

    world.send = dying
    await world.start(servers=1)
    await world.until(lambda: "acme" in world.noises())
    await fill(world, layers=(1, 2))
    assert fates(await world.published(1, within_s=5)) == (True, 4, []) and not world.holders["bolt"].is_up


@simulated
async def test_a_budget_comes_after_masked_rounds_and_a_maker_without_a_seat_sits_out(world):
    [server] = await world.start(servers=1, privacy="off", masks=MASKS)
    seats = {name: seat for name, seat in world.config.holders.items() if name != "bolt"}
    await counted(server, world.update("first", (1, 2)))
    world.configure(
        settings=replace(world.config.settings, privacy=BUDGET, masks=replace(MASKS, bits=16)), holders=seats
    )
    for at in range(3):
        await counted(server, world.update(f"p{at}", (1, 2)))
    assert (await world.published(1)).round.layers[2].applied
    await fill(world)
    assert fates(await world.published(2)) == (True, 4, [])
    assert isinstance(await check_in(server, "b", "bolt"), ComeBack)
    assert any("their name: bolt" in warning for warning in (await status(server)).warnings)


@simulated
async def test_scores_and_comparisons_have_their_makers_noise(world):
    await world.start(goal=30)
    refs = world.history.refs
    world.configure(
        comparison=Comparison(2, replace(refs[0], version=1), refs[0], 60, "float32"), ended_round=1
    )
    await world.published(1)
    report = {BASE: Score(4, 0.25, 0.5, 0.125, 0.25), 0: Score(4, 0, 0), 1: Score(3.75, 0, 0)}
    compare = Compare((replace(refs[0], version=1), refs[0]), "float32")
    with mock.patch.object(noised_scores, "read", wraps=noised_scores.read) as read:
        file = (await played(world, phones=30, report=report, compare=compare)).round.scores
    found = msgspec.json.decode(world.storage.find(file.name), type=RoundScores)
    own, compared = found.base.makers["acme"], found.compared.makers["acme"]
    for estimate, truth in (own.loss, 4), (own.top3, 0.5), (own.words.top1, 0.125), (compared.loss, -0.25):
        assert abs(estimate.mean - truth) < 2 * estimate.margin
    sums, deviation, within, *more = read.call_args.args
    assert [own, compared] == noised_scores.read(*read.call_args.args) and list(found.base.makers) == ["acme"]
    rows = np.tile([4, 0.25, 0.5, 0.125, 0.25], (30, 1)), np.tile([-0.25, 0, 0, np.nan, np.nan], (30, 1))
    true_sums = noised_scores.rows(*rows, within).sum(axis=0)
    assert sums[1] != true_sums[1] and 0.3 < np.sqrt(np.mean((sums - true_sums) ** 2)) / deviation < 2
    # The published margin has noise of its own.
    assert noised_scores.read(true_sums, deviation, within, *more)[0].loss.margin < 0.7


@simulated
async def test_the_terms_do_not_follow_any_makers_loss(world):
    await world.start(goal=30)
    assert (await played(world, phones=30, report={BASE: Score(4, 0.25, 0.5)})).round.scores
    await world.terms()
    first, second = (world.rounds[number].terms.budget for number in (1, 2))
    assert replace(second, place=first.place) == first


@simulated
async def test_one_maker_may_fill_a_round_that_several_were_expected_in_and_its_sum_has_room(world):
    makers = "acme", "bolt", "core", "dune"
    await world.start(servers=1, goal=120, makers=makers, max_maker_share=0.25, phone_s=0)
    for maker in makers:
        await fill(world, 3, maker)
    world.configure(ended_round=1)
    await world.published(1)
    await world.until(lambda: len(world.noises()) == 4)
    updates = [world.update(f"p{at}", deltas={2: np.ones(4, "f4")}) for at in range(120)]
    await asyncio.gather(*(counted(world.servers[0], one) for one in updates))
    assert world.servers[0].core.tracker.state.book.scheme.most_phones("acme") == 150
    assert (await world.published(2)).round.layers[2].opened == 120


@simulated
async def test_a_rush_after_the_deadline_gets_no_more_receipts_than_its_sum_has_room_for(world):
    servers = await world.start(servers=2, goal=40, deadline_s=5)
    await world.until(lambda: len(world.noises()) == 2)
    await asyncio.sleep(10)
    updates = [world.update(f"p{at}", deltas={2: np.ones(4, "f4")}) for at in range(100)]
    answers = await asyncio.gather(*(servers[at % 2].deliver(one) for at, one in enumerate(updates)))
    receipts = sum(isinstance(one, Receipt) for one in answers)
    assert 3 <= receipts <= 50 and fates(await world.published(1)) == (True, receipts, [])


@simulated
async def test_a_maker_has_room_for_a_quorum_however_its_phones_spread_over_the_layers(world):
    await world.start(servers=1, goal=8, quorum=8, deadline_s=5)
    await fill(world, 7, layers=[1], name="low")
    await fill(world, 8, layers=[2], name="high")
    assert fates(await world.published(1)) == (True, 8, [])


@simulated
async def test_a_round_whose_rooms_an_older_release_drew_too_small_still_reaches_its_quorum(world):
    with (
        mock.patch.object(NoisedScheme, "_enough_phones", 0),
        mock.patch("layerfold.privacy.worth.least_phones", lambda *_: 1),
    ):
        await world.start(servers=1, goal=8, quorum=8, deadline_s=5)
        await fill(world, 7, layers=[1], name="low")
    await asyncio.sleep(10)
    await fill(world, 8, layers=[2], name="high")
    assert fates(await world.published(1)) == (True, 8, [])


@mock.patch.multiple(rooms, LEAST_ROOM=4, LEAST_SAMPLE=20)
@mock.patch("layerfold.privacy.worth.least_phones", lambda *_: 4)
@simulated
async def test_a_makers_room_follows_its_share_and_holds_all_the_phones_that_it_is_allowed(world):
    [server] = await world.start(servers=1, goal=40, max_maker_share=1, deadline_s=600)
    await fill(world, 32)
    await fill(world, 8, "bolt")
    await world.published(1)
    await world.until(lambda: len(world.noises()) == 2)
    first, second = ({m: own[2].grain for m, own in world.rounds[n].terms.makers.items()} for n in (1, 2))
    assert second["bolt"] < second["acme"] <= first["acme"] == first["bolt"]
    most = server.core.tracker.state.book.scheme.most_phones("bolt")
    assert 1.25 * 20 <= most < 1.5 * 20
    alike = [world.update(f"p{at}", maker="bolt", deltas={2: np.ones(4, "f4")}) for at in range(most)]
    for update in alike:
        await counted(server, update)
    assert (await check_in(server, "more", "bolt")).reason == "maker_full"
    await fill(world, 40 - most)
    assert fates(await world.published(2)) == (True, 40, [])


@simulated
async def test_an_empty_round_that_ends_so_that_holders_can_stop_costs_even_a_trial_nothing(world):
    await world.start(holders=7, deadline_s=600)
    first = await played(world)
    await world.until(lambda: len(world.noises()) == 2)
    world.holders["h6"].is_up = False
    await asyncio.sleep(10)
    for name in "h0", "h1":
        world.holders[name].core.is_stopping = True
    empty = await world.published(2)
    assert (empty.round.phones, empty.privacy.rho, empty.privacy.rounds) == (0, first.privacy.rho, 1)
    await asyncio.sleep(5)
    for name in "h0", "h1":
        world.holders[name].start()
    assert (await played(world)).privacy.rounds == 2
    assert world.opened_noise(3, 2, "acme")[1] == world.opened_noise(1, 2, "acme")[0]


class NoisedEndingStorm(NoisedStorm, EndingStorm):
    pass


@pytest.mark.parametrize("seed", range(4))
def test_storms(seed):
    with noised_rounds():
        counts = simulate(lambda world: (NoisedStorm, NoisedEndingStorm)[seed % 2](world).run(), seed)
    assert counts["versions"] >= 2
