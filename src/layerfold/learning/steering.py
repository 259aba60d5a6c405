"""Target coverage, and the prices that bring it about."""

import bisect
import math
from collections.abc import Sequence

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from layerfold.learning.cohort import Cohort, Reals

MAX_PRICE = 5.0
CHEAP_PRICE = -4.0
CLOSED_PRICE = 10_000.0
"""A phone takes any other layer first, even one without a gradient."""
MAX_ERROR = 3.0
MIN_SIGNAL = 0.15
MIN_DAMPING = 0.125
UNSERVED_ODDS = 0.02
"""What the odds of a layer that the round cannot fill are multiplied by."""
MOST_ODDS = 1e100
LEAST_SHARE = 0.05
"""Of the phones, for each layer. With fewer, chance alone would often put a layer far from its target."""
EVEN_EXAMPLES = 4
"""For each weight. With fewer, the top layers still make better use of a phone than the others would."""
REMEMBERED_ROUNDS = 2000
"""Older examples do not count, so small rounds never come to be spread quite evenly."""
STEEP_ROUNDS, LASTING_SLOPE = 75, 1 / 7
"""After these the slope falls to that share, however little text they gave: `journal/levelling.md`."""
HEAD_ODDS = 3.0
"""Over the mean layer's, at least. Blocks can stand in for each other, but not for the head."""
UNHEARD_SHARE = 0.03
"""Of a masked round's phones, the most whose makers may be missing from a layer."""
AMPLE_PHONES = 160
"""A block with so many can bear its whole floor."""


class Controller(Struct, frozen=True):
    """One maker's prices, and what its next step needs to know of the last."""

    prices: list[float]
    errors: list[float]
    damping: float = 1.0
    closed: list[int] = []
    """Under masks: the layers on which its phones are too few for a bucket."""


def plenty(cohort: Cohort, examples: float, rounds: int, weights: int) -> float:
    """From 0 to 1, as so many rounds like this one add up to EVEN_EXAMPLES for each of the model's weights.

    Phones alone do not say how noisy a mean is: the same round is ample for one model and thin for a wider.
    """
    seen = int(cohort.slots.sum()) * examples * rounds
    return min(1.0, seen / (EVEN_EXAMPLES * max(1, weights)))


def loosened(slope: float, freedom: Reals, plenty: float, rounds: int) -> float:
    """Phones go to the top only while the bottom may hardly move, or the top still has most to learn."""
    youth = max(LASTING_SLOPE, STEEP_ROUNDS / max(STEEP_ROUNDS, rounds))
    return slope * (1 - max(plenty, 1 - youth) * float(freedom.min()))


def supply(phones: Reals) -> Reals:
    """How much of its floor each block can bear, given the phones that usually train each.

    A step is as long on the mean of three phones as on the mean of three hundred, with a tenth of the noise.
    """
    ample = min(phones.max(initial=0), AMPLE_PHONES)
    return np.sqrt(np.minimum(1, phones / ample)) if ample else np.ones_like(phones)


def targets(
    cohort: Cohort, quorum: int, slope: float, heads: Sequence[int] = (), unused: Sequence[int] = ()
) -> Reals:
    """How many of each maker's phones should have trained each layer.

    Every phone spreads its own budget over its own reach with the same odds. The targets can therefore
    be met, and by one list of prices.
    """
    phones, slots = cohort.by_maker_and_reach(), cohort.by_maker_and_reach(cohort.slots)
    all_phones, all_slots = phones.sum(axis=0), slots.sum(axis=0)
    wanted = np.exp(np.linspace(-slope, 0, cohort.layer_count))
    wanted[list(heads)] = np.maximum(wanted[list(heads)], HEAD_ODDS * wanted.mean())
    is_used = ~np.isin(np.arange(cohort.layer_count), unused)
    served = _served(all_phones, all_slots, quorum, is_used)
    wanted[~served] *= UNSERVED_ODDS
    wanted[~is_used] /= MOST_ODDS
    least = max(_safe(quorum), LEAST_SHARE * all_phones.sum())
    floors = served * min(least, all_slots.sum() / max(1, served.sum()))
    odds = _odds(all_phones, all_slots, wanted, floors)
    by_maker = [_spread(*maker, odds) for maker in zip(phones, slots, strict=True)]
    return np.array(by_maker).reshape(phones.shape)


def _odds(phones: Reals, slots: Reals, wanted: Reals, floors: Reals) -> Reals:
    odds = wanted
    # Where not all floors can be met, the odds of the layers with the fewest phones outgrow the others'.
    for _ in range(30):
        counts = _spread(phones, slots, odds)
        odds = np.clip(odds * floors / np.maximum(counts, 1e-9), wanted, MOST_ODDS)
    return odds


def with_floors(phones: Reals, slots: Reals, wanted: Reals, floors: Reals) -> Reals:
    """As `_spread`, with the odds raised where a layer would get fewer phones than its floor."""
    return _spread(phones, slots, _odds(phones, slots, wanted, floors))


