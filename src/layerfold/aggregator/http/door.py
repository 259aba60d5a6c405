"""Where connections come in, and the order in which their requests reach the event loop.

Native threads accept, shake hands, and queue each request by its kind. The loop takes a few of each kind in
a turn. So a flood of one kind delays no other, the loop's own work is never far behind, and what the loop has
no room for is refused without it. Handshakes that would take the loop's processor wait: see `lobby.c`.
"""

import asyncio
import math
import os
import socket
import time
from collections import Counter, deque
from collections.abc import Callable

from layerfold.aggregator import metrics
from layerfold.aggregator.admission.load import Load
from layerfold.aggregator.http import plain_requests
from layerfold.aggregator.http.queueing import LONGEST_WAIT_S, MOST_AT_A_TIME, Lateness, Precedence, Stride
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.protocol.messages import ComeBack
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support import hanging_up, run_times
from layerfold.support.clock import now_s
from layerfold.support.sharing import tick
from layerfold.support.wire.connection import Connection
from layerfold.support.wire.credentials import Credentials
from layerfold.support.wire.hearing import Hearing
from layerfold.support.wire.lanes import Lane

_UPLOADS, _CHECK_INS = 1, 2
"""In a turn, the lower kind goes first."""
_KINDS = {
    b"POST /v1/check": _CHECK_INS,
    b"PUT /v1/updates": _UPLOADS,
    b"PATCH /v1/updat": _UPLOADS,
    b"GET /v1/updates": _UPLOADS,
    b"GET /v1/files": 3,
    b"GET /v1/sealed": 3,
    b"GET /v1/release": 4,
    b"GET /v1/version": 4,
    b"GET /v1/info": 4,
}
"""By a request's first bytes. Operators, monitors and the rest of a long request are of kind 0."""
QUEUE_LIMIT = 4096
"""Of each kind. For check-ins that is about half a second's work."""
_A_FIRST_TURN_OF_A_BATCH = 128
"""The loop has time then, and each step is taken for many requests while its code is in the caches."""
_TURNS_FOR_WORK_IN_HAND = 8
"""Between two batches of queued requests. A claim takes about 20 turns, and its bodies hold memory."""
_TURNS_TO_A_HANDLER = 8
"""Of the loop. aiohttp takes three."""
_TRANSFER_BATCHES = 2
"""For each batch of requests. `rhythm.py` times the commits by it."""
_LONG_WAIT_S = 0.05
_BACKLOG = 8192
_TICK_S = 1.0
_DOWNLOAD_LAG_S = 0.25
_UPLOAD_LAG_S = 1.0
"""When transfers wait this long for a thread, new ones are refused."""
_TOO_MANY = Refusal(Reason.OVERLOADED, "this server has too many requests", 4)
_REFUSAL = plain_requests.refusal(_TOO_MANY, b"", keeps_alive=False)
CROWDED = ComeBack("not_sampled", 15.0, 90.0)
_COME_BACK = plain_requests.message(CROWDED, b"", keeps_alive=False)
"""For a check-in in a standing queue. A refused one would be asked again for a minute."""
_REFUSALS = tuple(_COME_BACK if kind == _CHECK_INS else _REFUSAL for kind in range(1 + max(_KINDS.values())))
_MOST_IN_LOBBY, _LOBBY_SHARE = 32_768, 1 / 3
_MOST_KEPT, _KEPT_SHARE = 8192, 1 / 16
"""Of the descriptors."""


def kept_descriptors(open_files: int) -> int:
    """Phones that train keep connections below this. The kernel gives out the lowest that is free."""
    return min(_MOST_KEPT, int(_KEPT_SHARE * open_files))


