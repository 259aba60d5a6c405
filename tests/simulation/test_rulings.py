"""What the service does where the promises are silent, or meet."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.aggregator.admission import checkin
from layerfold.protocol import records, tokens
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.messages import Invitation, Release
from layerfold.protocol.privacy import Loss
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.scores import Comparison
from layerfold.protocol.settings import Retention
from layerfold.support.clock import now_s
from tests.kit.scenes import run_round
from tests.simulation.world import KEY, KEY_ID, counted, simulated, why_late

DAY_S = 86_400


@simulated
async def test_q_counts_distinct_phones(world):
    servers = await world.start(goal=1, quorum=2)
    update, other_bytes = world.update("a"), world.update("a")
    assert len(set(await asyncio.gather(*(counted(server, update) for server in servers * 2)))) == 1
    assert [await server.deliver(other_bytes) for server in servers] == ["conflict"] * 2
    await asyncio.sleep(20)
    assert world.history.round.number == 1
    await counted(servers[0], world.update("b"))
    assert (await world.published(1)).round.layers[0].phones == 2


@simulated
async def test_of_two_bodies_sent_at_once_one_counts_and_the_other_is_a_conflict(world):
    servers = await world.start()
    answers = await asyncio.gather(*(server.deliver(world.update("a")) for server in servers * 2))
    assert answers.count("conflict") == 3


@pytest.mark.parametrize("optimiser", ["momentum", "adam", "muon"])
@simulated
async def test_a_layer_below_q_stays_bit_identical_optimiser_state_included(world, optimiser):
    [server] = await world.start(servers=1, quorum=2, learning=LearningSettings(optimiser=optimiser))
    first = await run_round(world, server, (0, 1), (0, 1))
    second = await run_round(world, server, (0, 1), (1,))
    assert first.layers[0].state is not None
    assert second.layers[0] == first.layers[0], "a file's name is its hash"
    assert second.layers[1].state != first.layers[1].state
    assert (second.round.layers[0].phones, second.round.layers[0].applied) == (1, False)


@simulated
async def test_contributions_below_q_are_never_banked(world):
    [server] = await world.start(servers=1, quorum=2)
    for _ in range(3):
        assert (await run_round(world, server, (0, 1), (1,))).layers[0] == world.history.manifests[0].layers[
            0
        ]
    outcome = (await run_round(world, server, (0, 1), (0, 1))).round.layers[0]
    assert (outcome.phones, outcome.applied) == (2, True)


@simulated
async def test_a_round_waits_a_bounded_time_for_layers_below_q(world):
    [server] = await world.start(servers=1, quorum_wait_s=30)
    for phone in "ab":
        await counted(server, world.update(phone, (1, 2)))
    await asyncio.sleep(25)
    assert await why_late(server) == "Waiting up to 30 s for layers below quorum: l0 (0)."
    await world.published(1, within_s=10)

    for phone, layers in [("a", (1, 2)), ("b", (1, 2)), ("c", (0,))]:
        await counted(server, world.update(phone, layers))
        await asyncio.sleep(3)
    await world.published(2, within_s=2)


@simulated
async def test_with_no_layer_at_q_the_round_stays_open_and_says_why(world):
    [server] = await world.start(servers=1, quorum=2, deadline_s=5)
    for layer in range(3):
        await counted(server, world.update(f"p{layer}", (layer,)))
    await asyncio.sleep(60)
    assert "No layer has its quorum of 2 phones (the best has 1)" in await why_late(server)
    assert isinstance(await server.check_in("last"), Invitation)
    await counted(server, world.update("last"))
    await world.published(1)


@simulated
async def test_the_makers_cap_cannot_keep_a_round_open_for_good(world):
    makers = ("acme", "bolt")
    [server] = await world.start(servers=1, layers=4, makers=makers, goal=4, quorum=2, max_maker_share=0.5)
    for layer in range(4):
        await counted(server, world.update(f"p{layer}", (layer,), maker=makers[layer % 2]))
    await asyncio.sleep(5)
    assert isinstance(await server.check_in("last"), Invitation)
    await counted(server, world.update("last"))
    await world.published(1)


@simulated
async def test_settings_are_fixed_when_a_round_opens(world):
    [server] = await world.start(servers=1)
    world.configure(settings=replace(world.config.settings, goal=3, quorum=3, max_layers=1))
    restarted = world.new_server(1)
    assert (await run_round(world, restarted, (0, 1), (0,))).round.quorum == 1
    assert (await run_round(world, server, (0,), (0,), (0,))).round.quorum == 3


@simulated
async def test_a_change_of_settings_is_in_force_in_every_round_that_opens_after_it(world):
    [server] = await world.start(servers=1, goal=1)
    publish = server.link.trap("publish")
    await counted(server, world.update("a"))
    await publish.sprung.wait()
    world.configure(settings=replace(world.config.settings, goal=9))
    await publish.release()
    await world.published(1)
    assert world.history.round.settings.goal == 9


@simulated
async def test_a_pause_holds_a_round_open_even_if_its_close_is_on_the_way(world):
    [server] = await world.start(servers=1, goal=1)
    close = server.link.trap("close")
    await counted(server, world.update("a"))
    await close.sprung.wait()
    world.configure(paused=True)
    assert await close.release() is None
    await asyncio.sleep(10)
    assert (await why_late(server)).startswith("An operator paused the rounds.")
    assert (await server.check_in("b")).reason == "paused"
    await counted(server, world.update("invited-earlier"))
    world.configure(paused=False)
    assert (await world.published(1)).round.phones == 2


@simulated
async def test_past_retention_a_receipt_is_no_longer_known(world):
    [server] = await world.start(servers=1, goal=1)
    world.configure(retention=Retention(receipt_days=60 / DAY_S))
    update, uncounted = world.update("a"), world.update("b")
    receipt = await counted(server, update)
    await asyncio.sleep(50)
    assert await server.deliver(update) == receipt
    assert [await world.new_server(1).deliver(each) for each in (update, uncounted)] == [receipt, "stale"]
    await asyncio.sleep(30)
    assert [await world.new_server(2).deliver(each) for each in (update, uncounted)] == [
        "no_longer_known"
    ] * 2
    assert await server.deliver(update) == "no_longer_known"
    assert not [name for node in world.storage.nodes for name in node.disk if "-receipts." in name]


@pytest.mark.parametrize("jump_days", [400, -400])
@simulated
async def test_a_jump_of_the_date_does_not_expire_receipts(world, jump_days):
    [server] = await world.start(servers=1, goal=1)
    receipt = await counted(server, update := world.update("a"))
    await world.published(1)
    for _ in range(2):
        world.date_error_s = 0 if world.date_error_s else jump_days * DAY_S
        await run_round(world, server, (0,))
        await asyncio.sleep(15)
    assert all(entry.has_receipts for entry in world.ledger.versions().values())
    assert await world.new_server(1).deliver(update) == receipt


@simulated
async def test_versions_are_kept_until_a_retention_is_set_and_the_release_outlives_it(world):
    [server] = await world.start(servers=1, goal=1)
    for _ in range(4):
        await run_round(world, server, (0,))

    async def kept():
        await asyncio.sleep(15)
        return [version for version, entry in world.ledger.versions().items() if entry.has_weights]

    assert await kept() == [0, 1, 2, 3, 4]
    world.ledger.set(records.RELEASE, Release(1, world.history.refs[1]))
    world.configure(retention=Retention(versions=2))
    assert await kept() == [1, 3, 4]
    assert world.storage.find(world.history.manifests[2].layers[0].float32.name) is None
    await run_round(world, server, (1, 2))  # from files that version 0 made, and the others carried over


@simulated
async def test_a_release_wins_over_a_pruning_that_is_on_the_way(world):
    [server] = await world.start(servers=1, goal=1)
    await run_round(world, server, (0,))
    prune = server.link.trap("prune")
    world.configure(retention=Retention(versions=1))
    await prune.sprung.wait()
    world.ledger.set(records.RELEASE, Release(1, world.history.refs[0]))
    assert await prune.release() is None
    await asyncio.sleep(15)
    assert world.ledger.versions()[0].has_weights


@simulated
async def test_a_revoked_key_keeps_its_receipts_and_adds_nothing(world):
    [server] = await world.start(servers=1, makers=("acme", "bolt"))
    early, late = world.update("a"), world.update("b")
    receipt = await counted(server, early)
    world.configure(makers={"bolt": world.config.makers["bolt"]})
    await asyncio.sleep(1)
    assert [await server.upload(update) for update in (early, late)] == [receipt, "key_revoked"]
    await counted(server, world.update("c", maker="bolt"))
    assert [await server.deliver(update) for update in (early, late)] == [receipt, "stale"]


@pytest.mark.parametrize("upset", ["pause", "restart"])
@simulated
async def test_the_wait_for_a_quorum_does_not_start_again(world, upset):
    [server] = await world.start(servers=1, goal=1, quorum_wait_s=30)
    await counted(server, world.update("a"))
    await asyncio.sleep(22)
    assert world.history.round.phase == "open"
    if upset == "pause":
        world.configure(paused=True)
        await asyncio.sleep(20)
        world.configure(paused=False)
    else:
        server.stop()
        await asyncio.sleep(20)
        world.new_server(0)
    await asyncio.sleep(5)
    assert world.history.round.phase == "open"
    await world.published(1, within_s=10)


@pytest.mark.parametrize("are_frozen", [True, False])
@simulated
async def test_the_deadline_stands_still_while_every_aggregator_is_frozen_or_cut_off(world, are_frozen):
    servers = await world.start(goal=9, deadline_s=45)
    await counted(servers[0], world.update("a"))
    for server in servers:
        server.link.refuses = lambda label: not are_frozen
        server.process.paused = are_frozen
    await asyncio.sleep(50)
    for server in servers:
        server.link.refuses = lambda label: False
        server.resume()
    await asyncio.sleep(30)
    assert (world.history.round.number, world.history.round.phase) == (1, "open")
    await world.published(1, within_s=25)


@simulated
async def test_a_beat_that_lands_late_does_not_move_the_deadline(world):
    server, _ = await world.start(goal=9, deadline_s=40)
    await counted(server, world.update("a"))
    await asyncio.sleep(5)
    late = world.ledger.get(records.CLOCK, records.Clock)
    await asyncio.sleep(28)
    for _ in range(20):  # so that a read finds it before the next beat replaces it
        world.ledger.set(records.CLOCK, late, "beat")
        await asyncio.sleep(0.1)
    assert [one.core.tracker.state.book.elapsed_s(now_s()) > 33 for one in world.servers] == [True, True]
    await world.published(1, within_s=8)


@pytest.mark.parametrize("clip", [0, 3])
@simulated
async def test_a_manifest_states_how_far_the_phones_rate_fell_since_a_layers_last_step(world, clip):
    [server] = await world.start(
        servers=1, goal=1, learning=LearningSettings(optimiser="adam", clip_factor=clip)
    )

    async def obeyed(layers):
        now = world.history.round
        deltas = {layer: np.full(4, now.settings.recipe.rate, np.float32) for layer in layers}
        await counted(server, world.update("a", deltas=deltas))
        return (await world.published(now.number)).round

    settings = world.config.settings
    world.configure(
        settings=replace(settings, recipe=replace(settings.recipe, rate=settings.recipe.rate / 4))
    )
    stepped = [(0, 1), (0,), (0, 1)]
    rounds = [await obeyed(layers) for layers in stepped]
    stated = [
        [each.layers[i].shrinking for i in layers] for each, layers in zip(rounds, stepped, strict=True)
    ]
    assert stated == [[1, 1], [0.25], [1, 0.25]]
    world.configure(settings=settings)
    assert [(await obeyed((0,))).layers[0].rising for _ in range(2)] == [
        1,
        pytest.approx(3, rel=0.1) if clip else 4,
    ]


@simulated
async def test_a_crowd_that_checks_in_at_once_has_its_first_phones_compare(world):
    [server] = await world.start(servers=1, goal=20)
    base = world.history.round.base
    world.configure(comparison=Comparison(1, base, base, 2, "float32"))
    invitations = await asyncio.gather(*(server.check_in(f"p{number}") for number in range(5)))
    assert sum(each.compare is not None for each in invitations) == 2


@pytest.mark.parametrize("role", tokens.MAKERS_ROLES)
@simulated
async def test_a_rescued_ledger_takes_no_makers_token_on_its_word(world, role):
    [server] = await world.start(servers=1)
    world.configure(
        operators={},
        makers={"acme": {KEY_ID: tokens.public_hex(KEY)}},
        loss=Loss(version=0, manifest="", open_budget=None, next_budget=None, is_rescue=True),
    )
    token = tokens.sign(KEY, role, maker="acme", subject="p")
    with pytest.raises(Refusal, match="may not know that a key was revoked"):
        checkin.authenticate(await server.core.tracker.fresh(), token)
