"""Models that exist only to carry load: real shapes, generated values."""

import math
from typing import Literal

import numpy as np

from layerfold.models import Checkpoint
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.weights import Floats, split

Shape = Literal["tallow", "uneven", "large", "tenth", "small"]

_LAYER_SIZES: dict[Shape, list[int]] = {
    "tallow": [1_875_000] * 24,
    "uneven": [37_000, 3_700_000] * 12,
    "large": [18_750_000] * 24,
    "tenth": [187_500] * 24,
    "small": [18_750] * 24,
}


def _block(name: str, size: int) -> Layer:
    """A transformer block of exactly `size` values. A last short vector takes up the remainder."""
    width = math.isqrt(size // 12) // 8 * 8
    hidden, rest = divmod(size - 4 * width * width - 9 * width - 1, 2 * width + 1)
    shapes = {
        "norm1.weight": (width,),
        "norm1.bias": (width,),
        "attention.qkv.weight": (3 * width, width),
        "attention.qkv.bias": (3 * width,),
        "attention.out.weight": (width, width),
        "attention.out.bias": (width,),
        "norm2.weight": (width,),
        "norm2.bias": (width,),
        "mlp.up.weight": (hidden, width),
        "mlp.up.bias": (hidden,),
        "mlp.down.weight": (width, hidden),
        "mlp.down.bias": (width,),
        "gate": (rest + 1,),
    }
    return Layer(name, tuple(TensorSpec(f"{name}.{part}", shape) for part, shape in shapes.items()))


def of_sizes(sizes: list[int]) -> Layout:
    return Layout(tuple(_block(f"blocks.{index}", size) for index, size in enumerate(sizes)))


def layout(shape: Shape = "tallow") -> Layout:
    return of_sizes(_LAYER_SIZES[shape])


def generate(layer: Layer, scale: float, rng: np.random.Generator) -> Floats:
    """Noise whose size differs between tensors and between rows, as a gradient's does."""
    flat = rng.standard_normal(layer.size, np.float32)
    for tensor in split(layer, flat).values():
        rows = np.atleast_1d(tensor).T
        rows *= (0.2 + 1.6 * rng.random(rows.shape[-1:], np.float32)) * (scale * rng.uniform(0.3, 1.5))
    return flat


def checkpoint(shape: Shape = "tallow", seed: int = 0) -> Checkpoint:
    return filled(layout(shape), seed)


def filled(plan: Layout, seed: int) -> Checkpoint:
    tensors, rng = {}, np.random.default_rng(seed)
    for layer in plan.layers:
        tensors.update(split(layer, generate(layer, 0.02, rng)))
    return Checkpoint(plan, tensors)
