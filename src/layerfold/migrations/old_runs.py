"""Release 0.2.0 kept no list of unprotected rounds. Its manifests show which rounds were private."""

import bisect
import math
from collections.abc import Awaitable, Callable, Sequence

from layerfold.protocol.messages import Manifest, VersionRef
from layerfold.protocol.privacy import Runs

_MOST_RUNS = 2000
"""A close waits for these reads."""


def _place(manifest: Manifest) -> tuple[float, bool]:
    """This never falls, because a private round that follows a plain one always costs something."""
    spent = manifest.privacy
    if spent and spent.unprotected is not None:  # A later release wrote it.
        return math.inf, False
    return spent.rho if spent else 0.0, not manifest.is_private


async def private(refs: Sequence[VersionRef], read: Callable[[VersionRef], Awaitable[Manifest]]) -> Runs:
    """`refs` are in rising order. A few are read for each period, and one that is gone proves nothing."""

    async def first_at(place: tuple[float, bool], end: int) -> int:
        start = 0
        while start < end:
            middle = (start + end) // 2
            start, end = (start, middle) if _place(await read(refs[middle])) >= place else (middle + 1, end)
        return start

    runs, end = list[tuple[int, int]](), len(refs)
    while end and len(runs) < _MOST_RUNS:
        manifest = await read(refs[end - 1])
        spent = manifest.privacy
        if spent and spent.unprotected is None and spent.private_since is not None:
            # A restore kept `private_since`, though the rounds that it skipped may have had no budget.
            first = manifest.version - spent.rounds + 1
            is_unbroken = spent.period and spent.period.first_version == first
            runs.append((start := first if is_unbroken else manifest.version, manifest.version))
            end = bisect.bisect_left(refs, start, hi=end - 1, key=lambda ref: ref.version)
        else:
            end = await first_at(_place(manifest), end - 1)
    return tuple(runs)


def without(listed: Runs, private: Runs) -> Runs:
    for start, end in private:
        parts = (
            part
            for first, last in listed
            for part in ((first, min(last, start - 1)), (max(first, end + 1), last))
        )
        listed = tuple((first, last) for first, last in parts if first <= last)
    return listed
