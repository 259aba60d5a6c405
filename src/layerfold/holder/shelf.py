"""The shares that a holder has heard, and which sums of them it gives. No I/O.

It is only a cache: aggregators keep every envelope until its round is published, and send it again.
"""

import contextlib
import itertools
import operator
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence

import msgspec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from layerfold.holder.messages import Released
from layerfold.masks import commitments, committee, plan, sharing, vouchers
from layerfold.masks.envelope import MARK_BYTES, Head, places_of_noise, split_marks
from layerfold.masks.terms import Model, Round
from layerfold.masks.witnesses import Witness
from layerfold.protocol.names import Bytes
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.trust.seal import Seal, SealKey

_ENVELOPE_BYTES, _ROW_BYTES, _TERMS_GROWTH = 250, 330, 12
"""What Python's objects take: for an envelope, beside each of its rows, and over the terms' own bytes."""
_ROUNDS_A_MODEL = 3
_UNUSED_S = 60.0
"""A round that has been quiet so long may be paused or deleted, and so never finish."""

_Entry = tuple[tuple[str, str | None], str, bool, int, int, bytes, bytes]
"""The maker and key's id, the phone, its kind, its weight, and the row's place, share and commitments."""
_SHARE = operator.itemgetter(5)
"""Of an entry. Empty if its box did not open."""
_PAGE_FORMAT = 1
"""Raise it if `Checked` changes, or what `hear` requires. Earlier pages then fail to open."""


class Checked(msgspec.Struct, array_like=True, gc=False):
    """All that a shelf keeps of an envelope."""

    mark: bytes
    word: bytes
    maker: str
    key_id: str | None
    phone: str
    uses_kit: bool
    shares: bytes
    slots: list[tuple[int, int, bytes]]
    """Each with its weight and its commitments."""


_PAGE = msgspec.msgpack.Decoder(list[Checked])


class Shelf:
    """Of one round. All that can be done as envelopes come is, so that a close only looks rows up."""

    def __init__(self, round: Round, position: int, key: X25519PrivateKey | None) -> None:
        self.round, self._position, self._key = round, position, key
        self._heard: dict[bytes, bytes] = {}
        """By its mark, the word for the very envelope that was checked."""
        self._slots: dict[int, dict[bytes, _Entry]] = defaultdict(dict)
        self._signers: dict[tuple[str, str | None], tuple[str, str | None]] = {}
        self.size_bytes = _TERMS_GROWTH * len(round.data)
        self.used_s = time.monotonic()
        self.seal: Seal | None = None
        """For its pages on disk. With no key it has none."""
        if key:
            purpose = f"pages of format {_PAGE_FORMAT} for seat {position} of {round.digest.hex()}"
            self.seal = Seal(SealKey(key.private_bytes_raw()).derive(purpose))

    def hear(
        self,
        part: bytes,
        makers: vouchers.MakerKeys,
        holders: committee.Pins,
        page: list[Checked] | None = None,
    ) -> bytes:
        """For noise, it returns its word as a witness. If the envelope is new, `page` gets it too."""
        round, head = self.round, Head(self.round, part)
        if self._key is None or head.mark in self._heard:
            return self._heard.get(head.mark, b"")
        box, tags = head.split(part, self._position)
        word, is_witnessed = b"", False
        if head.is_noise:
            with contextlib.suppress(ValueError):
                witness = Witness(round, self._position, self._key)
                word, is_witnessed = witness.word(head.digest), witness.believes(head.digest, tags)
        maker, phone, _, key_id = head.sender(makers, holders, is_witnessed)
        shares = head.unseal(box, self._position, self._key) or b""
        slots = [
            (slot, round.weight(maker, slot, head.device_class, head.examples), head.commitments(place))
            for place, slot in enumerate(head.slots)
        ]
        self._add(
            checked := Checked(head.mark, word, maker, key_id or None, phone, head.uses_kit, shares, slots)
        )
        if page is not None:
            page.append(checked)
        return word

    def restore(self, page: Bytes) -> None:
        """Envelopes that this holder checked before it restarted, in MessagePack."""
        for checked in _PAGE.decode(page):
            if checked.mark not in self._heard:
                self._add(checked)

    def _add(self, one: Checked) -> None:
        signer = self._signers.setdefault((one.maker, one.key_id), (one.maker, one.key_id))
        shares = one.shares
        at = 0
        for place, (slot, weight, signed) in enumerate(one.slots):
            row = shares
            if len(shares) != sharing.SEED_BYTES:
                row = shares[at : (at := at + sharing.WORD_BYTES * self.round.share_words(slot))]
            self._slots[slot][one.mark] = signer, one.phone, one.uses_kit, weight, place, row, signed
        self._heard[one.mark] = one.word
        self.size_bytes += _ENVELOPE_BYTES + _ROW_BYTES * len(one.slots) + len(shares)

    def release(
        self, slot: int, rolls: Sequence[plan.Roll], makers: vouchers.MakerKeys, least_phones: int = 0
    ) -> Released:
        """Only for the rolls of a certified plan. One that breaks a rule costs the others nothing."""
        if self._key is None:
            return Released(has_key=False)
        shares, unheard, too_small = list[bytes | None](), list[bytes](), list[int]()
        spoiled = list[int]()
        for roll in rolls:
            marks = split_marks(roll.marks)
            entries = list(filter(None, map(self._slots[slot].get, marks)))
            noises = {roll.phones[at] for at in places_of_noise(roll.phones)}
            if 0 < len(set(roll.phones) - noises) < least_phones:  # Its own rule, whatever the terms say.
                too_small.append(len(shares))
                shares.append(None)
            elif not all(map(_SHARE, entries)):
                spoiled.append(len(shares))
                shares.append(None)
            elif entries and len(entries) == len(marks):
                shares.append(self._share(slot, roll, entries, makers))
            else:
                shares.append(None)
                unheard += (mark for mark in marks if mark not in self._heard)
        return Released(True, shares, b"".join(unheard), too_small, spoiled)

    def _share(
        self, slot: int, roll: plan.Roll, entries: list[_Entry], makers: vouchers.MakerKeys
    ) -> bytes | None:
        signers, phones, kinds, weights, places, rows, signed = zip(*entries, strict=True)
        pinned = {(roll.maker, key_id) for key_id in (None, *makers.get(roll.maker, ()))}  # None signs noise.
        if not pinned.issuperset(signers) or phones != roll.phones:
            return None
        if len(set(kinds)) > 1 or plan.flaw_of(self.round.terms, slot, phones, weights):
            return None
        words = self.round.share_words(slot)
        whole = (
            sharing.expand(row, place, words) if len(row) == sharing.SEED_BYTES else row
            for place, row in zip(places, rows, strict=True)
        )
        hides_squares = self.round.hides_squares(slot, len(phones))
        return commitments.released(sharing.add(whole, words), signed, self.round.groups(slot), hides_squares)


