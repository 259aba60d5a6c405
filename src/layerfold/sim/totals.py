"""Recomputes a round's totals from what phones sent, in NumPy and without the servers' kernel."""

import threading
from collections.abc import Mapping, Sequence

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from layerfold.masks import arithmetic
from layerfold.masks import body as masked_body
from layerfold.masks.terms import Round
from layerfold.protocol import codes, tensors
from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import Receipt
from layerfold.protocol.names import Bytes
from layerfold.protocol.weights import Floats, join

Total = NDArray[np.int64]
_BLOCK = 1 << 17


def sent_values(layout: Layout, body: Bytes, layer: int) -> Floats:
    file, arrays = tensors.view(body), {}
    for spec in layout.layers[layer].tensors:
        tensor = file.tensors[spec.name]
        array = arrays[spec.name] = tensor.array()
        if tensor.dtype == "U8":
            arrays[spec.name] = codes.decode_int4(array, spec.shape)
        elif tensor.dtype == "I8":
            arrays[spec.name] = array.astype(np.float32) * np.float32(float(file.metadata[f"scale.{layer}"]))
    return join(layout.layers[layer], arrays)


def fold(total: Total, values: Floats, multiplier: float, times: int) -> None:
    """Add `rint(values * multiplier) * times`, in blocks that stay in the processor's cache."""
    for start in range(0, len(values), _BLOCK):
        rounded = values[start : start + _BLOCK] * np.float32(multiplier)
        whole = np.rint(rounded, out=rounded).astype(np.int64)
        whole *= times
        total[start : start + _BLOCK] += whole


def fold_many(total: Total, values: Floats, times: Mapping[float, int]) -> None:
    """`fold` with each multiplier. Values of few bits are few, and each is then worked out only once."""
    bits = values.view(np.uint32)
    if (bits & 0xFFF).any():
        for multiplier, count in times.items():
            fold(total, values, multiplier, count)
        return
    keys, sums = bits >> 12, np.zeros(1 << 20, np.int64)
    found = np.flatnonzero(np.bincount(keys))
    distinct, subtotal = (found << 12).astype(np.uint32).view(np.float32), np.zeros(len(found), np.int64)
    for multiplier, count in times.items():
        fold(subtotal, distinct, multiplier, count)
    sums[found] = subtotal
    total += sums[keys]


def total_hash(total: Total) -> str:
    return blake3(total.astype("<i8", copy=False).view(np.uint8).data).hexdigest()


class RunningTotals:
    """Folds each update as its receipt arrives, so that no body is kept. Threads may share it."""

    def __init__(self, layout: Layout) -> None:
        self._layout, self._lock = layout, threading.Lock()
        self._totals: dict[int, Total] = {}
        self._cells: dict[tuple[int, int], bytearray] = {}
        self._bits = 0

    def add_masked(self, receipt: Receipt, data: Bytes, round: Round) -> None:
        """By layer and cell, since nobody knows yet which will be dropped."""
        codes, self._bits = masked_body.parse(round, data).codes, round.terms.bits
        with self._lock:
            for one in receipt.layers:
                cell = self._cells.setdefault((one.layer, one.cell), bytearray(round.code_bytes(one.layer)))
                arithmetic.fold(cell, codes[one.layer], self._bits)

    def add(self, receipt: Receipt, body: Bytes) -> None:
        with self._lock:
            for counted in receipt.layers:
                values = sent_values(self._layout, body, counted.layer)
                if counted.layer not in self._totals:
                    self._totals[counted.layer] = np.zeros(len(values), np.int64)
                fold(self._totals[counted.layer], values, counted.multiplier, 1 << counted.shift)

    def hashes(self, applied: Sequence[Receipt] = ()) -> dict[int, str]:
        codes: dict[int, bytearray] = {}
        for layer, cell in {(one.layer, one.cell) for each in applied for one in each.layers if one.cell}:
            own = self._cells[layer, cell]
            arithmetic.fold(codes.setdefault(layer, bytearray(len(own))), own, self._bits)
        masked = {layer: blake3(total).hexdigest() for layer, total in codes.items()}
        return masked | {layer: total_hash(total) for layer, total in self._totals.items()}
