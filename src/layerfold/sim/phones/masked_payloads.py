"""Generated updates for masked rounds. Each has a real envelope of its own, and codes from a small pool.

Masking is linear, so a layer's negative opens under the key's negative. With both signs drawn at random, a
bucket's sum grows about as that of distinct phones does. Servers do all their usual work on them.
"""

import functools
import mmap
import shutil
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from blake3 import blake3

from layerfold.client.body import Piece
from layerfold.masks import arithmetic, body, envelope, figures, lengths, noise, sharing
from layerfold.masks.terms import SCORES, Round
from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import Receipt
from layerfold.support import files

_VARIANTS = 4
_KEY_BYTES = 4 * arithmetic.DEGREE
_FIGURES = sharing.elements(figures.of_layer(1 / 16, 0.75))


class _Frame(arithmetic.Frame):
    def _draw_key(self, stream: arithmetic.Stream) -> arithmetic.Ints:
        """A sum of so few different keys would now and then be too long to pass for real phones'."""
        return np.sign(super()._draw_key(stream))


class MaskedPool:
    """Of one round, since a mask depends on the terms. Any process makes the same files."""

    def __init__(self, directory: Path, layout: Layout, round: Round) -> None:
        self._directory, self._layout, self.round = directory / round.digest.hex(), layout, round
        self._mapped = functools.cache(self._map)
        self._signed = functools.cache(self._sign)

    def delete(self) -> None:
        shutil.rmtree(self._directory, ignore_errors=True)

    def _map(self, layer: int, variant: int) -> memoryview:
        if not (path := self._directory / f"{layer}-{variant}").exists():
            self._directory.mkdir(exist_ok=True)
            files.write(path, self._make(layer, variant), synced=False)
        with path.open("rb") as file:
            return memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))

    def _make(self, layer: int, variant: int) -> bytes:
        """The key, the codes, and their negative."""
        round, bits = self.round, self.round.terms.bits
        frame = _Frame(round.digest, layer, self._layout.layers[layer], b"", bits)
        rng = np.random.default_rng([layer, variant])
        plain = rng.standard_normal(arithmetic.padded(frame.values), np.float32)
        if round.terms.budget:
            coarsest = max(round.terms.makers, key=lambda maker: round.terms.makers[maker][layer].grain)
            steps = noise.steps_a_layer(round, coarsest, layer, round.terms.most_layers)
            plain *= steps * frame.step / np.linalg.norm(plain)
        else:
            plain = np.clip(plain / np.sqrt(np.square(plain).mean()), -arithmetic.ROOM, arithmetic.ROOM)
            plain *= lengths.usual_steps(bits, round.terms.most_phones) * frame.step
        codes, negative = bytearray(round.code_bytes(layer)), bytearray(round.code_bytes(layer))
        key = frame.mask(memoryview(codes), plain.astype(np.int32), rng.bytes(32))
        for _ in range(bits):  # times 2^bits - 1
            arithmetic.fold(negative, bytes(negative), bits)
            arithmetic.fold(negative, codes, bits)
        return key.tobytes() + codes + negative

    def _sign(self, layer: int, variant: int, is_negative: int) -> tuple[arithmetic.Ints, memoryview, bytes]:
        """The key, the codes and their checksum."""
        data, size_bytes = self._mapped(layer, variant), self.round.code_bytes(layer)
        key, codes = (
            np.frombuffer(data[:_KEY_BYTES], np.int32),
            data[_KEY_BYTES + is_negative * size_bytes :][:size_bytes],
        )
        return -key if is_negative else key, codes, body.checksum(codes)

    def _choice(self, phone: str, layer: int) -> tuple[int, int]:
        """The variant that the phone sends, and whether it sends its negative."""
        return divmod(blake3(f"{phone}/{layer}".encode()).digest()[0] % (2 * _VARIANTS), 2)

    def pieces(self, phone: str, sender: envelope.Sender, layers: Sequence[int]) -> list[Piece]:
        sent = {layer: self._signed(layer, *self._choice(phone, layer)) for layer in sorted(layers)}
        rows = {
            layer: np.append(self.round.packing.pack(key), _FIGURES) for layer, (key, _, _) in sent.items()
        }
        if SCORES in self.round.noised_slots:
            rows[SCORES] = np.zeros(self.round.row_words(SCORES), np.uint64)
        sealed = envelope.seal(self.round, sender, rows)
        checksums = (one for _, _, one in sent.values())
        first = memoryview(body.start(sealed, checksums, body.lacking_bytes(self.round, rows)))
        return [Piece(first), *(Piece(codes) for _, codes, _ in sent.values())]

    def total(self, layer: int, receipts: Sequence[Receipt]) -> tuple[arithmetic.Ints, bytearray]:
        """The sums of those phones' keys and codes. Phones that sent the same are added by doubling."""
        phones = (one.phone for one in receipts if any(each.layer == layer for each in one.layers))
        keys = np.zeros(arithmetic.DEGREE, np.int32)
        total = bytearray(self.round.code_bytes(layer))
        for choice, times in Counter(self._choice(phone, layer) for phone in phones).items():
            key, codes, _ = self._signed(layer, *choice)
            keys += times * key
            power = bytearray(codes)
            for place in range(times.bit_length()):
                if times >> place & 1:
                    arithmetic.fold(total, power, self.round.terms.bits)
                arithmetic.fold(power, bytes(power), self.round.terms.bits)
        return keys, total

    def total_hash(self, layer: int, receipts: Sequence[Receipt]) -> str:
        return blake3(self.total(layer, receipts)[1]).hexdigest()
