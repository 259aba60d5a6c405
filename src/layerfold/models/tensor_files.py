"""Tensors of every type that checkpoints use, in safetensors files, without PyTorch."""

import re
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import ml_dtypes
import numpy as np
from msgspec import Meta, json
from numpy.typing import NDArray

from layerfold.errors import LayerfoldError
from layerfold.protocol.layout import TensorSpec
from layerfold.protocol.names import Bytes
from layerfold.protocol.tensors import Limits, pieces, view
from layerfold.support import files

Tensor = NDArray[Any]

DTYPES: dict[str, np.dtype[Any]] = {
    name: np.dtype(kind)
    for name, kind in {
        "F64": "<f8",
        "F32": "<f4",
        "F16": "<f2",
        "BF16": ml_dtypes.bfloat16,
        "F8_E4M3": ml_dtypes.float8_e4m3fn,
        "F8_E4M3FNUZ": ml_dtypes.float8_e4m3fnuz,
        "F8_E5M2": ml_dtypes.float8_e5m2,
        "F8_E5M2FNUZ": ml_dtypes.float8_e5m2fnuz,
        "F8_E8M0": ml_dtypes.float8_e8m0fnu,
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
_NAMES = {dtype: name for name, dtype in DTYPES.items()}
TRAINABLE = ("F32", "F16", "BF16")
"""The types that widen to float32 exactly."""
FLOATS = (*TRAINABLE, "F64")
_LIMITS = Limits(DTYPES, header_bytes=100_000_000, tensors=1_000_000)


RHO_NOTE, PARTS_NOTE = "layerfold_privacy_rho", "layerfold_privacy_parts"
VERSION_NOTE, UNPROTECTED_NOTE = "layerfold_version", "layerfold_unprotected"
WEIGHTS_NOTE = "layerfold_weights"
_MOST_IDENTITIES = 8


class Stored(NamedTuple):
    tensors: dict[str, Tensor]
    aliases: dict[str, str]
    """Tied tensors that `safetensors.torch.save_model` left out, and noted in the metadata."""
    spent_rho: float = 0.0
    """The privacy that an exported model had spent."""
    is_unprotected: bool = False
    """It was exported after rounds that had no budget, or by a release that did not say."""
    spent_parts: Mapping[str, float] = {}
    """Which models spent that, by their ids."""
    identities: tuple[str, ...] = ()
    """`weights.identities` of the version that was exported."""


def encode(tensors: Mapping[str, Tensor]) -> bytes:
    return b"".join(parts(tensors))


def save(path: Path, tensors: Mapping[str, Tensor], metadata: Mapping[str, str]) -> None:
    """For scratch files: it is not synced."""
    files.write(path, parts(tensors, metadata), synced=False)


def parts(tensors: Mapping[str, Tensor], metadata: Mapping[str, str] | None = None) -> list[memoryview]:
    """The widest types go first, so that every tensor is aligned.

    The library would write the metadata in a different order each time.
    """
    return pieces(
        dict(sorted(tensors.items(), key=lambda item: (-item[1].itemsize, item[0]))), metadata, DTYPES
    )


def decode(data: Bytes) -> dict[str, Tensor]:
    """Read-only views into `data`."""
    return with_notes(data)[1]


def with_notes(data: Bytes) -> tuple[Mapping[str, str], dict[str, Tensor]]:
    notes, views = view(data, _LIMITS)
    return notes, {name: tensor.array(DTYPES) for name, tensor in views.items()}


def open_file(path: Path) -> Stored:
    """Maps the file, so that a model need not fit in memory."""
    try:
        notes, views = view(np.memmap(path, mode="r").data, _LIMITS)
        if not 0 <= (spent_rho := float(notes.get(RHO_NOTE, 0))) < np.inf:
            raise ValueError(f"its {RHO_NOTE} is {spent_rho}")
        parts = json.decode(notes.get(PARTS_NOTE, "{}"), type=dict[str, Annotated[float, Meta(ge=0)]])
    except (OSError, ValueError, LayerfoldError) as error:
        raise LayerfoldError(f"cannot read {path} as a safetensors file: {error}") from None
    tensors = {name: tensor.array(DTYPES) for name, tensor in views.items()}
    return Stored(
        tensors,
        {key: name for key, name in notes.items() if name in tensors and key not in tensors},
        spent_rho,
        notes.get(UNPROTECTED_NOTE, notes.get(VERSION_NOTE, "0")) != "0",
        parts,
        tuple(re.findall("[0-9a-f]{64}", notes.get(WEIGHTS_NOTE, ""))[:_MOST_IDENTITIES]),
    )


def spec_of(name: str, tensor: Tensor) -> TensorSpec:
    return TensorSpec(name, tensor.shape, _NAMES[tensor.dtype])
