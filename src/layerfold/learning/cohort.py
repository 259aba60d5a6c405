"""A round's receipts as arrays. Every sum over them is of integers, so their order never matters."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from layerfold.protocol.messages import Receipt
from layerfold.protocol.receipt_table import Table

DEVICE_CLASSES = 8

Integers = NDArray[np.int64]
Reals = NDArray[np.float64]


@dataclass(frozen=True)
class Cohort:
    makers: list[str]
    layer_count: int
    # One entry for each phone.
    maker: Integers
    device_class: Integers
    reach: Integers
    slots: Integers
    """How many layers it trained, which a target can rely on more than on the declared budget."""
    examples: Integers
    # One entry for each layer of each update.
    phone: Integers
    layer: Integers
    weight: Integers
    norm: Reals
    agreement: Integers
    is_pooled: bool = False
    """Norms and agreements are those of a maker's opened buckets, and 0 where it had none."""
    budget: Integers | None = None
    """By phone: how many layers it offered to train."""
    recent_agreement: Integers | int = 0

    def __len__(self) -> int:
        return len(self.maker)

    @classmethod
    def of(cls, receipts: "Receipts", layer_count: int) -> "Cohort":
        if isinstance(receipts, Cohort):
            return receipts
        table = receipts if isinstance(receipts, Table) else Table.of(receipts)
        (makers, maker), rows, cells = table.makers, table.rows, table.cells
        slots, layer = rows["layers"].astype(np.int64), cells["layer"].astype(np.int64)
        phone = np.repeat(np.arange(len(table)), slots)
        reach = np.minimum(rows["reach"].astype(np.int64), layer_count - 1)
        np.minimum.at(reach, phone, layer)  # A phone that trained a layer can reach it.
        return cls(
            makers=makers,
            layer_count=layer_count,
            maker=maker,
            device_class=rows["device_class"].astype(np.int64),
            reach=reach,
            slots=slots,
            budget=rows["budget"].astype(np.int64),
            examples=rows["examples"].astype(np.int64),
            phone=phone,
            layer=layer,
            weight=cells["weight"].astype(np.int64),
            norm=cells["norm"].astype(np.float64),
            agreement=cells["agreement"].astype(np.int64),
            recent_agreement=cells["recent_agreement"].astype(np.int64),
        )

    def by_maker_and_layer(self, values: Integers | int = 1) -> Reals:
        return tally((len(self.makers), self.layer_count), (self.maker[self.phone], self.layer), values)

    def by_maker_and_reach(self, values: Integers | int = 1) -> Reals:
        return tally((len(self.makers), self.layer_count), (self.maker, self.reach), values)

    def median_norms(self) -> Reals:
        """By maker and layer, zeros aside. Receipts hold norms from before the clip."""
        cells, sent = self.maker[self.phone] * self.layer_count + self.layer, self.norm > 0
        found = medians(cells[sent], self.norm[sent], len(self.makers) * self.layer_count)
        return found.reshape(-1, self.layer_count)

    def lengths(self, clips: Reals) -> Reals:
        """By layer: the weighted mean of the clipped norms, zeros aside. The round's mean is no longer."""
        weights = self.by_maker_and_layer(self.weight * (self.norm > 0)).sum(axis=0)
        terms = self.weight * np.minimum(self.norm, clips[self.layer])
        order = np.argsort(terms)  # These are not integers, so they are added in one order.
        return np.asarray(
            np.bincount(self.layer[order], terms[order], self.layer_count) / np.maximum(weights, 1)
        )


Receipts = Table | Sequence[Receipt] | Cohort


def medians(groups: Integers, values: Reals, group_count: int, is_lower: bool = True) -> Reals:
    """Of each group's values, and 0 if it has none. Two middle ones give the lower, or their mean."""
    order = np.argsort(groups.astype(np.min_scalar_type(group_count)), kind="stable")  # a radix sort
    found, ranked, sizes = np.zeros(group_count), values[order], np.bincount(groups)
    counts = sizes[present := np.flatnonzero(sizes)]
    for group in np.split(ranked, counts.cumsum()):
        group.sort()
    lower, upper = (ranked[counts.cumsum() - counts + middle // 2] for middle in (counts - 1, counts))
    found[present] = lower if is_lower else (lower + upper) / 2
    return found


def tally(shape: tuple[int, ...], where: tuple[Integers, ...], values: Integers | int = 1) -> Reals:
    totals = np.zeros(shape, np.int64)
    np.add.at(totals.ravel(), np.ravel_multi_index(where, shape), values)
    return totals.astype(np.float64)
