"""From one layer's cells and shares to its mean, and what each maker's buckets showed. No I/O."""

import itertools
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from layerfold.aggregator.masking import norms, turning
from layerfold.aggregator.masking.cells import CellTotals
from layerfold.learning import probe
from layerfold.learning.policy import Policy
from layerfold.masks import arithmetic, rounding
from layerfold.masks.opening import SHUT, Judged, Opened, Opener, Shares, Shut
from layerfold.masks.plan import Bucket
from layerfold.masks.terms import Round
from layerfold.migrations.old_buckets import OldOpener
from layerfold.protocol import names
from layerfold.protocol.layout import Layer
from layerfold.protocol.masking import Dropped, Opening, Pooled
from layerfold.protocol.weights import Floats

_BUCKETS_AT_ONCE = 8
"""Their sums take under half the room of the layer's step, which has not begun."""


class Unmasked(NamedTuple):
    opening: Opening
    mean: Floats | None
    total_hash: str
    """Of the sum of the codes in that mean, which whoever has the bodies can work out again."""


def cells_of(bucket: Bucket) -> list[int]:
    return list(map(int, bucket.cells))


def dropped(judged: Iterable[Judged]) -> tuple[Dropped, ...]:
    groups = defaultdict[tuple[str, str], list[Bucket]](list)
    for one in judged:
        if one.fate != "opened" and one.bucket.weights:
            groups[one.bucket.maker, one.fate].append(one.bucket)
    return tuple(
        Dropped(
            *key, sum(len(each.weights) for each in own), tuple(sorted(itertools.chain(*map(cells_of, own))))
        )
        for key, own in sorted(groups.items())
    )


def _opened_cells(judged: Iterable[Judged]) -> list[int]:
    return [cell for one in judged if one.fate == "opened" for cell in cells_of(one.bucket)]


def _spoiled(judged: Iterable[Judged]) -> tuple[str, ...]:
    """The makers of the buckets that a phone may have spoiled, by its codes or by its shares."""
    failed = (one.bucket for one in judged if one.fate in (*SHUT, "turned"))
    return tuple(sorted({bucket.maker for bucket in failed if bucket.weights and not bucket.flaw}))


class _Gauge:
    """Measures what has been added to one maker's total since it last looked."""

    def __init__(self, directions: Sequence[Floats], clip: float) -> None:
        self._directions, self._clip = directions, clip
        self._headings: list[turning.Heading] = []
        self._seen, self._products = 0, np.zeros(2)

    def read(self, opened: Opened) -> list[turning.Heading]:
        new = [(one.bucket, one.norms) for one in opened.buckets[self._seen :] if one.norms]
        self._seen = len(opened.buckets)
        if new and (total := opened.total) is not None:
            products = np.array([float(total @ one) for one in self._directions] or self._products)
            weight = sum(sum(bucket.weights) for bucket, _ in new)
            length = self._clip * statistics.fmean(its.clipped for _, its in new)
            along, self._products = (products - self._products) / weight, products
            self._headings.append(turning.Heading(sum(one.size for one, _ in new), weight, length, along))
        return self._headings


def _pooled(own: Sequence[Judged], verdict: turning.Verdict | None, clip: float, usual: float) -> Pooled:
    norm, applied = norms.of_maker(own, clip, usual), [one.bucket for one in own if one.fate == "opened"]
    alongs = verdict.along.tolist() if verdict else (0.0, 0.0)
    agreement, recent = (probe.agreement(along, min(norm, clip)) for along in alongs)
    weight = sum(sum(one.weights) for one in applied)
    return Pooled(sum(one.size for one in applied), norm, agreement, weight, recent)


def unmask(
    round: Round,
    layer: int,
    frame: arithmetic.Frame,
    buckets: Sequence[Bucket],
    cells: CellTotals,
    policy: Policy,
    shape: Layer,
    shares: Shares,
) -> Unmasked:
    """For `cells` with no far parts."""
    steps = in_steps(round, layer, frame, buckets, cells, policy, shape, shares)
    return next(one for one in steps if isinstance(one, Unmasked))


