"""The protocol's requests, each one recorded. Judging the answers is left to the checker."""

import asyncio
import base64
import random
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import TypeVar

import aiohttp
import msgspec

from layerfold.errors import LayerfoldError
from layerfold.protocol import model_ids, tickets
from layerfold.protocol.messages import CheckIn, Invitation
from layerfold.protocol.reasons import Problem
from layerfold.sim.chaos.record import Ask, Exchange, Recorder, Update

T = TypeVar("T")

ASK_S = 2.0
UPLOAD_S = 6.0
"""Far less than a phone should allow, so that retries often race an attempt that is still alive."""
_PATIENCE_S = (0, 1, 4, 4, None, None, None, None)
"""For `Prefer: wait`, by the update's digest. With 0 the answer comes before the commit, however quick."""
_MAX_WAITING = 24
_JSON = {"Content-Type": "application/json"}


class Stall(LayerfoldError):
    """The cluster made no progress when nothing should have stopped it."""


@dataclass
class Upload:
    update: Update
    ticket: str = field(repr=False)
    body: bytes = field(repr=False)
    query: str = ""
    """It may name another model. The ticket alone must say where the update counts."""


def said(exchange: Exchange, kind: type[T]) -> T | None:
    """The answer, if it has that shape."""
    try:
        return msgspec.json.decode(exchange.answer, type=kind)
    except msgspec.DecodeError:
        return None


def is_settled(exchange: Exchange) -> bool:
    """Whether asking again would be pointless."""
    problem = said(exchange, Problem)
    return exchange.status == 200 or (problem is not None and problem.retry_after_s is None)


def reason(exchange: Exchange) -> str | None:
    problem = said(exchange, Problem)
    return problem.reason if problem else None


