"""One storage node as a client has found it: how far, how fast and how reliable. Decides whom to use."""

import asyncio
import logging
import math
import random
import statistics
import time
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass

from layerfold.storage.client.transfer import Link
from layerfold.support import logs

log = logging.getLogger(__name__)

PATIENCE_S = 1.0
"""No read is late sooner."""
MAX_DOOMED = 2000
"""A node sweeps for itself whatever it is not told of."""
RETRY_REFUSED_S = 1.0
RETRY_SLOW_S = (2.0, 60.0)
"""The first and the longest time for which a slow node is avoided."""
PROBATION_WRITES = 20
"""A slow node passes its trial while few use it, and falls behind again once all do."""

_WINDOW_BYTES = 2e6
"""About what one connection moves in a round trip."""
_FARTHEST_S = 0.08
_FASTEST_BYTES_PER_S = 500e6
REQUEST_BYTES = 4e6
"""A request's round trip and sync take as long as this many bytes."""
_HALF_LIFE_S = 30.0
"""A node that was slow, and is therefore not used, gets another chance."""


@dataclass(eq=False)
class Transfer:
    peer: "Peer"
    size_bytes: int
    """A read's is 0 until the node answers."""
    company: int
    """How many transfers the node had when this one began, this one included."""
    is_write: bool
    began_s: float
    late: bool = False
    is_waiting: bool = False
    """For another node to copy from. That is no slowness of its own."""
    waited_s: float = 0.0

    @property
    def pace(self) -> float:
        """Seconds a byte, if it ended now."""
        return (time.monotonic() - self.began_s) / (self.size_bytes + REQUEST_BYTES)

    def notice_if_late(self, peers: Iterable["Peer"]) -> bool:
        """Late means that most other nodes are three times as fast. If all are slow, no copy helps."""
        if not self.late and time.monotonic() - self.began_s > PATIENCE_S:
            others = [peer.pace_now for peer in peers if peer is not self.peer]
            if self.pace > 3 * statistics.median_high(others or [0.0]):
                self.turn_late()
        return self.late

    def turn_late(self) -> None:
        if not self.late:
            self.late = True
            self.peer.was_slow(self)


class Peer:
    def __init__(self, url: str, link: Link) -> None:
        self.url = url
        self.link = link
        self.transfers: list[Transfer] = []
        self.writes: set[asyncio.Task[None]] = set()
        self.doomed: deque[str] = deque(maxlen=MAX_DOOMED)
        """Blobs that it has yet to be told to delete."""
        self.is_silent = False
        """It did not answer when it was last sounded."""
        self.could_write_s = -math.inf
        """When it last took a write, or said that it could."""
        self.relayed = 0.0
        """How much of the copying between nodes it has lately been given."""
        self.lagged_writes = 0
        """How many running have taken it much longer than a sound node."""
        self._round_trips_s: deque[float] = deque(maxlen=2)
        self._seen_pace, self._seen_at_s = 0.0, 0.0
        self._avoid_until = 0.0
        self._probation = 0
        """For this many more writes, one that is late is enough to pass it over."""
        self._bytes_to_prove = 0
        """What it must store on time before a write waits for it again."""
        self._next_avoid_s = RETRY_SLOW_S[0]

    def answered_in(self, seconds: float) -> None:
        self._round_trips_s.append(seconds)

    @property
    def round_trip_s(self) -> float:
        return min(self._round_trips_s, default=0.0)

    def journey_s(self, size_bytes: float) -> float:
        """What distance alone adds to a transfer. A longer round trip than `_FARTHEST_S` is a queue."""
        return min(self.round_trip_s, _FARTHEST_S) * (1 + size_bytes / _WINDOW_BYTES)

    @property
    def avoided(self) -> bool:
        return self.is_silent or time.monotonic() < self._avoid_until

    @property
    def is_trusted(self) -> bool:
        """Only its writes decide. On a full link reads and soundings are often late, and k would shrink."""
        return not self._bytes_to_prove

    def forgive(self) -> None:
        self._bytes_to_prove = 0

    @property
    def is_due_a_trial(self) -> bool:
        return not (self.avoided or self.writes)

    @property
    def pace(self) -> float:
        """Seconds a byte for a transfer that has the node to itself."""
        least = 1 / _FASTEST_BYTES_PER_S + self.round_trip_s / _WINDOW_BYTES
        return max(least, self._seen_pace * 0.5 ** ((time.monotonic() - self._seen_at_s) / _HALF_LIFE_S))

    @property
    def pace_now(self) -> float:
        return max([self.pace, *(transfer.pace for transfer in self.transfers)])

    def take_doomed(self, most: int = MAX_DOOMED) -> list[str]:
        return [self.doomed.popleft() for _ in range(min(most, len(self.doomed)))]

    def begin(self, size_bytes: int = 0, is_write: bool = False) -> Transfer:
        self.transfers.append(Transfer(self, size_bytes, len(self.transfers) + 1, is_write, time.monotonic()))
        return self.transfers[-1]

    def end(self, transfer: Transfer, finished: bool) -> None:
        """One that was given up shows only how slow the node is at least."""
        pace = transfer.pace / max(transfer.company, len(self.transfers))
        self.transfers.remove(transfer)
        if finished or (transfer.late and pace > self.pace):
            # A small blob says little of the link.
            weight = transfer.size_bytes / (transfer.size_bytes + REQUEST_BYTES)
            self._seen_pace, self._seen_at_s = weight * pace + (1 - weight) * self.pace, time.monotonic()
        if finished and not transfer.late and transfer.is_write:
            self.could_write_s = time.monotonic()
            self.is_silent, self._probation = False, max(0, self._probation - 1)
            self._bytes_to_prove = max(0, self._bytes_to_prove - transfer.size_bytes - 1)
            if not self._bytes_to_prove:
                self._avoid_until = 0.0
            if not self._probation:
                self._next_avoid_s = RETRY_SLOW_S[0]

    def was_slow(self, transfer: Transfer) -> None:
        if transfer.is_write and self.is_trusted and not self._probation:
            self._probation = 1  # Once is often chance, and a smaller k would fill full links further.
            return
        if transfer.is_write:
            self._probation = PROBATION_WRITES
            self._distrust(
                transfer.size_bytes // 2, f"late after {time.monotonic() - transfer.began_s:.1f} s"
            )
        if time.monotonic() + RETRY_REFUSED_S >= self._avoid_until:
            self._avoid_until = time.monotonic() + self._next_avoid_s
            self._next_avoid_s = min(2 * self._next_avoid_s, RETRY_SLOW_S[1])

    def failed(self, why: str) -> None:
        """A prompt failure costs next to nothing, so the node is soon tried again."""
        self._distrust(1, why)
        self._avoid_until = max(self._avoid_until, time.monotonic() + RETRY_REFUSED_S)

    def _distrust(self, size_bytes: int, why: str) -> None:
        if self.is_trusted:
            logs.event(log, "storage_node_passed_over", url=self.url, why=why)
        self._bytes_to_prove = max(self._bytes_to_prove, size_bytes, 1)


def best_first(peers: Iterable[Peer]) -> list[Peer]:
    """By when each would finish one more transfer. Chance spreads the load over nodes that are alike."""
    return sorted(
        peers, key=lambda peer: (peer.avoided, peer.pace * (len(peer.transfers) + 1) * random.uniform(1, 1.4))
    )
