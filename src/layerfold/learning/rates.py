"""Each layer finds its own rate. `docs/reference/formulas.md` says how, and `journal/feedback-rates.md` why.

The best rate differs fifty times between pre-trained models, so none is a safe default. A layer starts far
too slowly, speeds up while new means still point along its earlier steps, and slows when they point back.
Steps that swing to and fro cancel in that history, so they are watched for apart (`journal/swings.md`).

Once noise outweighs the signal, that feedback only ever slows down, and learning stalls. So the rate then
keeps a floor that the first search sets, and an average of the weights takes the noise out
(`journal/long-runs.md`).
"""

import math
import statistics
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from layerfold.protocol.layout import Layer
from layerfold.protocol.pace import Pace


class Range(NamedTuple):
    least: float
    first: float
    most: float


EARLY_GAIN = 2.5
"""Over the number of steps. At 4, pre-trained models with little to learn overshoot and lose by it."""
MOST_GAIN = 0.7
LEAST_GAIN = 0.15
"""A service runs for years, and its phones' text keeps changing."""
FREE_SWING = 0.2
"""Noise alone turns a mean so far against the momentum. At 0, GPT-2 lost a tenth of its gain."""
FLOOR_SWING = 0.6
"""The same, at the floor, which is above the rate that suits the noise. At 0.2 rates sank again."""
SQUARE_DECAY = 0.9
TRACE_DECAY = 0.99
SETTLED_TRACE_DECAY = 0.98
"""A shorter trace finds a lower rate. Without it a well-trained model swings between makers."""
SETTLED_STEPS = 100
SEARCH_STEPS = 50
"""A layer's anchor is its mean rate over the second half of these."""
FLOORS = {"block": 1.5, "head": 3.0}
"""In anchors. Feedback finds the best rate for the next few rounds, and an average can bear more."""
THIN_FLOOR = 0.7
"""What those fall to as rounds get thinner for the model's size. A wide model stalled on the full ones."""
WHITENED_PLENTY = 0.5
"""Above whitened blocks, which change faster, a head has at least this much of the way to its full floor."""
FLOOR_ROUNDS = 64
"""The floor is full if so many rounds give plenty of text. More would not make any one step less noisy."""
FLOOR_STEPS = 150
"""The floor rises until then, while Muon's memory lengthens."""
FALLING_STEPS = 300
"""From then on it falls to `THIN_FLOOR`, or the weights wander between makers: `journal/falling-floor.md`."""
SMALLEST_RATE = 1e-30
"""No limit goes lower. Rates change by factors, so one of 0 would stay there."""
FADE_POWER = 2.0
"""From then on, the limit of a block that few phones reach falls as this power of its steps."""
FULL_ROUND = 0.8
"""Of the search's rounds. In smaller ones the step shrinks as the mean's noise grows."""
AMPLE_TEXT = 100
"""In tokens. With so much from `steering.AMPLE_PHONES`, noise is not what limits a search."""
RELEASE_POWER = 16
"""The limit then passes the fastest rate where 98% of phones reach a block, and hardly changes under 95%."""
HELD_ANCHOR = 0.25
"""Of the top block's. A neighbour's that is lower was found under the limit by reach."""
MOST_TRACE_GROWTH = 4.0
"""In one conversion. The usual clip allows no more, and any factor at all could overflow float32."""
SEARCH_JUMP, SETTLED_JUMP = 2.5, 1.5
"""Deltas so many times longer or shorter convert a layer's state: `journal/measured-units.md`."""


def range_of(method: str, layer: Layer) -> Range:
    """Muon and Adam move every direction or every weight at once, so a larger layer starts lower."""
    if method == "muon":
        longest = max(length for tensor in layer.tensors for length in (*tensor.shape, 100))
        return Range(1e-6, 3 / longest, 0.2)
    if method == "adam":
        return Range(1e-8, 0.25 / max(10_000, layer.size) ** 0.75, 0.02)
    return Range(1e-3, 0.5, 1e6)


def trace_decay(pace: Pace) -> float:
    return TRACE_DECAY if pace.steps <= SETTLED_STEPS else SETTLED_TRACE_DECAY


