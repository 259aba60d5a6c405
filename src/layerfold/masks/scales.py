"""Public gains for each row and column, which give all of a layer's values about one size.

The cut's error is white, and Muon magnifies it wherever the sum is faint. With gains it is faint there too.
A layer's file has, for each tensor, its rows' gains and then its columns', as bfloat16. No file means ones.
"""

from collections.abc import Iterator
from typing import NamedTuple

import ml_dtypes
import numpy as np

from layerfold.errors import LayerfoldError
from layerfold.protocol.layout import Layer
from layerfold.protocol.names import Bytes
from layerfold.protocol.weights import Floats

MOST_GAIN = 2.0**12
LEAST_NEWS = 0.1
"""A round's part in the energies, once there have been ten."""
_LEAST_LINE, _LEAST_TENSOR = 0.01, 1e-6
"""No row, column or tensor is taken to have less of the usual energy, since it may wake up."""


class Gains(NamedTuple):
    values: slice
    rows: Floats
    columns: Floats


def _matrices(layer: Layer) -> Iterator[tuple[slice, slice, slice]]:
    """For each tensor: where its values are, and where its rows and columns are in a file."""
    value = line = 0
    for tensor in filter(lambda tensor: tensor.size, layer.tensors):
        rows = tensor.shape[0] if len(tensor.shape) > 1 else 1
        middle, end = line + rows, line + rows + tensor.size // rows
        yield slice(value, value + tensor.size), slice(line, middle), slice(middle, end)
        value, line = value + tensor.size, end


def line_count(layer: Layer) -> int:
    return max((columns.stop for _, _, columns in _matrices(layer)), default=0)


def decode(layer: Layer, data: Bytes) -> list[Gains]:
    gains = np.ones(line_count(layer), np.float32)
    if data:
        if len(data) != 2 * len(gains):
            raise LayerfoldError(f"the scales of {layer.name} have {len(data)} bytes, not {2 * len(gains)}")
        gains = np.frombuffer(data, ml_dtypes.bfloat16).astype(np.float32)
        if not np.all((gains >= 1 / MOST_GAIN) & (gains <= MOST_GAIN)):
            raise LayerfoldError(f"the scales of {layer.name} are not all from 2^-12 to 2^12")
    return [Gains(values, gains[rows], gains[columns]) for values, rows, columns in _matrices(layer)]


def observe(layer: Layer, energies: Floats | None, total: Floats, rounds: int) -> Floats | None:
    """Each row's and column's mean square over the layer's, with the `rounds`-th opened total added."""
    peak = np.abs(total).max(initial=0)
    if not 0 < peak < np.inf:
        return energies
    squares, seen = np.square(total / peak), np.empty(line_count(layer), np.float32)
    for values, rows, columns in _matrices(layer):
        matrix = squares[values].reshape(rows.stop - rows.start, -1)
        seen[rows], seen[columns] = matrix.mean(axis=1), matrix.mean(axis=0)
    seen /= squares.mean()
    if energies is not None:
        seen += np.float32(1 - max(LEAST_NEWS, 1 / rounds)) * (energies - seen)
    return seen


def encode(layer: Layer, energies: Floats | None) -> bytes:
    """A total that is spread as `energies` say keeps its length under these gains."""
    if energies is None:
        return b""
    squares = energies.astype(np.float64)
    for _, rows, columns in _matrices(layer):
        size = squares[rows].mean() + _LEAST_TENSOR
        # A vector's values are too few to tell from chance, so they share one gain.
        is_vector = 1 in (rows.stop - rows.start, columns.stop - columns.start)
        squares[columns] = 1 if is_vector else squares[columns] / size + _LEAST_LINE
        squares[rows] = size if is_vector else squares[rows] + _LEAST_LINE * size
    return np.clip(squares**-0.5, 1 / MOST_GAIN, MOST_GAIN).astype(ml_dtypes.bfloat16).tobytes()


def _energies(layer: Layer, data: Bytes) -> Floats:
    """Undoes `encode`, to within 1%. So a version need keep only the gains."""
    lines = []
    for _, rows, columns in decode(layer, data):
        if 1 in (len(rows), len(columns)):
            lines.append(np.full(len(rows) + len(columns), rows[0] ** -2 - _LEAST_TENSOR))
        else:
            size = (np.mean(rows**-2) + _LEAST_TENSOR) / (1 + _LEAST_LINE)
            lines += [rows**-2 - _LEAST_LINE * size, (columns**-2 - _LEAST_LINE) * size]
    return np.concatenate(lines).clip(0).astype(np.float32)


def advance(layer: Layer, gains: Bytes, total: Floats, rounds: int) -> bytes:
    """The next round's file, after the `rounds`-th opened total."""
    return encode(layer, observe(layer, _energies(layer, gains) if gains else None, total, rounds))
