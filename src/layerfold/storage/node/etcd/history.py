"""Tells a rescued ledger's logs from those of the history that it left behind. No I/O."""

from collections import Counter
from collections.abc import Collection

from layerfold.storage.messages import majority

History = frozenset[str]
"""The rescues that a log's ledger has marked."""


def is_lost(own: History, others: Collection[History], size: int, silent: int = 0) -> bool:
    """Another log went on from this one by a rescue, or most logs are of a rescue that this one missed.

    Not while most logs may be of its own history, which can have gone on without the rescued nodes.
    """
    if 1 + sum(other == own for other in others) + silent >= majority(size):
        return False
    ahead = Counter(other for other in others if other - own)
    return any(own < other or count >= majority(size) for other, count in ahead.items())


def is_overtaken(own: History, served: Collection[History], size: int) -> bool:
    """Most nodes have served another since they were started. This one has had no majority since."""
    return any(other != own and count >= majority(size) for other, count in Counter(served).items())
