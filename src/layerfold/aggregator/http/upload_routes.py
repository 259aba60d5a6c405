"""PUT, PATCH and GET of /v1/updates/DIGEST."""

import contextlib
import functools
import re
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager

from aiohttp import web

from layerfold.aggregator.bodies.one_at_a_time import Arrivals
from layerfold.aggregator.bodies.reader import BodyReader
from layerfold.aggregator.bodies.receiving import Bodies
from layerfold.aggregator.bodies.spool import UploadKey
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.counting.underway import Coming
from layerfold.aggregator.http.answers import bearer, connection_of, json_answer, problem_answer, whole_number
from layerfold.aggregator.http.door import Door
from layerfold.aggregator.state.tracker import now_s
from layerfold.protocol import tickets
from layerfold.protocol.messages import Receipt
from layerfold.protocol.reasons import Reason, Refusal

_DIGEST = re.compile(r"[0-9a-f]{32}|[0-9a-f]{64}")
_RATE_WINDOW_S = 10.0
_BODIES_A_WINDOW = 10


class UploadRoutes:
    def __init__(self, aggregator: Aggregator, door: Door, bodies: Bodies) -> None:
        self._aggregator, self._uploads, self._bodies = aggregator, aggregator.uploads, bodies
        self._door = door
        self._arrivals = Arrivals()
        self._window_ends_s = 0.0
        self._bodies_by_phone: Counter[tuple[int, str]] = Counter()

    async def _identify(self, request: web.Request) -> tuple[tickets.Ticket, str, UploadKey]:
        ticket, digest = await self._aggregator.notary.ticket(bearer(request)), request.match_info["digest"]
        if not _DIGEST.fullmatch(digest):
            raise Refusal(Reason.BAD_REQUEST, "the digest must be 32 or 64 lower-case hex digits")
        return ticket, digest, (ticket.round, tickets.phone_key(ticket.maker, ticket.phone), digest)

    async def get(self, request: web.Request) -> web.Response:
        ticket, digest, key = await self._identify(request)
        receipt = await self._make_way(ticket, digest, key) or await self._uploads.look_up(ticket, digest)
        if receipt:
            return json_answer(self._aggregator.notary.receipt(receipt))
        answer = problem_answer(
            request, Refusal(Reason.NOT_RECEIVED, "the round does not have this update", 0)
        )
        answer.headers["Upload-Offset"] = str(self._bodies.spools.offset(key))
        return answer

    async def put(self, request: web.Request) -> web.Response:
        connection = connection_of(request)
        with self._uploads.coming(connection.has_unread if connection else bool) as upload:
            return await self._put(request, upload)

    async def _put(self, request: web.Request, upload: Coming) -> web.Response:
        ticket, digest, key = await self._identify(request)
        self._uploads.identify(upload, ticket)
        if request.content_length is None:
            raise Refusal(Reason.BAD_REQUEST, "an upload needs a Content-Length")
        offset_bytes = 0
        if request.method == "PATCH":
            offset_bytes = whole_number(request.headers.get("Upload-Offset", ""), "Upload-Offset")
        total_bytes = offset_bytes + request.content_length

        @contextlib.asynccontextmanager
        async def take_body() -> AsyncIterator[memoryview]:
            if (connection := connection_of(request)) is None:
                raise Refusal(Reason.SHORT_BODY, "the connection has ended")
            is_wanted = functools.partial(self._uploads.is_wanted, ticket)
            on_last_byte = functools.partial(self._uploads.note_whole, ticket, upload)
            reader = BodyReader(
                request, connection, self._aggregator.settings.idle_s, upload, is_wanted, on_last_byte
            )
            async with contextlib.AsyncExitStack() as stack:
                with self._arrivals.arriving(key, connection):
                    receiving = self._bodies.receive(reader, key, offset_bytes, total_bytes)
                    body = await stack.enter_async_context(receiving)
                yield body

        def receive() -> AbstractAsyncContextManager[memoryview]:
            self._make_room(key)
            return take_body()

        receipt = await self._make_way(ticket, digest, key)
        receipt = receipt or await self._aggregator.intake.submit(ticket, digest, total_bytes, receive)
        return json_answer(self._aggregator.notary.receipt(receipt))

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
