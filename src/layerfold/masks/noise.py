"""A masked round under a budget: the sizes of its updates, its noise and its codes. No I/O.

Each bucket is a private round of its own, whose total is then divided by a whole number, the *grain*,
so that it fits the modulus. `journal/holders-noise.md` has the proof, and what lost.
"""

import functools
import math
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from layerfold.masks import arithmetic
from layerfold.masks.committee import Thresholds
from layerfold.masks.terms import (
    DEVICE_CLASSES,
    MOST_PHONES,
    WHOLE_FACTOR,
    BudgetTerms,
    LayerTerms,
    Portion,
    Round,
    Schedule,
    Terms,
)
from layerfold.privacy import accounting, gaussian, noised_scores
from layerfold.privacy.accounting import DECAY_ONE
from layerfold.protocol.layout import Layout
from layerfold.protocol.privacy import Period

DEVIATION = math.sqrt(gaussian.VARIANCE)
_FLOAT32_ROOM = 1 - 2.0**-16
"""The rotation's 24 stages can each lengthen a vector by 2^-24."""
_LEAST_FACTOR = 2.0**-19
"""Every value then rounds to 0."""
_CHANCE_DEVIATIONS = 10
_LOSSES = 6.0, 6.0
"""The centre and the reach."""
_EVEN = (WHOLE_FACTOR,) * DEVICE_CLASSES


@functools.lru_cache(64)
def _floors_on_the_way(padded: int, values: int, rounds: int, gap: int, decay: float) -> float:
    """The length that keeps the stated rho true after each round, with every turn on a strand of its own."""
    most = shift = squares = 0.0
    floored_draws = 0
    for place in range(rounds):
        shift = shift * decay + (place % gap == 0)
        squares += shift**2
        floored_draws += place // gap + 1
        due = accounting.flooring(padded, floored_draws, decay) - accounting.flooring(
            values, place + 1, decay
        )
        most = max(most, due / math.sqrt(squares))
    return most


def schedule(period: Period, layout: Layout) -> Schedule:
    """Updates are a little shorter than the period's, so that the account is the same as without masks.

    They pay for more floors: of the padding, and of a chain of noise for each turn, as a phone must assume.
    """
    padded = sum(arithmetic.padded(layer.size) for layer in layout.layers[period.first_layer :])
    rounds, decay = period.budget.rounds, period.decay / DECAY_ONE
    paid, one = (accounting.flooring(values, rounds, decay) for values in (period.values, padded))
    chains = one * math.sqrt(math.ceil(rounds / period.gap))
    floors = max(one - paid, (chains - paid) / accounting.sensitivity(rounds, period.gap, decay))
    floors = max(floors, _floors_on_the_way(padded, period.values, rounds, period.gap, decay))
    length = max(0, (period.norm << period.shift) - math.ceil(floors))
    score_grain = accounting.score_gain(period, noised_scores.BOUND)
    return Schedule(
        period.first_version, rounds, period.first_layer, padded, period.decay, length, score_grain
    )


def _variance(plan: Schedule, values: int, phones: float, draws: int) -> float:
    """Of a bucket's values, over one draw's, if all its phones agree and train only this layer."""
    length = phones * plan.length / DEVIATION
    return 2 * draws + length * length / values


def grain(plan: Schedule, values: int, bits: int, phones: float, draws: int = 1) -> int:
    """For a bucket of that many. No private figure goes into it."""
    room = (2 ** (bits - 1) / arithmetic.ROOM) ** 2
    room = max(room - arithmetic.cut_variance(math.ceil(phones), bits), room / 4)
    deviation = DEVIATION * math.sqrt(_variance(plan, arithmetic.padded(values), phones, draws) / room)
    return math.ceil(deviation * (1 << bits) / arithmetic.MODULUS)


def under(
    terms: Terms, budget: BudgetTerms, bucket_phones: Mapping[str, float], stood_in: Collection[str] = ()
) -> Terms:
    """Without the clips, weights and norms that rounds with no budget learn from phones.

    `bucket_phones` has the most phones that each maker's buckets may have. Those of the makers in
    `stood_in` have room for the draws of stand-ins.
    """

    def portion(maker: str, one: Portion, layer: LayerTerms) -> Portion:
        draws = Thresholds.of(len(terms.holders)).shares if maker in stood_in else 1
        own = grain(budget.schedule, layer.values, terms.bits, bucket_phones[maker], draws)
        return Portion(_EVEN, one.phones, grain=own)

    makers = {
        maker: tuple(portion(maker, *each) for each in zip(own, terms.layers, strict=True))
        for maker, own in terms.makers.items()
    }
    return replace(
        terms,
        budget=budget,
        most_phones=MOST_PHONES,
        most_examples=1,
        layers=tuple(LayerTerms(layer.values, 1) for layer in terms.layers),
        makers=makers,
    )


def score_range(round: Round, maker: str) -> noised_scores.Range:
    """It follows no maker's loss, since any phone can read the terms."""
    assert round.terms.budget
    return noised_scores.around(*round.terms.budget.losses.get(maker, _LOSSES))


def steps_a_layer(round: Round, maker: str, index: int, layers: int) -> float:
    """The length to give each of an update's `layers`. Rounded, all together are within the schedule's."""
    terms = round.terms
    assert terms.budget
    most = terms.budget.schedule.length / terms.makers[maker][index].grain / math.sqrt(layers)
    factor = most * _FLOAT32_ROOM - math.sqrt(arithmetic.padded(terms.layers[index].values)) / 2
    return max(factor, _LEAST_FACTOR) * (1 << terms.bits) / arithmetic.MODULUS


def most_variance(round: Round, maker: str, index: int, phones: int, draws: int = 1) -> float:
    """Of an opened bucket, in steps. No honest phones and holder give more."""
    terms, values = round.terms, arithmetic.padded(round.terms.layers[index].values)
    assert terms.budget
    plan, step = terms.budget.schedule, terms.makers[maker][index].grain * arithmetic.MODULUS / 2**terms.bits
    noise = draws * (1 + (plan.decay / DECAY_ONE) ** 2) * (DEVIATION / step) ** 2
    noise += arithmetic.cut_variance(phones + draws, terms.bits)
    signal = (phones * plan.length / step) ** 2 / values
    return float(noise + signal + _CHANCE_DEVIATIONS * math.sqrt(noise * (2 * noise + 4 * signal) / values))