def _safe(quorum: int) -> float:
    """Chance hardly ever takes a layer that expects so many phones below the quorum."""
    return quorum + 4 * math.sqrt(quorum)


def _served(phones: Reals, slots: Reals, quorum: int, is_used: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """As many top layers as the phones can fill. Spread over more, they would bring none to the quorum."""
    used, reaches = np.flatnonzero(is_used), np.flatnonzero(phones)

    def can_fill(first: int) -> bool:
        """Each run of layers from `used[first]` up has only the slots of the phones that reach into it."""
        within = (used[first:, None] >= reaches).cumsum(axis=0)
        supply = np.minimum(slots[reaches], phones[reaches] * within).sum(axis=1)
        return bool((supply >= quorum * np.arange(1, len(supply) + 1)).all())

    affordable = max(1, int(slots.sum() / (quorum + math.sqrt(quorum))))
    first = bisect.bisect_left(range(len(used)), True, max(0, len(used) - affordable), key=can_fill)
    return np.isin(np.arange(len(is_used)), used[first:])


def bucket_quorum(by_maker: Reals, least: int) -> int:
    """For masked rounds: the phones that a layer needs for all but the smallest makers to fill a bucket.

    Layers that different makers train pull against each other, so thin rounds do better on fewer layers
    (`journal/masked-steering.md`).
    """
    sizes, phones = np.sort(by_maker), round(by_maker.sum())
    smallest = sizes[sizes.cumsum() > UNHEARD_SHARE * phones][0]
    return int(min(phones // 2, (least + 2 * math.sqrt(least)) * phones / smallest))


def passed_over(prices: Reals, counts: Reals, targets: Reals) -> list[int]:
    """The layers that get under half their target though they are about as cheap as can be.

    Phones have no gradient there, as in a vision tower under text. All three are by maker and layer.
    """
    is_cheap = (targets * (prices - CHEAP_PRICE)).sum(axis=0) < 0
    return np.flatnonzero(is_cheap & (2 * counts.sum(axis=0) < targets.sum(axis=0))).tolist()


def _spread(phones: Reals, slots: Reals, odds: Reals) -> Reals:
    """Phones on each layer, given the phones and their slots at each reach. None takes a layer twice."""
    counts = np.zeros(len(odds))
    for reach in np.flatnonzero(phones):
        falling = np.sort(odds[reach:])[::-1]
        # If the k likeliest layers take every phone, the others share what is left in proportion.
        scales = (slots[reach] - phones[reach] * np.arange(len(falling))) / falling[::-1].cumsum()[::-1]
        counts[reach:] += np.minimum(phones[reach], scales.max() * odds[reach:])
    return counts


def signal(counts: Reals, target: Reals) -> float:
    """The share of the squared error that the luck of the draw does not explain."""
    chi_square = float(((counts - target) ** 2 / (target + 1)).sum()) / max(1, int(np.count_nonzero(target)))
    return max(MIN_SIGNAL, 1 - 1 / max(1.0, chi_square))


def shortfall(counts: Reals, target: Reals, quorum: int) -> Reals:
    """The joint error of the layers that have no phone to spare, for each of them.

    Each one's own error looks like luck, while together they lose slots in every round.
    """
    tight = (target.round() >= quorum) & (np.ceil(target) < _safe(quorum))
    return np.asarray(tight * math.log((counts[tight].sum() + 1) / (target[tight].sum() + 1)))


def steer(
    controller: Controller,
    counts: Reals,
    target: Reals,
    gain: float,
    shared: float,
    short: Reals,
    unused: list[int],
) -> Controller:
    """Move one maker's prices after a round. `shared` is the `signal` of all makers together.

    A phone's odds are proportional to exp(-price), so the log of count over target is the whole
    correction. Only its signal is applied. Damping is for phones that react more strongly than that.
    `unused` layers stay at the lowest price, so that any phone with a gradient there takes them.
    """
    strength = max(signal(counts, target), shared)
    errors = strength * np.clip(np.log((counts + 1) / (target + 1)), -MAX_ERROR, MAX_ERROR)
    errors[unused] = 0
    last, damping = np.array(controller.errors), controller.damping
    agreement = errors @ last
    if strength > 0.5 and abs(agreement) > 0.25 * max(errors @ errors, last @ last):
        damping = min(1.0, damping * 2) if agreement > 0 else max(MIN_DAMPING, damping / 2)
    prices = np.array(controller.prices) + gain * (damping * errors + short)
    # Only differences matter, so prices that pass one bound first use up the room at the other.
    free = np.delete(prices, unused) if len(unused) < len(prices) else prices
    middle = np.clip(free.mean(), *sorted([free.max() - MAX_PRICE, free.min() + MAX_PRICE]))
    # The bound is what keeps phones that ignore prices from winding the controller up.
    prices = np.clip(prices - middle, -MAX_PRICE, MAX_PRICE)
    prices[unused] = -MAX_PRICE
    return Controller(prices.tolist(), errors.tolist(), damping)
