"""PUT, PATCH and GET of /v1/updates/DIGEST."""

import contextlib
import functools
import re
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import AbstractAsyncContextManager

from aiohttp import web

from layerfold.aggregator.bodies.one_at_a_time import Arrivals
from layerfold.aggregator.bodies.reader import BodyReader, BodyStart
from layerfold.aggregator.bodies.receiving import Bodies
from layerfold.aggregator.bodies.spool import UploadKey
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.counting.underway import Coming
from layerfold.aggregator.http.answers import (
    Late,
    NotReceived,
    Patience,
    bearer,
    connection_of,
    json_answer,
    whole_number,
)
from layerfold.aggregator.http.door import Door
from layerfold.protocol import tickets
from layerfold.protocol.messages import Receipt
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support.clock import now_s
from layerfold.support.wire.connection import Connection

_DIGEST = re.compile(r"[0-9a-f]{32}|[0-9a-f]{64}")
_RATE_WINDOW_S = 10.0
_BODIES_A_WINDOW = 10
_TLS_RECORD_BYTES = 16 << 10
"""OpenSSL may hold the start of one."""
_SETBACKS = (Reason.UNAVAILABLE, Reason.BEHIND, Reason.DRAINING, Reason.IN_PROGRESS, Reason.RATE_LIMITED)
"""An upload that is told one of these unread keeps its place in a close. `overloaded` gives it none."""


def _extent(offset: str | None, size_bytes: int | None, most_bytes: int) -> tuple[int, int]:
    """Where the request's bytes begin in the update, and the update's size."""
    if size_bytes is None:
        raise Refusal(Reason.BAD_REQUEST, "an upload needs a Content-Length")
    offset_bytes = 0 if offset is None else whole_number(offset, "Upload-Offset")
    if offset_bytes and offset_bytes + size_bytes > most_bytes:
        raise Refusal(Reason.OFFSET_MISMATCH, f"no update has {size_bytes} bytes after {offset_bytes}", 0)
    return offset_bytes, offset_bytes + size_bytes