class Door:
    def __init__(self, settings: AggregatorSettings, load: Load, open_files: int) -> None:
        """An eighth of `open_files` is kept from connections, for reaching storage."""
        self.idle_s, self._load = settings.idle_s, load
        self._credentials = Credentials.server(settings.tls, require_peer=False) if settings.tls else None
        self._authorities = self._credentials.authorities if self._credentials else None
        threads = settings.threads or max(1, min(16, len(os.sched_getaffinity(0)) // 2))
        self.hearing, self._transfers = Hearing(), Hearing()
        # Where cores are short, the loop and the uploads get them first.
        self.greetings = Lane(self.hearing, "handshakes", threads, 3, self._on_greeted)
        self.uploads = Lane(self._transfers, "uploads", threads, 0, gathering_bytes=settings.kernel_bytes)
        self.downloads = Lane(self._transfers, "downloads", threads, 6, gathering_bytes=settings.kernel_bytes)
        lobby = min(_MOST_IN_LOBBY, int(_LOBBY_SHARE * open_files)), kept_descriptors(open_files)
        self.greetings.native.expect(
            _KINDS, QUEUE_LIMIT, _REFUSALS, settings.idle_s, open_files * 7 // 8, *lobby
        )
        self._queues = [deque[Connection]() for _ in _REFUSALS]
        """Of connections that have a protocol."""
        self._lateness = [Lateness() for _ in self._queues]
        self._taken = Counter[int]()
        """Requests of each kind since the last tick."""
        self._stride, self._precedence = Stride(), Precedence()
        self._admitted_s = 0.0
        self._longest_wait_s = 0.0
        """Of the requests just taken. With no queue, that is about one turn of the loop."""
        self._listeners: list[socket.socket] = []
        self._is_admitting = False
        self._welcome: Callable[[Connection], None] = Connection.close

    def listen(
        self, host: str, port: int, welcome: Callable[[Connection], None], is_plain: bool = False
    ) -> None:
        """A plain port has no TLS, and its connections say where they came from."""
        self._welcome = welcome
        self._use_credentials()
        for family, *_, address in set(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)):
            self._listeners.append(listener := socket.create_server(address, family=family, backlog=_BACKLOG))
            listener.setblocking(False)
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)
            self.greetings.native.listen(listener, is_plain)

    def stop_listening(self) -> None:
        self.greetings.close()
        for listener in self._listeners:
            listener.close()

    def close(self) -> None:
        self.uploads.close()
        self.downloads.close()
        self.hearing.close()
        self._transfers.close()

    def batch(self, every_s: float, longest_s: float = 0.0) -> None:
        """Hear requests this often, or at once if it is 0.

        A transfer's end holds up a receipt or a file, so those are heard twice in the `longest_s` period.
        """
        if self.is_crowded() or any(one.is_standing(time.monotonic()) for one in self._lateness):
            every_s = 0.0  # A batch would hide how far behind the loop is, or have requests refused for it.
        self.hearing.batch(every_s)
        self._precedence.batch_s = every_s
        self.greetings.native.nap_after_work(every_s > 0)
        self._transfers.batch(every_s and max(every_s, longest_s) / _TRANSFER_BATCHES)

    def is_crowded(self) -> bool:
        return self.greetings.native.is_crowded()

    def download_share(self) -> float:
        """From 1 up, another download would only slow those under way."""
        return self.downloads.figures().lag_s / _DOWNLOAD_LAG_S

    def upload_share(self) -> float:
        return self.uploads.figures().lag_s / _UPLOAD_LAG_S

    def has_spoken(self, connection: Connection) -> None:
        kinds = (kind for prefix, kind in _KINDS.items() if connection.held.startswith(prefix))
        queue = self._queues[next(kinds, 0)]
        if len(queue) < QUEUE_LIMIT:
            queue.append(connection)
            self._admit_soon()
        else:
            self._count_refusals(1)
            connection.write(_REFUSAL)
            connection.close()

    def _on_greeted(self) -> None:
        if self._is_admitting:
            return
        if self.hearing.is_in_batches:
            return self._admit(_A_FIRST_TURN_OF_A_BATCH)
        self._longest_wait_s = 0.0
        self._admit(self._stride.requests)
        self._stride.note_turn(self._longest_wait_s)

    def _admit_soon(self, turns: int = 1) -> None:
        if not self._is_admitting:
            self._is_admitting = True
            self._admitted_s = time.monotonic()
            self._admit_after(turns)

    def _admit_after(self, turns: int) -> None:
        if turns:
            asyncio.get_running_loop().call_soon(self._admit_after, turns - 1)
        else:
            self._stride.note_batch(time.monotonic() - self._admitted_s)
            self._admit(self._stride.requests)

    def _admit(self, most: int) -> None:
        self._is_admitting = False
        for kind in range(len(self._queues)):
            if self._admit_some(kind, most):
                has_work = any(load.commits.waiting for load in self._load.of_every_model)
                self._admit_soon(_TURNS_FOR_WORK_IN_HAND if has_work else 1)

    def _admit_some(self, kind: int, most: int = MOST_AT_A_TIME) -> bool:
        """Whether more may be waiting."""
        queue, take_greeted = self._queues[kind], self.greetings.native.take_greeted
        for _ in range(most):
            greeted = take_greeted(kind)
            at_s = time.monotonic()
            self._lateness[kind].note_wait(waited_s := at_s - greeted[2] if greeted else 0.0, at_s)
            if greeted:
                self._taken[kind] += 1
                self._longest_wait_s = max(self._longest_wait_s, waited_s)
                link, opening, _ = greeted
                connection = Connection(link, opening, self)
                # An upload that is whole counts, even if nobody waits for its receipt.
                if waited_s > _LONG_WAIT_S and not opening.startswith((b"PUT ", b"PATCH ")):
                    connection.read()  # which finds out if the phone has gone
                if connection.held:
                    self._welcome(connection)
            if queue:
                queue.popleft().deliver()
            elif not greeted:
                return False
        return True

    async def hear_uploads(self) -> None:
        """Return once every upload that has spoken has reached its handler."""
        await self.greetings.wait_out_nap()
        self.hearing.hear_all()
        for _ in range(QUEUE_LIMIT // MOST_AT_A_TIME):
            if not self._admit_some(_UPLOADS):
                break
            await asyncio.sleep(0)
        for _ in range(_TURNS_TO_A_HANDLER):
            await asyncio.sleep(0)

    def _use_credentials(self) -> None:
        authorities = self._credentials.authorities if self._credentials else None  # before the context
        self.greetings.native.use_context(self._credentials.context() if self._credentials else 0)
        if authorities != self._authorities:  # Callers' certificates were checked against the old ones.
            self._authorities = authorities
            hanging_up.end_accepted(self._listeners)

    def _count_refusals(self, count: int) -> None:
        self._load.refusals[Reason.OVERLOADED.value] += count
        metrics.refusals.labels(Reason.OVERLOADED.value).inc(count)

    def _limit_waits(self) -> None:
        """Operators are never refused for a wait."""
        native = self.greetings.native
        at_s = time.monotonic()
        for kind in set(_KINDS.values()):
            if refused := native.take_overdue_count(kind):
                self._lateness[kind].note_refusals(at_s)
                self._count_refusals(refused)
            if kind == _UPLOADS:
                self._load.note_unread_uploads(refused, self._taken[kind])
            native.limit_wait(kind, LONGEST_WAIT_S if self._lateness[kind].is_standing(at_s) else math.inf)
        self._taken.clear()

    async def watch(self, every_s: Callable[[], float] = lambda: _TICK_S) -> None:
        """Keeps the measure of load and the certificate up to date."""
        lanes = self.greetings, self.uploads, self.downloads
        before, before_s = [lane.figures() for lane in lanes], now_s()
        while True:
            await tick(every_s())
            figures, took_s = [lane.figures() for lane in lanes], now_s() - before_s
            if refused := figures[0].refused - before[0].refused:
                self._count_refusals(refused)
            self._limit_waits()
            if self._credentials:  # Without TLS, a new connection costs less here than in the lobby.
                self.greetings.native.give_way(self._precedence.behind_s(*run_times.of_this_thread_s()))
            received, sent = (figures[lane].moved_bytes - before[lane].moved_bytes for lane in (1, 2))
            self._load.observe(sent, received, took_s, now_s())
            self.downloads.limit(self._load.headroom.downloads_bytes_per_s)
            metrics.upload_kernel_bytes.set(figures[1].gathering_bytes)
            self._use_credentials()
            before, before_s = figures, before_s + took_s
