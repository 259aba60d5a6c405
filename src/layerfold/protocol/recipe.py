"""How the operator wants phones to train. Every invitation carries it, so a change needs no app release."""

from typing import Annotated, Literal, cast, get_args

from msgspec import Meta, Struct
from msgspec.structs import force_setattr

Wire = Literal["float32", "bfloat16", "int4", "factored"]
"""`factored` is `int4` with a factor for each column."""
TrainingPrecision = Literal["float32", "bfloat16", "int6"]
ReleasePrecision = Literal["average", "int8"]
"""For use, and not to train from. `int8` is the average in 8 bits, at about a quarter of the bytes.

It is not the default, since it rounds the weights that were judged. Choose it once a comparison in that
precision shows no loss: journal/release-in-8-bits.md.
"""
Precision = Literal[TrainingPrecision, ReleasePrecision]
"""Which of a layer's files."""


class Recipe(Struct, frozen=True, kw_only=True):
    """How the operator wants phones to train. No upload is held to it. Take float32 for an unknown type.

    Its defaults are for a server that sends none, and so knows no lean types.
    """

    rate: Annotated[float, Meta(gt=0, le=1000)] = 3e-5
    """The phone's SGD rate. The servers size the step, so a large one gains nothing. It makes long runs
    swing, and at 0.001 pythia-70m diverges on the phone (`journal/feedback-rates.md`)."""
    steps: Annotated[int, Meta(ge=1, le=100_000)] = 4
    """The most SGD steps that a phone takes."""
    window: Annotated[int, Meta(ge=2, le=1 << 20)] = 128
    """The most tokens in one sequence."""
    wire: str = "float32"
    """The type of uploads: `int4`, `bfloat16` or `float32`."""
    factors: bool = False
    """Asks for `int4` with a factor for each column. Send no factors without it."""
    precision: str = "float32"
    """Which of a layer's files to train from: `int6`, `bfloat16` or `float32`."""
    recompute: bool = True
    """Asks phones to spend up to twice the arithmetic where they then [reach deeper
    layers](docs/learning.md#reach)."""
    importance: bool = True
    """Asks phones to [prefer the layers](docs/learning.md#gradient-importance) where their own gradient is
    unusually large."""

    # A later server may name a type that this release lacks. Every server has float32.
    @property
    def known_wire(self) -> Wire:
        if self.wire == "int4" and self.factors:
            return "factored"
        return cast(Wire, self.wire) if self.wire in get_args(Wire) else "float32"

    @property
    def known_precision(self) -> Precision:
        return cast(Precision, self.precision) if self.precision in get_args(Precision) else "float32"


class RecipeSettings(Recipe, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """As an operator writes it."""

    wire: Literal["float32", "bfloat16", "int8", "int4"] = "int4"
    """The type of the uploads. A round without masks counts every type. `int8` is read as `int4`."""
    factors: bool = True
    """Asks for `int4` with [a factor for each column](docs/reference/tensors.md#column-factors), which costs
    less loss for 0.5% more bytes."""
    precision: TrainingPrecision = "int6"
    """The files that phones train from."""

    def __post_init__(self) -> None:
        """Earlier releases stored and offered `int8`, which has twice the bytes of `int4` and more error."""
        if self.wire == "int8":
            force_setattr(self, "wire", "int4")
