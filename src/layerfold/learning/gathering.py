"""Under masks, keeps each maker's phones to the layers on which they can fill a bucket.

They take the layers in turn, since one that a maker never trains pulls against the others
(`journal/masked-steering.md`).
"""

import dataclasses
import math
from collections.abc import Collection, Sequence

import numpy as np

from layerfold.learning import steering
from layerfold.learning.cohort import Cohort, Integers, Reals, tally

_DEVIATIONS = 3
"""Of chance, between the phones that a bucket expects and the fewest that it may have."""
_MOST_SHARE = 0.75
"""Of a maker's phones, the most that a layer must expect. Its top layers get nearly all for certain."""
_GOLDEN = (math.sqrt(5) - 1) / 2
"""Its multiples spread evenly, so no layer waits long for its turn, however many are open."""


def unheld(cohort: Cohort, closed: Sequence[Sequence[int]], most_layers: int) -> Cohort:
    """A phone that trained all that was open to its maker would have trained its whole budget.

    Going by what it did train, no layer that was closed would ever open again.
    """
    layers, slots = np.arange(cohort.layer_count), cohort.slots
    for maker, own in enumerate(closed):
        if own and cohort.budget is not None:
            was_held = (cohort.maker == maker) & (slots >= _within(np.setdiff1d(layers, own), cohort.reach))
            whole = np.minimum(cohort.budget, len(layers) - cohort.reach).clip(max=most_layers)
            slots = np.maximum(slots, was_held * whole)
    return dataclasses.replace(cohort, slots=slots)


class Crowd:
    """One maker's phones of a round, by kind."""

    def __init__(self, cohort: Cohort, maker: int, least_phones: int) -> None:
        own, self._layers = cohort.maker == maker, np.arange(cohort.layer_count)
        reach, slots = cohort.reach[own], cohort.slots[own]
        (self._reach, self._slots), self._phones = np.unique([reach, slots], axis=1, return_counts=True)
        self._least = least_phones

    def _need(self, phones: float) -> float:
        safe = self._least + _DEVIATIONS * math.sqrt(self._least)
        return min(safe, max(self._least, _MOST_SHARE * phones))

    def to_close(
        self, served: Integers, unused: Collection[int], usual_phones: float, rounds: int
    ) -> list[int]:
        """All but as many of the `served` layers as it can fill. The highest stays open in any case."""

        def can_fill(layers: list[int]) -> bool:
            within = (np.sort(layers)[:, None] >= self._reach).cumsum(axis=0)
            supply = (
                np.minimum(self._slots, within) @ self._phones * usual_phones / max(1, self._phones.sum())
            )
            return bool((supply >= self._need(usual_phones) * np.arange(1, len(supply) + 1)).all())

        if not can_fill(kept := served.tolist()):
            others, kept = kept[:-1], kept[-1:]
            for layer in sorted(others, key=lambda layer: (layer + rounds) * _GOLDEN % 1):
                kept += [layer] * can_fill([*kept, layer])
        return sorted({*self._layers.tolist()}.difference(kept, unused)) if kept else []

    def targets(self, usual: Reals, closed: Sequence[int], unused: Sequence[int]) -> Reals:
        """`usual`, with no phone on a closed layer, and a bucket's worth on each of the others."""
        is_open, need = ~np.isin(self._layers, [*closed, *unused]), self._need(self._phones.sum())
        if not is_open.any() or (not closed and usual[is_open].min() >= need):
            return usual
        held = np.minimum(self._slots, _within(self._layers[is_open], self._reach)) * self._phones
        phones, slots = (tally(usual.shape, (self._reach,), each) for each in (self._phones, held))
        wanted = np.where(is_open, usual + 1, 1 / steering.MOST_ODDS)
        floors = is_open * min(need, held.sum() / is_open.sum())
        return steering.with_floors(phones, slots, wanted, floors)


def _within(layers: Integers, reach: Integers) -> Integers:
    """How many of those layers a phone of each reach can train."""
    return len(layers) - np.searchsorted(layers, reach)
