"""Tells a rescued ledger's logs from those of the history that it left behind. No I/O.

Both go on from one term and index, so Raft cannot, and would splice them. A log's history is named by the
rescues that its ledger has marked.
"""

from collections import Counter
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from layerfold.storage.messages import majority


class History(NamedTuple):
    follows: frozenset[str]
    takes_part_in: frozenset[str] = frozenset()
    """Its member ran when these were announced, so its log is theirs even if it has not seen the mark."""

    def lacks(self, other: "History") -> bool:
        return bool(other.follows - self.follows - self.takes_part_in)


def is_lost(own: History, others: Iterable[History], size: int) -> bool:
    """Another log went on from this one by a rescue, or most logs are of a rescue that this one missed."""
    ahead = Counter(other.follows for other in others if own.lacks(other))
    return any(own.follows <= follows or count >= majority(size) for follows, count in ahead.items())


def rivals(own: History, others: Mapping[str, History]) -> list[str]:
    """Those with which this log may make no majority."""
    return sorted(name for name, other in others.items() if own.lacks(other) or other.lacks(own))