class UploadRoutes:
    def __init__(self, aggregator: Aggregator, door: Door, bodies: Bodies) -> None:
        self._aggregator, self._uploads, self._bodies = aggregator, aggregator.uploads, bodies
        self._door, self._patience = door, Patience(Reason.UNAVAILABLE)
        self._screening = Patience(Reason.UNAVAILABLE)
        """Apart, so that a crowd of look-ups keeps no upload out."""
        self._arrivals = Arrivals()
        self._window_ends_s = 0.0
        self._bodies_by_phone: Counter[tuple[int, str]] = Counter()

    async def get(self, request: web.Request) -> web.Response:
        return json_answer(await self.look_up(bearer(request), request.match_info["digest"]))

    async def put(self, request: web.Request) -> web.Response:
        offset = request.headers.get("Upload-Offset", "") if request.method == "PATCH" else None
        digest, connection = request.match_info["digest"], connection_of(request)
        start = BodyStart.of(request, connection)
        return json_answer(await self.take(bearer(request), digest, offset, start, connection))

    async def look_up(self, token: str, digest: str) -> Receipt:
        async def find() -> Receipt:
            ticket, key = await self._identify(token, digest)
            known.append(ticket)
            receipt = await self._make_way(ticket, digest, key) or await self._uploads.look_up(ticket, digest)
            if receipt is None:
                raise NotReceived(self._bodies.spools.offset(key))
            return self._aggregator.notary.receipt(receipt)

        with self._explaining_lateness() as known:
            return await self._patience.run(self._aggregator, find)

    @contextlib.contextmanager
    def _explaining_lateness(self) -> Iterator[list[tickets.Ticket]]:
        """Put the ticket in the list once it is known. Only an attempt that is being saved is in progress.

        Without the ledger it cannot be saved here, and the phone should go to another server.
        """
        known, began_s = list[tickets.Ticket](), now_s()
        try:
            yield known
        except Late:
            if self._aggregator.tracker.read_at_s > began_s and any(map(self._uploads.is_saving, known)):
                raise Refusal(Reason.IN_PROGRESS, "an attempt by this phone is being saved") from None
            raise

    async def take(
        self, token: str, digest: str, offset: str | None, start: BodyStart, connection: Connection | None
    ) -> Receipt:
        """`offset` is given if the upload is resumed. `connection` is None if the phone has gone."""

        async def screen_and_take(on_let_in: Callable[[], None]) -> Receipt:
            ticket, key = await self._identify(token, digest)
            known.append(ticket)
            self._uploads.identify(upload, ticket)
            return await self._take(ticket, key, offset, start, connection, upload, on_let_in)

        with (
            self._uploads.coming(connection.has_unread if connection else bool) as upload,
            self._explaining_lateness() as known,
        ):
            try:
                return await self._screening.run_until_lifted(self._aggregator, screen_and_take)
            except Exception as error:
                is_setback = not isinstance(error, Refusal) or error.reason in _SETBACKS
                if ticket := (known[0] if known else self._aggregator.notary.signed_ticket(token)):
                    self._uploads.note_asking(ticket)
                    if is_setback and not (upload.has_reader or start.was_cut):
                        self._keep_its_place(ticket, digest, upload, start, connection)
                raise

    def _keep_its_place(
        self,
        ticket: tickets.Ticket,
        digest: str,
        upload: Coming,
        start: BodyStart,
        connection: Connection | None,
    ) -> None:
        """Whether the whole body had come shows only once the connection has been drained."""
        early_bytes = len(start.take_early())
        if start.awaits_continue and not (early_bytes or (connection and connection.has_unread())):
            return
        never_came = self._uploads.expect_again(upload, ticket, digest)

        def on_drained(dropped_bytes: int) -> None:
            unseen_bytes = _TLS_RECORD_BYTES if self._aggregator.settings.tls else 0
            if early_bytes + unseen_bytes + dropped_bytes < (start.size_bytes or 0):
                never_came()

        if connection:
            connection.on_drained = on_drained

    async def _identify(self, token: str, digest: str) -> tuple[tickets.Ticket, UploadKey]:
        ticket = await self._aggregator.notary.ticket(token)
        if not _DIGEST.fullmatch(digest):
            raise Refusal(Reason.BAD_REQUEST, "the digest must be 32 or 64 lower-case hex digits")
        return ticket, (ticket.round, tickets.phone_key(ticket.maker, ticket.phone), digest)

    async def _take(
        self,
        ticket: tickets.Ticket,
        key: UploadKey,
        offset: str | None,
        start: BodyStart,
        connection: Connection | None,
        upload: Coming,
        on_let_in: Callable[[], None],
    ) -> Receipt:
        digest, most_bytes = key[2], (await self._aggregator.tracker.recent()).book.format.max_bytes
        try:
            offset_bytes, total_bytes = _extent(offset, start.size_bytes, most_bytes)
        except Refusal:  # It is about this request, and an earlier one may have been counted.
            if receipt := await self._uploads.look_up(ticket, digest):
                return self._aggregator.notary.receipt(receipt)
            raise

        @contextlib.asynccontextmanager
        async def take_body() -> AsyncIterator[memoryview]:
            if start.was_cut or (connection and connection.is_closing()):
                raise Refusal(Reason.SHORT_BODY, "the connection has ended")
            is_wanted = functools.partial(self._uploads.is_wanted, ticket)
            on_last_byte = functools.partial(self._uploads.note_whole, ticket, upload)
            idle_s = self._aggregator.settings.idle_s
            async with contextlib.AsyncExitStack() as stack:
                with self._arrivals.arriving(key, connection) if connection else contextlib.nullcontext():
                    reader = BodyReader(start, connection, idle_s, upload, is_wanted, on_last_byte)
                    receiving = self._bodies.receive(reader, key, offset_bytes, total_bytes)
                    body = await stack.enter_async_context(receiving)
                yield body

        def receive() -> AbstractAsyncContextManager[memoryview]:
            self._make_room(key)
            on_let_in()
            return take_body()

        receipt = await self._make_way(ticket, digest, key)
        receipt = receipt or await self._aggregator.intake.submit(
            ticket, digest, total_bytes, receive, None if offset is None else offset_bytes
        )
        return self._aggregator.notary.receipt(receipt)

    async def _make_way(self, ticket: tickets.Ticket, digest: str, key: UploadKey) -> Receipt | None:
        """An earlier upload that is still arriving does not hide an answer that is already certain."""
        try:
            await self._arrivals.make_way(key)
        except Refusal:
            if receipt := await self._uploads.look_up(ticket, digest):
                return receipt
            raise
        return None

    def _make_room(self, key: UploadKey) -> None:
        aggregator = self._aggregator
        if aggregator.draining:
            raise Refusal(Reason.DRAINING, "this server is stopping; use another", 0)
        if self._uploads.open >= aggregator.settings.max_open_uploads:
            aggregator.load.keep_out("uploads")
            raise Refusal(Reason.OVERLOADED, "this server has too many open uploads", 5)
        if self._door.upload_share() >= 1:
            aggregator.load.keep_out("uploads")
            raise Refusal(Reason.OVERLOADED, "this server is finishing the uploads that it has begun", 2)
        if now_s() >= self._window_ends_s:
            self._window_ends_s = now_s() + _RATE_WINDOW_S
            self._bodies_by_phone.clear()
        self._bodies_by_phone[key[:2]] += 1
        if self._bodies_by_phone[key[:2]] > _BODIES_A_WINDOW:
            message = f"a phone may start {_BODIES_A_WINDOW} uploads in {_RATE_WINDOW_S:.0f} s"
            raise Refusal(Reason.RATE_LIMITED, message, self._window_ends_s - now_s())
