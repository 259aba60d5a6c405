"""Sends one update until it has a receipt or a final refusal."""

import asyncio
from typing import Any, cast

import aiohttp
from aiohttp.abc import AbstractStreamWriter
from aiohttp.http_writer import StreamWriter

from layerfold.client.body import Body
from layerfold.client.retry import Setback, Timeouts, judge
from layerfold.client.servers import Servers, bearer, network_setbacks, read_answer, read_problem
from layerfold.protocol.messages import Receipt
from layerfold.protocol.reasons import Reason


class _Payload(aiohttp.Payload):
    """Writes a body from an offset, and pushes the attempt's deadline on while the bytes move."""

    _autoclose = True

    def __init__(self, body: Body, offset: int, deadline: asyncio.Timeout, timeouts: Timeouts) -> None:
        super().__init__(body)
        self._size = body.size_bytes - offset
        self._body, self._offset, self._deadline, self._timeouts = body, offset, deadline, timeouts
        self.started = False

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        raise TypeError("an update is not text")

    async def write(self, writer: AbstractStreamWriter) -> None:
        self.started = True
        loop, transport = asyncio.get_running_loop(), cast(StreamWriter, writer).transport
        if transport is None:
            raise ConnectionResetError("the connection closed before the body")
        plain = transport.get_extra_info("sslcontext") is None
        async for piece in self._body.pieces(self._offset):
            self._deadline.reschedule(loop.time() + self._timeouts.idle_s)
            if piece.file and plain:
                await loop.sendfile(transport, piece.file, piece.file_offset, len(piece.data))
            else:
                await writer.write(piece.data)
        self._deadline.reschedule(loop.time() + self._timeouts.receipt_s)


async def look_up(servers: Servers, url: str, ticket: str, digest: str) -> Receipt | int:
    """Return the receipt, or else how many bytes of the upload this server holds."""
    async with (
        asyncio.timeout(servers.timeouts.answer_s),
        servers.session.get(f"{url}/v1/updates/{digest}", headers=bearer(ticket)) as response,
    ):
        if response.status == 200:
            return cast(Receipt, await read_answer(response, Receipt))
        problem = await read_problem(response)
        if problem is None or problem.reason != Reason.NOT_RECEIVED.value:
            raise judge(response.status, problem)
        offset = response.headers.get("Upload-Offset", "")
        return int(offset) if offset.isdecimal() else 0


async def _send(servers: Servers, url: str, ticket: str, body: Body, offset: int) -> Receipt:
    deadline = asyncio.timeout(servers.timeouts.idle_s)
    payload = _Payload(body, offset, deadline, servers.timeouts)

    async def once(request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType) -> Any:
        # Left alone, aiohttp would answer a broken connection by sending the whole PUT again.
        with network_setbacks(stay=lambda: payload.started):
            return await handler(request)

    # A server that has begun to take the body may hold the start of it, so it is asked first.
    with network_setbacks(stay=lambda: payload.started):
        async with (
            deadline,
            servers.session.request(
                "PATCH" if offset else "PUT",
                f"{url}/v1/updates/{body.digest}",
                data=payload,
                headers=bearer(ticket) | ({"Upload-Offset": str(offset)} if offset else {}),
                expect100=True,
                middlewares=(once,),
            ) as response,
        ):
            return cast(Receipt, await read_answer(response, Receipt))


async def upload(servers: Servers, ticket: str, body: Body) -> Receipt:
    """The first attempt needs no look-up: with `Expect`, a stale phone is refused before its body."""
    attempted = False

    async def attempt(url: str) -> Receipt:
        nonlocal attempted
        known = await look_up(servers, url, ticket, body.digest) if attempted else 0
        attempted = True
        if isinstance(known, int):
            known = await _send(servers, url, ticket, body, known if known < body.size_bytes else 0)
        if known.digest != body.digest:
            raise Setback("a receipt for other bytes", hopeless=True)
        return known

    return await servers.persist(attempt, servers.timeouts.transfer_patience_s)
