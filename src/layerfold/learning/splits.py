"""Under masks, a maker whose bucket was spoiled is *split*: its phones go into smaller buckets for a while.

Nobody can tell which phone spoiled a bucket, so only the bucket's size bounds the harm. Smaller buckets cost
sums, and under a budget noise, so other makers keep theirs. `journal/several-draws.md` has the figures.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

PARTS = 125
"""A split maker's usual bucket is one such part of a layer's phones, so that its largest is under 1%."""
FIRST_ROUNDS = 32
"""A first split is short, since its cause may be an accident, and a long one costs noise."""
QUIET_ROUNDS = 144
"""A second split lasts so many rounds after its phone could first have come back. That is a usual day."""
_MOST_DOUBLINGS = 3
_REMEMBERED_HOLDS = 4
_LEAST_SHARE_OF_GOAL = 0.25
"""Buckets that were sized by a thinner round would be too many for a full one."""


class Split(Struct, frozen=True):
    buckets: int
    """On each layer. Under a budget, each needs a draw of noise."""
    bucket_phones: int
    hold_rounds: int
    """The maker is joined again after so many rounds in which none of its buckets was spoiled."""
    quiet_rounds: int = 0
    is_suspect: bool | UnsetType = UNSET
    """It would have been cut for pushing, which may be one phone's doing. From the ledger's format 8."""

    @property
    def rounds_left(self) -> int:
        return max(0, self.hold_rounds - self.quiet_rounds)


class Seen(NamedTuple):
    """What a masked round showed."""

    spoiled: Collection[str]
    """The makers with a bucket that holders were asked for, and that did not open."""
    by_maker: Mapping[str, Sequence[int]]
    """Phones, by layer."""
    share_of_goal: float
    has_waited: bool
    """A round that was ended says less about the next one's phones."""
    suspects: Collection[str] = ()
    """Those of the `spoiled` that would have been cut for pushing."""


def in_force(splits: Mapping[str, Split]) -> dict[str, Split]:
    return {maker: one for maker, one in splits.items() if one.rounds_left}


def suspects(splits: Mapping[str, Split]) -> set[str]:
    return {maker for maker, one in in_force(splits).items() if one.is_suspect}


def _sizes(seen: Seen, maker: str, parts: int, least_phones: int) -> tuple[int, int]:
    totals = list(map(sum, zip(*seen.by_maker.values(), strict=True)))
    layers = [(own, total) for own, total in zip(seen.by_maker[maker], totals, strict=True) if own]
    buckets = max(min(math.ceil(parts * own / total), own // least_phones) for own, total in layers)
    layer_phones = sum(total for _, total in layers) / len(layers)
    layer_phones *= max(1, _LEAST_SHARE_OF_GOAL / seen.share_of_goal)
    return max(1, buckets), max(least_phones, int(layer_phones / parts))


def _hold_rounds(before: Split | None, second: int) -> int:
    """Each time that a phone waits for a long split to end, it must wait twice as long."""
    if not before:
        return FIRST_ROUNDS
    longer = before.hold_rounds if before.rounds_left else 2 * before.hold_rounds
    return min(max(second, longer), second << _MOST_DOUBLINGS)


def after(
    splits: Mapping[str, Split], seen: Seen, parts: int, least_phones: int, gap: int
) -> dict[str, Split]:
    """`parts` is at most `PARTS`, and a phone counts once in `gap` rounds."""
    second = gap + QUIET_ROUNDS
    found = {maker: replace(one, quiet_rounds=one.quiet_rounds + 1) for maker, one in splits.items()}
    for maker in seen.by_maker.keys() & {*seen.spoiled, *in_force(splits)}:
        before = splits.get(maker)
        buckets, bucket_phones = _sizes(seen, maker, parts, least_phones)
        if before and before.rounds_left:
            if not seen.has_waited:
                buckets, bucket_phones = before.buckets, before.bucket_phones
            elif (
                buckets <= before.buckets <= 1.5 * buckets
            ):  # A draw that comes and goes leaves noise behind.
                buckets = before.buckets
        if maker in seen.spoiled:
            is_suspect = maker in seen.suspects or maker in suspects(splits)
            found[maker] = Split(buckets, bucket_phones, _hold_rounds(before, second), 0, is_suspect or UNSET)
        else:
            found[maker] = replace(found[maker], buckets=buckets, bucket_phones=bucket_phones)
    return {
        maker: one
        for maker, one in sorted(found.items())
        if one.quiet_rounds < _REMEMBERED_HOLDS * max(second, one.hold_rounds)
    }
