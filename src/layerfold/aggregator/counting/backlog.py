"""What each commit stores: a log of its updates, or the running sums of their layers. No clocks and no I/O.

A layer is *owed* while one of its updates is stored only in a log. A log is needed until each of its layers
has had its sum stored by that commit or a later one. Every commit stores a few of the longest owed, so there
is no pause for a checkpoint. See journal/commit-log.md.
"""

from collections.abc import Collection, Mapping, Sequence

LOG_OVER_SUMS = 8
"""The logs that a crash leaves to replay are at most about this many times the model's stored sums."""
COMMITS_A_CHECKPOINT = 256
"""And they are of at most about this many commits, which bounds a quiet server's records."""


def is_worth_summing(bodies_bytes: int, own_sum_bytes: float) -> bool:
    return own_sum_bytes < bodies_bytes


def is_worth_logging(log_bytes: int, sums_bytes: int) -> bool:
    """A log also brings the storing of sums nearer."""
    return log_bytes * (1 + 1 / LOG_OVER_SUMS) < sums_bytes


def is_owed(through: int, log_sequence: int) -> bool:
    """Whether a replay must fold a layer of that log, if the layer's sum was stored by commit `through`."""
    return through < log_sequence


class Backlog:
    def __init__(self, sums_bytes: Sequence[int]) -> None:
        self._sums_bytes = sums_bytes
        self._owed_since: dict[int, int] = {}
        """Layer -> the first commit that logged it after its sum was stored. Oldest first."""
        self._credit_bytes = 0.0
        self._charged: list[int] = []
        """The layers that the last commit paid for by their size in memory."""

    @property
    def owed_bytes(self) -> int:
        return sum(self._sums_bytes[layer] for layer in self._owed_since)

    def needs(self, log_sequence: int) -> bool:
        return any(since <= log_sequence for since in self._owed_since.values())

    def next_commit(self, sequence: int, touched: Collection[int], log_bytes: int, flush: bool) -> list[int]:
        """Return the layers whose sums it must store. With no `log_bytes` that is all that it touched."""
        owed = self._owed_since
        store = set[int]()
        self._charged = []
        if log_bytes:
            owed |= {layer: sequence for layer in sorted(touched) if layer not in owed}
        else:
            store.update(touched, owed if flush else ())
        self._credit_bytes += max(log_bytes / LOG_OVER_SUMS, sum(self._sums_bytes) / COMMITS_A_CHECKPOINT)
        for layer in (layer for layer in owed if layer not in store):
            if self._sums_bytes[layer] > self._credit_bytes:
                break
            self._credit_bytes -= self._sums_bytes[layer]
            self._charged.append(layer)
            store.add(layer)
        self._owed_since = {layer: since for layer, since in owed.items() if layer not in store}
        if not self._owed_since:
            self._credit_bytes = 0.0
            self._charged = []
        return sorted(store)

    def note_sizes(self, stored_bytes: Mapping[int, int]) -> None:
        """Of the sums that `next_commit` has just asked for, by layer. Squeezed, they take about a third."""
        for layer in self._charged:
            self._credit_bytes += max(0, self._sums_bytes[layer] - stored_bytes.get(layer, 0))