class Wire:
    def __init__(
        self,
        session: aiohttp.ClientSession,
        recorder: Recorder,
        urls: list[str],
        rng: random.Random,
        stall_s: float,
        model: str = "",
    ) -> None:
        self.model, self._query = model, model and f"model={model_ids.name_of(model)}"
        self.recorder, self.urls, self.stall_s = recorder, urls, stall_s
        self._session, self._rng = session, rng
        self._waiting: Counter[str] = Counter()
        self.acknowledged: dict[str, float] = {}
        """Digest -> when its first receipt came, in that order."""
        self.longest_wait_s = 0.0

    def server(self) -> str:
        """Any server, dead ones too. One with a long queue is passed over: it would soak up the crowd."""
        return self._rng.choice([url for url in self.urls if self._waiting[url] < _MAX_WAITING] or self.urls)

    async def insist(self, request: Callable[[str], Awaitable[Exchange]]) -> Exchange:
        """Ask one server after another until the answer is not "try again"."""
        deadline = time.monotonic() + self.stall_s
        while not is_settled(exchange := await request(self.server())):
            if time.monotonic() > deadline:
                raise Stall(f"no answer in {self.stall_s:g} s. The last try was {exchange}")
            await asyncio.sleep(0.1)
        return exchange

    async def info(self, server: str) -> Exchange:
        return await self._call(self._begin("info", server), "GET", "info", None)

    async def check_in(
        self, server: str, token: str, message: CheckIn, offered: Sequence["Wire"]
    ) -> Exchange:
        """An invitation goes in the record of its model, which is one of the `offered`."""
        exchange = self._begin("check_in", server, number=message.seen_version)
        await self._ask(exchange, "POST", "check-in", token, msgspec.json.encode(message), _JSON)
        recorder, invitation = self.recorder, said(exchange, Invitation)
        for wire, offer in zip(offered, message.models or (), strict=False):
            if invitation and invitation.model == model_ids.name_of(wire.model):
                if wire.recorder.is_closed:  # It has been deleted since.
                    return exchange
                recorder, exchange.number = wire.recorder, offer.seen_version
        exchange.began_s += self.recorder.origin_s - recorder.origin_s
        exchange.ended_s = recorder.now_s()
        recorder.add(exchange)
        return exchange

    async def trespass_with_token(self, token: str, message: CheckIn) -> None:
        exchange = self._begin("trespass", self.server(), "token")
        await self._call(exchange, "POST", "check-in", token, msgspec.json.encode(message), _JSON)

    async def trespass_with_ticket(self, upload: Upload, other_model: str) -> None:
        """With that one's scope written in."""
        ticket = tickets.peek(upload.ticket)
        assert ticket
        moved = msgspec.json.encode(msgspec.structs.replace(ticket, scope=model_ids.scope_of(other_model)))
        forged = f"{base64.urlsafe_b64encode(moved).decode()}.{upload.ticket.partition('.')[2]}"
        exchange, path = self._begin("trespass", self.server(), "ticket"), f"updates/{upload.update.digest}"
        await self._call(exchange, "PUT", path, forged, upload.body, wait_s=UPLOAD_S)

    async def latest(self, server: str, token: str, seen: int = 0) -> Exchange:
        exchange = self._begin("latest", server, number=seen)
        return await self._call(exchange, "GET", f"versions/latest?seen={seen}&{self._query}", token)

    async def version(self, server: str, token: str, number: int) -> Exchange:
        return await self._call(
            self._begin("version", server, number=number), "GET", f"versions/{number}?{self._query}", token
        )

    async def file(self, server: str, name: str) -> Exchange:
        return await self._call(
            self._begin("file", server, name), "GET", f"files/{model_ids.folder_of(self.model)}{name}", None
        )

    async def receipts(self, server: str, token: str, maker: str, number: int) -> Exchange:
        return await self._call(
            self._begin("receipts", server, maker, number), "GET", f"receipts/{number}?{self._query}", token
        )

    async def lookup(self, server: str, upload: Upload) -> Exchange:
        exchange = self._begin("lookup", server, upload.update.digest)
        return await self._call(exchange, "GET", f"updates/{exchange.subject}?{upload.query}", upload.ticket)

    async def send(
        self,
        server: str,
        upload: Upload,
        *,
        offset: int = 0,
        cut: int | None = None,
        wait_s: float = UPLOAD_S,
    ) -> Exchange:
        """Send the body from `offset`. With `cut`, stop at that byte, and hang up after `wait_s`."""

        async def part() -> AsyncIterator[bytes]:
            yield upload.body[offset:cut]
            await asyncio.sleep(2 * wait_s)

        exchange = self._begin("upload", server, upload.update.digest, offset)
        headers = {"Content-Length": str(len(upload.body) - offset)}
        headers |= {"Upload-Offset": str(offset)} if offset else {}
        if (patience_s := _PATIENCE_S[int(exchange.subject[-1], 16) % len(_PATIENCE_S)]) is not None:
            headers["Prefer"] = f"wait={patience_s}"
        body, path = (
            upload.body[offset:] if cut is None else part(),
            f"updates/{exchange.subject}?{upload.query}",
        )
        return await self._call(
            exchange, "PATCH" if offset else "PUT", path, upload.ticket, body, headers, wait_s
        )

    def _begin(self, ask: Ask, server: str, subject: str = "", number: int = 0) -> Exchange:
        return Exchange(ask=ask, server=server, subject=subject, number=number, began_s=self.recorder.now_s())

    async def _call(
        self,
        exchange: Exchange,
        method: str,
        path: str,
        credential: str | None,
        body: bytes | AsyncIterator[bytes] | None = None,
        headers: Mapping[str, str] | None = None,
        wait_s: float = ASK_S,
    ) -> Exchange:
        try:
            await self._ask(exchange, method, path.rstrip("?&"), credential, body, headers, wait_s)
        finally:  # Also when cancelled: the request may have reached the server.
            exchange.ended_s = self.recorder.now_s()
            self.recorder.add(exchange)
            if exchange.ask in ("upload", "lookup") and exchange.status == 200:
                self.acknowledged.setdefault(exchange.subject, exchange.ended_s)
        return exchange

    async def _ask(
        self,
        exchange: Exchange,
        method: str,
        path: str,
        credential: str | None,
        body: bytes | AsyncIterator[bytes] | None,
        headers: Mapping[str, str] | None,
        wait_s: float = ASK_S,
    ) -> None:
        headers = {**(headers or {}), **({"Authorization": f"Bearer {credential}"} if credential else {})}
        self._waiting[exchange.server] += 1
        try:
            with suppress(aiohttp.ClientError, OSError):
                async with (
                    asyncio.timeout(wait_s),
                    self._session.request(
                        method, f"{exchange.server}/v1/{path}", data=body, headers=headers
                    ) as reply,
                ):
                    data = await reply.read()
                is_file = exchange.ask == "file" and reply.status == 200
                exchange.answer = self.recorder.keep(data) if is_file else data.decode(errors="replace")
                exchange.status, exchange.held_bytes = (
                    reply.status,
                    int(reply.headers.get("Upload-Offset", 0)),
                )
        finally:
            self._waiting[exchange.server] -= 1
