"""Answers a phone's usual requests without aiohttp. Between two of them, the loop holds nothing of theirs.

It takes only a request that is plain in every way. At anything else the connection goes to aiohttp for good,
with the bytes untouched, so limits and malformed requests are judged in one place.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Coroutine
from email.utils import formatdate

from msgspec.structs import replace

from layerfold.aggregator.host import Host
from layerfold.aggregator.http import plain_requests as plain
from layerfold.aggregator.http import signatures
from layerfold.aggregator.http.answers import as_refusal, note_refusal
from layerfold.aggregator.http.door import Door, kept_descriptors
from layerfold.aggregator.http.download import Found
from layerfold.aggregator.http.phone_routes import Work
from layerfold.aggregator.http.queueing import batch_period_s
from layerfold.aggregator.http.switchboard import Switchboard
from layerfold.aggregator.state.tracker import is_paced
from layerfold.protocol.messages import ComeBack
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support.sharing import tick
from layerfold.support.wire.connection import Connection

SHUTDOWN_S = 1.0
"""For the requests that are under way."""
_MOST_PIECES, _PIECES_S = 4, 1.0
"""Many clients send a head and its body apart."""
_MOST_CHECKED_AHEAD = 256
"""More are a rush, in which most are turned away unchecked."""
_IDLES_IN_A_TURN = 5
"""A phone that trains keeps its connection for its upload: journal/one-connection-a-turn.md."""


def _date() -> bytes:
    return plain.lines_of({"Date": formatdate(usegmt=True)})


class QuickRoutes:
    def __init__(
        self, host: Host, phones: Switchboard, make_full: Callable[[], asyncio.Protocol], open_files: int
    ) -> None:
        self._host, self._phones, self._make_full = host, phones, make_full
        self._kept_descriptors = kept_descriptors(open_files)
        self._needs_certificate = bool(host.settings.tls and host.settings.tls.ca)
        self._tasks = set[asyncio.Task[None]]()
        self._date, self._is_closed = _date(), False
        self._requests = self._turned_away = self._checking = 0
        self._check_ins: list[tuple[Connection, plain.Call]] = []
        self._is_batching = False

    async def run(self, door: Door) -> None:
        """Has phones heard in batches while the rounds have more than they need."""
        while True:
            await tick(self._host.tick_s)
            awake = [one for one in self._host.served.values() if not one.tracker.is_dozing]
            are_paced = all(one.tracker.state and is_paced(one.tracker.state.book) for one in awake)
            has_lost, poll_s = any(one.tracker.has_lost_a_member for one in awake), self._host.settings.poll_s
            period_s = batch_period_s(poll_s, self._requests, self._turned_away, are_paced, has_lost)
            door.batch(period_s, poll_s / 4 if has_lost else poll_s)
            self._is_batching = door.hearing.is_in_batches
            self._date, self._requests, self._turned_away = _date(), 0, 0

    async def close(self) -> None:
        """Call this while the lanes still run, since a transfer ends only once its lane has let go."""
        if self._tasks:
            await asyncio.wait(self._tasks, timeout=SHUTDOWN_S)
        self._is_closed = True
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def welcome(self, connection: Connection) -> None:
        self._requests += 1
        try:
            if not self._take(connection):
                connection.read()  # or the body would wait for the next batch
                if not self._take(connection):
                    self._start(connection, self._wait_for_the_rest(connection))
        except Exception:
            connection.fail()

    def _start(self, connection: Connection, work: Coroutine[None, None, None]) -> None:
        async def run() -> None:
            try:
                await work
            except asyncio.CancelledError:
                connection.close()
                raise
            except Exception:
                connection.fail()
            finally:
                self._tasks.discard(task)

        self._tasks.add(task := asyncio.create_task(run()))

    def _take(self, connection: Connection) -> bool:
        """False if more of the request is to come."""
        if self._is_closed or not connection.held:
            connection.close()
            return True
        try:
            is_stranger = self._needs_certificate and not connection.has_peer_certificate
            if is_stranger and not connection.is_from_plain_port:
                raise plain.Unusual
            if (call := plain.parse(connection.held)) is None:
                return False
        except plain.Unusual:
            self._hand_over(connection)
        except Exception as error:
            self._refuse(connection, error, False)
        else:
            if call.method == "POST" and self._is_batching and self._checking < _MOST_CHECKED_AHEAD:
                self._hold(connection, call)
            else:
                self._route(connection, call)
        return True

    def _hold(self, connection: Connection, call: plain.Call) -> None:
        """Until the signatures of this turn's check-ins have been checked together."""
        if not self._check_ins:
            self._tasks.add(task := asyncio.create_task(self._check_together()))
            task.add_done_callback(self._tasks.discard)
        self._check_ins.append((connection, call))
        self._checking += 1

    async def _check_together(self) -> None:
        check_ins, self._check_ins, state = self._check_ins, [], self._host.first.tracker.state
        try:
            if state:
                await signatures.check_ahead([call.token for _, call in check_ins], state.view.config.makers)
        finally:
            self._checking -= len(check_ins)
            for connection, call in check_ins:
                try:
                    connection.close() if self._is_closed else self._route(connection, call)
                except Exception:
                    connection.fail()

    def _route(self, connection: Connection, call: plain.Call) -> None:
        held, connection.held = connection.held, b""
        try:
            routed = self._phones.route(call, connection)
        except Exception as error:
            return self._refuse(connection, error, call.keeps_alive)
        if routed is None:
            connection.held = held
            self._hand_over(connection)
        elif isinstance(got := routed.got, ComeBack):
            self._turn_away(connection, got, call.keeps_alive)
        else:
            self._start(connection, self._answer(connection, got, call.keeps_alive, routed.refusals))

    async def _wait_for_the_rest(self, connection: Connection) -> None:
        for _ in range(1, _MOST_PIECES):
            held = connection.held
            await connection.read_more(_PIECES_S)
            if connection.held == held:
                break
            if self._take(connection):
                return
        self._hand_over(connection)

    def _hand_over(self, connection: Connection) -> None:
        if not connection.is_from_plain_port:
            return connection.attach(self._make_full())
        call = plain.parse_sealed(connection.held)
        routed = call and self._phones.route(replace(call, method="GET"), connection)
        if not (call and routed) or isinstance(routed.got, ComeBack):
            return self._refuse(
                connection, Refusal(Reason.NOT_FOUND, "this port serves only GET /v1/sealed/"), False
            )
        connection.held = b""
        self._start(
            connection, self._answer(connection, routed.got, False, routed.refusals, call.method == "HEAD")
        )

    async def _answer(
        self,
        connection: Connection,
        work: Work,
        keeps_alive: bool,
        refusals: Counter[str],
        is_head: bool = False,
    ) -> None:
        idles = _IDLES_IN_A_TURN if keeps_alive and connection.descriptor < self._kept_descriptors else 1
        try:
            if isinstance(found := await work(), ComeBack):
                return self._turn_away(connection, found, keeps_alive)
            if not isinstance(found, Found):
                return connection.answer(plain.message(found, self._date, keeps_alive), keeps_alive, idles)
            lines = plain.lines_of(found.headers) + self._date
            head = plain.head(found.status, lines, found.size_bytes, keeps_alive)
            if found.is_small or is_head:
                whole = head if is_head else b"".join([head, *found.parts])
                return connection.answer(whole, keeps_alive, idles)
            self._phones.first.downloads.require_room(found, connection)
        except Exception as error:
            return self._refuse(connection, error, keeps_alive, refusals)
        connection.say(head)
        await self._phones.first.downloads.send(found, connection)
        connection.answer(b"", keeps_alive, idles)

    def _turn_away(self, connection: Connection, come_back: ComeBack, keeps_alive: bool) -> None:
        self._turned_away += 1
        connection.answer(plain.message(come_back, self._date, keeps_alive), keeps_alive)

    def _refuse(
        self,
        connection: Connection,
        error: Exception,
        keeps_alive: bool,
        refusals: Counter[str] | None = None,
    ) -> None:
        note_refusal(
            self._host.first.refusals if refusals is None else refusals, refusal := as_refusal(error)
        )
        connection.answer(plain.refusal(refusal, self._date, keeps_alive), keeps_alive)
