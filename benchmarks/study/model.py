"""The small stand-in, trained by `kernel.c`."""

import ctypes
import hashlib
import os
import subprocess
from collections.abc import Iterable
from functools import cache
from pathlib import Path
from unittest import mock

import numpy as np

from layerfold.learning import optimiser
from layerfold.learning.rates import Rule
from layerfold.protocol import weights as flat_weights
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.sim.standin import model as standin
from layerfold.sim.standin import text

BUILD = Path(__file__).parents[2] / "build" / "study"
WORDS = 64
LENGTH = 16
BATCH = 2
BLOCKS = 24
PRETRAINING_STEPS = 1000
PRETRAINING_BATCHES = 12


def _built(name: str, *sources: str) -> Path:
    """A place for something derived from `sources`, which moves when they change."""
    digest = hashlib.sha256(b"".join(Path(source).read_bytes() for source in sources)).hexdigest()
    BUILD.mkdir(parents=True, exist_ok=True)
    return BUILD / f"{digest[:12]}-{name}"


@cache
def _kernel(width: int, heads: int) -> ctypes.CDLL:
    source = str(Path(__file__).with_name("kernel.c"))
    library = _built(f"kernel-{width}.so", source, __file__)
    if not library.exists():
        sizes = {"WIDTH": width, "HEADS": heads, "WORDS": WORDS, "BLOCKS": BLOCKS, "SEQUENCES": BATCH}
        flags = ["-O3", "-march=native", "-ffast-math", "-fno-strict-aliasing", "-fPIC", "-Wno-psabi"]
        flags += [f"-D{name}={size}" for name, size in sizes.items()]
        # Linked apart, because linking with -ffast-math would change the whole process's rounding.
        partial = f"{library}.{os.getpid()}"
        subprocess.run(["gcc", *flags, "-c", source, "-o", f"{partial}.o"], check=True)
        subprocess.run(["gcc", "-shared", f"{partial}.o", "-o", partial, "-lm"], check=True)
        os.remove(f"{partial}.o")
        os.replace(partial, library)
    kernel = ctypes.CDLL(str(library))
    address, bits = ctypes.c_void_p, ctypes.c_uint64
    kernel.batch_loss.argtypes = [address, address, address, address, bits, address]
    kernel.batch_loss.restype = ctypes.c_float
    kernel.descend.argtypes = [address, address, bits, ctypes.c_float]
    return kernel


class Model:
    """`weights` and `gradients` have a row for each layer. Change them only in place."""

    def __init__(self, width: int, seed: int) -> None:
        shape = standin.Shape(
            width=width, blocks=BLOCKS, words=WORDS, context=LENGTH, heads=max(2, width // 16)
        )
        self.module = standin.StandIn(shape, seed)
        checkpoint = standin.checkpoint(self.module)
        self.layout = checkpoint.layout
        self.sizes = np.array([layer.size for layer in self.layout.layers])
        self.weights = np.zeros((len(self.sizes), self.sizes.max()), np.float32)
        for row, layer in zip(self.weights, self.layout.layers, strict=True):
            row[: layer.size] = flat_weights.join(layer, checkpoint.tensors)
        self.gradients = np.zeros_like(self.weights)
        self._frozen = [checkpoint.tensors[tensor.name] for tensor in self.layout.frozen]
        self._inputs = [array.ctypes.data for array in (self.weights, *self._frozen)]
        self._output = self.gradients.ctypes.data
        self._kernel = _kernel(width, shape.heads)

    def loss(self, batch: text.Tokens, layers: Iterable[int] = ()) -> float:
        """Also writes the gradients of `layers`."""
        assert batch.shape == (BATCH, LENGTH + 1) and batch.dtype == np.int64 and batch.flags.c_contiguous
        return self._kernel.batch_loss(*self._inputs, batch.ctypes.data, _bits(layers), self._output)

    def descend(self, layers: Iterable[int], rate: float) -> None:
        self._kernel.descend(self._inputs[0], self._output, _bits(layers), rate)

    def mean_loss(self, tokens: text.Tokens) -> float:
        return float(np.mean([self.loss(batch) for batch in batches(tokens)]))


def _bits(layers: Iterable[int]) -> int:
    return sum(1 << layer for layer in layers)


def batches(tokens: text.Tokens) -> text.Tokens:
    return tokens.reshape(-1, BATCH, LENGTH + 1)


def pretrained(width: int, world: text.World) -> Model:
    """Trained centrally on the world's generic language. The embeddings stay random."""
    model = Model(width, world.seed)
    saved = _built(f"weights-{width}-{world.seed}.npy", __file__, text.__file__, standin.__file__)
    if not saved.exists():
        _pretrain(model, world)
        partial = saved.with_suffix(f".{os.getpid()}.npy")
        np.save(partial, model.weights)
        partial.replace(saved)
    model.weights[:] = np.load(saved)
    return model


@mock.patch.object(optimiser, "MUON_MOMENTUM", (0.9, 0.9))  # Every release starts from the same weights.
def _pretrain(model: Model, world: text.World) -> None:
    rng = np.random.default_rng(world.seed)
    layers = model.layout.layers
    states = [{} for _ in layers]
    for step in range(PRETRAINING_STEPS):
        downhill = np.zeros_like(model.weights)
        for batch in batches(world.generic(PRETRAINING_BATCHES * BATCH, LENGTH, rng)):
            model.loss(batch, range(len(layers)))
            downhill -= model.gradients
        fade = min(1, 1.5 * (1 - step / PRETRAINING_STEPS))
        for index, layer in enumerate(layers):
            row = model.weights[index, : layer.size]
            rate = fade * (0.01 if layer.kind == "head" else 0.02)
            row[:], states[index], _, _ = optimiser.step(
                LearningSettings(), layer, row, downhill[index, : layer.size], states[index], step, Rule(rate)
            )
