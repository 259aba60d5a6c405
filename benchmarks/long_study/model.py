"""A transformer of 24 blocks that is narrow enough for `kernel.c` to train 5,000 phones a round on a core."""

import ctypes
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path
from typing import NamedTuple

import numpy as np

from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.weights import Floats, split

TOKENS, WORDS, BLOCKS, LAYERS = 16, 1024, 24, 25
PRETRAINING_STEPS, PRETRAINING_WINDOWS, PRETRAINING_RATE = 2000, 256, 0.01
_FLAGS = (
    "-O3 -march=native -mprefer-vector-width=512 -fassociative-math -fno-signed-zeros -fno-trapping-math "
    "-fno-math-errno -fno-strict-aliasing -Wno-psabi -shared -fPIC"
)


@cache
def _kernel(width: int) -> ctypes.CDLL:
    with tempfile.TemporaryDirectory() as folder:
        source, library = Path(__file__).with_name("kernel.c"), f"{folder}/kernel.so"
        subprocess.run(["gcc", *_FLAGS.split(), f"-DW={width}", source, "-o", library, "-lm"], check=True)
        return ctypes.CDLL(library)


class Trained(NamedTuple):
    total: Floats
    losses: Floats
    norms: Floats
    agreements: Floats
    """This and `norms` are by phone and layer, and from before the clip."""


class Model:
    """`weights` is flat, and is changed only in place."""

    def __init__(self, width: int, threads: int = 1) -> None:
        w, self.width, self.threads = width, width, threads
        matrices = {"qkv": (3 * w, w), "out": (w, w), "up": (4 * w, w), "down": (w, 4 * w)}
        block = matrices | dict.fromkeys(("gain1", "bias1", "gain2", "bias2"), (w,))
        head = {"words": (WORDS, w), "bias": (WORDS,), "gain3": (w,), "bias3": (w,)}
        specs = [tuple(TensorSpec(*each) for each in shapes.items()) for shapes in (block, head)]
        self.layout = Layout((*[Layer("block", specs[0])] * BLOCKS, Layer("head", specs[1], "head")))
        self._ends = np.cumsum([layer.size for layer in self.layout.layers])
        self.weights = np.zeros(self._ends[-1], np.float32)
        self.embedding = np.zeros((WORDS + TOKENS, w), np.float32)
        """Frozen. A row for each word, and then for each place."""

    def by_layer(self, flat: Floats) -> list[Floats]:
        return np.split(flat, self._ends[:-1])

    def train(
        self, tokens, shares=None, clips=None, probes=None, push=None, pushes=None, embedding_total=None
    ) -> Trained:
        """Each row of `tokens` is a phone's window, and the total is of their ways downhill.

        `shares` is by phone and layer, and 0 where the phone does not train. A phone first adds its entry
        of `pushes` times `push`. Its agreement is its product with `probes`. Both are laid out as weights.
        """
        cells = (len(tokens), LAYERS)
        found = Trained(
            *(np.zeros(shape, np.float32) for shape in (len(self.weights), cells[0], cells, cells))
        )
        given = [
            None if each is None else np.ascontiguousarray(each, np.float32)
            for each in (shares, clips, probes, push, pushes)
        ]
        fields = [self.weights, self.embedding, np.ascontiguousarray(tokens, np.int32), *given]
        kernel, totals = _kernel(self.width), (found.total, embedding_total)

        def part(first: int) -> list[Floats | None]:
            own = [None if each is None else np.zeros_like(each) for each in totals]
            addresses = [None if each is None else each.ctypes.data for each in (*fields, *own, *found[1:])]
            kernel.train((ctypes.c_void_p * len(addresses))(*addresses), first, self.threads, len(tokens))
            return own

        kernel.load(ctypes.c_void_p(self.weights.ctypes.data))
        with ThreadPoolExecutor(self.threads) as pool:
            for own in pool.map(part, range(self.threads)):
                for total, each in zip(totals, own, strict=True):
                    if total is not None:
                        total += each
        return found

    def randomise(self, rng: np.random.Generator) -> None:
        self.embedding[:] = rng.normal(0, 0.1, self.embedding.shape)
        for layer, flat in zip(self.layout.layers, self.by_layer(self.weights), strict=True):
            for name, tensor in split(layer, flat).items():
                spread = 0.02 / np.sqrt(2 * BLOCKS) if name in ("out", "down") else 0.02
                tensor[:] = rng.normal(0, spread, tensor.shape) if tensor.ndim == 2 else "gain" in name

    def pretrain(self, stream: np.ndarray) -> None:
        """Adam, from random weights."""
        self.randomise(rng := np.random.default_rng(0))
        wider = max(1, self.width // 64)
        steps, peak = PRETRAINING_STEPS // wider, PRETRAINING_RATE / wider**2
        leaves, everything = (self.weights, self.embedding), np.ones((PRETRAINING_WINDOWS, LAYERS))
        moments = [np.zeros((2, *leaf.shape), np.float32) for leaf in leaves]
        for step in range(1, steps + 1):
            starts = rng.integers(len(stream) - TOKENS, size=PRETRAINING_WINDOWS)
            of_embedding = np.zeros_like(self.embedding)
            trained = self.train(windows(stream, starts), everything, embedding_total=of_embedding)
            rate = peak * min(step / 100, 1, 2 * (1 - step / steps))
            length = max(PRETRAINING_WINDOWS, np.linalg.norm(trained.total))
            for leaf, total, (mean, square) in zip(
                leaves, (trained.total, of_embedding), moments, strict=True
            ):
                mean += 0.1 * (total / length - mean)
                square += 0.02 * ((total / length) ** 2 - square)
                leaf += rate * mean / (1 - 0.9**step) / (np.sqrt(square / (1 - 0.98**step)) + 1e-8)


def windows(stream: np.ndarray, starts: np.ndarray) -> np.ndarray:
    return stream[starts[:, None] + np.arange(TOKENS + 1)]
