"""Safetensors files of float32, bfloat16 and int8 tensors, read with no copy and written with one.

The safetensors library copies every tensor out of a buffer, which costs as much as the rest of an upload.
"""

import math
from collections.abc import Mapping
from typing import Annotated, NamedTuple

import ml_dtypes
import msgspec
import numpy as np
from numpy.typing import NDArray

from layerfold.protocol.names import Bytes
from layerfold.protocol.reasons import Reason, Refusal

MAX_HEADER_BYTES = 1 << 20
MAX_TENSORS = 4096
DTYPES: dict[str, np.dtype[np.generic]] = {
    "F32": np.dtype("<f4"),
    "BF16": np.dtype(ml_dtypes.bfloat16),
    "I8": np.dtype("i1"),
    "U8": np.dtype("u1"),  # packed: see codes.py
}

_Size = Annotated[int, msgspec.Meta(ge=0, le=1 << 48)]


class Entry(msgspec.Struct, gc=False):
    dtype: str
    shape: Annotated[tuple[_Size, ...], msgspec.Meta(max_length=32)]
    data_offsets: tuple[_Size, _Size]


class Tensor(msgspec.Struct, gc=False):
    dtype: str
    shape: tuple[int, ...]
    data: memoryview

    def array(self, dtypes: Mapping[str, np.dtype[np.generic]] = DTYPES) -> NDArray[np.generic]:
        return np.frombuffer(self.data, dtypes[self.dtype]).reshape(self.shape)


class TensorFile(NamedTuple):
    metadata: dict[str, str]
    tensors: dict[str, Tensor]


class Limits(NamedTuple):
    dtypes: Mapping[str, np.dtype[np.generic]]
    header_bytes: int
    tensors: int


_OF_AN_UPDATE = Limits(DTYPES, MAX_HEADER_BYTES, MAX_TENSORS)
_header = msgspec.json.Decoder(dict[str, msgspec.Raw])
_entry = msgspec.json.Decoder(Entry)
_metadata = msgspec.json.Decoder(dict[str, str] | None)


def encode(arrays: Mapping[str, NDArray[np.generic]], metadata: Mapping[str, str] | None = None) -> bytes:
    return b"".join(pieces(arrays, metadata))


def pieces(
    arrays: Mapping[str, NDArray[np.generic]],
    metadata: Mapping[str, str] | None = None,
    dtypes: Mapping[str, np.dtype[np.generic]] = DTYPES,
) -> list[memoryview]:
    """The file's header, and then each tensor where it lies. The same arguments give the same bytes."""
    dtype_names = {dtype: name for name, dtype in dtypes.items()}
    header: dict[str, object] = {"__metadata__": metadata} if metadata else {}
    position = 0
    for name, array in arrays.items():
        header[name] = Entry(dtype_names[array.dtype], array.shape, (position, position + array.nbytes))
        position += array.nbytes
    values = (np.ravel(array).view(np.uint8).data for array in arrays.values())
    return [memoryview(framed(header)), *values]


def framed(header: Mapping[str, object]) -> bytes:
    text = msgspec.json.encode(header)
    text += b" " * (-len(text) % 8)
    return len(text).to_bytes(8, "little") + text


def view(data: Bytes, limits: Limits = _OF_AN_UPDATE) -> TensorFile:
    whole = memoryview(data)
    header_bytes = int.from_bytes(whole[:8], "little")
    if 8 + header_bytes > len(whole):
        raise Refusal(Reason.BAD_FORMAT, "not a safetensors file: it ends inside its header")
    if header_bytes > limits.header_bytes:
        raise Refusal(Reason.TOO_LARGE, f"the safetensors header is over {limits.header_bytes} bytes")
    try:
        header = _header.decode(whole[8 : 8 + header_bytes])
        metadata = _metadata.decode(header.pop("__metadata__", b"null")) or {}
        if len(header) > limits.tensors:
            raise Refusal(Reason.TOO_LARGE, f"the file has over {limits.tensors} tensors")
        entries = {name: _entry.decode(raw) for name, raw in header.items()}
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Refusal(Reason.BAD_FORMAT, f"not a safetensors header: {error}") from None
    return TensorFile(metadata, _cut(entries, whole[8 + header_bytes :], limits.dtypes))


def _cut(
    entries: dict[str, Entry], payload: memoryview, dtypes: Mapping[str, np.dtype[np.generic]]
) -> dict[str, Tensor]:
    tensors, position = {}, 0
    for name, entry in sorted(entries.items(), key=lambda item: item[1].data_offsets):
        if entry.dtype not in dtypes:
            raise Refusal(
                Reason.BAD_FORMAT, f"{name!r:.100} is {entry.dtype!r:.20}, not one of {', '.join(dtypes)}"
            )
        end = position + math.prod(entry.shape) * dtypes[entry.dtype].itemsize
        if entry.data_offsets != (position, end):
            raise Refusal(
                Reason.BAD_FORMAT, f"the offsets of {name!r:.100} overlap, leave a gap or miss its shape"
            )
        tensors[name] = Tensor(entry.dtype, entry.shape, payload[position:end])
        position = end
    if position != len(payload):
        raise Refusal(
            Reason.BAD_FORMAT, f"the header describes {position} bytes, and {len(payload)} follow it"
        )
    return tensors