def anchored(pace: Pace, within: Range) -> Pace:
    """Release 0.2 kept no anchor, and its rates may have sunk far below what suits the layer.

    Releases up to 0.3 could store a rate of 0. Such a layer has not moved, so its search begins again.
    """
    if not pace.rate:
        return Pace(within.first)
    if pace.anchor or pace.steps < SEARCH_STEPS:
        return pace
    return replace(pace, anchor=max(pace.rate, within.first))


def measured(pace: Pace, length: float, is_imposed: bool) -> tuple[float, float]:
    """The unit of a step on deltas of this length, and by what factor the layer's state must follow.

    A change `is_imposed` if the model cannot be its cause. In the search the model's own gradients change
    fast, and feedback follows them freely. So the unit slides along, and only a jump converts anything.
    Later, small changes add up until they do.
    """
    if not (length and pace.unit):
        return length or pace.unit, 1.0
    factor, is_searching = length / pace.unit, pace.steps < SEARCH_STEPS
    if is_imposed or max(factor, 1 / factor) > (SEARCH_JUMP if is_searching else SETTLED_JUMP):
        return length, factor
    return length if is_searching else pace.unit, 1.0


def converted(pace: Pace, unit: float, factor: float, is_linear: bool) -> Pace:
    """For deltas so many times as long. A step `is_linear` if its direction and its trace grow with them.

    Longer deltas may come of an overshoot, and must then outvote the old ones. So the square grows only
    as far as the trace does.
    """
    directions = factor if is_linear else 1.0
    return replace(
        pace,
        rate=pace.rate / directions,
        square=pace.square * (min(1.0, factor) * min(directions, MOST_TRACE_GROWTH)) ** 2,
        anchor=pace.anchor / directions,
        unit=unit,
        rescaling=factor,
    )


def floor(layer: Layer, pace: Pace, anchor: float, plenty: float) -> float:
    steps, multiple = pace.steps + 1, THIN_FLOOR + plenty * (FLOORS[layer.kind] - THIN_FLOOR)
    multiple = max(THIN_FLOOR, multiple * min(1, math.sqrt(FALLING_STEPS / steps)))
    return anchor * multiple * min(1, steps / FLOOR_STEPS) if steps > SEARCH_STEPS else 0.0


def suited(pace: Pace, setting: float, text: float) -> Pace:
    """The pace under this `learning.rate`. It also notes the most `text` that its anchor was found with.

    A search makes up for the setting that it ran under. So going from that one towards 1 changes no step.
    Going further, or the other way, is what the operator asks for, and is undone by going back.
    """
    if not pace.anchor:
        return pace
    setting = max(setting, SMALLEST_RATE)  # or the ratio below could overflow
    old, is_searching = pace.setting or setting, pace.steps < SEARCH_STEPS
    new = setting if is_searching else statistics.median((1.0, old, setting))
    return replace(
        pace,
        rate=pace.rate * (old / new),
        anchor=pace.anchor * (old / new),
        setting=new,
        text=max(text, pace.text) if is_searching else pace.text or text,
    )


def fullness(pace: Pace, phones: int, text: float, ample: float) -> float:
    """The share of its step that a layer takes on so many phones, each with that text.

    Its anchor suits the search's noise. A lower floor would take many rounds to slow it.
    `ample` is the share that it can bear whatever the search had, if each phone has AMPLE_TEXT.
    """
    if pace.steps < SEARCH_STEPS or not pace.phones:
        return 1.0
    crowd = phones / (FULL_ROUND * pace.phones)
    by_text = (
        max(ample * text / AMPLE_TEXT, math.sqrt(crowd * text / pace.text)) if text and pace.text else 1.0
    )
    return min(1.0, max(ample, math.sqrt(crowd)), by_text)


def held_back(freedom: float, pace: Pace) -> float:
    """A block's most rate over the fastest block's, given its freedom from 0 to 1.

    A biased block pulls against the others for as long as it moves, and the floor keeps them moving for good.
    So its limit fades, and the faster the more phones it lacks (`journal/drift.md`).
    """
    return float(freedom * (FLOOR_STEPS / max(FLOOR_STEPS, pace.steps)) ** (FADE_POWER * (1 - freedom)))


