"""Where a version's point and its verdicts are, and so which versions stay listed. No I/O.

A round's scores are published with the version that it makes. So a version's point is in the files of the
next one, and a comparison's result in those of its round.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from layerfold.protocol.records import VersionEntry
from layerfold.protocol.scores import Comparison, ComparisonResult

_KEPT_A_PAIR = 8


def filed(entry: VersionEntry, asked: Comparison | None) -> VersionEntry:
    """With that comparison among its own, if it was the candidate."""
    if asked is None or asked.candidate.version != entry.ref.version or asked in entry.comparisons:
        return entry
    every = sorted((*entry.comparisons, asked), key=lambda one: one.round)
    dropped = [one for one in every if one.against.version == asked.against.version][:-_KEPT_A_PAIR]
    return replace(entry, comparisons=tuple(one for one in every if one not in dropped))


def about(entry: VersionEntry, result: ComparisonResult) -> ComparisonResult:
    """One of its own, under its own number. It may have taken both weights and comparisons from another."""
    return replace(result, comparison=replace(result.comparison, candidate=entry.ref))


def listed(entries: Mapping[int, VersionEntry], last: Comparison | None) -> dict[int, VersionEntry]:
    """Those that keep weights or receipts, or the scores of one that does. `last` is the config's."""
    kept = {version for version, entry in entries.items() if entry.has_weights or entry.has_receipts}
    shippable = (filed(entry, last) for entry in entries.values() if entry.has_weights)
    kept |= {version + 1 for version in kept} | {
        one.round for entry in shippable for one in entry.comparisons
    }
    return {version: entry for version, entry in entries.items() if version in kept}
