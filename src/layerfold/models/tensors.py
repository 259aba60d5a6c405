"""Tensors of every type that checkpoints use, in safetensors files, without PyTorch."""

from collections.abc import Mapping
from typing import Any

import ml_dtypes
import numpy as np
import safetensors
import safetensors.numpy
from numpy.typing import NDArray

from layerfold.protocol.names import Bytes

Tensor = NDArray[Any]

DTYPES: dict[str, np.dtype[Any]] = {
    name: np.dtype(kind)
    for name, kind in {
        "F64": "<f8",
        "F32": "<f4",
        "F16": "<f2",
        "BF16": ml_dtypes.bfloat16,
        "I64": "<i8",
        "I32": "<i4",
        "I16": "<i2",
        "I8": "i1",
        "U64": "<u8",
        "U32": "<u4",
        "U16": "<u2",
        "U8": "u1",
        "BOOL": "?",
    }.items()
}
TRAINABLE = ("F32", "F16", "BF16")
"""The types that widen to float32 exactly."""
FLOATS = (*TRAINABLE, "F64")


def encode(tensors: Mapping[str, Tensor]) -> bytes:
    # safetensors copies from the first element's address, whatever the strides are.
    return safetensors.numpy.save({name: np.require(t, requirements="C") for name, t in tensors.items()})


def decode(data: Bytes) -> dict[str, Tensor]:
    return {
        name: np.frombuffer(view["data"], DTYPES[view["dtype"]]).reshape(view["shape"])
        for name, view in safetensors.deserialize(bytes(data))  # type: ignore[no-untyped-call]
    }
