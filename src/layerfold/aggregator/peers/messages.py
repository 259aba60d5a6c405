"""What one aggregator asks of another, and the answer. Both travel sealed."""

from collections.abc import Callable

import msgspec
from msgspec import Struct

from layerfold.errors import Unavailable
from layerfold.learning.sums import Dtype, SumPart, squeezed, unsqueezed
from layerfold.protocol import names
from layerfold.protocol.names import Bytes
from layerfold.protocol.records import Count
from layerfold.support.pages import recycled_buffer
from layerfold.support.spill import beyond_the_pool
from layerfold.trust.seal import Seal, SealKey, sealed_bytes


class Greeting(Struct, frozen=True, tag=True):
    """Shows that the sender can reach the receiver."""

    awake_s: float = 0.0
    """For so long the sender will not doze, and nor should the receiver."""


class Live(Struct, frozen=True, tag=True):
    """The receiver's own share, from its memory."""

    round: int
    layer: int


class Group(Struct, frozen=True, tag=True):
    """These incarnations' shares, added up."""

    round: int
    layer: int
    owners: tuple[str, ...]


class Logs(Struct, frozen=True, tag=True):
    """What the logs of these commits add to the owner's stored share."""

    round: int
    layer: int
    owner: str
    sequences: tuple[int, ...]


Question = Live | Group | Logs
Seals = Callable[[int], Seal]
"""For each frame of an answer."""


class Request(Struct, frozen=True):
    sender: str
    receiver: str
    asks: Greeting | Question


class Tagged(Struct, frozen=True):
    """A sum, and what was folded into it. The taker judges whether that is what the ledger counted."""

    count: Count
    parts: list[SumPart]
    may_squeeze: bool = False


class _Head(Struct, frozen=True):
    count: Count
    parts: list[tuple[Dtype, int, int]]
    """Each one's type and shift, and its own length if it is squeezed."""
    refusal: str = ""


def seal_of_requests(key: SealKey) -> Seal:
    return Seal(key.derive("requests between aggregators"))


def seals_of_answer(request: Bytes, key: SealKey) -> Seals:
    """A sealed request is unique, so no frame can pass for another, or for part of another answer."""
    asked = names.digest(request)
    return lambda frame: Seal(key.derive(f"answer {asked} {frame}"))


def room_for(dtype: str) -> Callable[[int], memoryview]:
    """Only masked sums may lie on a disk unsealed."""
    return beyond_the_pool if dtype == "cells" else recycled_buffer


def _closed(seal: Seal, plain: Bytes) -> memoryview:
    sealed = beyond_the_pool(sealed_bytes(len(plain)))
    seal.close(plain, sealed)
    return sealed


def encode_request(request: Request, seal: Seal) -> Bytes:
    return _closed(seal, msgspec.json.encode(request))


def decode_request(data: Bytes, seal: Seal) -> Request:
    return msgspec.json.decode(seal.open(data), type=Request)


def encode_answer(answer: Tagged, seals: Seals) -> list[Bytes]:
    forms, frames = [], list[Bytes]()
    for data, dtype, shift in answer.parts:
        plain_bytes = len(data) if answer.may_squeeze and dtype == "<i4" else 0
        forms.append((dtype, shift, plain_bytes))
        frames.append(_closed(seals(len(forms)), squeezed(data) if plain_bytes else data))
    return [_closed(seals(0), msgspec.json.encode(_Head(answer.count, forms))), *frames]


def encode_refusal(why: str, seals: Seals) -> list[Bytes]:
    return [_closed(seals(0), msgspec.json.encode(_Head(Count(), [], why)))]


def decode_answer(frames: list[Bytes], seals: Seals) -> Tagged:
    if not frames:
        raise Unavailable("it is not serving, or has another seal key")
    head = msgspec.json.decode(seals(0).open(frames[0]), type=_Head)
    if head.refusal:
        raise Unavailable(head.refusal)
    parts: list[SumPart] = []
    for frame, (dtype, shift, plain_bytes) in zip(frames[1:], head.parts, strict=True):
        data = seals(1 + len(parts)).open(frame, room_for(dtype))
        parts.append(SumPart(unsqueezed(data, plain_bytes) if plain_bytes else data, dtype, shift))
    return Tagged(head.count, parts)
