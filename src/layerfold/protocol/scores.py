"""What a phone reports of its held-out text, and what the service makes of many reports. No I/O."""

import contextlib
import math
import struct
from collections.abc import Mapping
from typing import Literal

from msgspec import Struct
from msgspec.structs import astuple, force_setattr

from layerfold.protocol.messages import VersionRef
from layerfold.protocol.names import Bytes
from layerfold.protocol.recipe import Precision

MAX_LOSS = 30.0
"""In nats a token. A blind guess among a million tokens costs 14."""
BASE = -1
"""In a report, the weights that the phone trained from."""

_MAX_VERSIONS = 3
_PACKED = struct.Struct("<q3f")
_FILLER = _PACKED.pack(BASE - 1, 0, 0, 0)


class Score(Struct, frozen=True, forbid_unknown_fields=True):
    loss: float
    top1: float
    top3: float


Report = Mapping[int, Score]
"""One phone's scores on one text: for `BASE`, and for each version that its invitation has it compare."""


def to_metadata(report: Mapping[int, Score | None]) -> dict[str, str]:
    """None is for a phone with no held-out text. Every value is as long, so a body's size tells nothing."""

    def text(score: Score | None) -> str:
        return " ".join(f"{value:09.6f}" for value in astuple(bounded(score))) if score else "-" * 29

    return {"score" if version == BASE else f"score.{version}": text(s) for version, s in report.items()}


def from_metadata(metadata: Mapping[str, str]) -> Report:
    """What cannot be read is left out, since a bad score must not cost a phone its update."""
    report: dict[int, Score] = {}
    for key, text in metadata.items():
        name, dot, number = key.partition(".")
        if name == "score" and len(report) < _MAX_VERSIONS and len(text) <= 100:
            with contextlib.suppress(ValueError):
                if not dot or (number.isdecimal() and len(number) <= 18):
                    loss, top1, top3 = map(float, text.split())
                    report[int(number) if dot else BASE] = bounded(Score(loss, top1, top3))
    return report


def bounded(score: Score) -> Score:
    """NaN is the worst score, so that a broken model shows as a rise."""

    def within(value: float, most: float, worst: float) -> float:
        return worst if math.isnan(value) else min(max(0.0, value), most)

    return Score(within(score.loss, MAX_LOSS, MAX_LOSS), within(score.top1, 1, 0), within(score.top3, 1, 0))


def pack(report: Report, padded: bool = False) -> bytes:
    """A `padded` report has one length, whatever it holds."""
    parts = [_PACKED.pack(version, *astuple(score)) for version, score in report.items()]
    return b"".join(parts + [_FILLER] * (_MAX_VERSIONS - len(parts) if padded else 0))


def unpack(data: Bytes) -> Report:
    return {version: Score(*values) for version, *values in _PACKED.iter_unpack(data) if version >= BASE}


class Estimate(Struct, frozen=True):
    mean: float
    margin: float
    """Half the width of the 95% confidence interval."""


class Figures(Struct, frozen=True):
    """Over at least Q phones of one maker, which count equally."""

    phones: int
    loss: Estimate
    top1: Estimate
    top3: Estimate


class VersionScores(Struct, frozen=True):
    version: int
    makers: dict[str, Figures]
    median: Score | None
    """Of the makers' means. Two makers have none, since either could take it anywhere."""
    basis: str = ""
    """Only a status has this: its round's `RoundScores.basis`. Losses on two cannot be compared."""

    def __post_init__(self) -> None:
        if len(self.makers) == 2:  # Here, because releases up to 0.3.0 stored one.
            force_setattr(self, "median", None)


class Rise(Struct, frozen=True):
    """A maker's loss has stayed well above its best for some rounds."""

    maker: str
    loss: float
    best_loss: float
    best_version: int


class Comparison(Struct, frozen=True):
    """An operator's word that some phones of `round` score two versions. It says nothing to later rounds."""

    round: int
    candidate: VersionRef
    against: VersionRef
    phones: int
    """How many of each maker are asked."""
    precision: Precision


Verdict = Literal["better", "worse", "unclear"]


class ComparisonResult(Struct, frozen=True):
    comparison: Comparison
    verdict: Verdict | None = None
    """None until its round is published."""
    makers: dict[str, Figures] = {}
    """The candidate's scores less the other version's, on the same text."""
    unreadable: bool = False
    """Its round is over, and what it found is lost or out of reach."""

    def of(self, maker: str) -> "ComparisonResult":
        """What one maker may see."""
        if own := self.makers.get(maker):
            return ComparisonResult(self.comparison, verdict_of(own), {maker: own})
        return ComparisonResult(self.comparison, self.verdict and "unclear", {}, self.unreadable)


def verdict_of(difference: Figures) -> Verdict:
    loss = difference.loss
    return "unclear" if abs(loss.mean) <= loss.margin else "better" if loss.mean < 0 else "worse"


class Point(Struct, frozen=True):
    version: int
    loss: Estimate


class Trend(Struct, frozen=True):
    recent: tuple[Point, ...]
    best: Point
    bends: tuple[float, ...] = ()
    """How far each of the last points lay from the line through the two before it."""
    next_best: tuple[Point, ...] = ()
    """Later and worse levels, oldest first, which take the place of `best` as it is forgotten."""


class RoundScores(Struct, frozen=True, kw_only=True):
    """The file that a round's record names. It holds nothing of fewer than Q phones."""

    base: VersionScores | None = None
    compared: ComparisonResult | None = None
    trends: dict[str, Trend] = {}
    basis: str = ""
    """The settings that shift every loss. Trends start afresh when they change."""
