"""The body of a masked upload: the envelope, zeros up to a multiple of 64 bytes, and each layer's codes."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from layerfold.errors import LayerfoldError
from layerfold.masks import committee, envelope, figures, noise, sharing, vouchers
from layerfold.masks.arithmetic import Frame, Ints
from layerfold.masks.terms import LAYER_FIGURES, Round
from layerfold.protocol.names import Bytes
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.weights import Floats

_ALIGNMENT = 64


class Content(NamedTuple):
    """One slot, before it is masked."""

    figures: list[int]
    frame: Frame | None = None
    plain: Ints | None = None
    seed: bytes | None = None
    """Of its key and its errors. Only for a checker, which must know them."""


def of_delta(
    round: Round,
    maker: str,
    sender: envelope.Sender,
    index: int,
    frame: Frame,
    delta: Floats,
    layers: int = 0,
) -> Content:
    """With a budget, the update's `layers` share one length, and what is not finite counts as zeros."""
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
        return Content([0] * LAYER_FIGURES, frame, frame.prepare(delta, 0, steps).plain)
    portion = terms.makers[maker][index]
    weight = round.weight(maker, index, sender.device_class, sender.examples)
    prepared = frame.prepare(delta, 0 if portion.fills else terms.layers[index].clip, weight / portion.step)
    return Content(figures.of_layer(prepared), frame, prepared.plain)


def of_score(score: Sequence[float] | None) -> Content:
    return Content(figures.of_score(score))


def encode(round: Round, sender: envelope.Sender, contents: Mapping[int, Content]) -> bytes:
    """Every call draws new keys. So keep the bytes, and send the same ones again after a failure."""
    rows, codes = {}, []
    for slot, content in sorted(contents.items()):
        rows[slot] = sharing.elements(content.figures)
        if content.frame and content.plain is not None:
            codes.append(memoryview(bytearray(round.code_bytes(slot))))
            key = content.frame.mask(codes[-1], content.plain, content.seed)
            rows[slot] = np.concatenate([round.packing.pack(key), rows[slot]])
    return b"".join([padded(envelope.seal(round, sender, rows)), *codes])


def padded(sealed: bytes) -> bytes:
    return sealed + bytes(-len(sealed) % _ALIGNMENT)


class Upload(NamedTuple):
    """Views of the body."""

    head: envelope.Head
    envelope: memoryview
    codes: dict[int, memoryview]


def most_bytes(round: Round) -> int:
    sizes = sorted(map(round.code_bytes, range(len(round.terms.layers))), reverse=True)
    return envelope.most_bytes(round) + _ALIGNMENT + sum(sizes[: round.terms.most_layers])


def parse(round: Round, body: Bytes) -> Upload:
    """Enough for a body that was checked before, as in a log."""
    view = memoryview(body)
    head, codes = envelope.Head(round, view), {}
    at = head.envelope_bytes + -head.envelope_bytes % _ALIGNMENT
    for slot in head.slots:
        if slot >= 0:
            codes[slot] = view[at : (at := at + round.code_bytes(slot))]
    if len(view) != at:
        raise Refusal(Reason.BAD_LAYOUT, f"the body has {len(view)} bytes, and its slots take {at}")
    return Upload(head, view[: head.envelope_bytes], codes)


def check(
    round: Round, body: Bytes, maker: str, phone: str, makers: vouchers.MakerKeys, holders: committee.Pins
) -> Upload:
    """All that a server can tell before a receipt. `maker` and `phone` are the ticket's."""
    upload = parse(round, body)
    upload.head.require_from(maker, phone, upload.envelope, makers, holders)
    return upload
