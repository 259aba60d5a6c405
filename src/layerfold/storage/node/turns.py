"""Lets a crowd of blobs onto a full link a few at a time, so that the ledger's packets get through.

TCP keeps four packets in flight on each connection however many are lost, and a hundred connections overflow
a thin link's queue with those alone. Only the node sees them all. See journal/full-storage-links.md.
"""

import contextlib
import functools
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from layerfold.storage import messages, pacing

FEWEST = 2
"""One keeps the link busy while the other syncs. Four already slow the ledger."""
CUT, GROWTH = 0.8, 0.25
LOOK_S = 1.0
STALLED_BYTES_PER_S = 8000
"""A writer that sends less, for whatever reason, is not what fills the link."""
REMEMBERED_READERS = 1024
DRAIN_S = 60.0


@dataclass(eq=False)
class _Turn:
    arrived_bytes: Callable[[], int]
    has_come: threading.Event = field(default_factory=threading.Event)
    seen_bytes: int = 0
    seen_s: float = 0.0
    is_stalled: bool = False


class Turns:
    """In the order of asking. The number at once follows what the writers say of their last writes."""

    def __init__(self) -> None:
        self._at_once = float(FEWEST)
        self._waiting, self._sending = deque[_Turn](), list[_Turn]()
        self._lock = threading.Lock()

    @contextlib.contextmanager
    def take(
        self, word: str, arrived_bytes: Callable[[], int], keep_waiting: Callable[[], None]
    ) -> Iterator[None]:
        """Any thread may call `arrived_bytes` meanwhile. `keep_waiting` raises if the writer has gone."""
        turn = _Turn(arrived_bytes)
        try:
            with self._lock:
                if word == messages.LINK_WAS_FULL:
                    self._at_once = max(FEWEST, CUT * self._at_once)
                elif word == messages.LINK_WAS_CLEAR and self._waiting:
                    self._at_once += GROWTH
                self._waiting.append(turn)
                self._let_in()
            while not turn.has_come.wait(LOOK_S):
                keep_waiting()
                with self._lock:
                    self._let_in()
            yield
        finally:
            with self._lock:
                (self._sending if turn.has_come.is_set() else self._waiting).remove(turn)
                self._let_in()

    def _let_in(self) -> None:
        now_s = time.monotonic()
        for turn in self._sending:
            if (passed_s := now_s - turn.seen_s) >= LOOK_S:
                before, turn.seen_bytes, turn.seen_s = turn.seen_bytes, turn.arrived_bytes(), now_s
                turn.is_stalled = turn.seen_bytes - before < STALLED_BYTES_PER_S * passed_s
        while self._waiting and sum(not turn.is_stalled for turn in self._sending) < int(self._at_once):
            self._sending.append(turn := self._waiting.popleft())
            turn.seen_bytes, turn.seen_s = turn.arrived_bytes(), now_s
            turn.has_come.set()


class ReadTurns:
    """The link's other direction. Here the node sends, so it keeps each host's word itself."""

    def __init__(self) -> None:
        self._turns = Turns()
        self._crowding_of = functools.lru_cache(REMEMBERED_READERS)(lambda _host: pacing.Crowding())

    @contextlib.contextmanager
    def take(self, to: socket.socket, size_bytes: int, keep_waiting: Callable[[], None]) -> Iterator[None]:
        if not pacing.may_crowd(to, size_bytes):
            yield
            return
        crowding, before = self._crowding_of(to.getpeername()[0]), pacing.counts_of(to)
        asked_s, arrived_bytes = time.monotonic(), functools.partial(pacing.acknowledged_bytes, to)
        with contextlib.ExitStack() as turn:
            if word := crowding.word:
                turn.enter_context(self._turns.take(word, arrived_bytes, keep_waiting))
            waited_s = time.monotonic() - asked_s
            yield
            pacing.drain(to, DRAIN_S)
        crowding.observe(before, pacing.counts_of(to), waited_s)
