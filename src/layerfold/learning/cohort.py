"""A round's receipts as arrays. Every sum over them is of integers, so their order never matters."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from layerfold.protocol.messages import Receipt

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

    @classmethod
    def of(cls, receipts: Sequence[Receipt], layer_count: int) -> "Cohort":
        makers = sorted({receipt.maker for receipt in receipts})
        index = {maker: number for number, maker in enumerate(makers)}
        counted = [layer for receipt in receipts for layer in receipt.layers]
        slots = np.array([len(receipt.layers) for receipt in receipts], np.int64)
        phone = np.repeat(np.arange(len(receipts)), slots)
        layer = np.array([each.layer for each in counted], np.int64)
        reach = np.array([min(receipt.profile.reach, layer_count - 1) for receipt in receipts], np.int64)
        np.minimum.at(reach, phone, layer)  # A phone that trained a layer can reach it.
        return cls(
            makers=makers,
            layer_count=layer_count,
            maker=np.array([index[receipt.maker] for receipt in receipts], np.int64),
            device_class=np.array([receipt.profile.device_class for receipt in receipts], np.int64),
            reach=reach,
            slots=slots,
            examples=np.array([receipt.examples for receipt in receipts], np.int64),
            phone=phone,
            layer=layer,
            weight=np.array([each.weight for each in counted], np.int64),
            norm=np.array([each.norm for each in counted], np.float64),
            agreement=np.array([each.agreement for each in counted], np.int64),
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


def medians(groups: Integers, values: Reals, group_count: int, is_lower: bool = True) -> Reals:
    """Of each group's values, and 0 if it has none. Two middle ones give the lower, or their mean."""
    found, ranked = np.zeros(group_count), values[np.lexsort((values, groups))]
    present, counts = np.unique(groups, return_counts=True)
    lower, upper = (ranked[counts.cumsum() - counts + middle // 2] for middle in (counts - 1, counts))
    found[present] = lower if is_lower else (lower + upper) / 2
    return found


def tally(shape: tuple[int, ...], where: tuple[Integers, ...], values: Integers | int = 1) -> Reals:
    totals = np.zeros(shape, np.int64)
    np.add.at(totals, where, values)
    return totals.astype(np.float64)
