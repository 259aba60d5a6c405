"""Error bars and verdicts, on drawn scores whose truth is known."""

import struct

import numpy as np
import pytest

from layerfold.learning import scoring
from layerfold.privacy import noised_scores as private_scores
from layerfold.protocol import scores
from layerfold.protocol.messages import VersionRef
from layerfold.protocol.scores import BASE, Comparison, Estimate, Figures, Score

COMPARISON = Comparison(9, VersionRef(7, "", ""), VersionRef(5, "", ""), 60, "bfloat16")


def packed(reports):
    return list(map(scores.pack, reports))


def unpacked(data):
    rows = {version: scores.unpack([b"", data, b""], version) for version in range(BASE, 8)}
    assert all(np.isnan(each[::2]).all() for each in rows.values()), "its neighbours have no scores"
    found = {version: each[1][~np.isnan(each[1])].tolist() for version, each in rows.items()}
    return {version: Score(*values) for version, values in found.items() if values}


def covers(estimate, truth):
    return abs(estimate.mean - truth) <= estimate.margin


def with_loss(mean, margin=0.01, phones=20):
    return Figures(phones, *[Estimate(mean, margin)] * 3)


@pytest.mark.parametrize("phones", [2, 4, 8, 50])
def test_error_bars_cover_95_in_100(phones):
    draws = np.random.default_rng(0).normal(4, 0.5, (3000, phones, 3))
    assert np.mean([covers(scoring.figures(rows, 1).loss, 4) for rows in draws]) == pytest.approx(
        0.95, abs=0.015
    )


def test_private_error_bars_cover_and_no_phone_exceeds_the_bound():
    rng, hits, within = np.random.default_rng(0), [], private_scores.base_range(None)

    def noised(sums, bound):
        return sums + rng.normal(0, 6 * bound, len(sums)), 6.0 * bound

    def bounded(sums, bound):
        assert 0.99 * bound < np.linalg.norm(sums) <= bound
        return noised(sums, bound)

    for _ in range(100):
        losses = rng.normal(4, 0.5, 200)
        reports = [
            dict.fromkeys((BASE, 5), Score(x, 0.3, 0.5)) | {7: Score(x - 0.2, 0.3, 0.5)} for x in losses
        ]
        base, paired = private_scores.figures(packed(reports + [{}] * 50), COMPARISON, within, 20, noised)
        hits += [covers(base.loss, 4), covers(base.top1, 0.3), covers(paired.loss, -0.2)]
    assert 0.92 < np.mean(hits) < 1
    worst = {BASE: Score(30, 1, 1), 7: Score(30, 1, 1), 5: Score(0, 0, 0)}
    for comparison in (None, COMPARISON):
        assert not any(private_scores.figures(packed([worst]), comparison, within, 20, bounded))


def test_metadata_has_one_length_and_lies_are_bounded():
    odd = [None, Score(0, 0, 0), Score(-0.0, 1, 1), Score(1e30, -1, 7), Score(*[float("nan")] * 3)]
    assert len({len(scores.to_metadata({BASE: each})["score"]) for each in odd}) == 1
    sent = {
        "score": "nan inf -1",
        "score.x": "1 0 0",
        "score.-1": "1 0 0",
        "score.3": "1 0",
        "score.4": "1e999 1 1",
    }
    report = scores.from_metadata(sent | scores.to_metadata({5: None}))
    assert report == {BASE: Score(30, 1, 0), 4: Score(30, 1, 1)}
    assert unpacked(scores.pack(report, True)) == report
    assert len(scores.pack(report, True)) == len(scores.pack({}, True))


def test_one_maker_cannot_decide_for_the_others():
    liar = {"liar": with_loss(-30, 0, phones=2500)}
    assert scoring.verdict(liar, members=9) == "unclear" and scoring.verdict(liar, members=1) == "better"
    assert scoring.verdict(liar | {"a": with_loss(0)}, 9) == "unclear"
    assert scoring.verdict(liar | {"a": with_loss(0.1), "b": with_loss(0.1)}, 9) == "worse"


