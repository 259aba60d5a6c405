"""How long each maker's next buckets will be, from the earlier ones, and so the step of its codes.

A step that is too small wraps the sum, and one that is too large drowns it. Lengths are in clips.
"""

import math
import statistics
from collections.abc import Sequence
from typing import NamedTuple

from msgspec import Struct, structs

from layerfold.masks import arithmetic
from layerfold.masks.opening import APPLIED, Judged, expected_energy
from layerfold.masks.terms import LayerTerms, Portion, weight

FIRST_COHERENCE = 0.25
"""Phones that all agree then give twice the expected length, which still opens."""
FIRST_PHONES = 64
"""Small buckets make that guess matter less."""
_FIRST_STRETCH = 1.3
_LEAST_LENGTH, _MOST_LENGTH = 2.0**-14, 8.0
_AFTER_SPOILED = 1.5
_MOST_RISE, _MOST_FALL = 3.0, 64.0
"""In one round, on the word of figures that no opened sum bears out."""
_SPARE_PHONES = 1.1
_MOST_SAMPLES = 512


class Size(Struct, frozen=True, array_like=True):
    """What is remembered of one maker on one layer."""

    norm: float
    """A phone's usual norm over the recipe's rate, so that a new rate is foreseen."""
    stretch: float
    """The root mean square of the lengths that phones send, over that norm or the clip."""
    coherence: float


class Trainer(NamedTuple):
    device_class: int
    examples: int


class Limits(NamedTuple):
    """The terms' own."""

    bits: int
    least_phones: int
    most_phones: int
    most_examples: int
    rate: float


def portion(
    limits: Limits,
    layer: LayerTerms,
    factors: tuple[int, ...],
    size: Size | None,
    trainers: Sequence[Trainer],
    expected_phones: float | None,
    usual_norm: float = 0.0,
) -> Portion:
    """`trainers` are recent ones of this maker: on this layer, or if that has few, on any.

    More phones than expected fill more buckets, so a wrong count costs some precision and wraps nothing.
    """
    wanted = FIRST_PHONES if expected_phones is None else math.ceil(_SPARE_PHONES * expected_phones)
    phones = max(1, min(max(wanted, 2 * limits.least_phones), limits.most_phones - limits.least_phones))
    heaviest = [Trainer(factors.index(max(factors)), limits.most_examples)]
    sampled = trainers[:: 1 + len(trainers) // _MOST_SAMPLES] or heaviest
    weights = [weight(factors, limits.most_examples, *trainer) for trainer in sampled]
    length = size.stretch * min(1.0, size.norm * limits.rate / layer.clip) if size else 1.0
    length = min(max(length, _LEAST_LENGTH), _MOST_LENGTH)
    coherence = size.coherence if size else FIRST_COHERENCE
    draft = Portion(factors, phones, 1.0, _short(length), _short(coherence), not size, usual_norm)

    most = phones + limits.least_phones  # with a cell that was too small to open alone
    energy = expected_energy(
        draft,
        (most * statistics.fmean(weights)) ** 2,
        most * statistics.fmean(each * each for each in weights),
    )
    variance = (2 ** (limits.bits - 1) / arithmetic.ROOM) ** 2
    variance = max(variance - arithmetic.cut_variance(most, limits.bits), variance / 4)
    step = math.sqrt(energy / arithmetic.padded(layer.values) / variance)
    return structs.replace(draft, step=_short(min(max(step, 2.0**-11), 2.0**25)))


def _short(value: float) -> float:
    return float(f"{value:.3g}")


def observe(
    size: Size | None, layer: LayerTerms, portion: Portion, rate: float, buckets: Sequence[Judged]
) -> Size | None:
    """`buckets` are this maker's on this layer, under these terms."""
    seen = [one for one in buckets if one.fate in (*APPLIED, "too_faint", "too_long")]
    stated = [one.norms for one in seen if one.norms and one.norms.phones]
    if not stated:  # Zeros say nothing of the next deltas.
        return size
    norm = math.exp(statistics.median(math.log(each.norm) for each in stated))
    own = statistics.median(each.energy for each in stated)
    coherence, measured = portion.coherence, [one for one in seen if one.fate in APPLIED]

    if 2 * len(measured) >= len(seen):
        energy = sum(one.energy for one in measured)
        apart = sum(each * each for one in measured for each in one.bucket.weights)
        aligned = sum(sum(one.bucket.weights) ** 2 for one in measured)
        own = min(max(own, energy / aligned), 2 * energy / apart)  # A phone may have lied about it.
        coherence = min(1.0, max(0.0, (energy / own - apart) / (aligned - apart)))
        # Up at once, and down by halves: wrapping costs more than a coarse step.
        if size and energy < (expected := expected_energy(portion, aligned, apart)):
            own *= min(math.sqrt(expected / energy), _AFTER_SPOILED**2)
        length = math.sqrt(own)
    elif 2 * sum(one.fate == "too_long" for one in seen) >= len(seen) - len(measured):
        length = max(_AFTER_SPOILED * portion.length, min(math.sqrt(own), _MOST_RISE * portion.length))
    else:
        length = max(portion.length / _MOST_FALL, min(math.sqrt(own), portion.length))
        coherence /= 4
    if portion.fills:
        return Size(norm / rate, _FIRST_STRETCH * length, coherence)
    return Size(norm / rate, min(length, _MOST_LENGTH) / min(1.0, norm / layer.clip), coherence)
