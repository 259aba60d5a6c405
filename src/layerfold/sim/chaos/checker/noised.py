"""Masked rounds under a budget: each bucket has noise of its own, and no two draws of one place are kin."""

import copy
import functools
import math
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import msgspec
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
    _phones,
    _Sent,
    _sound,
    _spoiled,
    _unrotated,
)
from layerfold.sim.chaos.checker.history import History, Violation
from layerfold.sim.chaos.checker.privacy import VARIANCE, Privacy
from layerfold.sim.chaos.record import Drawn, Given

_NO_BUCKETS = blake3(msgspec.msgpack.encode(["layerfold plan 1", []])).hexdigest()


@functools.lru_cache(256)
def _drawn(secret: bytes, layer: int) -> Doubles:
    return np.array(noise.draw(blake3(f"noise {layer} 0".encode(), key=secret).digest(), _PADDED), np.float64)


class NoisedBuckets(Buckets):
    def __init__(self, history: History) -> None:
        super().__init__(history)
        self._draws = {one.mark: one for one in history.record.draws()}
        self._by_secret = {one.secret: one for one in self._draws.values()}
        self._judged: set[int] = set()
        self._judged_terms: set[str] = set()
        self._in_weights: set[tuple[bytes, int]] = set()
        """The secret and the layer of each draw that one of those rounds stepped by."""
        self._greeted = {one.terms: one.holders for one in history.record.greeted()}
        self._stood_in: dict[int, dict[str, bool]] = {}
        """By version and maker: whether the last noise to reach the weights was that of stand-ins."""

    def violations(
        self, before: Manifest, after: Manifest, receipts: Sequence[Receipt]
    ) -> Iterator[Violation]:
        self._judged.add(after.version)
        self._judged_terms.add(self._digest_of(receipts))
        origin = before.version if after.reverted_to is None else after.reverted_to
        self._stood_in[after.version] = dict(self._stood_in.get(origin, {}))
        return super().violations(before, after, receipts)

    def _is_too_small(self, roll: Given, least: int) -> bool:
        return 0 < len(set(_phones(roll))) < least

    def leaks(self) -> Iterator[Violation]:
        yield from super().leaks()
        if len(self._by_secret) < len(self._draws):
            yield Violation("privacy", "two envelopes have the same noise")
        pairs = [
            (one, self._by_secret.get(its)) for one in self._draws.values() for its in one.parents.values()
        ]
        if any(parent and parent.place >= one.place for one, parent in pairs):
            yield Violation("privacy", "a holder took back a draw that is not of an earlier place")
        else:
            void = self._void_terms()
            if any(buckets and digest in void for (digest, _), buckets in self._given.items()):
                yield Violation(
                    "privacy", "a holder gave a share under terms that were voted to open nothing"
                )
            kin = Counter(
                (layer, self._first_of(one, layer), one.place)
                for one in self._draws.values()
                if one.terms not in void
                for layer in one.parents
            )
            if max(kin.values(), default=0) > 1:
                yield Violation("privacy", "a holder took one draw of its noise back twice at one place")
        for (digest, slot), buckets in self._given.items():
            for marks, (roll, *_) in buckets.items():
                own = [self._draws[mark] for mark in _each(marks) if mark in self._draws]
                if not self._cover(own, roll.maker, digest):
                    yield Violation("privacy", f"slot {slot} of {digest} opened without {roll.maker}'s noise")

    def _void_terms(self) -> set[str]:
        """So many unbroken holders voted that they open nothing that no other plan can pass."""
        votes = {one for one in self._history.record.votes() if one.plan == _NO_BUCKETS and one.is_unbroken}
        holders = len(self._history.start.makers)
        counts = Counter(one.terms for one in votes)
        return {terms for terms, count in counts.items() if 2 * count > holders + holders // 2}

    def _cover(self, draws: Sequence[Drawn], maker: str, digest: str) -> bool:
        """One draw of the maker's own holder, or else one each of most listed makers' holders."""
        holders = [one.holder for one in draws]
        listed = set(self._history.start.makers)
        if any((one.maker, one.terms) != (maker, digest) for one in draws):
            return False
        if len(listed.intersection(holders)) < len(holders):
            return False
        return holders == [maker] or 2 * len(holders) > len(listed)

    def _could_not_foresee(self, before: Manifest, draws: Sequence[Drawn]) -> bool:
        """The maker's holder gave the last noise and answered for these terms, which so have less room."""
        return all(
            draw.maker in self._greeted.get(draw.terms, ())
            and not self._stood_in.get(before.version, {}).get(draw.maker)
            and not draw.parents
            for draw in draws
        )

    def _first_of(self, draw: Drawn, layer: int) -> bytes:
        """The secret of its earliest ancestor on that layer."""
        while (secret := draw.parents.get(layer)) in self._by_secret:
            draw = self._by_secret[secret]
        return secret or draw.secret

    def _unopened(
        self, after: Manifest, index: int, sent: Mapping[bytes, _Sent], digest: str
    ) -> Iterator[str]:
        assert after.round
        outcome, least = after.round.layers[index], self._terms(digest)["least_phones"]
        counts = Counter(one.maker for one in sent.values())
        small = [(maker, "too_small", phones) for maker, phones in sorted(counts.items()) if phones < least]
        spoiled = _spoiled(self._given[digest, index], sent)
        due = sorted(small + [(maker, "too_long", phones) for maker, phones in spoiled.items()])
        kept = len(sent) - sum(phones for *_, phones in due)
        stated = [(one.maker, one.why, one.phones) for one in outcome.dropped or ()]
        if len(sent) >= after.round.quorum and (outcome.opened, stated) != (kept, due):
            yield f"opened {outcome.opened} and dropped {stated}, and only {due} had a flaw or garbage"

    def _decay(self, budget: Mapping[str, Any], secret: bytes) -> float:
        earlier = self._by_secret[secret]
        left = 1024
        for _ in range(earlier.place, budget["place"]):
            left = left * budget["schedule"]["decay"] // 1024
        return left / 1024

    def _note_applied(self, version: int, buckets: Sequence[bytes], index: int) -> Iterator[str]:
        for draw in filter(None, map(self._draws.get, _each(b"".join(buckets)))):
            self._in_weights.add((draw.secret, index))
            self._stood_in[version][draw.maker] = draw.holder != draw.maker
            parent = self._by_secret.get(draw.parents.get(index, b""))
            if (
                parent
                and parent.terms in self._judged_terms
                and (parent.secret, index) not in self._in_weights
            ):
                yield f"takes back a draw of {draw.holder} that never reached the weights"

    def _layer(
        self, before: Manifest, after: Manifest, index: int, sent: Mapping[bytes, _Sent], digest: str
    ) -> Iterator[str]:
        assert after.round and self._history.privacy
        yield from self._unopened(after, index, sent, digest)
        terms = self._terms(digest)
        outcome = after.round.layers[index]
        given = _sound(self._given[digest, index], sent)
        kept = [one for marks in given for one in _members(marks, sent)]
        if outcome.total_hash != blake3(_packed(sum(one.codes for one in kept), terms["bits"])).hexdigest():
            yield "is not the sum of the codes in its opened buckets"
        if outcome.applied:
            yield from self._note_applied(after.version, given, index)
        if not outcome.applied or terms["budget"]["schedule"]["first_version"] not in self._judged:
            return  # In the second case its momentum dates from before the record.
        # A rare value of noise wraps around the modulus. One within a step of the edge may or may not have.
        totals, edges = np.zeros((2, _PADDED)), np.array([[-1], [1]]) / 2 ** terms["bits"]
        cuts = []
        for marks in given:
            grain = terms["makers"][self._given[digest, index][marks][0].maker][index]["grain"]
            draws = list(filter(None, map(self._draws.get, _each(marks))))
            cuts += [grain * _MODULUS / 2 ** terms["bits"] / math.sqrt(12 * VARIANCE)] * len(draws)
            bucket = float(grain) * _opened(_members(marks, sent))
            for draw in draws:
                parent = draw.parents.get(index)
                taken = self._decay(terms["budget"], parent) * _drawn(parent, index) if parent else 0
                bucket = bucket + _drawn(draw.secret, index) - taken
            wraps = np.rint(bucket / (grain * _MODULUS) + edges)
            # Any terms have room for all the phones, and for two draws: one, and the one that it takes back.
            extra = draws[2:] if self._could_not_foresee(before, draws) else []
            due = bucket - sum(_drawn(draw.secret, index) for draw in extra)
            if (wraps.any(axis=0) & (np.abs(bucket) < 4.5 * due.std())).any():
                yield "has a bucket whose range is too narrow for its noise"
            totals += bucket - wraps * grain * _MODULUS
        layer, read, privacy = after.layout.layers[index], self._history.record.read, self._history.privacy
        old, new = (
            arithmetic.read_weights(layer, read(one.layers[index].float32.name)) for one in (before, after)
        )

        def error(stepper: Privacy, total: Doubles) -> float:
            total = _unrotated(total, "00" * 32, index)[: layer.size] / math.sqrt(len(cuts))
            off = np.abs(old + stepper.step(after, index, total) - new) - np.spacing(np.abs(new))
            return float(np.linalg.norm(off.clip(0)))

        total = totals[0]
        if (total != totals[1]).any():
            total = min(totals, key=lambda one: error(copy.deepcopy(privacy), one.copy()))
        # Only the cut of the noise's own codes is unknown. Momentum keeps under a quarter of its deviation.
        cut = math.sqrt(sum(one**2 for one in cuts) / len(cuts))
        if error(privacy, total) > outcome.rate * cut / 4 * (math.sqrt(layer.size) + 6):
            yield "is not the step that its phones and each maker's noise give"
