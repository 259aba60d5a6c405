"""The planted bugs for masked rounds."""

import contextlib
import copy
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np

from layerfold.aggregator.masking import unmasking
from layerfold.aggregator.masking.keys import Keys
from layerfold.errors import LayerfoldError
from layerfold.holder.voter import Voter
from layerfold.learning import optimiser
from layerfold.masks.arithmetic import MODULUS
from layerfold.masks.envelope import NOISE, split_marks
from layerfold.masks.opening import Judged, Opener
from layerfold.masks.plan import Cell, Member, Plan
from layerfold.sim.chaos.switches import ASK_TWICE, Mark, Switch

SECOND_PLAN = "second_plan"
"""Aggregators ask for one, and holders have forgotten the first."""
BUGS = SECOND_PLAN, "dropped_buckets", "heavy_buckets", "false_wrap", "lost_momentum"
"""All but the first harm every step that is taken while they are on."""
DOUBLED = "doubled_cell-"
"""A mark, followed by a round, a layer and the hash of its true total."""
OPENED_TWICE = "opened_twice"
"""A mark: holders gave shares for a second plan."""


def plant(is_on: Switch, strikes: Switch, mark: Mark) -> None:
    _miscount_one_cell(strikes, mark)
    _ask_for_a_second_plan(is_on, mark)
    _misjudge_buckets(is_on)
    _lose_momentum(is_on)


def _misjudge_buckets(is_on: Switch) -> None:
    real_judge = Opener._judge

    def judge(self: Opener, *more: Any) -> Judged:
        if (judged := real_judge(self, *more)).fate != "opened":
            return judged
        if is_on("heavy_buckets"):
            self._plain *= np.float32(1.01)
        if is_on("false_wrap"):  # Of two, since the largest may truly be at the modulus's edge.
            largest = np.abs(self._plain).argsort()[-2:]
            self._plain[largest] -= np.sign(self._plain[largest]) * MODULUS
        return Judged(judged.bucket, "too_long") if is_on("dropped_buckets") else judged

    patch.object(Opener, "_judge", judge).start()


def _lose_momentum(is_on: Switch) -> None:
    real_step = optimiser.step

    def step(settings: Any, layer: Any, weights: Any, mean: Any, state: Any, *more: Any) -> Any:
        return real_step(
            settings, layer, weights, mean, {} if state and is_on("lost_momentum") else state, *more
        )

    patch.object(optimiser, "step", step).start()


def _miscount_one_cell(strikes: Switch, mark: Mark) -> None:
    """The smallest in a bucket that would be applied. Only the close knows those, so it happens there."""
    real_unmask = unmasking.unmask

    def unmask(round: Any, layer: int, frame: Any, buckets: Any, cells: Any, *more: Any) -> Any:
        found = real_unmask(round, layer, frame, buckets, cells, *more)
        applied = cells._codes.keys() - {cell for one in found.opening.dropped for cell in one.cells}
        if not (applied and strikes("double_count")):
            return found
        cell = min(applied, key=cells._phones.get)
        cells._codes[cell] *= 2
        del cells._due[cell]  # Or the server's own check would find it, and make the sum again.
        mark(f"{DOUBLED}{round.terms.round}-{layer}-{found.total_hash}")
        return real_unmask(round, layer, frame, buckets, cells, *more)

    patch.object(unmasking, "unmask", unmask).start()


def _ask_for_a_second_plan(is_on: Switch, mark: Mark) -> None:
    """One bucket of scores again, less one phone."""
    real_open = Keys.open

    async def open_twice(self: Keys, slot: int, *more: Any) -> Any:
        found, round = await real_open(self, slot, *more), self._round
        bucket = max(self.plan.buckets[slot], key=lambda one: (not one.flaw, one.size))
        if bucket.flaw or len(bucket.weights) <= round.terms.least_phones or slot >= 0:
            return found
        if bucket.stand_ins:
            return found
        if is_on(ASK_TWICE) is not None or is_on(SECOND_PLAN):
            marks = dict(zip(bucket.roll.phones, split_marks(bucket.roll.marks), strict=True))
            noises = {bucket.maker: [marks.pop(NOISE)]} if NOISE in marks else {}
            members = list(map(Member, marks, marks.values(), bucket.weights))
            second = copy.copy(self)
            second.plan = Plan(round, [Cell(slot, bucket.maker, "", members[1:])], noises)
            with contextlib.suppress(LayerfoldError):
                second._votes = await self._holders.certify(round, second.plan.digest, 2.0)
                if any((await second._shares(slot, False, None)).rows.values()):
                    mark(OPENED_TWICE)
        return found

    patch.object(Keys, "open", open_twice).start()


def vote_for_anything(switches: Path) -> None:
    real_commit = Voter.commit
    patch.object(
        Voter, "commit", lambda *given: (switches / SECOND_PLAN).exists() or real_commit(*given)
    ).start()
