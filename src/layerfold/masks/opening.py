"""From holders' shares and sums of codes to each maker's total, and what became of each bucket."""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Literal, NamedTuple

import numpy as np

from layerfold.errors import Unavailable
from layerfold.masks import _native, arithmetic, figures, noise, sharing
from layerfold.masks.arithmetic import ROOM, Frame, Ints
from layerfold.masks.plan import Bucket, Flaw
from layerfold.masks.terms import Portion, Round
from layerfold.protocol.names import Bytes
from layerfold.protocol.weights import Floats

SPOILED = 2.4
"""Over the planned deviation. Garbage has 2.9, and so has all that is opened with a wrong key."""
CLIPPED = 1.5
"""Over the length that is expected of the bucket's own phones."""
FAINT = 0.1
"""Of the cut's variance. Muon would make a whole step of a sum that is only that."""

Fate = Literal["opened", "clipped", "too_long", "too_faint", "no_key", "lost"] | Flaw
APPLIED: tuple[Fate, ...] = ("opened", "clipped")
_SHUT: tuple[Fate, ...] = ("no_key", "too_long")


class Shares(NamedTuple):
    """What holders released for one slot."""

    rows: dict[bytes, dict[int, bytes]]
    """By the mark of a bucket's first phone, and then by position."""
    settled: frozenset[bytes]
    """The buckets for which so many holders answered that, if they stay shut, it is their phones' doing."""

    def of(self, bucket: Bucket) -> dict[int, bytes]:
        return self.rows.get(bucket.mark, {})


class Shut(Unavailable):
    def __init__(self, shares: Shares, marks: set[bytes]) -> None:
        super().__init__(
            f"{len(marks)} buckets did not open, and holders that have not answered may have their keys"
        )
        self.shares, self.marks = shares, marks


class Judged(NamedTuple):
    bucket: Bucket
    fate: Fate
    energy: float = 0.0
    """The squared length of its sum without the cut's error, in weights times clips."""
    norms: figures.Norms | None = None
    dissenters: frozenset[int] = frozenset()
    """Positions whose shares were wrong: the holder's fault, or that of a phone in the bucket."""


class Opened(NamedTuple):
    """One maker's part of one layer."""

    total: Floats | None
    """The sum of weight times clipped delta, over the buckets that are applied. None if there are none."""
    weight: int
    phones: int
    buckets: list[Judged]


def expected_energy(portion: Portion, aligned: float, apart: float) -> float:
    """`aligned` is the square of the sum of some phones' weights, and `apart` the sum of their squares."""
    return portion.length**2 * (apart + portion.coherence * (aligned - apart))


def _ranked(shares: Mapping[int, bytes], needed: int) -> Iterator[sharing.Candidate]:
    """The best backed first. One that no other could match comes at once, and as a rule is the only one."""
    others = []
    for candidate in sharing.candidates(shares, needed):
        if 2 * len(candidate.backers) >= len(shares) + needed:
            yield candidate
        else:
            others.append(candidate)
    yield from sorted(others, key=lambda candidate: -len(candidate.backers))


def _is_borne_out(candidate: sharing.Candidate, shares: Mapping[int, bytes], needed: int) -> bool:
    """A key proves itself by opening the sum. Figures have only the shares that agree."""
    return len(candidate.backers) > needed or len(shares) == needed


def _require_settled(shares: Shares, buckets: Iterable[Bucket]) -> None:
    if marks := {bucket.mark for bucket in buckets} - shares.settled:
        raise Shut(shares, marks)


def open_figures(round: Round, bucket: Bucket, shares: Shares) -> list[int] | None:
    own, needed = shares.of(bucket), round.thresholds.shares
    best = None if bucket.flaw else next(_ranked(own, needed), None)
    if best and _is_borne_out(best, own, needed):
        return list(map(int, sharing.signed(best.row)))
    _require_settled(shares, [] if bucket.flaw else [bucket])
    return None


def open_scores(
    round: Round, bucket: Bucket, shares: Shares, is_difference: bool = False
) -> figures.Scores | None:
    sums = open_figures(round, bucket, shares)
    found = figures.scores(sums, bucket.size) if sums else None
    return found if found and (is_difference or min(found.sums) >= 0) else None


