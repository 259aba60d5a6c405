"""The body of a masked upload.

It has the envelope, a checksum of each layer's codes, zeros up to a multiple of 64 bytes, and those codes.
More zeros stand in for the scores that it lacks, so that its length does not tell which it has.
Any bytes pass for codes, so without the checksums one damaged body would spoil its bucket.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from layerfold.errors import LayerfoldError
from layerfold.masks import (
    _native,
    arithmetic,
    committee,
    envelope,
    figures,
    lengths,
    noise,
    sharing,
    vouchers,
)
from layerfold.masks.arithmetic import Frame, Ints
from layerfold.masks.terms import LAYER_FIGURES, Round
from layerfold.protocol.names import Bytes
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.weights import Floats

_ALIGNMENT = 64
CHECKSUM_BYTES = 8


class Content(NamedTuple):
    """One slot, before it is masked."""

    figures: list[int]
    frame: Frame | None = None
    plain: Ints | None = None
    seed: bytes | None = None
    """Of its key and its errors. Only for a checker, which must know them."""


def of_delta(
    round: Round, maker: str, index: int, frame: Frame, delta: Floats, layers: int = 0
) -> Content | None:
    """None for zeros, which would count as a bucket's cover and hide nobody.

    With a budget they are sent, as is what is not finite, and the update's `layers` share one length.
    """
    terms, delta = round.terms, np.ascontiguousarray(delta, np.float32)
    if maker not in terms.makers:
        raise LayerfoldError(f"the maker {maker} has no part in this round's terms")
    if delta.shape != (frame.values,):
        raise LayerfoldError(f"layer {index} needs {frame.values} values in a flat array, got {delta.shape}")
    if not np.abs(delta).max() < 2.0**60:
        if not terms.budget:  # No server can tell, so the phone must.
            raise LayerfoldError(f"layer {index} has a value that is NaN, infinite or nearly so")
        delta = np.zeros_like(delta)
    if terms.budget:
        steps = noise.steps_a_layer(round, maker, index, layers or terms.most_layers)
        return Content([0] * LAYER_FIGURES, frame, frame.prepare(delta, steps))
    if not (squares := _native.squares(delta)):
        return None
    length_steps = lengths.usual_steps(terms.bits, terms.most_phones) * math.sqrt(
        arithmetic.padded(frame.values)
    )
    plain = frame.prepare(delta, length_steps, lengths.most_steps(terms.bits, terms.most_phones))
    return Content(figures.of_layer(squares, terms.layers[index].clip), frame, plain)


def of_report(parts: Mapping[int, Sequence[float]]) -> dict[int, Content]:
    """Its slot, unless it has no part."""
    row = [figure for _, score in sorted(parts.items()) for figure in figures.of_score(score)]
    return {-sum(parts): Content(row)} if parts else {}


def encode(round: Round, sender: envelope.Sender, contents: Mapping[int, Content]) -> bytes:
    """Every call draws new keys. So keep the bytes, and send the same ones again after a failure."""
    rows, codes = {}, []
    for slot, content in sorted(contents.items()):
        rows[slot] = sharing.elements(content.figures)
        if content.frame and content.plain is not None:
            codes.append(memoryview(bytearray(round.code_bytes(slot))))
            key = content.frame.mask(codes[-1], content.plain, content.seed)
            rows[slot] = np.concatenate([round.packing.pack(key), rows[slot]])
    sealed = envelope.seal(round, sender, rows)
    return b"".join([start(sealed, map(checksum, codes), lacking_bytes(round, rows)), *codes])


def lacking_bytes(round: Round, slots: Iterable[int]) -> int:
    """How much longer the envelope would be with the fullest report. Under a budget every phone has that."""
    if not (round.terms.pads and round.terms.is_even):
        return 0
    own_bytes = sum(envelope.slot_bytes(round, slot) for slot in slots if slot < 0)
    return max(0, envelope.slot_bytes(round, -round.fullest_report) - own_bytes)


def checksum(codes: Bytes) -> bytes:
    return xxh3_64_intdigest(codes).to_bytes(CHECKSUM_BYTES, "little")


def start(sealed: bytes, checksums: Iterable[bytes], padding_bytes: int = 0) -> bytes:
    """All that comes before the codes."""
    joined = b"".join([sealed, *checksums, bytes(padding_bytes)])
    return joined + bytes(-len(joined) % _ALIGNMENT)


class Upload(NamedTuple):
    """Views of the body."""

    head: envelope.Head
    envelope: memoryview
    codes: dict[int, memoryview]
    checksums: memoryview
    """Format 1 had none."""


def most_bytes(round: Round) -> int:
    sizes = sorted(map(round.code_bytes, range(len(round.terms.layers))), reverse=True)
    layers_bytes = sum(size + CHECKSUM_BYTES for size in sizes[: round.terms.most_layers])
    return envelope.most_bytes(round) + _ALIGNMENT + layers_bytes


def parse(round: Round, body: Bytes) -> Upload:
    """Enough for a body that was checked before, as in a log."""
    view = memoryview(body)
    head, codes = envelope.Head(round, view), {}
    checked = sum(slot >= 0 for slot in head.slots) if round.terms.format > 1 else 0
    end = head.envelope_bytes + CHECKSUM_BYTES * checked
    at = end + -end % _ALIGNMENT
    if len(view) > at + sum(map(round.code_bytes, head.slots)):  # Apps of 0.6.0 do not pad.
        at = end + lacking_bytes(round, head.slots)
        at += -at % _ALIGNMENT
    for slot in head.slots:
        if slot >= 0:
            codes[slot] = view[at : (at := at + round.code_bytes(slot))]
    if len(view) != at:
        raise Refusal(Reason.BAD_LAYOUT, f"the body has {len(view)} bytes, and its slots take {at}")
    return Upload(head, view[: head.envelope_bytes], codes, view[head.envelope_bytes : end])


def check(
    round: Round,
    body: Bytes,
    maker: str,
    phone: str,
    makers: vouchers.MakerKeys,
    holders: committee.Pins,
    checksums: bytes = b"",
) -> Upload:
    """All that a server can tell before a receipt. `maker` and `phone` are the ticket's.

    `checksums` are those of the codes as they arrived, if the caller has worked them out.
    """
    return checked(parse(round, body), maker, phone, makers, holders, checksums)


def checked(
    upload: Upload,
    maker: str,
    phone: str,
    makers: vouchers.MakerKeys,
    holders: committee.Pins,
    checksums: bytes,
) -> Upload:
    """As `check`, for a body that is parsed already."""
    upload.head.require_from(maker, phone, upload.envelope, makers, holders)
    if upload.checksums and upload.checksums != (checksums or b"".join(map(checksum, upload.codes.values()))):
        raise Refusal(Reason.BAD_FORMAT, "a layer's codes do not have their checksum, so the body is damaged")
    return upload
