"""The learning state that is published with each version."""

from msgspec import Struct

from layerfold.learning import steering, weighting
from layerfold.learning.rests import Rest
from layerfold.learning.splits import Split
from layerfold.learning.votes import Maker
from layerfold.protocol import formats
from layerfold.protocol.layout import Layout
from layerfold.protocol.names import Bytes
from layerfold.protocol.pace import Pace

LEARNING_FORMAT = 3


class LearningState(Struct, frozen=True, kw_only=True):
    format: int = LEARNING_FORMAT
    rounds: int = 0
    median_norms: list[float]
    """By layer: the median of the makers' medians, roughly. 0 until several phones have trained the layer."""
    phone_rate: float = 0.0
    """The `recipe.rate` that those stand for. It rises no faster than they can. 0 up to release 0.3.0."""
    last_phone_rate: float = 0.0
    """The last round's `recipe.rate`. 0 up to release 0.3.0."""
    median_examples: float = 0.0
    controllers: dict[str, steering.Controller] = {}
    coverage: dict[str, weighting.Coverage] = {}
    makers: dict[str, Maker] = {}
    optimiser: str = ""
    """The optimiser that `paces` were found for."""
    paces: dict[int, Pace] = {}
    """By layer, for those that have taken a step."""
    resting: dict[str, dict[int, Pace]] = {}
    """The `paces` of other optimisers, for when one is taken up again."""
    evenness: dict[int, float] = {}
    """By layer: `grid.evenness` of the last mean that it stepped with."""
    rests: dict[str, Rest] = {}
    """By maker, for those that have lately had too few phones for a bucket."""
    splits: dict[str, Split] = {}
    """By maker, for those that have lately had a bucket spoiled."""
    noised: dict[str, dict[int, dict[int, int]]] = {}
    """By drawer, strand and layer: the last round whose draw of that holder's noise reached the weights."""
    maker_phones: dict[str, int] = {}
    """Under masks and a budget: each maker's phones in the last round that had enough to show the shares."""


def initial_state(layout: Layout) -> LearningState:
    return LearningState(median_norms=[0.0] * len(layout.layers))


def decode_state(data: Bytes) -> LearningState:
    """Format 1 lacks `makers` and `paces`. Its prices, weights and clips stay, and rates are found afresh.

    Format 2 lacks leans, probes and anchors. The first two are there a round later, and `rates.anchored`
    supplies the last.
    """
    return formats.decode(data, LearningState, LEARNING_FORMAT, "the learning state")
