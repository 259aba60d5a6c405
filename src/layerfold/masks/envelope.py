"""A phone's signed word of what it sent, with a sealed box of shares for each holder. Little-endian:

    "LFM1", the terms' hash, u8 1 if it trained with a kit, u32 examples, u16 slots, u16 bytes of the voucher
    i32 for each slot, rising
    the voucher
    each slot's `commitments`
    the BLAKE3 hash of each box                 The *head* ends here. Its hash begins with the *mark*.
    the head's Ed25519 signature
    the boxes, by position
    only after noise that no offer vouches for: its `witnesses`

A box is HPKE, bound to all that comes before the hashes and to its position, so nobody can pass it off as
their own. It holds a share of each slot's row, or a seed. A holder gets only the head, signature and its box.
"""

import itertools
import os
import re
import struct
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np
from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from layerfold.masks import commitments, committee, sharing, vouchers, witnesses
from layerfold.masks.terms import DEVICE_CLASSES, PARTS, Round
from layerfold.protocol import tokens
from layerfold.protocol.names import Bytes
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.update import MAX_EXAMPLES

MARK_BYTES = 16
NOISE = "noise:"
"""A holder's name in its maker's bucket, and the start of its voucher. No phone's name has a colon.

In another maker's bucket, where the holder is a *stand-in*, its own name follows.
"""
_BY = "/by/"

_HOLDERS_VOUCHER = re.compile(NOISE + r"(\S+) ([0-9a-f]{64})((?: [0-9a-f]{128}){1,5})")
_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
MAGIC, _START = b"LFM1", struct.Struct("<4s32sBIHH")
_HASH_BYTES, _SIGNATURE_BYTES, _SEALING_BYTES = 32, 64, 48


class Sender(NamedTuple):
    voucher: str
    key: Ed25519PrivateKey
    examples: int = 1
    uses_kit: bool = False


class Drawer(NamedTuple):
    """The holder that draws noise for a maker's bucket."""

    maker: str
    stand_in: str = ""
    """Empty for the maker's own holder."""

    @classmethod
    def named(cls, name: str) -> "Drawer":
        maker, _, stand_in = name.partition(_BY)
        return cls(maker, stand_in)

    @property
    def name(self) -> str:
        """In vouchers and in the ledger. No maker's or holder's name has a slash."""
        return self.maker + _BY + self.stand_in if self.stand_in else self.maker

    @property
    def holder(self) -> str:
        return self.stand_in or self.maker

    @property
    def in_a_bucket(self) -> str:
        return NOISE + self.stand_in


def places_of_noise(names: Iterable[str]) -> list[int]:
    """Among a bucket's names."""
    return [place for place, name in enumerate(names) if ":" in name]


def _noise_statement(round: Round, drawer: Drawer, public: str) -> bytes:
    return f"layerfold noise 1 {drawer.name} {round.digest.hex()} {public}".encode()


def of_holder(round: Round, drawer: Drawer, identities: Iterable[Ed25519PrivateKey]) -> Sender:
    """Each of its keys vouches for a fresh one, so that pins can move in any order."""
    public = tokens.public_hex(key := Ed25519PrivateKey.generate())
    signatures = (each.sign(_noise_statement(round, drawer, public)).hex() for each in identities)
    return Sender(" ".join([NOISE + drawer.name, public, *signatures]), key)


def _holder_in(voucher: bytes, round: Round, holders: committee.Pins, is_witnessed: bool) -> vouchers.Vouched:
    if found := _HOLDERS_VOUCHER.fullmatch(voucher.decode("latin-1")):
        drawer = Drawer.named(found[1])
        public = found[2]
        signatures = map(bytes.fromhex, found[3].split())
        # Every phone has checked the offer. So its key still counts once the holder's identity is replaced.
        keys = [
            *(offer.life for offer in round.terms.holders if offer.holder == drawer.holder),
            *holders.get(drawer.holder, ()),
        ]
        is_seated = not drawer.stand_in or drawer.stand_in in round.positions
        statement = _noise_statement(round, drawer, public)
        if is_seated and (is_witnessed or committee.is_signed(statement, signatures, keys)):
            return vouchers.Vouched(drawer.maker, drawer.in_a_bucket, public, "")
    raise Refusal(Reason.BAD_TOKEN, "the noise is not signed by a key of the holder that it names")


