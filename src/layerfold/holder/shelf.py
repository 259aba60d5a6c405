"""The shares that a holder has heard, and which sums of them it gives. No I/O.

It is only a cache: aggregators keep every envelope until its round is published, and send it again.
"""

import bisect
import sys
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from layerfold.holder.messages import Released
from layerfold.masks import committee, plan, sharing, vouchers
from layerfold.masks.envelope import MARK_BYTES, NOISE, Head
from layerfold.masks.terms import Round
from layerfold.protocol.reasons import Reason, Refusal

_ENTRY_BYTES, _TERMS_GROWTH = 700, 12
"""What Python's objects take, beside an envelope's shares, and over the terms' own bytes."""
_ROUNDS_A_MODEL = 3


class _Entry(NamedTuple):
    maker: str
    phone: str
    key_id: str
    slots: tuple[int, ...]
    weights: tuple[int, ...]
    shares: bytes | None
    """Or their seed."""


class Shelf:
    """Of one round."""

    def __init__(self, round: Round, position: int, key: X25519PrivateKey | None) -> None:
        self.round, self._position, self._key = round, position, key
        self._entries: dict[bytes, _Entry] = {}
        self.size_bytes = _TERMS_GROWTH * len(round.data)

    def hear(self, part: bytes, makers: vouchers.MakerKeys, holders: committee.Pins) -> None:
        head = Head(self.round, part)
        if self._key is None or head.mark in self._entries:
            return
        maker, phone, _, key_id = head.sender(makers, holders)
        shares = head.unseal(memoryview(part)[head.signed_bytes :], self._position, self._key)
        weights = tuple(
            self.round.weight(maker, slot, head.device_class, head.examples) for slot in head.slots
        )
        self._entries[head.mark] = _Entry(
            sys.intern(maker), phone, sys.intern(key_id), head.slots, weights, shares
        )
        self.size_bytes += _ENTRY_BYTES + len(shares or b"")

    def release(self, slot: int, rolls: Sequence[plan.Roll], makers: vouchers.MakerKeys) -> Released:
        """Only for the rolls of a certified plan. One that breaks a rule costs the others nothing."""
        if self._key is None:
            return Released(has_key=False)
        shares, unheard = [], []
        for roll in rolls:
            marks = [roll.marks[at : at + MARK_BYTES] for at in range(0, len(roll.marks), MARK_BYTES)]
            unheard += (lacking := [mark for mark in marks if mark not in self._entries])
            shares.append(None if lacking else self._share(slot, roll, marks, makers))
        return Released(True, shares, b"".join(unheard))

    def _share(
        self, slot: int, roll: plan.Roll, marks: list[bytes], makers: vouchers.MakerKeys
    ) -> bytes | None:
        round, pinned = self.round, makers.get(roll.maker, {})
        words, score_words = round.row_words(slot), round.row_words(-1)
        members, rows = [], list[bytes | memoryview]()
        for name, mark in zip(roll.phones, marks, strict=True):
            maker, phone, key_id, slots, weights, shares = self._entries[mark]
            if maker != roll.maker or phone != name or slot not in slots or shares is None:
                return None
            if key_id not in pinned and phone != NOISE:  # It was revoked since.
                return None
            place = slots.index(slot)
            members.append(plan.Member(phone, mark, weights[place]))
            if len(shares) == sharing.SEED_BYTES:
                rows.append(sharing.expand(shares, place, words))
            else:
                scores = bisect.bisect_left(slots, min(slot, 0))
                at = sharing.WORD_BYTES * (scores * score_words + (place - scores) * words)
                rows.append(shares[at : at + sharing.WORD_BYTES * words])
        return None if plan.flaw_of(round.terms, slot, members) else sharing.add(rows, words)


def require_apart(rolls: Sequence[plan.Roll]) -> None:
    """By name, so that this holds also of envelopes that a holder was never shown."""
    if any(len(roll.marks) != MARK_BYTES * len(roll.phones) for roll in rolls):
        raise Refusal(Reason.BAD_REQUEST, "a bucket needs one mark for each phone")
    named = {(roll.maker, phone) for roll in rolls for phone in roll.phones}
    if len(named) < sum(len(roll.phones) for roll in rolls):
        raise Refusal(Reason.FORBIDDEN, "a phone is in the plan twice for one slot")


class Shelves:
    """Of all models, within one limit. The model that has most gives way, so a flood delays no other."""

    def __init__(self, most_bytes: int) -> None:
        self._most_bytes = most_bytes
        self._shelves: dict[bytes, Shelf] = {}
        """The one that was used longest ago comes first."""

    @property
    def size_bytes(self) -> int:
        return sum(shelf.size_bytes for shelf in list(self._shelves.values()))

    def get(self, terms: bytes) -> Shelf | None:
        if shelf := self._shelves.pop(terms, None):
            self._shelves[terms] = shelf
        return shelf

    def add(self, shelf: Shelf) -> None:
        self._shelves[shelf.round.digest] = shelf
        for old in self._of(_model(shelf))[:-_ROUNDS_A_MODEL]:
            self.drop(old.round.digest)
        self.make_room(shelf, 0)

    def drop(self, terms: bytes) -> None:
        self._shelves.pop(terms, None)

    def make_room(self, shelf: Shelf, wanted_bytes: int) -> None:
        while self.size_bytes + wanted_bytes > self._most_bytes:
            sizes = Counter[tuple[str, str]]()
            for each in self._shelves.values():
                sizes[_model(each)] += each.size_bytes
            oldest = self._of(sizes.most_common(1)[0][0])[0]
            if oldest is shelf:
                raise Refusal(Reason.OVERLOADED, "this round's shares do not fit in the holder's memory_mb")
            self.drop(oldest.round.digest)

    def _of(self, model: tuple[str, str]) -> list[Shelf]:
        return [shelf for shelf in self._shelves.values() if _model(shelf) == model]


def _model(shelf: Shelf) -> tuple[str, str]:
    return shelf.round.terms.cluster, shelf.round.terms.model
