"""Recomputes a masked round's totals with their noise, which takes the holders' secrets.

Run as a program, this is any server. A holder then also notes each of its draws in its folder.
"""

import math
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any
from unittest.mock import patch

import msgspec
import numpy as np
from blake3 import blake3
from msgspec import Struct

from layerfold.holder.core import Holder
from layerfold.holder.noise import PIECE_VALUES, pieces
from layerfold.masks import arithmetic, noise
from layerfold.masks.terms import Round
from layerfold.privacy import gaussian
from layerfold.protocol.messages import Manifest, Receipt
from layerfold.protocol.weights import Floats
from layerfold.sim.phones.masked_payloads import MaskedPool

_FILE_NAME = "draws.jsonl"
_MOST_ERROR = 0.05
"""Of the shortest that one phone's part of a layer can be. All else is exact but for float32."""


class Noted(Struct, frozen=True):
    terms: str
    maker: str
    secret: bytes
    parents: dict[int, tuple[bytes, int]]
    """By layer: the secret and the place of the draw that it takes back."""


def _noted(folders: Iterable[Path], round: Round) -> list[Noted]:
    """A holder that is asked twice notes its draw twice."""
    files = [path for folder in folders if (path := folder / _FILE_NAME).exists()]
    lines = {line for path in files for line in path.read_bytes().split()}
    draws = (msgspec.json.decode(line, type=Noted) for line in sorted(lines))
    return [one for one in draws if one.terms == round.digest.hex()]


def _opened_draw(
    round: Round,
    frame: arithmetic.Frame,
    layer: int,
    grain: int,
    secret: bytes,
    parent: tuple[bytes, int] | None,
) -> Floats:
    """What its codes open to under its own key."""
    assert round.terms.budget
    budget, padded = round.terms.budget, arithmetic.padded(frame.values)

    def drawn(of: bytes) -> Any:
        keys = (blake3(f"noise {layer} {piece}".encode(), key=of).digest() for piece in pieces(frame.values))
        counts = (min(PIECE_VALUES, padded - first) for first in range(0, padded, PIECE_VALUES))
        return np.concatenate(list(map(gaussian.draw, keys, counts)))

    values = drawn(secret) + grain // 2
    if parent:
        left = 1024
        for _ in range(parent[1], budget.place):
            left = left * budget.schedule.decay // 1024
        values -= drawn(parent[0]) * left // 1024
    plain = (values // grain % arithmetic.MODULUS).astype(np.int32)
    codes = memoryview(bytearray(round.code_bytes(layer)))
    key = frame.mask(codes, plain, blake3(f"mask {layer}".encode(), key=secret).digest())
    frame.unmask(opened := np.empty(padded, np.float32), codes, key)
    return opened


def problems(
    manifest: Manifest,
    seen: Mapping[int, Floats],
    receipts: Sequence[Receipt],
    pool: MaskedPool,
    folders: Iterable[Path],
) -> Iterator[str]:
    """`seen` has the totals that the step took in, by layer. Every bucket must have been opened."""
    assert manifest.round
    round, draws = pool.round, _noted(folders, pool.round)
    for layer in round.noised_layers:
        frame = arithmetic.Frame(
            round.digest, layer, manifest.layout.layers[layer], b"", round.terms.bits, True
        )
        grains = {maker: own[layer].grain for maker, own in round.terms.makers.items()}
        sent = Counter[tuple[int, int]]()
        for receipt in (one for one in receipts if any(each.layer == layer for each in one.layers)):
            sent[pool.choice(receipt.phone, layer)] += grains[receipt.maker]
        total, shortest = np.zeros(arithmetic.padded(frame.values)), math.inf
        for choice, times in sent.items():
            alone = pool.opened(frame, layer, choice).astype(np.float64)
            total += times * alone
            shortest = min(shortest, min(grains.values()) * float(np.linalg.norm(alone)))
        for draw in draws:
            alone = _opened_draw(
                round, frame, layer, grains[draw.maker], draw.secret, draw.parents.get(layer)
            )
            total += grains[draw.maker] * alone.astype(np.float64)
        unit = noise.DEVIATION * math.sqrt(max(1, len(draws)))
        due = frame.restore((total / unit).astype(np.float32))
        if manifest.round.layers[layer].total_hash != pool.total_hash(layer, receipts):
            yield f"layer {layer}'s codes are not the sum of what was sent"
        elif layer not in seen or np.linalg.norm(seen[layer] - due) > _MOST_ERROR * shortest / unit:
            yield f"layer {layer}'s total is not the sum of what was sent and the holders' noise"


def _serve() -> None:
    from layerfold.cli import main

    give_noise = Holder.noise

    async def noise_and_note(holder: Holder, request: Any) -> bytes:
        envelope = await give_noise(holder, request)
        draw = next(one for one in list(holder._draws._draws.values()) if one.envelope is envelope)
        parents = {layer: (one.secret, one.place) for layer, one in draw.parents.items()}
        with Path(holder.trust.settings.data_dir, _FILE_NAME).open("ab") as file:
            file.write(
                msgspec.json.encode(Noted(draw.digest.hex(), draw.maker, draw.source.secret, parents)) + b"\n"
            )
        return envelope

    with patch.object(Holder, "noise", noise_and_note):
        main()


if __name__ == "__main__":
    _serve()
