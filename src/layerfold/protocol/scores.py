"""What a phone reports of its held-out text, and what the service makes of many reports. No I/O."""

import contextlib
import math
import struct
from collections.abc import Callable, Mapping, Sequence
from typing import Literal, NamedTuple, get_args

import numpy as np
from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import force_setattr
from numpy.typing import NDArray

from layerfold.protocol.messages import Compare, Origin, VersionRef
from layerfold.protocol.recipe import Precision, TrainingPrecision

MAX_LOSS = 30.0
"""In nats a token. A blind guess among a million tokens costs 14."""
BASE = -1
"""In a report, the weights that the phone trained from."""

_MAX_VERSIONS = 3
_PACKED = struct.Struct("<q3f")
_ENTRY = np.dtype([("version", "<i8"), ("values", "<f4", 3)])
_FILLER = _PACKED.pack(BASE - 1, 0, 0, 0)
_WORDS = BASE - 3
"""A version's word scores are packed as those of this number less the version, which is below a filler's."""


class Score(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The mean loss in nats a token, and the shares of tokens that were the likeliest, or among three."""

    loss: float
    top1: float
    top3: float
    word_top1: float | None = None
    word_top3: float | None = None
    """For whole words. None for text without any, and from phones of release 0.4.0 and before."""

    @property
    def tokens(self) -> tuple[float, float, float]:
        return self.loss, self.top1, self.top3

    @property
    def words(self) -> tuple[float, float] | None:
        return None if self.word_top1 is None or self.word_top3 is None else (self.word_top1, self.word_top3)


def combined(scores: Sequence[Score], middle: Callable[[Sequence[float]], float]) -> Score:
    """With word scores only if each has them, so that every figure is of the same makers."""
    rows = ((*each.tokens, *(each.words or ())) for each in scores)
    return Score(*map(middle, zip(*rows, strict=False)))


Measure = Literal["loss", "word1", "word3"]
"""What a verdict goes by: the loss, or how often the next word is the first suggested, or among three."""

Report = Mapping[int, Score]
"""One phone's scores on one text: for `BASE`, and for each version that its invitation has it compare."""


def to_metadata(report: Mapping[int, Score | None]) -> dict[str, str]:
    """None is for a phone with no held-out text. Every value is as long, so a body's size tells nothing."""

    def text(values: Sequence[float] | None, count: int) -> str:
        return " ".join(f"{value:09.6f}" for value in values) if values else "-" * (10 * count - 1)

    metadata = {}
    for version, given in report.items():
        score, suffix = given and bounded(given), "" if version == BASE else f".{version}"
        metadata[f"score{suffix}"] = text(score.tokens if score else None, 3)
        metadata[f"words{suffix}"] = text(score.words if score else None, 2)
    return metadata


def from_metadata(metadata: Mapping[str, str]) -> Report:
    """What cannot be read is left out, since a bad score must not cost a phone its update."""

    def numbers(key: str, count: int) -> list[float]:
        with contextlib.suppress(ValueError):
            if len(text := metadata.get(key, "")) <= 100 and len(words := text.split()) == count:
                return list(map(float, words))
        return []

    report: dict[int, Score] = {}
    for key in metadata:
        name, dot, number = key.partition(".")
        is_named = name == "score" and (not dot or (number.isdecimal() and len(number) <= 18))
        if is_named and len(report) < _MAX_VERSIONS and (found := numbers(key, 3)):
            report[int(number) if dot else BASE] = bounded(Score(*found, *numbers(f"words{dot}{number}", 2)))
    return report


def bounded(score: Score) -> Score:
    """NaN is the worst score, so that a broken model shows as a rise."""

    def within(value: float, most: float, worst: float) -> float:
        return worst if math.isnan(value) else min(max(0.0, value), most)

    shares = (within(each, 1, 0) for each in (score.top1, score.top3, *(score.words or ())))
    return Score(within(score.loss, MAX_LOSS, MAX_LOSS), *shares)


def pack(report: Report, padded: bool = False) -> bytes:
    """A `padded` report has one length, whatever it holds."""
    parts = [_PACKED.pack(version, *score.tokens) for version, score in report.items()]
    parts += [
        _PACKED.pack(_WORDS - version, *score.words, 0) for version, score in report.items() if score.words
    ]
    return b"".join(parts + [_FILLER] * (2 * _MAX_VERSIONS - len(parts) if padded else 0))


def unpack(reports: Sequence[bytes], version: int) -> NDArray[np.float64]:
    """A row for each packed report: that version's five scores, with NaN for any that it lacks."""
    entries = np.frombuffer(b"".join(reports), _ENTRY)
    owners = np.repeat(np.arange(len(reports)), np.fromiter(map(len, reports), int) // _PACKED.size)
    rows = np.full((len(reports), 5), np.nan)
    for number, columns in (version, slice(0, 3)), (_WORDS - version, slice(3, 5)):
        found = np.flatnonzero(entries["version"] == number)
        rows[owners[found], columns] = entries["values"][found, : columns.stop - columns.start]
    return rows


class Estimate(Struct, frozen=True):
    mean: float
    margin: float
    """Half the width of the 95% confidence interval."""


class WordFigures(Struct, frozen=True):
    """Over those of a maker's phones that sent word scores, if they are at least Q."""

    phones: int
    top1: Estimate
    top3: Estimate


class Figures(Struct, frozen=True, omit_defaults=True):
    """Over at least Q phones of one maker, which count equally."""

    phones: int
    loss: Estimate
    top1: Estimate
    top3: Estimate
    words: WordFigures | None = None

    @property
    def means(self) -> Score:
        words = (self.words.top1.mean, self.words.top3.mean) if self.words else ()
        return Score(self.loss.mean, self.top1.mean, self.top3.mean, *words)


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


GUEST = "guest.0000000000000000"
"""The model that the copy of another model's version names, so that it can pass for a version of none."""


_IN_WORDS = {"average": "", "int8": " in 8 bits"} | {
    name: f" as trained in {name}" for name in get_args(TrainingPrecision)
}


class Side(NamedTuple):
    ref: VersionRef
    precision: Precision


OVERDUE_COMPARISON_S = 60.0
"""What a phone gets for a comparison in a round that is past its deadline, and that round's wait for it."""


class Comparison(Struct, frozen=True, omit_defaults=True):
    """An operator's word that some phones of `round` score two versions. It says nothing to later rounds."""

    round: int
    candidate: VersionRef
    against: VersionRef
    phones: int
    """How many of each maker are asked."""
    precision: Precision
    guest: Origin | None = None
    """What the side whose model is `GUEST` is a copy of. Its own number only tells it from the other side."""
    guest_weights: str = ""
    """Its `weights.identity`. Releases up to 0.5.0 kept none."""
    against_precision: Precision | None = None
    """If it is not `precision`. One side is then in 8 bits, and the other is the average."""
    stand_in: VersionRef | None = None
    """What phones then get for that other side: its manifest without the 8-bit files, as a guest's."""
    guest_aliases: tuple[str, ...] = ()
    """The guest's other `weights.identities`."""
    judge_by: Measure = "loss"
    """The setting, when the comparison was asked for."""

    @property
    def sides(self) -> tuple[Side, Side]:
        return Side(self.candidate, self.precision), Side(
            self.against, self.against_precision or self.precision
        )

    @property
    def pair(self) -> list[str]:
        """What is compared, in words."""
        return [self.label(ref) + _IN_WORDS[precision] for ref, precision in self.sides]

    def repeats(self, other: "Comparison") -> bool:
        return (self.pair, self.guest) == (other.pair, other.guest)

    def for_phones(self) -> Compare:
        """Phones take one precision for both sides, and the average of a layer that has no 8-bit file."""
        if self.stand_in is None:
            return Compare((self.candidate, self.against), self.precision)
        return Compare(tuple(ref if kind == "int8" else self.stand_in for ref, kind in self.sides), "int8")

    @property
    def filed_under(self) -> int:
        return (self.against if self.candidate.model == GUEST else self.candidate).version

    @property
    def made_in(self) -> str:
        return (self.against if self.candidate.model == GUEST else self.candidate).model

    def label(self, side: VersionRef) -> str:
        return str(self.guest if side.model == GUEST else side.version)


Verdict = Literal["better", "worse", "unclear"]


class ComparisonResult(Struct, frozen=True):
    comparison: Comparison
    verdict: Verdict | None = None
    """None until its round is published."""
    makers: dict[str, Figures] = {}
    """The candidate's scores less the other version's, on the same text."""
    unreadable: bool = False
    """Its round is over, and what it found is lost or out of reach."""
    is_void: bool = False
    """It is `unreadable` for good: its round ended without it, or has no record."""
    stands_alone: bool | UnsetType = UNSET
    """It is from the cluster's verdicts, so no result that is listed before it takes its place."""

    @property
    def is_withheld(self) -> bool:
        """It is of a model that the caller's token is not for, so it says only that there was harm."""
        return self.comparison.round == 0

    def leaning_of(self, maker: str) -> Verdict:
        return leaning(self.makers[maker], self.comparison.judge_by)

    def of(self, maker: str) -> "ComparisonResult":
        """What one maker may see."""
        if own := self.makers.get(maker):
            return ComparisonResult(self.comparison, verdict_of(own, self.comparison.judge_by), {maker: own})
        return ComparisonResult(
            self.comparison, self.verdict and "unclear", {}, self.unreadable, self.is_void
        )


class Judged(Struct, frozen=True):
    """A result in a form that means the same in any model."""

    result: ComparisonResult
    weights: tuple[str, str]
    """The `weights.identity` of the candidate, and of its rival."""
    aliases: tuple[tuple[str, ...], tuple[str, ...]] = (), ()
    """The other `weights.identities` of each."""

    def identities(self, side: int) -> set[str]:
        """Of the candidate, which is side 0, or of its rival. Empty if nothing says which weights it had."""
        return {self.weights[side], *self.aliases[side]} - {""}


def _gain(difference: Figures, by: Measure) -> Estimate | None:
    """None if too few phones scored words."""
    if by == "loss":
        return Estimate(-difference.loss.mean, difference.loss.margin)
    if (words := difference.words) is None:
        return None
    return words.top1 if by == "word1" else words.top3


def verdict_of(difference: Figures, by: Measure = "loss") -> Verdict:
    gain = _gain(difference, by)
    return "unclear" if not gain or abs(gain.mean) <= gain.margin else "better" if gain.mean > 0 else "worse"


def leaning(difference: Figures, by: Measure = "loss") -> Verdict:
    """What `release` heeds. Where masks hide the spread, or no words came, harm cannot be ruled out."""
    if (gain := _gain(difference, by)) is None:
        return leaning(difference)
    if gain.margin == (MAX_LOSS if by == "loss" else 1) and gain.mean:
        return "better" if gain.mean > 0 else "worse"
    return verdict_of(difference, by)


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
