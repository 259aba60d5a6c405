"""Recomputes a masked round's totals with their noise, which takes the holders' secrets."""

import math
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

SERVERS = "layerfold.cli._noting_node"
"""The program that must run the cluster's servers."""
_FILE_NAME = "draws.jsonl"
_MOST_ERROR = 1.0
"""For each value of each opened sum, in parts of the modulus. Opening rounds to whole ones."""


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


def _masked_draw(
    round: Round, frame: arithmetic.Frame, layer: int, draw: Noted
) -> tuple[arithmetic.Ints, memoryview]:
    """The draw's key and its codes."""
    assert round.terms.budget
    budget = round.terms.budget
    padded = arithmetic.padded(frame.values)

    def drawn(of: bytes) -> Any:
        keys = (blake3(f"noise {layer} {piece}".encode(), key=of).digest() for piece in pieces(frame.values))
        counts = (min(PIECE_VALUES, padded - first) for first in range(0, padded, PIECE_VALUES))
        return np.concatenate(list(map(gaussian.draw, keys, counts)))

    grain = round.terms.makers[draw.maker][layer].grain
    values = drawn(draw.secret) + grain // 2
    if parent := draw.parents.get(layer):
        left = 1024
        for _ in range(parent[1], budget.place):
            left = left * budget.schedule.decay // 1024
        values -= drawn(parent[0]) * left // 1024
    plain = (values // grain % arithmetic.MODULUS).astype(np.int32)
    codes = memoryview(bytearray(round.code_bytes(layer)))
    return frame.mask(codes, plain, blake3(f"mask {layer}".encode(), key=draw.secret).digest()), codes


def problems(
    manifest: Manifest,
    seen: Mapping[int, Floats],
    receipts: Sequence[Receipt],
    pool: MaskedPool,
    folders: Iterable[Path],
) -> Iterator[str]:
    """`seen` has the totals that the step took in. `receipts` have only the layers that were applied."""
    assert manifest.round
    round = pool.round
    draws = _noted(folders, pool.round)
    for layer in round.noised_layers:
        frame = arithmetic.Frame(
            round.digest, layer, manifest.layout.layers[layer], b"", round.terms.bits, True
        )
        total = np.zeros(arithmetic.padded(frame.values))
        squared_grains = 0
        for maker, portions in round.terms.makers.items():
            # Generated phones' updates mostly cancel, so all of a maker's buckets fit the range of one.
            key, codes = pool.total(layer, [one for one in receipts if one.maker == maker])
            own = [one for one in draws if one.maker == maker]
            for draw_key, draw_codes in (_masked_draw(round, frame, layer, one) for one in own):
                key += draw_key
                arithmetic.fold(codes, draw_codes, frame.bits)
            frame.unmask(opened := np.empty(len(total), np.float32), codes, key)
            total += portions[layer].grain * opened.astype(np.float64)
            squared_grains += len(own) * portions[layer].grain ** 2
        unit = noise.DEVIATION * math.sqrt(max(1, len(draws)))
        due = frame.restore((total / unit).astype(np.float32))
        most_error = _MOST_ERROR * math.sqrt(squared_grains * frame.values) / unit
        if manifest.round.layers[layer].total_hash != pool.total_hash(layer, receipts):
            yield f"layer {layer}'s codes are not the sum of what was sent"
        if np.linalg.norm(seen[layer] - due) > most_error:
            yield f"layer {layer}'s total is not the sum of what was sent and the holders' noise"


def note_the_draws() -> None:
    """From now on, a holder in this process writes each draw's secret to its folder."""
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

    patch.object(Holder, "noise", noise_and_note).start()
