"""The body of an upload: the deltas of a few whole layers."""

import re
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import ml_dtypes
import msgspec
import numpy as np
from numpy.typing import NDArray

from layerfold.errors import LayerfoldError
from layerfold.protocol import codes, scores, tensors
from layerfold.protocol.layer_values import Values as Values
from layerfold.protocol.layout import Layout, TensorSpec
from layerfold.protocol.names import Bytes
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.recipe import Wire as Wire
from layerfold.protocol.usual_update import UsualUpdates
from layerfold.protocol.weights import Floats, split

MAX_EXAMPLES = 1_000_000_000

_DIVERGED = 1e30
_PACKERS = {"int4": codes.encode_int4, "factored": codes.encode_factored}
_WHOLE = re.compile(r"[0-9]{1,10}")
_DECIMAL = re.compile(r"[0-9]{1,64}(\.[0-9]{0,64})?([eE][-+]?[0-9]{1,3})?")


class Update(NamedTuple):
    examples: int
    layers: Mapping[int, Sequence[Values]]
    report: scores.Report


def encode_update(
    layout: Layout,
    deltas: Mapping[int, Floats],
    examples: int,
    wire: Wire = "float32",
    report: Mapping[int, scores.Score | None] | None = None,
) -> bytes:
    """Equal arguments give the same bytes, in whatever order the mappings are."""
    arrays: dict[str, NDArray[np.generic]] = {}
    metadata = {"examples": str(examples)} | scores.to_metadata(dict(sorted((report or {}).items())))
    pack = _PACKERS.get(wire)
    if unknown := [index for index in deltas if index not in range(len(layout.layers))]:
        raise LayerfoldError(f"expected layers from 0 to {len(layout.layers) - 1}, got {unknown[0]!r}")
    for index in sorted(deltas):
        values = np.ascontiguousarray(deltas[index], np.float32)
        if values.shape != (size := layout.layers[index].size,):
            raise LayerfoldError(f"layer {index} needs {size} values in a flat array, got {values.shape}")
        for name, tensor in split(layout.layers[index], values).items():
            if pack and codes.is_worth_packing(tensor.shape):
                if (groups := pack(tensor)) is None:
                    raise _not_finite(index)
                arrays[name] = groups
            else:
                arrays[name] = tensor.astype(ml_dtypes.bfloat16) if pack or wire == "bfloat16" else tensor
    return tensors.encode(arrays, metadata)


def for_private_round(
    layout: Layout, layers: Collection[int], deltas: Mapping[int, Floats]
) -> dict[int, Floats]:
    """Zeros stand in for layers that are missing or diverged, so that a phone uploads whatever its text."""
    return {
        index: deltas[index]
        if index in deltas and np.abs(deltas[index]).max(initial=0) < _DIVERGED
        else np.zeros(layout.layers[index].size, np.float32)
        for index in layers
    }


def private_header(text: bytes) -> bytes | None:
    """A header and its length, with `examples` 1 and a score. None if it has both, or is malformed."""
    try:
        header = msgspec.json.decode(text, type=dict[str, msgspec.Raw])
        given = msgspec.json.decode(header.pop("__metadata__", b"{}"), type=dict[str, str])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None
    blank = {} if "score" in given else scores.to_metadata({scores.BASE: None})
    metadata = {"examples": ""} | blank | given | {"examples": "1"}
    return None if metadata == given else tensors.framed({"__metadata__": metadata, **header})


def _not_finite(index: int) -> LayerfoldError:
    return LayerfoldError(f"layer {index} has a value that is NaN, infinite or nearly so")


class UpdateFormat:
    """What one round accepts. Its verdict on a body never changes, which is why its refusals are final."""

    def __init__(self, layout: Layout, max_layers: int) -> None:
        self._max_layers = max_layers
        self._wanted = [
            [(spec.name, spec.size, spec.shape, _packed_shapes(spec)) for spec in layer.tensors]
            for layer in layout.layers
        ]
        self._layer_of = {spec.name: i for i, layer in enumerate(layout.layers) for spec in layer.tensors}
        largest = sorted((layer.size for layer in layout.layers), reverse=True)[:max_layers]
        self.max_bytes = 8 + tensors.MAX_HEADER_BYTES + 4 * sum(largest)
        self._usual = UsualUpdates(layout)

    def parse(self, body: Bytes) -> Update:
        if usual := self._usual.read(memoryview(body), self._max_layers):
            return Update(_examples(usual[0]), usual[1], scores.from_metadata(usual[0]))
        file = tensors.view(body)
        if unknown := [name for name in file.tensors if name not in self._layer_of]:
            raise Refusal(Reason.BAD_LAYOUT, f"{unknown[0]!r:.100} is not a tensor of any layer")
        indices = sorted({self._layer_of[name] for name in file.tensors})
        if not indices:
            raise Refusal(Reason.BAD_LAYOUT, "the update has no layer")
        if len(indices) > self._max_layers:
            raise Refusal(
                Reason.TOO_MANY_LAYERS, f"{len(indices)} layers, and the most is {self._max_layers}"
            )
        examples = _examples(file.metadata)
        layers = {index: self._layer(file, index) for index in indices}
        return Update(examples, layers, scores.from_metadata(file.metadata))

    def _layer(self, file: tensors.TensorFile, index: int) -> list[Values]:
        values = []
        for name, size, plain_shape, packed_shapes in self._wanted[index]:
            tensor = file.tensors.get(name)
            if tensor is None:
                raise Refusal(Reason.BAD_LAYOUT, f"layer {index} lacks its tensor {name!r}")
            shapes = packed_shapes if tensor.dtype == "U8" else (plain_shape,)
            if tensor.shape not in shapes:
                wanted = " or ".join(map(str, shapes))
                raise Refusal(Reason.BAD_LAYOUT, f"{name!r} has shape {tensor.shape}, not {wanted}")
            scale = _scale(file, index) if tensor.dtype == "I8" else None if tensor.dtype == "U8" else 1.0
            values.append((tensor.data, size, scale))
        return values


def _examples(metadata: Mapping[str, str]) -> int:
    text = metadata.get("examples", "")
    if not (_WHOLE.fullmatch(text) and 1 <= int(text) <= MAX_EXAMPLES):
        raise Refusal(Reason.BAD_EXAMPLES, f'"examples" is {text!r:.30}, not from 1 to {MAX_EXAMPLES}')
    return int(text)


def _packed_shapes(spec: TensorSpec) -> tuple[tuple[int, ...], ...]:
    return codes.int4_shape(spec.size), codes.factored_shape(spec.shape)


def _scale(file: tensors.TensorFile, index: int) -> float:
    text = file.metadata.get(f"scale.{index}", "")
    if not _DECIMAL.fullmatch(text):
        raise Refusal(Reason.BAD_FORMAT, f'"scale.{index}" is {text!r:.30}, not a decimal of 0 or more')
    return float(text)
