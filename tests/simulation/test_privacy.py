"""Private rounds. The history checks every one's noise, turns and account."""

import asyncio
import logging
import re
from collections import Counter
from functools import partial
from unittest import mock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.aggregator.closing.summarise import stored, summarise
from layerfold.aggregator.http import operator_routes
from layerfold.aggregator.peers import messages
from layerfold.aggregator.state.notary import Notary
from layerfold.learning.state import initial_state
from layerfold.operator.restore import renumbered
from layerfold.privacy import gaussian, noised_scores, record
from layerfold.privacy.rounds import PrivateRound
from layerfold.privacy.turns import Turns
from layerfold.protocol import names, records, tickets
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.privacy import UNCHOSEN
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.receipt_table import Table
from layerfold.protocol.scores import BASE, Estimate, Figures, RoundScores, Score
from layerfold.protocol.update import encode_update
from layerfold.protocol.weights import sign_manifest
from layerfold.storage import garbage, transactions
from layerfold.storage.interfaces import Span, under
from layerfold.trust.seal import SealKey
from tests.kit.scenes import BUDGET
from tests.kit.seeds import hunt
from tests.simulation import world as worlds
from tests.simulation.peers import PeerLink
from tests.simulation.storm import run_seed
from tests.simulation.world import counted, simulate, simulated, why_late

"""A phone may count every third round."""


async def play(world, server, *phones):
    number = world.history.round.number
    for phone in phones:
        await counted(server, world.update(phone))
    return await world.published(number)


def set_budget(world, budget):
    world.configure(settings=replace(world.config.settings, privacy=budget))


def test_no_storm_adds_noise_twice_or_forgets_a_turn():
    totals = sum((run_seed(seed, private=True) for seed in range(12)), Counter())
    assert [name for name in ("crash", "replays", "fenced", "forbidden", "operate") if not totals[name]] == []


@pytest.mark.parametrize(
    ("owner", "name", "bug"),
    [
        (PrivateRound, "noise", lambda real: lambda *given: 2 * real(*given)),
        (PrivateRound, "noise", lambda real: lambda *given: 0 * real(*given)),
        (PrivateRound, "noise_id", lambda real: lambda *given: "always the same"),
        (Turns, "rounds_to_wait", lambda real: lambda *given: 0),
    ],
)
def test_the_history_finds_a_planted_leak(owner, name, bug):
    with mock.patch.object(owner, name, bug(getattr(owner, name))), pytest.raises(AssertionError):
        hunt(lambda seed: run_seed(seed, private=True), recorded=0, among=12)


def in_the_clear(values, log_chance):
    """The ledger's writes, the disks, and the logs. Hashes and ciphertext are cut down to their lengths."""
    seen = []

    def mask(data):
        if bytes(data[1:8]) == b"\xa6format":  # receipts, whose hashes and ciphertext are not in hex
            fields = msgspec.msgpack.decode(data)
            data = repr(
                fields | {"digests": [*map(len, fields["digests"])], "scores": len(fields.get("scores", b""))}
            ).encode()
        hashes = rb'[0-9A-Za-z+/]{32,}|(?<="tensors":")[0-9a-f]{16}(?=")'  # The last is of noised weights.
        return re.sub(hashes, lambda found: b"<%d>" % len(found[0]), bytes(data))

    async def main(world):
        [server] = await world.start(servers=1, goal=3, quorum=2, privacy=BUDGET)
        world.log_chance = log_chance
        disks = {}

        def on_write(transaction):
            riding = records.BEAT, records.TRAFFIC, records.CLOCK  # a beat, on whichever call came next
            puts = {key: mask(value) for key, value in transaction.puts.items() if not key.startswith(riding)}
            if transaction.label != "beat":
                seen.append((transaction.label, puts))
            disks.update(item for node in world.storage.nodes for item in node.disk.items())

        world.ledger.watchers.append(on_write)
        for phone, deltas in {"a": {0: values, 2: values}, "b": {0: np.ones(4, np.float32)}}.items():
            update, score = world.update(phone, list(deltas)), Score(float(abs(values[0])), 0.5, 0.5)
            body = encode_update(world.layout, deltas, 1, "float32", {BASE: score if values.any() else None})
            world.history.sent[1, phone, names.digest(body)] = deltas
            await counted(server, worlds.Update(update.ticket, body, names.digest(body)))
        await play(world, server, "c")
        for name, data in disks.items():
            is_opaque = name.startswith(("sum", "log")) or re.match("v1-(weights|state)", name)
            seen.append((mask(name.encode()), len(data) if is_opaque else mask(data)))

    with mock.patch.multiple(
        logging.Logger, isEnabledFor=lambda *_: True, _log=lambda _, *said, **more: seen.append((said, more))
    ):
        simulate(main)
    return sorted(map(repr, seen))