class Opener:
    """Opens one layer. The same sums and figures give the same bits, whichever holders answered."""

    def __init__(self, round: Round, index: int, frame: Frame, shares: Shares) -> None:
        self._round, self._index, self._frame, self._shares = round, index, frame, shares
        self._plain = np.empty(arithmetic.padded(frame.values), np.float32)
        self._spoiled = (SPOILED * 2 ** (frame.bits - 1) / ROOM) ** 2

    def open(self, buckets: Sequence[Bucket], total_of: Callable[[Bucket], Bytes | None]) -> Opened:
        """`buckets` are one maker's. `total_of` folds a bucket's cells, or gives None if one is lost.

        Raises `Shut` rather than drop a bucket that more answers might open.
        """
        terms, judged = self._round.terms, []
        portion, clip = terms.makers[buckets[0].maker][self._index], terms.layers[self._index].clip
        total, weight, phones = np.zeros_like(self._plain), 0, 0
        for bucket in buckets:
            judged.append(one := self._judge(bucket, total_of, portion))
            if one.fate in APPLIED:
                size = min(1.0, one.norms.norm / clip) if portion.fills and one.norms else 1.0
                if (factor := size * self._kept(bucket, portion, one.energy)) != 1:
                    self._plain *= np.float32(factor)
                total += self._plain
                weight, phones = weight + sum(bucket.weights), phones + len(bucket.weights)
        _require_settled(self._shares, (one.bucket for one in judged if self._is_in_doubt(one, portion)))
        if not phones:
            return Opened(None, 0, 0, judged)
        total = self._frame.restore(total)
        unit = portion.step * 2**terms.bits / arithmetic.MODULUS
        # No honest total is longer than this, whatever its maker has led the steps to expect.
        most = weight / math.sqrt(_native.squares(total) or 1.0)
        total *= np.float32(clip * min(unit, most))
        return Opened(total, weight, phones, judged)

    def open_noised(
        self, buckets: Sequence[Bucket], total_of: Callable[[Bucket], Bytes | None]
    ) -> tuple[Floats, list[Judged]]:
        """As `open` under a budget, for all makers. The total is in deviations of one maker's noise."""
        total, judged = np.zeros_like(self._plain), []
        for bucket in buckets:
            portion = self._round.terms.makers[bucket.maker][self._index]
            judged.append(one := self._judge(bucket, total_of, portion))
            if one.fate in APPLIED:
                self._plain *= np.float32(portion.grain / noise.DEVIATION)
                total += self._plain
        _require_settled(self._shares, (one.bucket for one in judged if one.fate in _SHUT))
        return self._frame.restore(total), judged

    def _is_in_doubt(self, one: Judged, portion: Portion) -> bool:
        """Where phones fill, the figures size the total, so they must not depend on who answered either."""
        return one.fate in _SHUT or (portion.fills and one.fate in APPLIED and one.norms is None)

    def _kept(self, bucket: Bucket, portion: Portion, energy: float) -> float:
        weights = bucket.weights
        expected = expected_energy(portion, sum(weights) ** 2, sum(each * each for each in weights))
        return min(1.0, CLIPPED * math.sqrt(expected / energy))

    def _judge(self, bucket: Bucket, total_of: Callable[[Bucket], Bytes | None], portion: Portion) -> Judged:
        """Leaves the bucket's sum in `_plain` if it is applied."""
        if bucket.flaw or (codes := total_of(bucket)) is None:
            return Judged(bucket, bucket.flaw or "lost")
        round, phones, shares = self._round, bucket.size, self._shares.of(bucket)
        shut, tried = Judged(bucket, "no_key"), set[bytes]()
        for candidate in _ranked(shares, round.thresholds.shares):
            if (key := round.packing.unpack(candidate.row, phones)) is None or key.tobytes() in tried:
                continue
            tried.add(key.tobytes())
            norms = None
            if not round.terms.budget and _is_borne_out(candidate, shares, round.thresholds.shares):
                norms = figures.norms(sharing.signed(candidate.row[round.packing.words :]).tolist(), phones)
            if (variance := self._unmask(codes, key)) is None:
                shut = Judged(bucket, "too_long", norms=norms) if shut.fate == "no_key" else shut
                continue
            if round.terms.budget:  # Never clipped, since the next round takes back the whole noise.
                most = noise.most_variance(round, bucket.maker, self._index, len(bucket.weights))
                return Judged(bucket, "opened" if variance <= most else "too_long")
            cut = arithmetic.cut_variance(phones, self._frame.bits)
            energy = max(0.0, variance - cut) * len(self._plain) * portion.step**2
            fate: Fate = "too_faint"
            if variance > (1 + FAINT) * cut:
                fate = "clipped" if self._kept(bucket, portion, energy) < 1 else "opened"
            return Judged(bucket, fate, energy, norms, frozenset(shares) - candidate.backers)
        return shut

    def _unmask(self, codes: Bytes, key: Ints) -> float | None:
        """A wrong key shows in the first tile, so trying one costs little."""
        for plain in self._plain[: arithmetic.TILE], self._plain:
            if (variance := self._frame.unmask(plain, codes, key)) > self._spoiled:
                return None
        return variance
