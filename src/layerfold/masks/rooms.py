"""Under a budget: how many phones each maker's sums have room for, in how many buckets and bits. No I/O.

A bucket's range must hold all its phones agreeing on one layer, so room that no phone uses only coarsens the
rounding. Who took part is public, and nothing else goes in. `journal/room-by-share.md` has the figures.
"""

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

from layerfold.masks import arithmetic, noise
from layerfold.masks.terms import MOST_PHONES, Schedule
from layerfold.privacy.accounting import DECAY_ONE
from layerfold.protocol.masking import MOST_HOLDERS

OVER_EXPECTED = 1.25
"""A maker's share may grow by so much in one round, and a close counts some phones past the goal."""
LEAST_ROOM = 5000
"""Less would gain little precision, since the noise then sets the range."""
LEAST_SAMPLE = 1000
"""A round with fewer phones says too little about the makers' shares."""
CELLS_A_BUCKET = 4
"""Of a maker with several buckets. One is then at most a quarter larger than their mean."""
MOST_ROUNDING = 2 / 3
"""Over the noise, in the weights at a period's end. The two together are then a fifth more than the noise."""
_STEPS_AN_OCTAVE = 4
"""Any phone can read the terms, so they follow a maker's share only roughly."""


class Room(NamedTuple):
    """One maker's part of a round."""

    expected: float
    """The phones that it is likely to have."""
    phones: int
    """The most that it may have."""
    draws: int = 1

    @property
    def cell_phones(self) -> int:
        return math.ceil(self.phones / self.draws / CELLS_A_BUCKET)

    @property
    def bucket_phones(self) -> int:
        """The most that the plan can put into one bucket."""
        largest = math.ceil(self.phones / self.draws) + self.cell_phones
        return min(self.phones, max(largest, math.ceil(OVER_EXPECTED * LEAST_ROOM)))


class Errors(NamedTuple):
    """What a period of such rounds leaves in the weights. Variances are over that of one draw."""

    noise: float
    rounding: float
    kept: float
    """The share of the updates' length that is left once the phones have allowed for rounding."""

    @property
    def for_the_signal(self) -> float:
        return math.sqrt(self.noise + self.rounding) / self.kept


def whole(goal: int) -> int:
    """The room of a maker that may fill the round alone, up to what a sum of keys can hold."""
    return min(math.ceil(OVER_EXPECTED * goal), MOST_PHONES - MOST_HOLDERS)


def by_share(goal: int, alone: int, makers: Collection[str], last: Mapping[str, int]) -> dict[str, Room]:
    """`last` has the last round's phones. Any one maker can bring `alone`, so that no round stalls."""
    if not (total := sum(last.get(maker, 0) for maker in makers)):
        return {maker: Room(goal / len(makers), whole(goal)) for maker in makers}

    def room(expected: float) -> Room:
        octaves = math.log2(max(expected, goal / len(makers), alone, LEAST_ROOM) / LEAST_ROOM)
        rounded = LEAST_ROOM * 2 ** (math.ceil(_STEPS_AN_OCTAVE * octaves) / _STEPS_AN_OCTAVE)
        return Room(expected, whole(min(goal, math.ceil(rounded))))

    return {maker: room(goal * last.get(maker, 0) / total) for maker in makers}


def errors(plan: Schedule, layers: int, bits: int, rooms: Collection[Room]) -> Errors:
    """As if the layers were alike, and every phone trained them all."""
    values = plan.values // layers
    rounding = 0.0
    lengths = 0.0
    for room in rooms:
        grain = noise.grain(plan, values, bits, room.bucket_phones)
        step = grain * arithmetic.MODULUS / 2**bits / noise.DEVIATION
        rounding += step**2 * (room.expected + room.draws) * arithmetic.cut_variance(1, bits)
        lost = math.sqrt(values * layers) / 2 * grain / max(1, plan.length)
        lengths += room.expected * max(1e-3, 1 - lost)
    a_draw = 1 + (1 - plan.decay / DECAY_ONE) ** 2 * (plan.rounds - 1)
    phones = sum(room.expected for room in rooms)
    return Errors(a_draw * sum(room.draws for room in rooms), rounding * plan.rounds, lengths / phones)


def bits(plan: Schedule, layers: int, rooms: Collection[Room]) -> int:
    """The fewest that keep the rounding within its bound, or else the most there are."""
    for count in range(arithmetic.LEAST_BITS, arithmetic.MOST_BITS):
        found = errors(plan, layers, count, rooms)
        if found.rounding <= MOST_ROUNDING**2 * found.noise:
            return count
    return arithmetic.MOST_BITS


def divided(plan: Schedule, layers: int, rooms: Mapping[str, Room], most_draws: int) -> dict[str, Room]:
    """Where no number of bits is enough, large makers get further buckets for as long as that helps.

    A bucket of half the phones has half the step, and needs a draw of noise of its own.
    """

    def judged(given: Mapping[str, Room]) -> Errors:
        return errors(plan, layers, arithmetic.MOST_BITS, given.values())

    best = dict(rooms)
    while (now := judged(best)).rounding > MOST_ROUNDING**2 * now.noise:
        further = (
            best | {maker: room._replace(draws=room.draws + 1)}
            for maker, room in best.items()
            if room.draws < most_draws
        )
        found = min(further, key=lambda one: judged(one).for_the_signal, default=best)
        if judged(found).for_the_signal >= now.for_the_signal:
            break
        best = found
    return best
