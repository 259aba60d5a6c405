"""A stand-in that is narrow enough to train 5,000 phones a round on a core, and its pre-training."""

from collections.abc import Callable

import numpy as np
import torch

from benchmarks.study.kernel import Kernel
from layerfold.protocol.weights import split
from layerfold.sim.standin.model import Shape, StandIn

WORDS = 1024
STEPS, WINDOWS, RATE = 2000, 256, 0.01


def shape(width: int) -> Shape:
    return Shape(width=width, words=WORDS, context=16, heads=width // 8)


def untrained(shape: Shape, rng: np.random.Generator) -> StandIn:
    module = StandIn(shape).requires_grad_(False)
    for name, parameter in module.named_parameters():
        spread = 0.02 / np.sqrt(2 * shape.blocks) if "_out" in name else 0.02
        spread = 0.1 if name.startswith(("embedding", "positions")) else spread
        is_gain = name.endswith("norm.weight")
        parameter.numpy()[:] = rng.normal(0, spread, parameter.shape) if parameter.ndim == 2 else is_gain
    return module


def pretrained(shape: Shape, draw: Callable) -> StandIn:
    """Adam, from random weights. `draw(sequences, length, rng)` gives a batch of tokens."""
    rng, wider = np.random.default_rng(0), max(1, shape.width // 64)
    kernel = Kernel(module := untrained(shape, rng))
    steps, peak, leaves = STEPS // wider, RATE / wider**2, (kernel.weights, kernel.embedding)
    moments = [np.zeros((2, *leaf.shape), np.float32) for leaf in leaves]
    for step in range(1, steps + 1):
        for layer, flat in enumerate(kernel.by_layer(kernel.weights)):
            kernel.load(layer, flat)
        kernel.embedding_total = np.zeros_like(kernel.embedding)
        totals = kernel.sum(draw(WINDOWS, shape.context, rng)[:, None]), kernel.embedding_total
        rate = peak * min(step / 100, 1, 2 * (1 - step / steps))
        length = max(WINDOWS, np.linalg.norm(totals[0]))
        for leaf, total, (mean, square) in zip(leaves, totals, moments, strict=True):
            mean += 0.1 * (total / length - mean)
            square += 0.02 * ((total / length) ** 2 - square)
            leaf += rate * mean / (1 - 0.9**step) / (np.sqrt(square / (1 - 0.98**step)) + 1e-8)
    tensors = {"embedding.weight": kernel.embedding[:WORDS], "positions.weight": kernel.embedding[WORDS:]}
    for layer, flat in zip(kernel.layout.layers, kernel.by_layer(kernel.weights), strict=True):
        tensors |= split(layer, flat)
    module.load_state_dict({name: torch.from_numpy(each) for name, each in tensors.items()})
    return module