@pytest.mark.parametrize("log_chance", [0, 1])
def test_nothing_but_the_noised_weights_differs_with_a_phones_text(log_chance):
    texts = [[0, 0, 0, 0], [1, -2, 3, 0.1234567], [1e-9, 0, 0, 0], [3e38, 3e38, 1, 1], [np.nan, 1, np.inf, 1]]
    first, *others = (in_the_clear(np.array(text, np.float32), log_chance) for text in texts)
    assert any("work/commit" in line for line in first) and any("published" in line for line in first)
    assert others == [first] * len(others)


@simulated
async def test_a_phone_rests_between_turns_on_a_server_that_never_saw_it(world):
    [server] = await world.start(servers=1, goal=1, privacy=BUDGET)
    await play(world, server, "a")
    server.crash()
    server = world.new_server(0)
    await world.until(lambda: not server.core.fitness.trouble)
    for other in "bc":
        assert (await server.check_in("a")).reason == "not_sampled"
        assert await server.deliver(world.update("a")) == "forbidden"
        await play(world, server, other)
        await asyncio.sleep(2)
    assert isinstance(await server.check_in("a"), Invitation)
    await play(world, server, "a")


@simulated
async def test_the_server_chooses_the_layers(world):
    [server] = await world.start(servers=1, layers=6, goal=50, privacy=replace(BUDGET, layers=4))
    await asyncio.sleep(2)
    invitations = [await server.check_in(f"p{number}") for number in range(20)]
    assert {layer for each in invitations for layer in each.private_layers} == {2, 3, 4, 5}
    for each in invitations:
        assert tuple(np.flatnonzero(np.array(each.prices) == 0)) == each.private_layers
        assert each.max_layers == len(each.private_layers) == 2
    assert (await server.check_in("cheap", profile=Profile(3, reach=5))).private_layers == (5,)
    update = world.update("a", (2, 3))
    assert (
        await server.deliver(worlds.Update(replace(update.ticket, layers=(2, 4)), update.body, update.digest))
        == "bad_layout"
    )


@simulated
async def test_rounds_stop_with_the_budget_and_go_on_only_with_a_larger_one(world):
    [server] = await world.start(servers=1, goal=1, privacy=BUDGET)
    spent = [(await play(world, server, f"p{number}")).privacy.epsilon for number in range(6)]
    assert spent == sorted(spent) and 7.99 < spent[-1] <= 8
    for budget in (BUDGET, replace(BUDGET, rounds=100)):
        set_budget(world, budget)
        await asyncio.sleep(10)
        assert (await server.check_in("new")).reason == "paused"
        assert await server.deliver(world.update("new")) == "forbidden"
        assert "budget is spent" in await why_late(server)
    set_budget(world, replace(BUDGET, epsilon=10))
    assert (await world.published(8)).layers == world.history.manifests[6].layers
    assert 8 < (await play(world, server, "p5")).privacy.epsilon < 10


@simulated
async def test_neither_a_revert_nor_switching_off_gives_anything_back(world):
    [server] = await world.start(servers=1, goal=1, privacy=BUDGET)
    first = await play(world, server, "a")
    world.configure(revert=records.Revert("id", 2, world.history.refs[0]), ended_round=2)
    reverted = await world.published(2)
    assert reverted.privacy.rho > first.privacy.rho
    assert await server.deliver(world.update("a")) == "forbidden"
    set_budget(world, "off")
    before = (await play(world, server, "b")).privacy
    set_budget(world, BUDGET)
    plain = await play(world, server, "b")
    assert (plain.privacy.rho, plain.is_private) == (before.rho, False)
    again = (await play(world, server, "b")).privacy
    assert (again.period.rho_before, again.private_since) == (before.rho, 5)