def most_over_fastest(freedom: float, pace: Pace) -> float:
    """`held_back`, but with no limit as that nears 1. The block may itself be the fastest, and must rise."""
    share = held_back(freedom, pace)
    return share / (1 - share**RELEASE_POWER) if share < 1 else math.inf


def most_over_first(freedom: float) -> float:
    """Any block's most rate over its first one, where some phones reach no block at all.

    No block is then a sound measure for the others. This does not fade, or only the head would learn.
    """
    return freedom / (1 - freedom) if freedom < 1 else math.inf


def usual_anchor(paces: Sequence[Pace]) -> float:
    """The geometric mean of the anchors that are final and that reach did not hold back, or 0.

    `paces` end with the top block's, which it never holds back.
    """
    anchors = [pace.anchor for pace in paces if pace.steps >= SEARCH_STEPS]
    free = [anchor for anchor in anchors if anchor >= HELD_ANCHOR * anchors[-1]]
    return statistics.geometric_mean(free) if free else 0.0


@dataclass(frozen=True)
class Rule:
    """How one layer's rate is set in one round."""

    factor: float
    """What the found rate is multiplied by. Without a pace, this is the whole rate."""
    pace: Pace | None = None
    least: float = 0.0
    most: float = math.inf
    """Feedback undoes any lasting factor, so whatever must hold a layer back is in here."""
    believed: tuple[float, float] = (-math.inf, math.inf)
    """The mean's length along the trace counts only within these, which no one maker can move."""
    damping: float = 1.0
    """What the round's mean is multiplied by."""
    calm: float = math.inf
    """A swing takes the rate no lower than this, so a maker that swings on purpose cannot stop a layer."""
    unit: float = 0.0
    rescaling: float = 1.0
    is_linear: bool = False
    """These three convert `pace`. `least` and `most` already suit the result."""
    phones: int = 0
    """In the whole round."""
    whitening: float = 0.0
    """The most of a block's step under Muon that is whitened. Without a pace, this is the very share."""

    @property
    def shrinking(self) -> float:
        return min(1.0, self.rescaling)

    @property
    def rising(self) -> float:
        return max(1.0, self.rescaling)

    def after(self, agreement: float, swing: float) -> Pace:
        """`agreement` is the product of the round's mean with the trace of earlier directions.

        `swing` is the cosine by which that mean points against the momentum.
        """
        assert self.pace is not None
        pace = converted(self.pace, self.unit, self.rescaling, self.is_linear)
        if not pace.steps:
            return replace(pace, rate=self._bounded(pace.rate), steps=1)
        agreement /= 1 - TRACE_DECAY**pace.steps
        square = SQUARE_DECAY * pace.square + (1 - SQUARE_DECAY) * agreement**2
        usual = math.sqrt(square / (1 - SQUARE_DECAY**pace.steps))
        vote = min(1.0, agreement / usual) if usual else 0.0
        gain = min(MOST_GAIN, max(LEAST_GAIN, EARLY_GAIN * abs(vote) / pace.steps))
        steady, bearable = (
            max(self.calm, pace.rate * math.exp(free - swing)) for free in (FREE_SWING, FLOOR_SWING)
        )
        rate, anchor = self._bounded(min(steady, pace.rate * math.exp(vote * gain)), bearable), pace.anchor
        if SEARCH_STEPS // 2 <= pace.steps < SEARCH_STEPS:
            anchor = (anchor or rate) * (rate / (anchor or rate)) ** (
                1 / (pace.steps + 1 - SEARCH_STEPS // 2)
            )
        return replace(
            pace,
            rate=rate,
            square=square,
            steps=pace.steps + 1,
            anchor=anchor,
            phones=self._anchors_phones(pace),
            probe=None,
        )

    def _anchors_phones(self, pace: Pace) -> int:
        counted = pace.steps - SEARCH_STEPS // 2
        if counted < 0 or (pace.phones and pace.steps >= SEARCH_STEPS):
            return pace.phones
        return round((counted * (pace.phones or self.phones) + self.phones) / (counted + 1))

    def _bounded(self, rate: float, bearable: float = math.inf) -> float:
        """The floor gives way to a strong swing, or it would keep a layer swinging for good."""
        return max(SMALLEST_RATE, min(max(rate, self.least), bearable, self.most))
