"""Which tensors make up which layer."""

import functools
import math
from typing import Literal

from msgspec import Struct


class TensorSpec(Struct, frozen=True):
    name: str
    shape: tuple[int, ...]
    dtype: str = "F32"
    """The safetensors dtype in the imported checkpoint. A layer's files have their own types."""

    @property
    def size(self) -> int:
        return math.prod(self.shape)


class Layer(Struct, frozen=True, dict=True):
    """The unit that phones choose. Its values are its tensors, flattened and joined in order."""

    name: str
    tensors: tuple[TensorSpec, ...]
    kind: Literal["block", "head"] = "block"
    fragile: tuple[str, ...] = ()
    """Matrices that 6 bits would harm. The layer's 6-bit file holds them as bfloat16."""

    @functools.cached_property
    def size(self) -> int:
        return sum(tensor.size for tensor in self.tensors)


class Layout(Struct, frozen=True):
    layers: tuple[Layer, ...]
    """From the input end (index 0, the bottom) to the output end. A head comes last."""
    frozen: tuple[TensorSpec, ...] = ()
    tied: dict[str, str] = {}
    """A second name for a tensor -> the name under which it is stored."""
    unwritten: tuple[str, ...] = ()
    """The second names that the imported file left out. An export leaves them out too."""