@pytest.mark.parametrize("log_chance", [0, 1])
@simulated
async def test_a_layer_that_lost_a_share_is_not_noised_at_all(world, log_chance):
    sound, unlucky = await world.start(goal=3, privacy=BUDGET)
    world.log_chance, world.history.allows_loss = log_chance, True
    await counted(unlucky, world.update("unlucky"))
    unlucky.crash()
    doomed = garbage.live_sums(world.ledger.read(under(records.SUMS), under(records.LOG)))
    for node in world.storage.nodes:
        world.storage.remove(node, doomed)
    await counted(sound, world.update("a", (0,)))
    await counted(sound, world.update("b", (2,)))
    world.configure(ended_round=1)
    record = (await world.published(1)).round
    assert [(one.applied, one.lost) for one in record.layers] == [(False, 2), (False, 0), (True, 0)]
    assert await sound.deliver(world.update("unlucky")) == "forbidden"


@simulated
async def test_a_new_seal_key_keeps_the_turns_and_contradicts_no_receipt(world):
    [server] = await world.start(servers=1, goal=1, privacy=BUDGET)
    await counted(server, update := world.update("a"))
    await world.published(1)
    server.crash()
    world.ledger.write(transactions.unseal(world.ledger.read(under(records.LIVE))))
    with mock.patch.object(worlds, "SEAL_KEY", SealKey(b"another key of thirty-two bytes.")):
        server = world.new_server(0)
    await world.until(lambda: not server.core.fitness.trouble)
    with pytest.raises(Refusal, match="no_longer_known"):
        await server.core.uploads.verdicts.look_up(update.ticket, update.digest)
    assert await server.deliver(world.update("a")) == "forbidden"


def what_the_seal_key_gave(seed):
    """In a new cluster with the same model, whose one phone has no text."""

    async def main(world):
        world._values = np.random.default_rng(0)
        [server] = await world.start(servers=1, goal=1, privacy=BUDGET)
        view, book = server.core.tracker.state
        update, zeros = world.update("a"), {0: np.zeros(4, np.float32)}
        body = encode_update(world.layout, zeros, 1)
        world.history.sent[1, "a", names.digest(body)] = zeros
        receipt = await counted(server, worlds.Update(update.ticket, body, names.digest(body)))
        return {
            "blinded": receipt.blinded[16:64],
            "proof": tickets.verify_any(server.core.notary.issue(view, update.ticket), view.secrets).proof,
            "noise": (await world.published(1)).privacy.noise_id,
            "noise of an empty round": book.scheme.round.noise_id(Table.of([])),
            "scores": book.scheme.round.noised_sums(worlds.SEAL_KEY, np.zeros(5, np.int64), 99, "m")[
                0
            ].tolist(),
        }

    return simulate(main, seed)


def test_two_clusters_with_one_seal_key_repeat_nothing():
    first, second = map(what_the_seal_key_gave, (1, 2))
    assert [name for name in first if first[name] == second[name]] == []


def test_two_restores_to_one_number_share_no_noise():
    async def main(world):
        [server] = await world.start(servers=1)
        view, book = server.core.tracker.state
        bases = [renumbered(view.round.base, book.base, book.base, 1000) for _ in range(2)]
        rounds = [PrivateRound(BUDGET, base, initial_state(world.layout), {}) for base in bases]
        assert len({private.noise_id(Table.of([])) for private in rounds}) == 2

    simulate(main)


@pytest.mark.parametrize("is_found", [True, False])
def test_a_publisher_that_cannot_read_the_last_scores_releases_none(is_found):
    """One that can would release them over another range, and the phones would pay twice."""

    async def main(world):
        [server] = await world.start(servers=1, goal=1, privacy=BUDGET)
        world.history.allows_loss = True
        figures = Figures(99, *[Estimate(1.0, 0.1)] * 3)
        with mock.patch.object(noised_scores, "figures", return_value=[figures]) as release:
            scores = (await play(world, server, "a")).round.scores
            for node in () if is_found else world.storage.nodes:
                world.storage.remove(node, {scores.name})
            release.reset_mock()
            await play(world, server, "b")
            assert release.called == is_found

    with mock.patch.object(worlds.History, "_check_scores"):
        simulate(main)


def on_upgrade(history, old, new):
    """The one write of a round that keeps its phase. The history checks all later ones as usual."""
    assert (new.format, new.base, new.phase) == (old.format + 1, old.base, old.phase)
    history.round = new
    del history._on_round


