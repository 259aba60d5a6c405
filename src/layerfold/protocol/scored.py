"""Where a version's point and its verdicts are, and so which versions stay listed. No I/O.

A round's scores are published with the version that it makes. So a version's point is in the files of the
next one, and a comparison's result in those of its round.
"""

import math
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from layerfold.protocol.records import VersionEntry
from layerfold.protocol.scores import GUEST, Comparison, ComparisonResult, RoundScores


def filed(entry: VersionEntry, asked: Comparison | None) -> VersionEntry:
    """With that comparison among its own, if it belongs there."""
    if asked is None or asked.filed_under != entry.ref.version or asked in entry.comparisons:
        return entry
    return replace(entry, comparisons=tuple(sorted((*entry.comparisons, asked), key=lambda one: one.round)))


def every(entries: Mapping[int, VersionEntry], last: Comparison | None) -> list[Comparison]:
    """`last` is the config's."""
    return [one for entry in entries.values() for one in filed(entry, last).comparisons]


def result(asked: Comparison, found: RoundScores | None) -> ComparisonResult:
    """`found` is of its round, which is published. None if it cannot be read."""
    if found and found.compared and found.compared.comparison == asked:  # Another may have replaced it.
        return found.compared
    return ComparisonResult(asked, unreadable=True, is_void=found is not None)


def outdated(results: Sequence[ComparisonResult]) -> list[Comparison]:
    """Of one pair's results, oldest first: those that are no maker's last word, and not the newest."""
    found, judged = [], set[str]()
    for index, result in enumerate(reversed(results)):
        if index and not result.unreadable and judged.issuperset(result.makers):
            found.append(result.comparison)
        judged.update(result.makers)
    return found


def listed(entries: Mapping[int, VersionEntry], last: Comparison | None) -> dict[int, VersionEntry]:
    """Those that keep weights or receipts, or the scores of weights that are kept. `last` is the config's."""
    kept = {version for version, entry in entries.items() if entry.has_weights or entry.has_receipts}
    kept |= {version + 1 for version in kept}
    shippable = {entry.first_version for entry in entries.values() if entry.has_weights}
    # An entry of release 0.3.0 may have the weights of any version up to its own.
    old = (version for version, entry in entries.items() if entry.has_weights and entry.first_version is None)
    last_old, oldest = max(old, default=-1), min((first or 0 for first in shippable), default=math.inf)

    def may_ship(version: int) -> bool:
        first = entries[version].first_version if version in entries else version
        return oldest <= version if first is None else first in shippable or first <= last_old

    for one in every(entries, last):
        own = [side.version for side in (one.candidate, one.against) if side.model != GUEST]
        # Another model's weights can be adopted at any time, and again.
        is_foreign = one.guest or any(version in entries and entries[version].taken_from for version in own)
        if is_foreign or any(map(may_ship, own)):
            kept |= {*own, one.round}
    return {version: entry for version, entry in entries.items() if version in kept}
