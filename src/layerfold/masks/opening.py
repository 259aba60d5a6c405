"""From holders' shares and sums of codes to each maker's total, and what became of each bucket."""

import math
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from typing import Literal, NamedTuple, TypeVar

import numpy as np

from layerfold.errors import Unavailable
from layerfold.masks import arithmetic, commitments, figures, lengths, noise, sharing
from layerfold.masks.arithmetic import ROOM, Frame, Ints
from layerfold.masks.plan import Bucket, Flaw
from layerfold.masks.terms import COMPARED, SCORE_FIGURES, Round
from layerfold.protocol.names import Bytes
from layerfold.protocol.weights import Floats

T = TypeVar("T")
U = TypeVar("U")
_SPOILED = 1.25
"""Over the deviation that a budget's grain allows for. Garbage has 2.9, as has all that a wrong key opens."""
_SPOILED_WITH_STAND_INS = 2.3
"""Terms may not have allowed for them. Their draws then take nothing back, and fifteen holders' have 2.0."""
_LARGEST_WORD = 2**40
"""Of an honest phone's figures and blinds, and of a holder's noise."""

Fate = Literal["opened", "too_long", "no_key", "lost", "turned"] | Flaw
SHUT: tuple[Fate, ...] = ("no_key", "too_long")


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
    norms: figures.Norms | None = None
    dissenters: frozenset[int] = frozenset()
    """Positions whose shares were wrong: the holder's fault, or that of a phone in the bucket."""
    is_borne_out: bool = True
    """The figures size the sum, so they must not depend on who answered."""


class Opened(NamedTuple):
    """One maker's part of one layer."""

    total: Floats | None
    """Over the opened buckets: each delta, at its bucket's mean clipped norm and mean weight.

    It is still rotated, so that all makers' are restored together. The opener's next call overwrites it.
    """
    weight: int
    phones: int
    buckets: list[Judged]
    rounding: float = 0.0
    """The variance that it adds to each value of the total."""


def _ranked(
    shares: Mapping[int, bytes], needed: int, is_plausible: Callable[[sharing.Words], bool]
) -> Iterator[sharing.Candidate]:
    """The best backed first. One that no other could match comes at once, and as a rule is the only one."""
    others = []
    for candidate in sharing.candidates(shares, needed):
        if 2 * len(candidate.backers) >= len(shares) + needed:
            yield candidate
        elif is_plausible(candidate.row):
            others.append(candidate)
    yield from sorted(others, key=lambda candidate: -len(candidate.backers))


def _fitting(
    round: Round, slot: int, phones: int, shares: Mapping[int, bytes]
) -> Iterator[sharing.Candidate]:
    """Those whose figures fit the commitments that enough holders gave.

    A phone's junk gives a row for every set of holders, and a commitment costs far more than a look at one.
    """
    committed = [at for group in round.groups(slot) for at in group]

    def is_plausible(row: sharing.Words) -> bool:
        is_small = bool((np.abs(sharing.signed(row[committed])) <= phones * _LARGEST_WORD).all())
        return is_small and (slot < 0 or round.packing.unpack(row, phones) is not None)

    end, needed = sharing.WORD_BYTES * round.share_words(slot), round.thresholds.shares
    given = Counter(share[end:] for share in shares.values())
    for candidate in _ranked({at: share[:end] for at, share in shares.items()}, needed, is_plausible):
        if given[commitments.of(candidate.row, round.groups(slot))] >= needed:
            yield candidate


def _is_borne_out(round: Round, candidate: sharing.Candidate, shares: Mapping[int, bytes]) -> bool:
    """In format 1, figures have only the shares that agree."""
    needed = round.thresholds.shares
    return round.terms.format > 1 or len(candidate.backers) > needed or len(shares) == needed


def _require_settled(shares: Shares, buckets: Iterable[Bucket]) -> None:
    if marks := {bucket.mark for bucket in buckets} - shares.settled:
        raise Shut(shares, marks)


async def each_of(items: Iterable[T], work: Callable[[T], Awaitable[U]]) -> list[U]:
    """Raises one `Shut` for all that stay shut, since the holders are asked again only once."""
    found, shut = [], list[Shut]()
    for item in items:
        try:
            found.append(await work(item))
        except Shut as error:
            shut.append(error)
    if shut:
        raise Shut(shut[0].shares, {mark for one in shut for mark in one.marks})
    return found


def open_figures(round: Round, slot: int, bucket: Bucket, shares: Shares) -> list[int] | None:
    best = None if bucket.flaw else next(_fitting(round, slot, bucket.size, shares.of(bucket)), None)
    if best and _is_borne_out(round, best, shares.of(bucket)):
        return list(map(int, sharing.signed(best.row[: round.row_words(slot)])))
    _require_settled(shares, [] if bucket.flaw else [bucket])
    return None


def open_scores(round: Round, slot: int, bucket: Bucket, shares: Shares) -> dict[int, figures.Scores]:
    """By part, for those that honest phones could have given."""
    sums, parts = open_figures(round, slot, bucket, shares), {}
    has_squares = not round.hides_squares(slot, bucket.size)
    for at, part in enumerate(round.parts(slot)):
        found = sums and figures.scores(sums[at * SCORE_FIGURES :][:SCORE_FIGURES], bucket.size, has_squares)
        if found and (part >= COMPARED or min(found.sums) >= 0):
            parts[part] = found
    return parts