@pytest.mark.parametrize("phase", ["closing", "sealed"])
@simulated
async def test_a_round_that_an_earlier_release_sealed_gets_no_second_noised_scores(world, phase):
    """That release may have stored its own, from other sums. The trends go on all the same."""
    [old] = await world.start(servers=1, goal=1, privacy=BUDGET)
    figures = Figures(99, *[Estimate(1.0, 0.1)] * 3)
    with mock.patch.object(noised_scores, "figures", return_value=[figures]) as release:
        await play(world, old, "a")
        await asyncio.sleep(5)
        reached = asyncio.Event()
        world.ledger.watchers.append(lambda _: world.history.round.phase == phase and reached.set())
        sending = asyncio.create_task(old.upload(world.update("b"), patience_s=1))
        await reached.wait()
        old.crash()
        await asyncio.wait([sending, asyncio.create_task(asyncio.sleep(5))])
        assert (world.history.round.number, world.history.round.phase) == (2, phase)
        release.reset_mock()
        later = records.LEDGER_FORMAT + 1
        with mock.patch.multiple(records, LEDGER_FORMAT=later, OLDEST_WRITTEN_FORMAT=later):
            world.history._on_round = partial(on_upgrade, world.history)
            new = world.new_server(0)
            upgraded = await world.published(2)
            assert upgraded.round.layers[0].total_hash and release.called == (phase != "sealed")
            assert "acme" in (await stored(new.core.tracker.blobs, upgraded.round)).trends
            release.reset_mock()
            await play(world, new, "c")
            assert release.called


def lengths_between_aggregators(values, count, owner_dies):
    """Of every frame of a private round's close, by the kind of question."""
    seen, real_call = [], PeerLink.call

    async def call(link, member, request):
        frames = await real_call(link, member, request)
        seen.append((type(messages.decode_request(request, link._seal).asks), list(map(len, frames))))
        return frames

    async def main(world):
        servers = await world.start(count, goal=count, privacy=BUDGET)
        world.log_chance = 1
        for number, server in enumerate(servers):
            update, deltas = world.update(f"p{number}", range(3)), dict.fromkeys(range(3), values)
            body = encode_update(world.layout, deltas, 1, "float32")
            world.history.sent[1, f"p{number}", names.digest(body)] = deltas
            await counted(server, worlds.Update(update.ticket, body, names.digest(body)))
        if owner_dies:
            await world.until(lambda: world.history.round.phase == "sealed")
            servers[-1].crash()
        await world.published(1)

    with mock.patch.object(PeerLink, "call", call):
        simulate(main)
    return seen


@pytest.mark.parametrize(
    ("count", "owner_dies", "kind"), [(9, False, messages.Group), (3, True, messages.Logs)]
)
def test_no_length_between_aggregators_differs_with_the_phones_text(count, owner_dies, kind):
    texts = [[0, 0, 0, 0], [1, -2, 3, 0.1234567], [np.nan, 1, np.inf, 1]]
    first, *others = (lengths_between_aggregators(np.array(t, np.float32), count, owner_dies) for t in texts)
    assert {messages.Live, kind} <= {asked for asked, _ in first}
    assert others == [first] * len(others)


@simulated
async def test_the_first_budget_is_not_stored_for_a_round_that_has_been_published_meanwhile(world):
    [server] = await world.start(servers=1, layers=3)
    world.configure(paused=True, loss=UNCHOSEN, ended_round=1)
    state, built = await server.core.tracker.fresh(), []

    async def make_change(request, make, *subjects, **_):
        built.append((await make(state))[0])

    with mock.patch.multiple(
        operator_routes,
        make_change=make_change,
        changes_in=mock.AsyncMock(return_value={"privacy": {"epsilon": 8}}),
    ):
        await operator_routes.OperatorRoutes(server.core).settings(None)
    await world.published(1)
    assert state.book.number == 1 and world.ledger.write(built[0]) is None


def test_a_new_seal_key_takes_back_no_noise_that_it_did_not_draw():
    async def main(world):
        [server] = await world.start(servers=1, goal=1, privacy=BUDGET)
        await play(world, server, "a")
        private = (await server.core.tracker.fresh()).book.scheme.round
        for key, takes_back in (
            (worlds.SEAL_KEY, True),
            (SealKey(b"another key of thirty-two bytes."), False),
        ):
            own = gaussian.draw(key.derive(f"noise id{private._secrets.own} 0"), 4)
            assert (private.noise(key, "id", 0) != own).any() == takes_back

    simulate(main)