def in_steps(
    round: Round,
    layer: int,
    frame: arithmetic.Frame,
    buckets: Sequence[Bucket],
    cells: CellTotals,
    policy: Policy,
    shape: Layer,
    shares: Shares,
) -> Iterator[list[list[int]] | Unmasked]:
    """Yields the groups of cells whose codes the next step reads, and in the end the result."""

    def total_of(bucket: Bucket) -> names.Bytes | None:
        return cells.codes(cells_of(bucket)) if cells.phones(cells_of(bucket)) == bucket.size else None

    opener = (Opener if round.terms.is_even else OldOpener)(round, layer, frame, shares)
    clip, meter, variance = round.terms.layers[layer].clip, policy.meter(layer), 0.0
    rotated = np.zeros(arithmetic.padded(frame.values), np.float32)
    weight = 0.0
    directions = [frame.facing(meter.direction(is_recent)) for is_recent in (False, True)] if meter else []
    found, headings, shut = dict[str, list[Judged]](), dict[str, list[turning.Heading]](), set[bytes]()
    for maker, own in itertools.groupby(buckets, lambda bucket: bucket.maker):
        opened, gauge = Opened(None, 0, 0, []), _Gauge(directions, clip)
        is_suspect = maker in policy.suspects
        while some := list(itertools.islice(own, _BUCKETS_AT_ONCE)):
            yield [cells_of(one) for one in some if not one.flaw]
            for part in ([one] for one in some) if is_suspect else [some]:
                try:
                    opened = opener.open(part, total_of, opened)
                except Shut as error:  # All makers' together, so that the holders are asked again only once.
                    shut |= error.marks
                if is_suspect:
                    gauge.read(opened)
        found[maker] = opened.buckets
        if (total := opened.total) is not None:
            headings[maker] = gauge.read(opened)
            if (credit := policy.credit(maker, layer)) != 1:
                total *= np.float32(credit)
            rotated += total
            weight += credit * opened.weight
            variance += credit**2 * opened.rounding
    if shut:
        raise Shut(shares, shut)

    verdicts = turning.judged(headings, policy.suspects, policy.usual_norm(layer) or clip, frame.values)
    for maker, verdict in verdicts.items():
        if verdict.turned is not None:  # No bucket's sum was kept, so it is opened again and taken out.
            at = [at for at, one in enumerate(found[maker]) if one.fate == "opened"][verdict.turned]
            yield [cells_of(bucket := found[maker][at].bucket)]
            again, credit = opener.open([bucket], total_of), policy.credit(maker, layer)
            assert again.total is not None
            rotated -= again.total * np.float32(credit)
            weight -= credit * again.weight
            variance -= credit**2 * again.rounding
            found[maker][at] = Judged(bucket, "turned")
    pooled = {
        maker: _pooled(own, verdicts.get(maker), clip, policy.usual_norm(layer))
        for maker, own in found.items()
    }
    judged = list(itertools.chain(*found.values()))
    opening = Opening(pooled, dropped(judged), spoiled=_spoiled(judged))
    if not weight:
        yield Unmasked(opening, None, "")
        return
    mean = frame.restore(rotated)
    mean /= np.float32(weight)
    if round.terms.is_even:
        rounding.remove(shape, mean, math.sqrt(variance) / weight)
    yield [applied := _opened_cells(judged)]
    yield Unmasked(opening, mean, names.digest(cells.codes(applied)))


class NoisedLayer:
    """One layer under a budget. Its buckets come a few at a time, so that few draws are in memory at once."""

    def __init__(
        self, round: Round, layer: int, frame: arithmetic.Frame, cells: CellTotals, shares: Shares
    ) -> None:
        self._opener = Opener(round, layer, frame, shares)
        self._bits = frame.bits
        self._cells = cells
        self._shares = shares
        self._total = np.zeros(frame.values, np.float32)
        self._judged: list[Judged] = []
        self._shut: set[bytes] = set()

    def add(self, buckets: Sequence[Bucket], noises: Sequence[names.Bytes | None]) -> None:
        """`noises` has the sum of the codes of each bucket's draws, or None if they are lost."""
        by_mark = {bucket.mark: noise for bucket, noise in zip(buckets, noises, strict=True)}

        def total_of(bucket: Bucket) -> names.Bytes | None:
            noise = by_mark[bucket.mark]
            own = cells_of(bucket)
            if noise is None or self._cells.phones(own) != len(bucket.weights):
                return None
            total = bytearray(noise)
            if own:
                arithmetic.fold(total, self._cells.codes(own), self._bits)
            return total

        try:
            total, judged = self._opener.open_noised(buckets, total_of)
        except Shut as error:  # All together, so that the holders are asked again only once.
            self._shut |= error.marks
            return
        self._total += total
        self._judged += judged

    @property
    def opened_cells(self) -> list[int]:
        return _opened_cells(self._judged)

    def unmasked(self) -> Unmasked:
        """For the mean it gives the total, in deviations of all its draws together."""
        if self._shut:
            raise Shut(self._shares, self._shut)
        applied = [one.bucket for one in self._judged if one.fate == "opened"]
        pooled = dict[str, Pooled]()
        strands = dict[str, tuple[int, ...]]()
        for bucket in applied:
            for drawer in bucket.drawers:
                strands[drawer.name] = (*strands.get(drawer.name, ()), bucket.strand)
        for maker in dict.fromkeys(one.maker for one in applied):
            if phones := sum(len(one.weights) for one in applied if one.maker == maker):
                pooled[maker] = Pooled(phones, 0.0, 0)
        opening = Opening(pooled, dropped(self._judged), spoiled=_spoiled(self._judged), strands=strands)
        if not pooled:
            return Unmasked(opening, None, "")
        self._total /= np.float32(math.sqrt(sum(map(len, strands.values()))))
        return Unmasked(opening, self._total, names.digest(self._cells.codes(self.opened_cells)))
