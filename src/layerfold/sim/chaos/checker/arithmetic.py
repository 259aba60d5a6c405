"""The protocol's arithmetic, written out again from `tensors.md`, slowly and plainly."""

import json
import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
import safetensors
from blake3 import blake3
from numpy.typing import NDArray

from layerfold.protocol.layout import Layer, Layout, TensorSpec

Floats = NDArray[np.float32]
_LANES = 32


class Body(NamedTuple):
    examples: int
    layers: dict[int, list[Floats]]
    packed: set[int]

    @property
    def finite(self) -> bool:
        return all(np.isfinite(tensor).all() for tensors in self.layers.values() for tensor in tensors)


def _widen(dtype: str, raw: bytes, scale: float) -> Floats:
    if dtype == "BF16":
        return (np.frombuffer(raw, "<u2").astype(np.uint32) << 16).view(np.float32)
    if dtype == "U8":
        return _from_4_bits(raw)
    if dtype == "I8":
        return np.frombuffer(raw, np.int8).astype(np.float32) * np.float32(scale)
    return np.frombuffer(raw, np.float32)


def _bfloat16_at(group: bytes, at: int) -> np.float32:
    return np.float32(_widen("BF16", group[at : at + 2], 0)[0])


def _from_4_bits(raw: bytes) -> Floats:
    values = []
    for at in range(0, len(raw), 18):
        codes = [byte % 16 for byte in raw[at + 2 : at + 18]] + [byte // 16 for byte in raw[at + 2 : at + 18]]
        values.append((np.array(codes, np.float32) - 8) * _bfloat16_at(raw, at))
    return np.array(values, np.float32).reshape(-1)


def _from_6_bits(raw: bytes) -> Floats:
    values = []
    for at in range(0, len(raw), 52):
        b = raw[at + 4 : at + 52]
        codes = [byte % 64 for byte in b]
        codes += [b[j] // 64 + b[16 + j] // 64 * 4 + b[32 + j] // 64 * 16 for j in range(16)]
        values.append(_bfloat16_at(raw, at + 2) + np.array(codes, np.float32) * _bfloat16_at(raw, at))
    return np.array(values, np.float32).reshape(-1)


def _tensors(data: bytes) -> dict[str, tuple[str, bytes]]:
    found = safetensors.deserialize(data)  # type: ignore[no-untyped-call]
    return {name: (tensor["dtype"], tensor["data"]) for name, tensor in found}


def _read_delta(spec: TensorSpec, dtype: str, raw: bytes, scale: float) -> Floats:
    groups_bytes = 18 * math.ceil(spec.size / 32)
    if dtype != "U8" or len(raw) == groups_bytes:
        return _widen(dtype, raw, scale)[: spec.size]
    factors = np.resize(_widen("BF16", raw[groups_bytes:], 0), spec.size)
    return _from_4_bits(raw[:groups_bytes])[: spec.size] * factors


def read_body(layout: Layout, data: bytes) -> Body:
    metadata = json.loads(data[8 : 8 + int.from_bytes(data[:8], "little")])["__metadata__"]
    tensors = _tensors(data)
    layers = {
        index: [
            _read_delta(spec, *tensors[spec.name], float(metadata.get(f"scale.{index}", 0)))
            for spec in layer.tensors
        ]
        for index, layer in enumerate(layout.layers)
        if layer.tensors[0].name in tensors
    }
    packed = {i for i in layers if any(tensors[spec.name][0] == "U8" for spec in layout.layers[i].tensors)}
    return Body(int(metadata["examples"]), layers, packed)


def read_weights(layer: Layer, data: bytes) -> Floats:
    tensors, values = _tensors(data), []
    for spec in layer.tensors:
        dtype, raw = tensors[spec.name]
        values.append(_from_6_bits(raw)[: spec.size] if dtype == "U8" else _widen(dtype, raw, 0))
    return np.concatenate(values)


def is_6_bit_copy(layer: Layer, data: bytes, weights: Floats) -> bool:
    """Packed tensors are within the protocol's bound, a head's or fragile ones rounded, the rest exact."""
    tensors, errors, bounds = _tensors(data), np.abs(read_weights(layer, data) - weights), []
    for spec in layer.tensors:
        values, weights = weights[: spec.size], weights[spec.size :]
        if (layer.kind == "head" or spec.name in layer.fragile) and tensors[spec.name][0] != "F32":
            if tensors[spec.name][0] != "BF16":
                return False
            bounds += np.abs(to_bfloat16(values) - values).tolist()
            continue
        for group in (values[at : at + 64] for at in range(0, spec.size, 64)):
            bound = max(np.ptp(group) / 63, np.abs(group).max() / 128) * 1.02 + 2.0**-133
            bounds += [bound if tensors[spec.name][0] == "U8" else 0.0] * len(group)
    return bool((errors <= bounds).all())


def to_bfloat16(values: Floats) -> Floats:
    bits = values.view(np.uint32)
    return ((bits + 0x7FFF + (bits >> 16 & 1)) >> 16 << 16).astype(np.uint32).view(np.float32)


def norm(tensors: Iterable[Floats]) -> float:
    total = 0.0
    for tensor in tensors:
        squares = np.zeros((tensor.size // _LANES + 1, _LANES))
        squares.flat[: tensor.size] = tensor.astype(np.float64) ** 2
        # A running sum adds strictly in order. `sum` would add in pairs.
        total += float(squares.cumsum(axis=0)[-1].cumsum()[-1])
    return math.sqrt(total)


def unit_exponent(clip: float) -> int:
    return math.frexp(clip)[1] - 40


def multiplier_and_shift(
    norm: float, values: Floats, weight: int, clip: float, grid_exponent: int | None
) -> tuple[float, int]:
    """A layer with no packed tensor has no grid."""
    if norm == 0:
        return 0.0, 0
    factor = weight * min(1.0, clip / norm)
    exponent = max(unit_exponent(clip), math.frexp(factor * norm / math.sqrt(values.size))[1] - 15)
    sample = sorted(filter(None, (abs(float(values[k * 2654435761 % values.size])) for k in range(127))))
    if sample and grid_exponent is not None:
        exponent = max(exponent, min(grid_exponent, math.frexp(factor * sample[len(sample) // 2])[1] - 2))
    return float(np.float32(math.ldexp(factor, -exponent))), exponent - unit_exponent(clip)


class Total:
    """One layer's total, in Python's unbounded integers."""

    def __init__(self, size: int, phones: int = 0) -> None:
        self._values = np.zeros(size, dtype=object)
        self.phones = phones
        self.weight = 0

    def add(self, values: Floats, weight: int, multiplier: float, shift: int) -> None:
        self._values += np.rint(values * np.float32(multiplier)).astype(np.int64).astype(object) << shift
        self.phones += 1
        self.weight += weight

    def shift_by(self, noise: list[int]) -> None:
        self._values += np.array(noise, dtype=object)

    def whole(self) -> NDArray[np.float64]:
        return self._values.astype(np.float64)

    def hash(self) -> str | None:
        wrapped = (self._values % 2**64).astype("<u8")
        return blake3(wrapped.tobytes()).hexdigest() if self.phones else None

    def mean(self, clip: float) -> Floats:
        return (self._values.astype(np.float64) * (2.0 ** unit_exponent(clip) / self.weight)).astype(
            np.float32
        )