def test_a_key_that_leaks_later_gives_no_old_noise_even_with_all_that_is_stored():
    async def main(world):
        [server] = await world.start(servers=1, goal=1, privacy=BUDGET)
        drawn = []
        for number in range(1, 4):
            private = (await server.core.tracker.fresh()).book.scheme.round
            scores = private.noised_sums(worlds.SEAL_KEY, np.zeros(5, np.int64), 99, "m")[0]
            base, secrets = world.history.manifests[number - 1], [world.history.round.seal_salt]
            await play(world, server, f"p{number}")
            noise_id = world.history.manifests[number].privacy.noise_id
            base = replace(base, privacy=base.privacy and replace(base.privacy, turns=()))
            thief = PrivateRound(BUDGET, base, initial_state(world.layout), {})
            assert (
                thief.noise(worlds.SEAL_KEY, noise_id, 0) != private.noise(worlds.SEAL_KEY, noise_id, 0)
            ).all()
            assert (thief.noised_sums(worlds.SEAL_KEY, np.zeros(5, np.int64), 99, "m")[0] != scores).any()
            drawn += [*secrets, private._secrets.own]
        stored = b"".join(one.value for one in world.ledger.read(Span("a", "~")).entries.values())
        stored += msgspec.json.encode(list(world.history.manifests.values()))
        assert [one for one in drawn if one.encode() in stored] == drawn[-1:], "only the last is taken back"

    simulate(main)


def test_every_attempt_to_publish_puts_the_same_noise_on_the_scores():
    """A cluster can begin to wait for a choice of privacy between two attempts."""

    async def main(world):
        [server] = await world.start(servers=1, privacy=BUDGET)
        await counted(server, world.update("a"))
        drawn = []

        def figures(reports, comparison, within, quorum, noised):
            drawn.append(noised(np.zeros(5, np.int64), 99)[0].tolist())
            return [None]

        with mock.patch.object(noised_scores, "figures", figures):
            for loss in (None, UNCHOSEN):
                world.configure(loss=loss)
                summarise((await server.core.tracker.fresh()).booked(), worlds.SEAL_KEY, RoundScores())
        assert drawn == [drawn[0]] * 2

    simulate(main)


def test_a_private_round_that_is_listed_as_unprotected_answers_no_guess():
    """Release 0.2.0 kept no list, and a lost round is listed if it may have had no budget."""

    async def main(world):
        [server] = await world.start(servers=1, goal=1, privacy=BUDGET)
        await counted(server, update := world.update("a"))
        await world.published(1)
        view, _ = await server.core.tracker.fresh()
        with mock.patch("layerfold.privacy.proofs.unprotected", return_value=((1, 1),)):
            forged = await server.core.notary.ticket(tickets.issue(update.ticket, view.secrets.ticket_key))
            real = await server.core.notary.ticket(server.core.notary.issue(view, update.ticket))
        assert await server.core.uploads.verdicts.look_up(real, update.digest)
        for guess in (update.digest, "0" * 64):
            with pytest.raises(Refusal, match="no_longer_known"):
                await server.core.uploads.verdicts.look_up(forged, guess)

    simulate(main)


def test_a_ticket_from_before_a_new_seal_key_gets_no_final_refusal():
    async def main(world):
        [server] = await world.start(servers=1, privacy=BUDGET)
        await counted(server, update := world.update("a"))
        text = server.core.notary.issue(server.core.tracker.state.view, update.ticket)
        with pytest.raises(Refusal, match="no_longer_known"):
            await Notary(server.core.tracker, SealKey(b"another key of thirty-two bytes.")).ticket(text)

    simulate(main)


def test_the_first_close_after_an_upgrade_takes_old_private_rounds_off_the_unprotected_list():
    def as_release_0_2_0(manifest, secrets):
        spent = manifest.privacy and replace(manifest.privacy, unprotected=None)
        return sign_manifest(replace(manifest, privacy=spent, salt=""), secrets)

    async def main(world):
        with mock.patch("layerfold.aggregator.closing.publish.sign_manifest", as_release_0_2_0):
            [server] = await world.start(servers=1, goal=1, privacy=BUDGET)
            for number, budget in enumerate(("off", BUDGET, BUDGET), 1):
                world.configure(settings=replace(world.config.settings, privacy=budget), ended_round=number)
                await world.until(lambda: server.core.tracker.state.book.number > number)  # noqa: B023
        assert record.unprotected(server.core.tracker.state.book.base) == ((1, 2),)
        for number in (4, 5):
            world.configure(ended_round=number)
            await world.until(lambda: server.core.tracker.state.book.number > number)  # noqa: B023
            assert server.core.tracker.state.book.base.privacy.unprotected == ((2, 2),)

    simulate(main)
