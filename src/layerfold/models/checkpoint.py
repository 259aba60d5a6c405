"""A model as Layerfold takes it in."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

from numpy.typing import NDArray

from layerfold.protocol.layout import Layout

Tensor = NDArray[Any]


@dataclass(frozen=True)
class Checkpoint:
    layout: Layout
    tensors: Mapping[str, Tensor]
    """Every tensor of the layers and every frozen one. A tied tensor needs only its stored name."""
    assets: Mapping[str, bytes] = field(default_factory=dict)
    """Other files that travel with the weights, such as `config.json`."""