def test_a_liar_moves_the_median_only_within_the_others_range():
    makers = {"honest": with_loss(3), "liar": with_loss(30)}
    assert scoring.version_scores(1, makers).median is None
    assert scoring.version_scores(1, makers | {"third": with_loss(4)}).median.loss == 4


def test_a_small_makers_first_private_point_is_right_on_average():
    rng, reports = np.random.default_rng(0), [{BASE: Score(3, 0.3, 0.5)}] * 25

    def noised(sums, bound):
        return sums + rng.normal(0, 3 * bound, len(sums)).astype(np.int64), 3.0 * bound

    within = private_scores.base_range(None)
    points = [private_scores.figures(packed(reports), None, within, 5, noised)[0] for _ in range(300)]
    assert np.mean([each.loss.mean for each in points if each]) == pytest.approx(3, abs=0.2)


def test_phones_without_word_scores_do_not_move_the_words_figures():
    old, new = Score(4, 0.3, 0.5), Score(3, 0.3, 0.5, 0.2, 0.4)
    rows = scoring.base_rows(packed([{BASE: old}] * 7 + [{BASE: new}] * 3))
    found = scoring.figures(rows, 3)
    assert (found.phones, found.words.phones) == (10, 3) and found.means.words == pytest.approx(new.words)
    assert scoring.figures(rows, 4).words is None
    better = Score(3, 0.3, 0.5, 0.25, 0.5)
    pairs = [{5: new, 7: better}] * 2 + [{5: old, 7: better}, {5: old, 7: old}]
    found = scoring.figures(scoring.difference_rows(packed(pairs), COMPARISON), 2)
    assert found.words.phones == 2 and found.means.words == pytest.approx((0.05, 0.1))
    makers = {"a": found, "b": found, "c": with_loss(3)}
    assert scoring.version_scores(1, makers).median.words is None


def test_private_word_figures_cover_beside_older_phones_within_the_same_bound():
    rng, within = np.random.default_rng(0), private_scores.base_range(None)

    def noised(sums, bound):
        return sums + rng.normal(0, 3 * bound, len(sums)), 3.0 * bound

    def bounded(sums, bound):
        assert 0.99 * bound < np.linalg.norm(sums) <= bound
        return noised(sums, bound)

    old, new = {BASE: Score(4, 0.3, 0.5)}, {BASE: Score(4, 0.3, 0.5, 0.2, 0.35)}
    points = [
        private_scores.figures(packed([old] * 200 + [new] * 150), None, within, 20, noised)[0]
        for _ in range(60)
    ]
    hits = [covers(each.words.top1, 0.2) and covers(each.words.top3, 0.35) for each in points]
    assert np.mean(hits) > 0.9 and np.mean([each.words.top1.mean for each in points]) == pytest.approx(
        0.2, abs=0.02
    )
    assert private_scores.figures(packed([old] * 350), None, within, 20, noised)[0].words is None
    worst = {BASE: Score(30, 1, 1, 0, 1), 7: Score(30, 1, 1, 1, 1), 5: Score(0, 0, 0, 0, 0)}
    for comparison in (None, COMPARISON):
        assert not any(private_scores.figures(packed([worst]), comparison, within, 20, bounded))


def test_word_scores_travel_in_one_length_and_reports_without_them_still_open():
    report = {BASE: Score(3, 0.25, 0.5, 0.125, 0.25), 0: Score(2, 0, 1), 1: Score(1, 1, 1, 0, 1)}
    assert unpacked(scores.pack(scores.from_metadata(scores.to_metadata(report)), True)) == report
    assert len(scores.pack(report, True)) == len(scores.pack({}, True))
    assert len({len(str(scores.to_metadata({BASE: each}))) for each in (None, *report.values())}) == 1
    assert unpacked(struct.pack("<q3fq3f", -1, 3, 0.25, 0.5, -2, 0, 0, 0)) == {BASE: Score(3, 0.25, 0.5)}
    sent = {"score": "1 0 0", "words": "nan 9", "score.2": "1 0 0", "words.2": "0.5", "words.3": "1 1"}
    assert scores.from_metadata(sent) == {BASE: Score(1, 0, 0, 0, 1), 2: Score(1, 0, 0)}