class Opener:
    """Opens one layer. The same sums and figures give the same bits, whichever holders answered."""

    def __init__(self, round: Round, index: int, frame: Frame, shares: Shares) -> None:
        self._round, self._index, self._frame, self._shares = round, index, frame, shares
        self._plain = np.empty(arithmetic.padded(frame.values), np.float32)
        self._total = np.empty_like(self._plain)

    def open(
        self,
        buckets: Sequence[Bucket],
        total_of: Callable[[Bucket], Bytes | None],
        before: Opened | None = None,
    ) -> Opened:
        """`buckets` are one maker's. `total_of` folds a bucket's cells, or gives None if one is lost.

        It adds to `before`, which is the last call's result if that was for the same maker.
        Raises `Shut` rather than drop a bucket that more answers might open.
        """
        _, weight, phones, earlier, rounding = before or Opened(None, 0, 0, [])
        judged = list[Judged]()
        for bucket in buckets:
            judged.append(one := self._judge(bucket, total_of))
            if one.fate == "opened":
                assert one.norms
                worth = self._step_worth(bucket, one.norms)
                self._plain *= np.float32(worth / self._frame.step)
                if phones:
                    self._total += self._plain
                else:
                    self._total, self._plain = self._plain, self._total
                weight, phones = weight + sum(bucket.weights), phones + bucket.size
                rounding += worth**2 * arithmetic.cut_variance(bucket.size, self._frame.bits)
        _require_settled(
            self._shares, (one.bucket for one in judged if one.fate in SHUT or not one.is_borne_out)
        )
        return Opened(self._total if phones else None, weight, phones, earlier + judged, rounding)

    def open_noised(
        self, buckets: Sequence[Bucket], total_of: Callable[[Bucket], Bytes | None]
    ) -> tuple[Floats, list[Judged]]:
        """As `open` under a budget, for any makers. The total is in deviations of one draw of noise."""
        total, judged = np.zeros_like(self._plain), []
        for bucket in buckets:
            portion = self._round.terms.makers[bucket.maker][self._index]
            judged.append(one := self._judge(bucket, total_of))
            if one.fate == "opened":
                self._plain *= np.float32(portion.grain / noise.DEVIATION)
                total += self._plain
        _require_settled(self._shares, (one.bucket for one in judged if one.fate in SHUT))
        return self._frame.restore(total), judged

    def _step_worth(self, bucket: Bucket, norms: figures.Norms) -> float:
        """What a step of its sum adds to the total."""
        terms = self._round.terms
        length_steps = lengths.usual_steps(terms.bits, terms.most_phones) * math.sqrt(len(self._plain))
        return (
            sum(bucket.weights) / bucket.size * norms.clipped * terms.layers[self._index].clip / length_steps
        )

    def _norms(self, sums: list[int], phones: int) -> figures.Norms | None:
        return figures.norms(sums, phones)

    def _is_honest(self, bucket: Bucket, plain: Floats, variance: float) -> bool:
        """Whether honest phones could give these values, which may be only the first."""
        terms, is_whole = self._round.terms, len(plain) == len(self._plain)
        if terms.budget:
            phones, draws = len(bucket.weights), len(bucket.drawers)
            most = noise.most_variance(self._round, bucket.maker, self._index, phones, draws)
            spoiled = _SPOILED_WITH_STAND_INS if bucket.stand_ins else _SPOILED
            return variance <= min(
                (spoiled * 2.0 ** (terms.bits - 1) / ROOM) ** 2, most if is_whole else math.inf
            )
        peak_steps = float(max(plain.max(), -plain.min())) / self._frame.step
        end_to_end = bucket.size * lengths.usual_steps(terms.bits, terms.most_phones)
        end_to_end += 2 * math.sqrt(arithmetic.cut_variance(bucket.size, terms.bits))
        is_short = not is_whole or variance <= end_to_end**2
        return is_short and peak_steps <= lengths.peak_steps(terms.bits, terms.most_phones, bucket.size)

    def _judge(self, bucket: Bucket, total_of: Callable[[Bucket], Bytes | None]) -> Judged:
        """Leaves the bucket's sum in `_plain` if it is opened."""
        if bucket.flaw or (codes := total_of(bucket)) is None:
            return Judged(bucket, bucket.flaw or "lost")
        round, phones, shares = self._round, bucket.size, self._shares.of(bucket)
        shut, tried = Judged(bucket, "no_key"), set[bytes]()
        for candidate in _fitting(round, self._index, phones, shares):
            if (key := round.packing.unpack(candidate.row, phones)) is None or key.tobytes() in tried:
                continue
            shut, dissenters = Judged(bucket, "too_long"), frozenset(shares) - candidate.backers
            sums = sharing.signed(candidate.row[round.packing.words : round.row_words(self._index)]).tolist()
            if not ((norms := self._norms(sums, phones)) or round.terms.budget):
                continue
            tried.add(key.tobytes())
            if self._unmask(bucket, codes, key):
                return Judged(bucket, "opened", norms, dissenters, _is_borne_out(round, candidate, shares))
        return shut

    def _unmask(self, bucket: Bucket, codes: Bytes, key: Ints) -> bool:
        """A wrong key shows in the first tile, so trying one costs little."""
        return all(
            self._is_honest(bucket, plain, self._frame.unmask(plain, codes, key))
            for plain in (self._plain[: arithmetic.TILE], self._plain)
        )
