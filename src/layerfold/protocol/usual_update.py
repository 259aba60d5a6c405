"""Recognises an update's header if it is, byte for byte, what `encode_update` writes for some layers.

Judging sixty tensors one by one holds the GIL for longer than all else that checks a body. This compares a
layer at a time, and refuses nothing: `UpdateFormat` judges every other header.
"""

import functools
import math
from typing import NamedTuple, get_args

import msgspec

from layerfold.protocol import codes, tensors
from layerfold.protocol.layer_values import Adjoining, Form, Forms
from layerfold.protocol.layout import Layout, TensorSpec
from layerfold.protocol.recipe import Wire

_OPENING = b'{"__metadata__":'
_MOST_BYTES = 64 << 10
_KEPT_TENSORS = 20_000
"""Some megabytes."""
_metadata = msgspec.json.Decoder(dict[str, str])


class _Run(NamedTuple):
    text: bytes
    forms: Forms
    end: int


def _as_sent(spec: TensorSpec, wire: Wire) -> tuple[str, tuple[int, ...]]:
    if wire not in ("int4", "factored") or not codes.is_worth_packing(spec.shape):
        return "F32" if wire == "float32" else "BF16", spec.shape
    has_factors = wire == "factored" and codes.is_worth_factoring(spec.shape)
    return "U8", codes.factored_shape(spec.shape) if has_factors else codes.int4_shape(spec.size)


def _run(layout: Layout, layer: int, wire: Wire, start: int) -> _Run:
    entries = {}
    forms = list[Form]()
    for spec in layout.layers[layer].tensors:
        dtype, shape = _as_sent(spec, wire)
        end = start + math.prod(shape) * tensors.DTYPES[dtype].itemsize
        entries[spec.name] = tensors.Entry(dtype, shape, (start, end))
        forms.append((end - start, spec.size, None if dtype == "U8" else 1.0))
        start = end
    return _Run(b"," + msgspec.json.encode(entries)[1:-1], Forms(forms), start)


class UsualUpdates:
    def __init__(self, layout: Layout) -> None:
        layers = enumerate(layout.layers)
        self._layers = {first.name.encode(): index for index, layer in layers for first in layer.tensors[:1]}
        self._wires: tuple[Wire, ...] = get_args(Wire)
        kept = _KEPT_TENSORS // max([1, *(len(layer.tensors) for layer in layout.layers)])
        self._run = functools.lru_cache(kept)(functools.partial(_run, layout))

    def read(self, body: memoryview, most_layers: int) -> tuple[dict[str, str], dict[int, Adjoining]] | None:
        """Its metadata and its layers."""
        header_bytes = int.from_bytes(body[:8], "little")
        if header_bytes > min(_MOST_BYTES, len(body) - 8):
            return None
        text, payload = bytes(body[8 : 8 + header_bytes]).rstrip(b" "), body[8 + header_bytes :]
        metadata_end = at = text.find(b"}") + 1
        layers = dict[int, Adjoining]()
        last = -1
        start = 0
        while at < len(text) - 1 and len(layers) < most_layers:
            layer = self._layers.get(text[at + 2 : text.find(b'"', at + 2)], -1)
            if layer <= last or not (run := self._run_at(text, at, layer, start)):
                return None
            layers[layer] = Adjoining(payload[start : run.end], run.forms)
            at, last, start = at + len(run.text), layer, run.end
        if not (layers and text.startswith(_OPENING) and text[at:] == b"}" and start == len(payload)):
            return None
        try:
            return _metadata.decode(text[len(_OPENING) : metadata_end]), layers
        except (msgspec.DecodeError, UnicodeDecodeError):
            return None

    def _run_at(self, text: bytes, at: int, layer: int, start: int) -> _Run | None:
        for tried, wire in enumerate(wires := self._wires):
            if text.startswith((run := self._run(layer, wire, start)).text, at):
                self._wires = wires[tried:] + wires[:tried]  # A round's phones nearly all use one.
                return run
        return None
