"""One layer's way from a delta to codes, and from a sum of codes back. `masks.h` has the details."""

import functools
import math
import os

import numpy as np
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from layerfold.masks import _native, scales
from layerfold.protocol.layout import Layer
from layerfold.protocol.names import Bytes
from layerfold.protocol.weights import Floats

MODULUS, DEGREE = 8_380_417, 1024
KEY_DEVIATION, ERROR_DEVIATION = 4.5, 4.5 * math.sqrt(2)
LEAST_BITS, MOST_BITS = 8, 16
TILE, MIXED = 16_384, 4096
DRAW_BYTES = 8
ROOM = 5.0
"""A step is chosen so that the codes' range holds this many deviations each way."""

Ints = NDArray[np.int32]
_ZEROS = bytes(DRAW_BYTES * TILE)


def padded(values: int) -> int:
    return -(-values // MIXED) * MIXED


def code_bytes(values: int, bits: int) -> int:
    """Of one phone's layer, and of any sum of them."""
    return padded(values) // 8 * bits


def fold(total: Bytes, codes: Bytes, bits: int) -> None:
    """`total` begins as zeros. Sums of codes are folded in the same way, in any order. It frees the GIL."""
    _native.fold(total, codes, bits)


def cut_variance(phones: int, bits: int) -> float:
    """What masking adds to each value of a sum, in squared steps."""
    return phones * (1 / 12 + (ERROR_DEVIATION * (1 << bits) / MODULUS) ** 2)


class Stream:
    """AES-256-CTR from a counter of zero, less an even number of draws that are `skipped`."""

    def __init__(self, key: bytes, skipped: int = 0) -> None:
        counter = (skipped * DRAW_BYTES // 16).to_bytes(16)
        self._cipher = Cipher(algorithms.AES256(key), modes.CTR(counter)).encryptor()

    def draws(self, count: int) -> bytes:
        """For at most a tile."""
        return self._cipher.update(memoryview(_ZEROS)[: DRAW_BYTES * count])


def _derived(terms_digest: bytes, index: int, purpose: str) -> blake3:
    """From a hash of the terms, so that nobody picks `a`."""
    return blake3(
        terms_digest + index.to_bytes(4, "little"), derive_key_context=f"layerfold masks 1 {purpose}"
    )


def _public(terms_digest: bytes, index: int, first: int, values: int) -> Ints:
    stream = Stream(_derived(terms_digest, index, "public").digest(), first)
    public = np.empty((-(-values // TILE), TILE), np.int32)
    for tile in public:
        _native.draw_public(tile, stream.draws(TILE))
    return public.reshape(-1)


def draw_key(stream: Stream) -> Ints:
    _native.draw_key(key := np.empty(DEGREE, np.int32), stream.draws(DEGREE))
    return key


def _mask(codes: memoryview, plain: Ints, public: Ints, key: Ints, errors: Stream, bits: int) -> None:
    for at in range(0, len(plain), TILE):
        part, into = plain[at : at + TILE], codes[at // 8 * bits : (at + TILE) // 8 * bits]
        _native.mask(into, part, public[at : at + TILE], key, errors.draws(len(part)), bits)


def mask_part(terms_digest: bytes, index: int, bits: int, seed: bytes, first: int, plain: Ints) -> bytes:
    """What `Frame.mask` gives for the values from `first`, which begins a tile. Never for two `plain`s."""
    codes = memoryview(bytearray(len(plain) // 8 * bits))
    public = _public(terms_digest, index, first, len(plain))
    _mask(codes, plain, public, draw_key(Stream(seed)), Stream(seed, DEGREE + first), bits)
    return bytes(codes)


class Frame:
    """What is public of one layer under one set of terms. Keep it: it takes 4 bytes a value, and 1 ns."""

    def __init__(
        self, terms_digest: bytes, index: int, layer: Layer, gains: Bytes, bits: int, is_steady: bool = False
    ) -> None:
        """A steady one rotates alike under all terms, so that one round can take back another's noise."""
        self.values, self.bits = layer.size, bits
        self.step = MODULUS / 2.0**bits
        """In parts of the modulus."""
        self._gains = scales.decode(layer, gains) if gains else []
        self._place = terms_digest, index
        self._signs = _derived(bytes(32) if is_steady else terms_digest, index, "signs").digest(
            padded(layer.size) // 4
        )

    @functools.cached_property
    def _public(self) -> Ints:
        return _public(*self._place, 0, self.values)

    def prepare(self, delta: Floats, length_steps: float, most_steps: float = math.inf) -> Ints:
        """The delta at that length, rotated, in parts of the modulus. Zeros stay zeros."""
        scaled, plain = np.zeros(padded(self.values), np.float32), np.empty(padded(self.values), np.int32)
        scaled[: self.values] = delta
        _native.scale(scaled, _native.shrink(_native.squares(delta), 0))
        _native.rotate(scaled, self._signs, False)
        _native.rounded(plain, scaled, length_steps * self.step, min(most_steps * self.step, 2.0**30))
        return plain

    def mask(self, codes: memoryview, plain: Ints, seed: bytes | None = None) -> Ints:
        """Fills `codes`, and returns the fresh key. Give a `seed` only to check a fixed vector."""
        key = self._draw_key(stream := Stream(seed or os.urandom(32)))
        _mask(codes, plain, self._public, key, stream, self.bits)
        return key

    def _draw_key(self, stream: Stream) -> Ints:
        return draw_key(stream)

    def unmask(self, plain: Floats, total: Bytes, key: Ints) -> float:
        """Fills `plain`, which may cover only the first values. Returns their mean square, in steps."""
        public = self._public[: -(-len(plain) // TILE) * TILE]
        codes = memoryview(total)[: len(plain) // 8 * self.bits]
        squares = _native.unmask(plain, codes, public, key, self.bits)
        return squares / len(plain) / self.step**2

    def restore(self, plain: Floats) -> Floats:
        """Undoes the rotation and the scales, in place."""
        _native.rotate(plain, self._signs, True)
        self._unscale(plain)
        return plain[: self.values]

    def facing(self, direction: Floats) -> Floats:
        """A vector whose product with rotated values is that of `direction` with them, once restored."""
        plain = np.zeros(padded(self.values), np.float32)
        plain[: self.values] = direction
        self._unscale(plain)
        _native.rotate(plain, self._signs, False)
        return plain

    def _unscale(self, plain: Floats) -> None:
        for span, rows, columns in self._gains:
            matrix = plain[span].reshape(len(rows), len(columns))
            matrix /= rows[:, None]
            matrix /= columns
