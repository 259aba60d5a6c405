"""What a kit holds, and its file. Weights are named, and are not in it, so one kit serves every version."""

from collections.abc import Mapping
from dataclasses import dataclass, field

import msgspec
import numpy as np
from msgspec import Struct

from layerfold.errors import LayerfoldError
from layerfold.models import tensor_files
from layerfold.protocol.weights import Floats

FORMAT = 1
BASE_PREFIX = "base/"


class Unsupported(LayerfoldError):
    def __init__(self, why: str) -> None:
        super().__init__(f"this model cannot have a kit: {why}")


class Lookup(Struct, frozen=True, tag_field="kind", tag="lookup"):
    """The row of a frozen table for each token."""

    tensor: str
    output: int


class Product(Struct, frozen=True, tag_field="kind", tag="product"):
    """Multiplies each row of `input` by a matrix that is stored as [outputs, inputs], unless `transposed`."""

    tensor: str
    bias: str | None
    transposed: bool
    input: int
    output: int


class Graph(Struct, frozen=True, tag_field="kind", tag="graph"):
    graph: int
    inputs: tuple[int | str | None, ...]
    """A slot, a tensor's name, or None for the tokens."""
    outputs: tuple[int, ...]


Step = Lookup | Product | Graph


class Head(Struct, frozen=True):
    """The logits are `scale` times a product. With a `cap`, they are `cap` times the tanh of that."""

    tensor: str
    bias: str | None
    input: int
    scale: float
    cap: float | None


class Plan(Struct, frozen=True, kw_only=True):
    format: int = FORMAT
    sequences: int
    window: int
    """The most tokens that the model reads in a sequence."""
    slots: tuple[int, ...]
    """How many float32 values each holds. One step writes a slot, and later ones read it."""
    blocks: tuple[tuple[Step, ...], ...]
    """A phone keeps the slots that pass between blocks, and may compute the others again."""
    head: Head
    constants: tuple[str, ...] = ()
    """Tensors of layers that are not weights to the model. A private round must not add noise to them."""


class Tokens(Struct, frozen=True):
    """What a phone must know of the tokenizer, to cut its text and to score it."""

    kinds: bytes = b""
    """By token, a sum of the kinds in the library's `vocabulary.h`."""
    start: tuple[int, ...] = ()
    """What it puts before a text."""
    drops_letters: bool = False
    """It has no token to stand for those that it lacks."""


@dataclass(frozen=True)
class Kit:
    plan: Plan
    graphs: Mapping[str, bytes]
    """ONNX models, as `forward/N` and `backward/N`."""
    base: Mapping[str, Floats]
    """The weights that an adapter is for, which the cluster does not hold."""
    tokens: Tokens = field(default_factory=Tokens)
    tokenizer: Mapping[str, bytes] = field(default_factory=dict)
    """`rules` and `pieces`, if the library can run it."""

    def parts(self) -> dict[str, bytes]:
        """All but the weights."""
        rest = msgspec.structs.asdict(self.tokens)
        told = {"kinds": rest.pop("kinds") or b"\0", "tokenizer": msgspec.json.encode(rest)}
        return {"plan": msgspec.json.encode(self.plan), **told, **self.tokenizer, **self.graphs}

    def encode(self) -> bytes:
        parts = {name: np.frombuffer(data, np.uint8) for name, data in self.parts().items()}
        return tensor_files.encode({**parts, **self.base})