def require_apart(rolls: Sequence[plan.Roll]) -> None:
    """Phones go by name and noise by mark, so that this holds also of envelopes that a holder never saw."""
    named: dict[str, list[str]] = defaultdict(list)
    draws: list[tuple[str, bytes]] = []
    for roll in rolls:
        if len(roll.marks) != MARK_BYTES * len(roll.phones):
            raise Refusal(Reason.BAD_REQUEST, "a bucket needs one mark for each phone")
        places = places_of_noise(roll.phones)
        if len(noises := {roll.phones[at] for at in places}) < len(places):
            raise Refusal(Reason.FORBIDDEN, "a bucket lists one holder's noise twice")
        draws += [(roll.maker, roll.marks[MARK_BYTES * at : MARK_BYTES * (at + 1)]) for at in places]
        named[roll.maker] += itertools.filterfalse(noises.__contains__, roll.phones)
    if any(len(set(phones)) < len(phones) for phones in named.values()):
        raise Refusal(Reason.FORBIDDEN, "a phone is in the plan twice for one slot")
    if len(set(draws)) < len(draws):
        raise Refusal(Reason.FORBIDDEN, "a draw of noise is in the plan twice for one slot")


class Shelves:
    """Of all models, within one limit. Unused rounds give way, and then the model that has most."""

    def __init__(self, most_bytes: int, on_drop: Callable[[bytes], None] = lambda _: None) -> None:
        self._most_bytes, self._on_drop = most_bytes, on_drop
        self._shelves: dict[bytes, Shelf] = {}
        """The one that was used longest ago comes first."""

    @property
    def size_bytes(self) -> int:
        return sum(shelf.size_bytes for shelf in list(self._shelves.values()))

    @property
    def terms(self) -> list[bytes]:
        return list(self._shelves)

    def unused(self, for_s: float) -> list[bytes]:
        return [terms for terms, shelf in self._shelves.items() if time.monotonic() - shelf.used_s > for_s]

    def get(self, terms: bytes) -> Shelf | None:
        if shelf := self._shelves.pop(terms, None):
            self._shelves[terms], shelf.used_s = shelf, time.monotonic()
        return shelf

    def add(self, shelf: Shelf) -> None:
        self._shelves[shelf.round.digest] = shelf
        for old in self._of(shelf.round.model)[:-_ROUNDS_A_MODEL]:
            self.drop(old.round.digest)
        self.make_room(shelf, 0)

    def drop(self, terms: bytes) -> None:
        self._shelves.pop(terms, None)
        self._on_drop(terms)

    def make_room(self, shelf: Shelf, wanted_bytes: int) -> None:
        while self.size_bytes + wanted_bytes > self._most_bytes:
            sizes, oldest = Counter[Model](), next(iter(self._shelves.values()))
            for each in self._shelves.values():
                sizes[each.round.model] += each.size_bytes
            if time.monotonic() - oldest.used_s < _UNUSED_S:
                oldest = self._of(sizes.most_common(1)[0][0])[0]
            if oldest is shelf:
                raise Refusal(Reason.OVERLOADED, "this round's shares do not fit in the holder's memory_mb")
            self.drop(oldest.round.digest)

    def _of(self, model: Model) -> list[Shelf]:
        return [shelf for shelf in self._shelves.values() if shelf.round.model == model]
