"""The stand-in, of any shape, trained by `kernel.c`. It needs gcc, and AVX-512 BF16 or AMX to be quick."""

import ctypes
import subprocess
import tempfile
from functools import cache
from pathlib import Path

import numpy as np

from benchmarks.study.engine import Engine, Terms, Trained
from layerfold.protocol.weights import Floats, join
from layerfold.sim.standin import model as standin

_FLAGS = (
    "-O3 -march=native -mprefer-vector-width=512 -fassociative-math -fno-signed-zeros -fno-trapping-math "
    "-fno-math-errno -fno-strict-aliasing -Wno-psabi -shared -fPIC"
)


@cache
def _compiled(shape: standin.Shape) -> ctypes.CDLL:
    sizes = f"-DW={shape.width} -DTOKENS={shape.context} -DHEADS={shape.heads} -DBLOCKS={shape.blocks}"
    flags = f"{_FLAGS} {sizes} -DWORDS={shape.words}".split()
    with tempfile.TemporaryDirectory() as folder:
        source, library = Path(__file__).with_suffix(".c"), f"{folder}/kernel.so"
        subprocess.run(["gcc", *flags, source, "-o", library, "-lm"], check=True)
        return ctypes.CDLL(library)


def _aligned(size_bytes: int) -> np.ndarray:
    room = np.zeros(size_bytes + 64, np.uint8)
    return room[-room.ctypes.data % 64 :][:size_bytes]


def _address(array: np.ndarray | None, dtype: type | None = None) -> ctypes.c_void_p:
    """The result keeps a converted copy alive."""
    return (
        ctypes.c_void_p()
        if array is None
        else np.ascontiguousarray(array, dtype).ctypes.data_as(ctypes.c_void_p)
    )


def _struct(*addresses: ctypes.c_void_p) -> ctypes.Array:
    struct = (ctypes.c_void_p * len(addresses))(*addresses)
    struct.kept = addresses
    return struct


class Kernel(Engine):
    def __init__(self, module: standin.StandIn, threads: int = 1) -> None:
        shape, tensors = module.shape, standin.checkpoint(module).tensors
        layout = standin.layout(shape)
        weights = np.concatenate([join(layer, tensors) for layer in layout.layers])
        super().__init__(layout, weights, shape.context, threads)
        self.at_once = 8 if shape.width >= 128 else 16
        self.embedding = np.concatenate([tensors[each.name] for each in layout.frozen])
        """A row for each word, and then for each place."""
        self.embedding_total: Floats | None = None
        """If one thread's pre-training sets this, `sum` adds the embedding's gradient to it."""
        self._c, loaded = _compiled(shape), np.zeros_like(weights)
        self._loaded = self.by_layer(loaded)
        packed = (_aligned(2 * len(weights)) for _ in ("forth", "back"))
        self._model = _struct(*map(_address, (loaded, self.embedding, *packed)))
        phone_bytes = ctypes.c_int64.in_dll(self._c, "PHONE_BYTES").value
        self._phones = [_address(_aligned(self.at_once * phone_bytes)) for _ in range(threads)]
        stream_bytes = 4 * len(layout.layers) * shape.context * shape.width
        self._streams = [_address(_aligned(self.at_once * stream_bytes)) for _ in range(threads)]
        self._deltas = [_address(_aligned(4 * max(map(len, self._loaded)))) for _ in range(threads)]
        self._totals = [_aligned(weights.nbytes).view(np.float32) for _ in range(threads)]

    def load(self, layer: int, flat: Floats) -> None:
        self._loaded[layer][:] = flat
        self._c.load(self._model, layer)

    def _run(self, thread: int, tokens: np.ndarray, lowest, norms: Floats | None = None) -> Floats:
        assert tokens.shape[1:] == (1, self.context + 1)
        losses = np.zeros(len(tokens), np.float32)
        given = _address(tokens, np.int32), _address(np.broadcast_to(lowest, len(tokens)), np.int32)
        self._c["pass"](
            self._model, self._phones[thread], len(tokens), *given, *map(_address, (losses, norms))
        )
        return losses

    def _losses(self, thread: int, tokens: np.ndarray) -> Floats:
        return self._run(thread, tokens, len(self._loaded))

    def _add_all(self, thread: int, tokens: np.ndarray) -> None:
        self._run(thread, tokens, 0)
        totals = map(_address, (self._totals[thread], self.embedding_total))
        self._c.add_all(self._phones[thread], len(tokens), _address(tokens, np.int32), *totals)

    def _pass(self, thread: int, tokens: np.ndarray, lowest: np.ndarray) -> Floats:
        norms = np.zeros((len(tokens), len(self._loaded)), np.float32)
        self._run(thread, tokens, lowest, norms)
        return norms

    def _prepare(self, terms: Terms) -> tuple[ctypes.Array, int]:
        sampled = np.zeros(0) if terms.probes is None else np.unique(np.flatnonzero(terms.probes[0]) // 16)
        firsts = np.searchsorted(sampled, [0, *self._ends // 16])
        probes = (None, None) if terms.probes is None else terms.probes
        floats = (_address(each, np.float32) for each in (terms.clips, *probes, terms.push))
        return _struct(*floats, _address(sampled, np.int32), _address(firsts, np.int32)), int(terms.is_coded)

    def _upload(self, thread: int, terms: tuple[ctypes.Array, int], scales, weights, pushes) -> np.ndarray:
        found = np.zeros((3, *scales.shape), np.float32)
        given = (_address(each, np.float32) for each in (scales, weights, pushes))
        outputs = self._deltas[thread], *map(_address, (self._totals[thread], found))
        self._c.upload(self._phones[thread], len(scales), *terms, *given, *outputs)
        return found

    def train_chosen(
        self, tokens: np.ndarray, scales: np.ndarray, weights: np.ndarray, terms: Terms | None
    ) -> Trained:
        """Without terms, the total is the sum of the scaled gradients, and nothing is measured."""
        found = np.zeros((3, *scales.shape), np.float32)
        prepared = self._prepare(terms) if terms else (None, 0)
        pushes = terms.pushes if terms and terms.pushes is not None else np.zeros(len(tokens))
        lowest = (scales != 0).argmax(axis=1)

        def add(thread: int, some: slice) -> None:
            own = np.zeros_like(found[:, some], order="C")
            room = self._phones[thread], self._streams[thread], len(tokens[some])
            text = (_address(each[some], np.int32) for each in (tokens, lowest))
            given = (_address(each[some], np.float32) for each in (scales, weights, pushes))
            outputs = self._deltas[thread], *map(_address, (self._totals[thread], own))
            self._c.train(self._model, *room, *text, *prepared, *given, *outputs)
            found[:, some] = own

        return Trained(self._total(len(tokens), add), weights * (scales != 0), *found)
