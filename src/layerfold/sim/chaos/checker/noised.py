"""Masked rounds under a budget: each step has every maker's noise once, and no draw is taken back twice."""

import copy
import functools
import math
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from blake3 import blake3

from layerfold.protocol.messages import Manifest, Receipt
from layerfold.sim.chaos.checker import arithmetic, noise
from layerfold.sim.chaos.checker.buckets import (
    _MODULUS,
    _PADDED,
    Buckets,
    Doubles,
    _each,
    _members,
    _opened,
    _packed,
    _Sent,
    _unrotated,
)
from layerfold.sim.chaos.checker.history import History, Violation
from layerfold.sim.chaos.checker.privacy import VARIANCE, Privacy
from layerfold.sim.chaos.record import Given

_NOISE = "noise:"


@functools.lru_cache(256)
def _drawn(secret: bytes, layer: int) -> Doubles:
    return np.array(noise.draw(blake3(f"noise {layer} 0".encode(), key=secret).digest(), _PADDED), np.float64)


class NoisedBuckets(Buckets):
    def __init__(self, history: History) -> None:
        super().__init__(history)
        self._draws = {one.mark: one for one in history.record.draws()}
        self._judged: set[int] = set()

    def violations(
        self, before: Manifest, after: Manifest, receipts: Sequence[Receipt]
    ) -> Iterator[Violation]:
        self._judged.add(after.version)
        return super().violations(before, after, receipts)

    def _is_too_small(self, roll: Given, least: int) -> bool:
        return 0 < len(set(roll.phones) - {_NOISE}) < least

    def leaks(self) -> Iterator[Violation]:
        yield from super().leaks()
        taken = Counter(one.before for one in self._draws.values() if one.before)
        if max(taken.values(), default=0) > 1:
            yield Violation("privacy", "a holder took one draw of its noise back twice")
        places = {one.secret: one.place for one in self._draws.values()}
        if any(places.get(one.before, -1) >= one.place for one in self._draws.values() if one.before):
            yield Violation("privacy", "a holder took back a draw that is not of an earlier place")
        if len({one.secret for one in self._draws.values()}) < len(self._draws):
            yield Violation("privacy", "two envelopes have the same noise")
        for (digest, slot), buckets in self._given.items():
            for marks, (roll, *_) in buckets.items():
                own = [self._draws[mark] for mark in _each(marks) if mark in self._draws]
                if [(one.holder, one.terms) for one in own] != [(roll.maker, digest)]:
                    yield Violation("privacy", f"slot {slot} of {digest} opened without {roll.maker}'s noise")

    def _unopened(
        self, after: Manifest, index: int, sent: Mapping[bytes, _Sent], digest: str
    ) -> Iterator[str]:
        assert after.round
        outcome, least = after.round.layers[index], self._terms(digest)["least_phones"]
        counts = Counter(one.maker for one in sent.values())
        small = [(maker, "too_small", phones) for maker, phones in sorted(counts.items()) if phones < least]
        kept = len(sent) - sum(phones for *_, phones in small)
        stated = [(one.maker, one.why, one.phones) for one in outcome.dropped or ()]
        if len(sent) >= after.round.quorum and (outcome.opened, stated) != (kept, small):
            yield f"opened {outcome.opened} and dropped {stated}, and only {small} had a flaw"

    def _decay(self, budget: Mapping[str, Any], secret: bytes) -> float:
        earlier, left = next(one for one in self._draws.values() if one.secret == secret), 1024
        for _ in range(earlier.place, budget["place"]):
            left = left * budget["schedule"]["decay"] // 1024
        return left / 1024

    def _layer(
        self, before: Manifest, after: Manifest, index: int, sent: Mapping[bytes, _Sent], digest: str
    ) -> Iterator[str]:
        assert after.round and self._history.privacy
        yield from self._unopened(after, index, sent, digest)
        terms, outcome, given = self._terms(digest), after.round.layers[index], self._given[digest, index]
        kept = [one for marks in given for one in _members(marks, sent)]
        if outcome.total_hash != blake3(_packed(sum(one.codes for one in kept), terms["bits"])).hexdigest():
            yield "is not the sum of the codes in its opened buckets"
        if not outcome.applied or terms["budget"]["schedule"]["first_version"] not in self._judged:
            return  # In the second case its momentum dates from before the record.
        grain = next(iter(terms["makers"].values()))[index]["grain"]
        # A rare value of noise wraps around the modulus. One within a step of the edge may or may not have.
        totals, edges = np.zeros((2, _PADDED)), np.array([[-1], [1]]) / 2 ** terms["bits"]
        for marks in given:
            bucket = float(grain) * _opened(_members(marks, sent))
            for draw in filter(None, map(self._draws.get, _each(marks))):
                taken = (
                    self._decay(terms["budget"], draw.before) * _drawn(draw.before, index)
                    if draw.before
                    else 0
                )
                bucket = bucket + _drawn(draw.secret, index) - taken
            wraps = np.rint(bucket / (grain * _MODULUS) + edges)
            if (wraps.any(axis=0) & (np.abs(bucket) < 4.5 * bucket.std())).any():
                yield "has a bucket whose range is too narrow for its noise"
            totals += bucket - wraps * grain * _MODULUS
        layer, read, privacy = after.layout.layers[index], self._history.record.read, self._history.privacy
        old, new = (
            arithmetic.read_weights(layer, read(one.layers[index].float32.name)) for one in (before, after)
        )

        def error(stepper: Privacy, total: Doubles) -> float:
            total = _unrotated(total, "00" * 32, index)[: layer.size] / math.sqrt(len(given))
            off = np.abs(old + stepper.step(after, index, total) - new) - np.spacing(np.abs(new))
            return float(np.linalg.norm(off.clip(0)))

        total = totals[0]
        if (total != totals[1]).any():
            total = min(totals, key=lambda one: error(copy.deepcopy(privacy), one.copy()))
        # Only the cut of the noise's own codes is unknown. Momentum keeps under a quarter of its deviation.
        cut = grain * _MODULUS / 2 ** terms["bits"] / math.sqrt(12 * VARIANCE)
        if error(privacy, total) > outcome.rate * cut / 4 * (math.sqrt(layer.size) + 6):
            yield "is not the step that its phones and each maker's noise give"
