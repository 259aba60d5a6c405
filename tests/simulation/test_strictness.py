"""The history notices a masked round that applies less than it should."""

from unittest import mock

import pytest

from layerfold.aggregator.masking.quorum import Quorums
from layerfold.aggregator.state.book import Book
from layerfold.masks import plan
from tests.kit.masked_world import masked_rounds
from tests.simulation.world import counted, simulate


def play(quorum_wait_s=0, **phones):
    async def main(world):
        [server] = await world.start(
            servers=1, makers=tuple(phones), goal=sum(phones.values()), quorum_wait_s=quorum_wait_s
        )
        for maker, count in phones.items():
            for at in range(count):
                await counted(server, world.update(f"{maker}{at}", (0, 1), maker=maker))
        await world.published(1)

    with masked_rounds():
        simulate(main)


def test_a_round_that_closes_on_buckets_that_are_too_small_is_noticed():
    with (
        mock.patch.object(Quorums, "add", lambda *_: [99] * 3),
        pytest.raises(AssertionError, match="no layer at quorum"),
    ):
        play(acme=2, bolt=2)


def test_a_sound_bucket_that_is_called_too_small_is_noticed():
    with (
        mock.patch.object(plan, "flaw_of", lambda *given: "too_small" if len(given[2]) < 4 else None),
        pytest.raises(AssertionError, match="was not too small"),
    ):
        play(acme=4, bolt=3)


def test_a_round_that_does_not_wait_for_a_small_bucket_is_noticed():
    play(30, bolt=2, acme=4)
    with (
        mock.patch.object(Book, "wanted_phones", lambda _: 0),
        pytest.raises(AssertionError, match="did not wait"),
    ):
        play(30, bolt=2, acme=4)
