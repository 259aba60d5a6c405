"""The gains for each row and column that phones applied under terms of format 1.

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
    if len(data) != (size_bytes := 2 * line_count(layer)):
        raise LayerfoldError(f"the scales of {layer.name} have {len(data)} bytes, not {size_bytes}")
    gains = np.frombuffer(data, ml_dtypes.bfloat16).astype(np.float32)
    if not np.all((gains >= 1 / MOST_GAIN) & (gains <= MOST_GAIN)):
        raise LayerfoldError(f"the scales of {layer.name} are not all from 2^-12 to 2^12")
    return [Gains(values, gains[rows], gains[columns]) for values, rows, columns in _matrices(layer)]
