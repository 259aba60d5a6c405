"""The one watch on the loss, for the phones' scores and the evaluator's. No I/O.

It notices a loss that stays above its best level, however slowly it got there. `since` is the version of the
last revert, restore or rescue: the weights before it were given up, so their levels say nothing any more.
journal/one-watch-on-the-loss.md has the rates of false alarms and misses.
"""

import math
import statistics
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from layerfold.protocol.scores import Estimate, Point, Rise, Trend

SUSTAINED = 3
"""How many of a maker's points in a row must be high."""
_MARGINS = 2.0
"""The best of many rounds is lower than the truth, so one margin would raise false alarms."""
_LEAST_BENDS, _BENDS = 5, 100
"""A step makes two large bends, which must not be the median."""
_MARGIN_A_BEND = 1.96 / (0.6745 * math.sqrt(6))
"""For independent normal noise."""
_SPAN_ROUNDS = 50
"""Of later levels, only the best of each such span is kept to take the best one's place."""
_RECOVERY_POINTS = 50
"""A loss that falls fast enough to be back at its best within so many points needs no operator."""
_JOLT_ROUNDS = 20
"""A fresh optimiser may jolt the loss, so for so long after a revert any such fall is believed."""
_SILENT_ROUNDS = 20


class Source(NamedTuple):
    least_rise: float
    """In nats."""
    memory_rounds: float


PHONES = Source(0.02, 1000)
"""A best level is forgotten after a week of rounds, because what people write changes too."""
EVALUATOR = Source(0.01, math.inf)
"""Its text stays the same."""


def _level(points: Sequence[Point]) -> Point:
    """It bears the version of its lowest point, since its last may be the first of a rise."""
    margin = math.hypot(*(point.loss.margin for point in points)) / len(points)
    lowest = min(reversed(points), key=lambda point: point.loss.mean)
    return Point(lowest.version, Estimate(statistics.fmean(p.loss.mean for p in points), margin))


def _widened(loss: Estimate, margin: float) -> Estimate:
    return Estimate(loss.mean, max(loss.margin, margin))


def _jitter(bends: Sequence[float]) -> float:
    """Each version's 6-bit weights move every phone's loss alike, so only the curve's own bends show that."""
    return _MARGIN_A_BEND * statistics.median(bends) if len(bends) >= _LEAST_BENDS else 0.0


def _extended(old: Trend | None, point: Point, source: Source, since: int) -> Trend:
    bends = old.bends if old else ()
    old = old if old and old.best.version >= since else None
    before, levels = (old.recent, [old.best, *old.next_best]) if old else ((), [])
    if len(before) >= 2:
        bend = abs(point.loss.mean - 2 * before[-1].loss.mean + before[-2].loss.mean)
        bends = (*bends, round(bend, 4))[-_BENDS:]
    recent = (*before, Point(point.version, _widened(point.loss, _jitter(bends))))[-SUSTAINED:]
    best, *next_best = _ranked(
        [each for each in levels if point.version - each.version < source.memory_rounds], _level(recent)
    )
    return Trend(recent, best, bends, tuple(next_best) if source.memory_rounds < math.inf else ())


def _ranked(earlier: Sequence[Point], level: Point) -> list[Point]:
    """The levels that are the best, or will be once older ones are forgotten. The oldest is the best."""
    kept = [
        each for each in earlier if each.loss.mean + each.loss.margin < level.loss.mean + level.loss.margin
    ]
    has_span = kept and kept[-1].version // _SPAN_ROUNDS == level.version // _SPAN_ROUNDS
    return kept if has_span else [*kept, level]


def advance(
    trends: Mapping[str, Trend], version: int, losses: Mapping[str, Estimate], source: Source, since: int = 0
) -> dict[str, Trend]:
    kept = {
        maker: trend
        for maker, trend in trends.items()
        if version - _last_version(trend) < source.memory_rounds
    }
    return kept | {
        maker: _extended(kept.get(maker), Point(version, loss), source, since)
        for maker, loss in losses.items()
    }


def _last_version(trend: Trend) -> int:
    return trend.recent[-1].version if trend.recent else trend.best.version


def rewound(trends: Mapping[str, Trend], versions: Collection[int]) -> dict[str, Trend]:
    """Ready to advance over `versions` once more. A best level stays if its own point will not come again."""
    return {
        maker: replace(trend, recent=tuple(each for each in trend.recent if each.version < min(versions)))
        for maker, trend in trends.items()
        if trend.best.version not in versions
    }


def reporting(trends: Mapping[str, Trend], version: int) -> dict[str, Trend]:
    return {m: trend for m, trend in trends.items() if version - _last_version(trend) <= _SILENT_ROUNDS}


def is_above(loss: Estimate, other: Estimate, source: Source) -> bool:
    return loss.mean - other.mean > max(source.least_rise, _MARGINS * math.hypot(loss.margin, other.margin))


def _is_recovering(trend: Trend, since: int) -> bool:
    first, middle, last = (point.loss for point in trend.recent)
    fall = first.mean - last.mean
    is_clear = first.mean > middle.mean > last.mean and fall > math.hypot(first.margin, last.margin)
    is_jolt = since > 0 and _last_version(trend) - since <= _JOLT_ROUNDS
    return (is_clear or is_jolt) and last.mean - trend.best.loss.mean < _RECOVERY_POINTS * fall / 2


def _stays_high(trend: Trend, source: Source) -> bool:
    # An early level was given its margin before the jitter was known.
    best = _widened(trend.best.loss, _jitter(trend.bends) / math.sqrt(SUSTAINED))
    return sum(is_above(point.loss, best, source) for point in trend.recent) == SUSTAINED


def rises(trends: Mapping[str, Trend], source: Source, since: int = 0) -> list[Rise]:
    return [
        Rise(maker, trend.recent[-1].loss.mean, trend.best.loss.mean, trend.best.version)
        for maker, trend in sorted(trends.items())
        if trend.best.version >= since and _stays_high(trend, source) and not _is_recovering(trend, since)
    ]
