"""Random runs, and proof that they can fail."""

from collections import Counter
from functools import partial
from unittest import mock

import pytest

from layerfold.aggregator.counting.finder import Finder
from layerfold.aggregator.uploads.path import Uploads
from layerfold.protocol import records
from layerfold.storage.coding import rule
from tests.kit import senders
from tests.kit.seeds import hunt
from tests.simulation.storm import LINK_FAULTS, EndingStorm, ImpatientStorm, run_seed
from tests.simulation.world import simulate

# Each with the seed that finds it.
GUARDS = {
    ("claim", records.CLAIMS): 0,
    ("commit", records.ROUND): 13,
    ("commit", records.SEQUENCE): 25,
    ("commit", records.STORAGE): 11,
    ("close", records.ROUND): 2,
}
JUDGES = {"is_durable": 0, "does_its_part": 0}


@pytest.mark.parametrize("first", [0, 15])
def test_no_seed_breaks_a_promise_or_stalls(first):
    totals = sum(map(run_seed, range(first, first + 15)), Counter())
    faults = (*LINK_FAULTS, "crash", "stop", "pause", "partition", "wipe", "jump", "ambush", "fenced")
    assert [name for name in (*faults, "acknowledged", "stale", "conflict") if not totals[name]] == []


def test_ending_and_reverting_in_a_storm_gives_up_no_update():
    """About one seed in seven has a replay, so there are ten and then as many as it takes to meet one."""
    totals = Counter()
    for seed in range(80):
        totals += simulate(lambda world: EndingStorm(world).run(), seed)
        if seed >= 9 and totals["replays"]:
            break
    assert totals["reverts"] and totals["replays"] and totals["wipe"]


def test_storms_keep_every_promise_to_phones_that_say_how_long_they_wait(monkeypatch):
    """Both clients do, so a slow commit goes on after its request has been answered."""
    monkeypatch.setattr(senders, "upload", partial(senders.upload, says_it_waits_s=1))
    with mock.patch.object(
        Uploads, "_still_at_work", autospec=True, side_effect=Uploads._still_at_work
    ) as handed_on:
        totals = sum(map(run_seed, range(6)), Counter())
    assert totals["acknowledged"] and handed_on.called


def impatiently(seed):
    return simulate(lambda world: ImpatientStorm(world).run(), seed)


def test_second_attempts_at_other_servers_and_stuttering_servers_break_no_promise():
    totals = Counter()
    for seed in range(80):
        totals += impatiently(seed)
        if seed >= 7 and totals["stepped_aside"]:
            break
    assert all(
        totals[name] for name in ("left_unasked", "left_after_the_body", "stepped_aside", "acknowledged")
    )


def test_a_second_attempt_that_takes_a_live_claim_is_found(monkeypatch):
    real = Finder._search

    async def search(*arguments):
        return {phone: fate._replace(holder=None) for phone, fate in (await real(*arguments)).items()}

    monkeypatch.setattr(Finder, "_search", search)
    with pytest.raises(AssertionError, match="twice"):
        hunt(impatiently, 3, among=30)


def test_a_seed_repeats_exactly():
    assert run_seed(1) == run_seed(1) != run_seed(2)


@pytest.mark.parametrize("guard", GUARDS, ids=" ".join)
def test_a_missing_guard_is_found(guard):
    with pytest.raises(AssertionError):
        hunt(lambda seed: run_seed(seed, guard), GUARDS[guard], among=300)


@pytest.mark.parametrize("judge", JUDGES)
def test_a_piece_too_few_is_found(judge, monkeypatch):
    real = getattr(rule, judge)
    monkeypatch.setattr(
        rule, judge, lambda *counts_and_k: real(*counts_and_k[:-1], max(1, counts_and_k[-1] - 1))
    )
    with pytest.raises(AssertionError, match="not on a majority"):
        hunt(run_seed, JUDGES[judge], among=30)
