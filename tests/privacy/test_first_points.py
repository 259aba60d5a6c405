"""The first point that a small maker is shown under a budget."""

from unittest import mock

import numpy as np
import pytest

from layerfold.aggregator.closing import summarise
from layerfold.aggregator.state.reads import Booked
from layerfold.privacy import noised_scores
from layerfold.protocol import records, scores
from layerfold.protocol.settings import RoundSettings
from tests.kit.several import private


def first_point(rng, scoring_phones):
    """As many phones again have no score. Returns the version, and its loss."""
    reports = [scores.pack({scores.BASE: scores.Score(3, 0.3, 0.5)}), scores.pack({})] * scoring_phones

    def noised(sums, bound):
        return sums + rng.normal(0, 6 * bound, len(sums)).astype(np.int64), 6.0 * bound

    def figures(sealed, enough, trends):
        return {
            "m": noised_scores.figures(reports, None, noised_scores.base_range(trends.get("m")), 2, noised)
        }

    settings, made = private(RoundSettings()), scores.RoundScores()
    view = mock.Mock(
        comparison=None, round=mock.Mock(settings=settings), config=records.Config(settings=settings)
    )
    book = mock.MagicMock(settings=settings, base=mock.Mock(round=None), scheme=mock.Mock(figures=figures))
    view.round.base = book.base
    for version in range(1000):
        book.base.version = version
        made = summarise.summarise(Booked(view, book), None, made) or made
        if made.base and made.base.makers:
            return made.base.version, made.base.makers["m"].loss.mean
    raise AssertionError("it was never shown one")


def test_it_is_right_on_average_though_half_of_its_phones_have_no_score():
    rng = np.random.default_rng(0)
    assert np.mean([first_point(rng, 34)[1] for _ in range(400)]) == pytest.approx(3, abs=0.3)


def test_a_larger_maker_does_not_wait_for_it():
    assert first_point(np.random.default_rng(0), 200)[0] == 0
