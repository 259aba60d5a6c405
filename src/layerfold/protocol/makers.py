"""What one maker may see of itself, at /v1/maker."""

from msgspec import UNSET, Struct, UnsetType

from layerfold.protocol.channels import Standing
from layerfold.protocol.masking import Dropped
from layerfold.protocol.scores import ComparisonResult, Figures, Rise, Score
from layerfold.protocol.turn_reports import Turns


class MakerRound(Struct, frozen=True):
    version: int
    phones: int | None
    """None if the version was not trained, or its receipts are past retention."""
    by_layer: list[int] | None
    score: Score | None
    """From `layerfold evaluate`, for tokens."""
    on_phones: Figures | None = None
    words: tuple[float, float] | None = None
    """Its top-1 and top-3 for whole words. Makers' programs may refuse a new field inside `score`."""
    dropped: dict[int, list[Dropped]] | UnsetType = UNSET
    """By layer: this maker's buckets that a masked round counted and did not apply, if any."""
    event: str = ""
    """Where its weights came from, unless its round trained them."""


class MakerFigures(Struct, frozen=True):
    maker: str
    keys: list[str]
    """The ids of the maker's keys."""
    round: int
    counted: int
    """Its phones in `round`, which is the open one."""
    history: list[MakerRound]
    """The last ten versions."""
    rise: Rise | None = None
    comparison: ComparisonResult | None = None
    """With this maker's figures only, and its own verdict."""
    last_turns: list[Turns] = []
    """What its phones reported today and yesterday, up to a minute late."""
    channel: Standing | None = None
    model: str = ""
    warnings: dict[str, str] = {}
    """A few words -> a sentence. What keeps its phones from taking part, and a rise in their loss."""
    shipping_lines: list[str] = []
    dropped_lines: list[str] = []
