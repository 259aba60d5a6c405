"""A third kind of round, with the shape of a masked one and the arithmetic of a plain one.

Its sums are kept in labelled cells, and another party must agree before any is opened. So the history can
check it, and it shows that such a kind needs nothing of the code that calls a scheme.
"""

import asyncio
import contextlib
from collections import defaultdict
from unittest import mock

from layerfold.aggregator.closing.failures import Awaiting
from layerfold.aggregator.schemes import opening
from layerfold.aggregator.schemes.plain import PlainScheme
from layerfold.learning.sums import RunningSum, SumPart
from layerfold.learning.total import Total

CELLS, PARTS_A_CELL, LABEL_BYTES = 5, 3, 8


def labelled(cell, part):
    return part._replace(data=memoryview(cell.to_bytes(LABEL_BYTES) + bytes(part.data)))


class CellSums:
    def __init__(self, size):
        self._cells, self._changed = defaultdict(lambda: RunningSum(size)), set()

    def add(self, *updates):
        for update in updates:
            self._changed.add(cell := update.counted.weight % CELLS)
            self._cells[cell].add(update)

    def whole(self):
        return [labelled(cell, part) for cell, own in self._cells.items() for part in own.whole()]

    def parts(self):
        changed, self._changed = sorted(self._changed), set()
        return {
            cell * PARTS_A_CELL + number: labelled(cell, part)
            for cell in changed
            for number, part in self._cells[cell].parts().items()
        }


class CellTotals:
    def __init__(self, size):
        self._cells = defaultdict(lambda: Total(size))

    def add(self, part):
        cell = int.from_bytes(part.data[:LABEL_BYTES])
        self._cells[cell].add(SumPart(part.data[LABEL_BYTES:], part.dtype, part.shift))

    def parts(self, may_narrow):
        return [labelled(cell, part) for cell, own in self._cells.items() for part in own.parts(may_narrow)]


class Party:
    """It votes for one plan a round, and opens layers only after that."""

    def __init__(self):
        self.plans, self.silent_on = {}, None

    async def ask(self, call, number, plan):
        await asyncio.sleep(0.01)
        if self.silent_on == call:
            raise Awaiting(f"the party has not answered a {call}")
        assert (self.plans.setdefault(number, plan) if call == "vote" else self.plans[number]) == plan


@contextlib.contextmanager
def held_rounds():
    """Rounds without a budget are of this kind."""
    party = Party()

    class HeldScheme(PlainScheme):
        hides_lengths = True

        def new_sum(self, layer):
            return CellSums(self.base.layout.layers[layer].size)

        def new_total(self, layer):
            return CellTotals(self.base.layout.layers[layer].size)

        async def finalise(self, sealed, compute):
            await party.ask("vote", self.number, sealed.counts.weights)
            return await super().finalise(sealed, compute)

        async def release(self, final, layer, total, counted, blank, compute):
            await party.ask("release", self.number, final.counts.weights)
            opened = super().new_total(layer)
            for part in total.parts(False):
                opened.add(part._replace(data=part.data[LABEL_BYTES:]))
            return await super().release(final, layer, opened, counted, blank, compute)

    with mock.patch.object(opening, "PlainScheme", HeldScheme):
        yield party
