"""The error of the first point that a small maker is shown, if its first few only move the range's centre."""

import numpy as np

from layerfold.learning import scoring, trends
from layerfold.privacy import noised_scores
from layerfold.protocol import scores

MAKERS, MOST_ROUNDS, LOSS, DEVIATIONS, WIDE = 1500, 300, 3, 6.0, 1.25


def first_point(rows, hidden, rng):
    known, deviation = {}, DEVIATIONS * noised_scores.BOUND
    for number in range(MOST_ROUNDS):
        within = noised_scores.base_range(known.get("m"))
        sums = noised_scores.rows(rows, None, within).sum(axis=0) + rng.normal(0, deviation, 8)
        if point := noised_scores.read(sums, deviation, within, 2, len(rows))[0]:
            if point.loss.margin <= WIDE or (len(known["m"].recent) if known else 0) >= hidden:
                return point.loss.mean - LOSS, point.loss.margin, number + 1
            known = trends.advance(known, number, {"m": point.loss}, trends.PHONES)
    raise RuntimeError("no point")


for scoring_phones, phones in (34, 68), (60, 120), (120, 240), (200, 400), (45, 45), (60, 60):
    own = scores.pack({scores.BASE: scores.Score(LOSS, 0.3, 0.5)})
    reports = [own if n < scoring_phones else scores.pack({}) for n in range(phones)]
    for hidden in range(4):
        rng, rows = np.random.default_rng(0), scoring.base_rows(reports)
        errors, margins, rounds = np.array([first_point(rows, hidden, rng) for _ in range(MAKERS)]).T
        print(
            f"{scoring_phones} of {phones}, {hidden} hidden: error {errors.mean():+.2f},",
            f"rms {np.sqrt(np.mean(errors**2)):.2f},",
            f"{np.mean(abs(errors) > margins):.1%} of intervals miss, round {rounds.mean():.1f}",
        )
