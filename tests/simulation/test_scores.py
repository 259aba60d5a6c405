"""A phone's score counts once, only for its maker, and is readable nowhere."""

import asyncio
import functools

import msgspec
import pytest

from layerfold.aggregator.counting import sealed_scores
from layerfold.aggregator.reports.score_reports import ScoreReports
from layerfold.protocol import receipt_table, records, scores
from layerfold.protocol.privacy import BudgetSettings, Loss
from layerfold.protocol.scores import BASE, RoundScores, Score
from layerfold.protocol.settings import Retention
from tests.kit.scenes import scored
from tests.simulation.world import SEAL_KEY, counted, simulate, simulated


def watch_commits(world):
    stored = []

    def watch(transaction):
        for key, value in transaction.puts.items():
            if key.startswith(records.COMMIT):
                stored.append(value)

    world.ledger.watchers.append(watch)
    return stored


@simulated
async def test_a_score_counts_once_through_retries_and_a_crash_and_lies_stay_with_their_maker(world):
    first, second = await world.start(makers=("acme", "liar", "small"), goal=9, quorum=3)
    stored = watch_commits(world)
    honest = [scored(world, f"p{loss}", loss) for loss in (2, 3, 7)]
    receipt = await counted(first, honest[0])
    assert await counted(second, honest[0]) == receipt and not receipt.scores
    assert await second.deliver(scored(world, "p2", 20)) == "conflict"
    sending = asyncio.create_task(first.upload(honest[1]))
    await asyncio.sleep(world.rng.uniform(0, 0.2))
    first.crash()
    others = [scored(world, f"l{i}", loss, "liar") for i, loss in enumerate((float("nan"), 1e30, 1e30))]
    others += [scored(world, "old", None), scored(world, "s1", 4, "small"), scored(world, "s2", 4, "small")]
    for update in honest + others:
        await counted(second, update)
    await sending
    manifest = await world.published(1)

    makers = msgspec.json.decode(world.storage.find(manifest.round.scores.name), type=RoundScores).base.makers
    assert {m: (f.phones, f.loss.mean) for m, f in makers.items()} == {"acme": (3, 4), "liar": (3, 30)}
    reports = sealed_scores.opened(map(receipt_table.decode, stored), SEAL_KEY.for_round(1))
    assert sum(map(len, reports.values())) == 8
    assert not any(scores.pack({BASE: Score(2, 0.25, 0.5)}) in sealed for sealed in stored)
    assert not any(receipt_table.decode(world.storage.find(f.name)).scores for f in manifest.round.receipts)


@simulated
async def test_a_rise_names_one_maker_or_the_model_and_then_clears(world):
    makers = ("a", "b", "c")
    [server] = await world.start(1, makers=makers, goal=6, quorum=2)

    async def play(*losses):
        number = world.history.round.number
        for maker, loss in zip(makers, losses, strict=True):
            for i in range(2):
                await counted(server, scored(world, f"{maker}{i}", loss + i / 1000, maker))
        await world.published(number)
        return (await ScoreReports(server.core.tracker).alerts(await server.core.tracker.fresh())).warnings

    for losses in ((4, 4, 4), (9, 4, 4), (9, 5, 4)):
        assert not await play(*losses)
    [warning] = await play(9, 5, 4)
    assert "phones of a " in warning and "--against 0" in warning
    [warning] = await play(9, 5, 4)
    assert "2 of 3 makers" in warning and "`layerfold revert 1`" in warning
    world.configure(retention=Retention(versions=2))
    await world.until(lambda: not world.ledger.versions()[1].has_weights)
    [warning] = await play(9, 5, 4)
    assert "revert" not in warning and "has deleted version 1" in warning
    assert not await play(4, 4, 4)


@pytest.mark.parametrize("share", [0.5, 0])
def test_private_scores_have_noise_and_one_length(share):
    async def main(world):
        budget = BudgetSettings(epsilon=8, rounds=3, scores_share=share)
        [server] = await world.start(1, goal=60, quorum=5, privacy=budget)
        stored = watch_commits(world)
        updates = [scored(world, f"p{i}", 4 if i % 6 else None) for i in range(60)]
        await asyncio.gather(*(server.upload(update) for update in updates))
        await world.until(lambda: server.core.tracker.state.book.number == 2)
        curves = await ScoreReports(server.core.tracker).curves([1])
        reports = sealed_scores.opened(map(receipt_table.decode, stored), SEAL_KEY.for_round(1)).get(
            "acme", []
        )
        assert len(reports) == 60 * bool(share) and len(set(map(len, reports))) == len(curves) == bool(share)
        for loss in (each.makers["acme"].loss for each in curves):
            assert 0 < abs(loss.mean - 4) < 2 * loss.margin < 3

    simulate(main)


@pytest.mark.parametrize("after_a_rescue", [False, True])
def test_a_round_that_runs_again_does_not_show_that_the_phones_that_differ_had_no_scores(after_a_rescue):
    """Otherwise equal sums get equal noise, so that every publisher of a round releases the same figures."""
    budget, figures = BudgetSettings(epsilon=8, rounds=3, scores_share=0.5), []

    async def main(world, without_scores):
        [server] = await world.start(1, goal=60, quorum=5, privacy=budget)
        if after_a_rescue:
            # With `repeats_numbers` the round would wait for a settlement, which the twin does not model.
            world.configure(loss=Loss(version=0, manifest="", open_budget=budget, next_budget=budget))
        updates = [*(scored(world, f"p{i}", 4) for i in range(59)), scored(world, without_scores, None)]
        await asyncio.gather(*(server.upload(update) for update in updates))
        name = (await world.published(1)).round.scores.name
        figures.append(msgspec.json.decode(world.storage.find(name), type=RoundScores).base.makers["acme"])

    for phone in ("x", "y"):
        simulate(functools.partial(main, without_scores=phone))
    assert (figures[0] != figures[1]) == after_a_rescue
