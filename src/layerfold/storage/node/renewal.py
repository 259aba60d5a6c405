"""Which sums and logs a node must copy. Pieces are never repaired: a whole blob counts as all. No I/O.

Only three things can leave a blob short without this node: its own start, damage on its disk, and a change of
the list of nodes. Another node's start is that node's business. A restart with a sound disk copies nothing.

Among three nodes, a suspended vote is treated alike. Nothing would be lost without that, but a start with an
old disk could not close the open round until the silent node gave its pieces.
"""

from collections.abc import Collection, Iterable

from layerfold.protocol import names
from layerfold.storage.coding.held_pieces import Census

QUIET_S = 2.5
"""Longer than a commit's interval."""


class Renewal:
    def __init__(self, node: str) -> None:
        self._node = node
        self.doubted: set[str] = set()
        """Live blobs for which this node may not be doing its part."""
        self.damaged: set[str] = set()
        self._reshaped: int | None = None
        self._shrank_s = 0.0

    @property
    def owed(self) -> set[str]:
        return self.doubted | self.damaged

    def follow(self, live: set[str], reshaped: int, damaged: set[str], now_s: float) -> None:
        """`reshaped` is the revision at which the list of nodes last changed."""
        if reshaped != self._reshaped:
            self._reshaped = reshaped
            self.doubt(live, now_s)
        self._keep(self.doubted & live, now_s)
        self.damaged = damaged & live

    def doubt(self, live: set[str], now_s: float) -> None:
        self.doubted = set(live)
        self._shrank_s = now_s

    def count(self, census: Census[str], now_s: float) -> None:
        self._keep({blob for blob in self.doubted if not census.does_its_part(self._node, blob)}, now_s)

    def to_copy(self, writers: Collection[str], is_ready: bool, now_s: float) -> list[str]:
        """What will live longest comes first: a dead writer's blobs, and then the newest.

        A ready node waits while writers replace blobs or a newcomer copies them, or all would copy the same.
        """

        def rank(blob: str) -> tuple[bool, int]:
            commit = names.parse_stored(blob)
            assert isinstance(commit, names.SumName)
            return commit.incarnation in writers, -commit.sequence

        is_waiting = is_ready and now_s - self._shrank_s < QUIET_S
        return sorted(self.damaged if is_waiting else self.owed, key=rank)

    def copied(self, blobs: Iterable[str]) -> None:
        self.doubted -= (done := set(blobs))
        self.damaged -= done

    def _keep(self, doubted: set[str], now_s: float) -> None:
        if len(doubted) < len(self.doubted):
            self.doubted, self._shrank_s = doubted, now_s