def split_marks(joined: bytes) -> list[bytes]:
    marks: list[bytes] = np.frombuffer(joined, f"V{MARK_BYTES}", len(joined) // MARK_BYTES).tolist()
    return marks


def _seeded(round: Round, context: bytes) -> list[int]:
    """The positions that get a seed. They turn with the envelope, so all holders have as much to keep."""
    holders, shares, _ = round.thresholds
    first = int.from_bytes(context[:4], "little")
    return [(first + step) % holders for step in range(shares - 1)]


def seal(round: Round, sender: Sender, rows: Mapping[int, sharing.Words]) -> bytes:
    slots, voucher = sorted(rows), sender.voucher.encode()
    start = _START.pack(MAGIC, round.digest, sender.uses_kit, sender.examples, len(slots), len(voucher))
    start += struct.pack(f"<{len(slots)}i", *slots) + voucher
    rows = {slot: commitments.blinded(rows[slot], round.groups(slot)) for slot in slots}
    start += b"".join(commitments.of(row, round.groups(slot)) for slot, row in rows.items())
    context = blake3(start).digest()
    seeds = {position: os.urandom(sharing.SEED_BYTES) for position in _seeded(round, context)}
    shares = sharing.split([rows[slot] for slot in slots], seeds, round.thresholds.holders)
    boxes = [
        _SUITE.encrypt(
            share, X25519PublicKey.from_public_bytes(bytes.fromhex(offer.box_key)), context + bytes([at])
        )
        for at, (share, offer) in enumerate(zip(shares, round.terms.holders, strict=True))
    ]
    head = start + b"".join(blake3(box).digest() for box in boxes)
    return b"".join([head, sender.key.sign(head), *boxes])


def most_bytes(round: Round) -> int:
    slots = round.terms.most_layers + len(PARTS)
    box = _HASH_BYTES + _SEALING_BYTES + sharing.WORD_BYTES * slots * round.share_words(0)
    start = _START.size + (4 + commitments.POINT_BYTES) * slots + vouchers.MOST_BYTES
    return start + _SIGNATURE_BYTES + round.thresholds.holders * box


def slot_bytes(round: Round, slot: int) -> int:
    """What one slot adds to an envelope: its number, its commitments, and a share in each unseeded box."""
    holders, shares, _ = round.thresholds
    share_bytes = sharing.WORD_BYTES * round.share_words(slot)
    return 4 + round.commitment_bytes(slot) + (holders - shares + 1) * share_bytes


class Head:
    """Read from the start of an envelope, a body or a holder's part. Nothing is believed before `sender`."""

    def __init__(self, round: Round, data: Bytes) -> None:
        self._round = round
        if len(data) < _START.size or data[:4] != MAGIC:
            raise Refusal(Reason.BAD_FORMAT, "this round is masked, and the body begins with no envelope")
        _, terms, kind, examples, count, voucher_bytes = _START.unpack_from(data)
        self.device_class: int = kind if round.terms.format == 1 else 0
        """Format 1 had it in the kit's place."""
        self.uses_kit = round.terms.is_even and bool(kind)
        """A kit steers only such phones, so they are no cover for the others. Noise covers all."""
        self.examples: int = examples
        if terms != round.digest:
            raise Refusal(Reason.STALE, "the envelope was made for other terms than this round's")
        voucher_at = _START.size + 4 * count
        commitments_at = voucher_at + voucher_bytes
        if (
            len(data) < commitments_at
            or voucher_bytes > vouchers.MOST_BYTES
            or kind >= (DEVICE_CLASSES if round.terms.format == 1 else 2)
        ):
            raise Refusal(Reason.BAD_FORMAT, "the envelope is cut short, or its voucher or kind is too large")
        if not 1 <= examples <= (1 if round.terms.budget else MAX_EXAMPLES):
            raise Refusal(Reason.BAD_EXAMPLES, f"this round takes no envelope with {examples} examples")
        self.slots: tuple[int, ...] = struct.unpack_from(f"<{count}i", data, _START.size)
        self._voucher = bytes(data[voucher_at:commitments_at])
        self.is_noise = bool(round.terms.budget) and self._voucher.startswith(NOISE.encode())
        self._check_slots()

        shapes = list(map(round.shape, self.slots))
        self._commitments_at = list(
            itertools.accumulate((shape.commitment_bytes for shape in shapes), initial=commitments_at)
        )
        self._hashes_at = self._commitments_at[-1]
        self.signed_bytes: int = self._hashes_at + _HASH_BYTES * round.thresholds.holders + _SIGNATURE_BYTES
        if len(data) < self.signed_bytes:
            raise Refusal(Reason.BAD_FORMAT, "the envelope is cut short")
        self._head = bytes(data[: self.signed_bytes - _SIGNATURE_BYTES])
        self._signature = bytes(data[len(self._head) : self.signed_bytes])
        self.report = sum(part for slot in self.slots if slot < 0 for part in round.parts(slot))
        """Its bits."""
        if [slot for slot in self.slots if slot < 0] != round.report_slots(self.report):
            raise Refusal(Reason.BAD_LAYOUT, "the envelope has more than one report")
        self._context = blake3(self._head[: self._hashes_at]).digest()
        self.digest = blake3(self._head).digest()
        self.mark = self.digest[:MARK_BYTES]
        """Names this envelope in a plan. A phone's name would not do: it may have made two."""
        share_bytes = sharing.WORD_BYTES * sum(shape.share_words for shape in shapes)
        boxes_bytes = [_SEALING_BYTES + share_bytes] * round.thresholds.holders
        for position in _seeded(round, self._context):
            boxes_bytes[position] = _SEALING_BYTES + sharing.SEED_BYTES
        self._boxes_at = list(itertools.accumulate(boxes_bytes, initial=self.signed_bytes))
        self.envelope_bytes = self._boxes_at[-1]

    def _check_slots(self) -> None:
        slots, round = self.slots, self._round
        if not slots or slots[-1] < 0:
            raise Refusal(Reason.BAD_LAYOUT, "the update has no layer")
        if list(slots) != sorted(set(slots)) or not all(map(round.has_slot, slots)):
            raise Refusal(Reason.BAD_LAYOUT, "the envelope's slots do not rise, or are not this round's")
        if (layers := sum(slot >= 0 for slot in slots)) > round.terms.most_layers and not self.is_noise:
            raise Refusal(
                Reason.TOO_MANY_LAYERS, f"{layers} layers, and the most is {round.terms.most_layers}"
            )

    def commitments(self, place: int) -> bytes:
        """Of the row at that place."""
        return self._head[self._commitments_at[place] : self._commitments_at[place + 1]]

    def _box_bytes(self, position: int) -> int:
        return self._boxes_at[position + 1] - self._boxes_at[position]

    def sender(
        self, makers: vouchers.MakerKeys, holders: committee.Pins, is_witnessed: bool = False
    ) -> vouchers.Vouched:
        terms = self._round.terms
        if self.is_noise:
            found = _holder_in(self._voucher, self._round, holders, is_witnessed)
        else:
            found = vouchers.verify(self._voucher, makers, terms.cluster, self._round.date_s)
        if not committee.is_signed(self._head, [self._signature], [found.phone_key]):
            raise Refusal(Reason.BAD_TOKEN, "the envelope is not signed by the key that its voucher names")
        if found.maker not in terms.makers:
            raise Refusal(Reason.FORBIDDEN, f"the maker {found.maker} has no part in this round's terms")
        return found

    def require_from(
        self, maker: str, phone: str, envelope: Bytes, makers: vouchers.MakerKeys, holders: committee.Pins
    ) -> None:
        if (found := self.sender(makers, holders))[:2] != (maker, phone):
            raise Refusal(Reason.FORBIDDEN, "the envelope is another phone's")
        self.key_id = found.key_id
        for position in range(self._round.thresholds.holders):
            self.require_own(self.box(envelope, position), position)

    def box(self, envelope: Bytes, position: int) -> memoryview:
        return memoryview(envelope)[self._boxes_at[position] : self._boxes_at[position + 1]]

    def part(self, envelope: Bytes, position: int) -> bytes:
        """What that holder needs of the whole envelope."""
        part = self._head + self._signature + self.box(envelope, position)
        if not self.is_noise:
            return part
        size = witnesses.word_bytes(self._round)
        return part + memoryview(envelope)[self.envelope_bytes + size * position :][:size]

    def split(self, part: bytes, position: int) -> tuple[memoryview, bytes]:
        """A holder's box, and its witnesses' tags."""
        end = len(part)
        if self.is_noise:
            end = self.signed_bytes + self._box_bytes(position)
        return memoryview(part)[self.signed_bytes : end], part[end:]

    def require_own(self, box: Bytes, position: int) -> None:
        """Anyone can seal a box. An operator that could swap nine for its own would read the tenth phone."""
        named = self._head[self._hashes_at + _HASH_BYTES * position :][:_HASH_BYTES]
        if len(box) != self._box_bytes(position) or blake3(box).digest() != named:
            raise Refusal(Reason.BAD_FORMAT, f"box {position} is not the one that the envelope's head names")

    def unseal(self, box: Bytes, position: int, key: X25519PrivateKey) -> bytes | None:
        """The shares or their seed. None if the phone sealed something else, which only a holder can tell."""
        self.require_own(box, position)
        try:
            return _SUITE.decrypt(box, key, self._context + bytes([position]))
        except (InvalidTag, ValueError):
            return None
