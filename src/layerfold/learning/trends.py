"""Notices a sustained rise in a maker's loss. journal/scores-on-phones.md has its rate of false alarms."""

import math
import statistics
from collections.abc import Mapping, Sequence

from layerfold.protocol.scores import Estimate, Figures, Point, Rise, Trend

SUSTAINED = 3
"""How many of a maker's points in a row must be high."""
_MARGINS = 2.0
"""The best of many rounds is lower than the truth, so one margin would raise false alarms."""
_LEAST_RISE = 0.02
"""In nats."""
_LEAST_BENDS, _BENDS = 5, 100
"""A step makes two large bends, which must not be the median."""
_MARGIN_A_BEND = 1.96 / (0.6745 * math.sqrt(6))
"""For independent normal noise."""
_BEST_ROUNDS = 1000
"""A best level is forgotten after a week of rounds, because what people write changes too."""
_SPAN_ROUNDS = 50
"""Of later levels, only the best of each such span is kept to take its place."""
_SILENT_ROUNDS = 20


def _level(points: Sequence[Point]) -> Point:
    margin = math.hypot(*(point.loss.margin for point in points)) / len(points)
    return Point(points[-1].version, Estimate(statistics.fmean(p.loss.mean for p in points), margin))


def _extended(old: Trend | None, version: int, loss: Estimate) -> Trend:
    """Each version's 6-bit weights move every phone's loss alike, so only the curve's jitter shows that."""
    before, bends = (old.recent, old.bends) if old else ((), ())
    if len(before) >= 2:
        bend = abs(loss.mean - 2 * before[-1].loss.mean + before[-2].loss.mean)
        bends = (*bends, round(bend, 4))[-_BENDS:]
    jitter = _MARGIN_A_BEND * statistics.median(bends) if len(bends) >= _LEAST_BENDS else 0.0
    recent = (*before, Point(version, Estimate(loss.mean, max(loss.margin, jitter))))[-SUSTAINED:]
    earlier = [old.best, *old.next_best] if old else []
    best, *next_best = _ranked(
        [each for each in earlier if version - each.version < _BEST_ROUNDS], _level(recent)
    )
    return Trend(recent, best, bends, tuple(next_best))


def _ranked(earlier: Sequence[Point], level: Point) -> list[Point]:
    """The levels that are the best, or will be once older ones are forgotten. The oldest is the best."""
    kept = [
        each for each in earlier if each.loss.mean + each.loss.margin < level.loss.mean + level.loss.margin
    ]
    has_span = kept and kept[-1].version // _SPAN_ROUNDS == level.version // _SPAN_ROUNDS
    return kept if has_span else [*kept, level]


def advance(trends: Mapping[str, Trend], version: int, makers: Mapping[str, Figures]) -> dict[str, Trend]:
    kept = {
        maker: trend for maker, trend in trends.items() if version - trend.recent[-1].version < _BEST_ROUNDS
    }
    return kept | {maker: _extended(kept.get(maker), version, each.loss) for maker, each in makers.items()}


def reporting(trends: Mapping[str, Trend], version: int) -> dict[str, Trend]:
    return {m: trend for m, trend in trends.items() if version - trend.recent[-1].version <= _SILENT_ROUNDS}


def rises(trends: Mapping[str, Trend]) -> list[Rise]:
    def is_high(loss: Estimate, best: Estimate) -> bool:
        return loss.mean - best.mean > max(_LEAST_RISE, _MARGINS * math.hypot(loss.margin, best.margin))

    return [
        Rise(maker, trend.recent[-1].loss.mean, trend.best.loss.mean, trend.best.version)
        for maker, trend in sorted(trends.items())
        if sum(is_high(point.loss, trend.best.loss) for point in trend.recent) == SUSTAINED
    ]
