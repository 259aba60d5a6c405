"""Tells a rescued ledger's logs from those of the history that it left behind. No I/O."""

from collections import Counter
from collections.abc import Iterable

from layerfold.storage.messages import majority

History = frozenset[str]
"""The rescues that a log's ledger has marked."""


def is_lost(own: History, others: Iterable[History], size: int) -> bool:
    """Another log went on from this one by a rescue, or most logs are of a rescue that this one missed."""
    ahead = Counter(other for other in others if other - own)
    return any(own < other or count >= majority(size) for other, count in ahead.items())
