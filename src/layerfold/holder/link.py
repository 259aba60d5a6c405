"""An aggregator's calls to one holder."""

import asyncio
import contextlib
import functools
import io
import itertools
import logging
import math
import ssl
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from typing import Any, TypeVar

import aiohttp
import msgspec
from yarl import URL

from layerfold.errors import LayerfoldError, Unavailable, describe
from layerfold.holder import messages
from layerfold.masks.envelope import Head, split_marks
from layerfold.masks.terms import Round
from layerfold.protocol.names import Bytes
from layerfold.protocol.reasons import Problem, Reason, Refusal
from layerfold.protocol.wording import shortened
from layerfold.support import logs, tls
from layerfold.support.clock import now_s
from layerfold.support.sharing import shielded, spawn

logger = logging.getLogger(__name__)
T = TypeVar("T")

Fetch = Callable[[Sequence[bytes]], Awaitable[Iterable[Bytes]]]
"""Reads the stored envelopes that have these marks. It is given at most 256 at a time.

One that it leaves out is lost for good. If storage is only slow, it raises `Unavailable`.
"""

Order = Callable[[bytes], Any]
"""Sorts marks so that envelopes which are stored together are fetched together."""

_CALL_S, _CONNECT_S = 30.0, 2.0
_ANOTHERS_GREETING_S = 0.5
_RETRY_S, _LINGER_S, _MOST_ATTEMPTS = 0.25, 5.0, 5
_MOST_WAITING_BYTES, _MOST_BATCH_BYTES = 32 << 20, 4 << 20
_BATCH_S = 25.0
"""A batch is lost whole if it is cut. One that takes longer makes the next ones smaller."""
_REASONS = {reason.value: reason for reason in Reason}
_context_of = functools.cache(tls.client_context)
"""From the process's start, so that a model which begins in a failed renewal has the last sound pair."""


def require_safe(name: str, url: str, identity: tls.Identity | None) -> None:
    with contextlib.suppress(ValueError):
        parsed = URL(url)
        if parsed.port and (identity if parsed.scheme == "https" else tls.is_loopback(parsed.host or "")):
            return
    raise LayerfoldError(f"the holder {name} needs an https URL and the cluster's TLS, or to be on loopback")


class Unread(Refusal):
    """The aggregator could not read the envelopes that a holder lacks. That is not the holder's trouble."""


class Transport:
    """HTTP, under the cluster's certificate. It opens nothing until it is used."""

    def __init__(self, identity: tls.Identity | None) -> None:
        self._context = _context_of(identity) if identity else None
        self._session: aiohttp.ClientSession | None = None
        self._begun_with: ssl.SSLContext | None = None

    async def send(self, url: str, body: bytes | None) -> tuple[int, bytes]:
        files = self._context.files if self._context else None
        if files and self._session and self._begun_with and not files.trusts(self._begun_with):
            outdated, self._session = self._session, None  # Its connections are of the old authority.
            await outdated.close()
        if self._session is None:
            self._begun_with = files.current() if files else None
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(ssl=self._context or True, limit=0, limit_per_host=16),
                timeout=aiohttp.ClientTimeout(total=_CALL_S, sock_connect=_CONNECT_S),
                auto_decompress=False,
            )
        async with self._session.request(
            "POST" if body else "GET", url, data=body and io.BytesIO(body), allow_redirects=False
        ) as response:
            if response.content_length is None or response.content_length > messages.MOST_BYTES:
                raise aiohttp.ClientPayloadError("the answer has no length, or is too long")
            return response.status, await response.read()

    async def close(self) -> None:
        if self._session:
            await self._session.close()


Greeted = dict[str, tuple[float, asyncio.Task[messages.Greeting]]]
"""By a holder's address: when any of this process's models last began to greet it, and that call."""


class Link:
    def __init__(self, name: str, url: str, transport: Transport, greeted: Greeted) -> None:
        self.name, self.url, self._transport = name, url, transport
        self._greeted = greeted
        self.trouble: str | None = None
        self.unanswered_since_s = math.inf
        self.greeting_s = 0.0
        """How long the last one took that was answered."""
        self._greeting: asyncio.Task[messages.Greeting] | None = None
        self._sending: asyncio.Task[None] | None = None
        self._batches, self._batch_bytes = 0, _MOST_BATCH_BYTES
        self._sent: dict[bytes, int] = {}
        """By an envelope's mark: the last batch that brought it to the holder."""
        self._refused: set[bytes] = set()
        self._delivered, self._took_s = 0, -math.inf
        """How many envelopes it has taken in this round, with repeats, and when it last got further."""
        self._waiting: deque[tuple[Round, bytes, bytes]] = deque()
        self._waiting_bytes = 0
        self.is_due, self._has_parts = asyncio.Event(), asyncio.Event()

    def note(self, trouble: str | None) -> None:
        if trouble and not self.trouble:
            logs.event(logger, "holder_failed", logging.WARNING, holder=self.name, why=trouble)
        self.trouble = trouble

    def failed(self, trouble: str) -> Refusal:
        self.note(trouble)
        return Refusal(Reason.UNAVAILABLE, trouble)

    async def call(self, path: str, request: messages.Request | None, kind: type[T]) -> T:
        body = msgspec.msgpack.encode(request) if request else None
        self.unanswered_since_s = min(self.unanswered_since_s, now_s())
        try:
            status, answer = await self._transport.send(f"{self.url.rstrip('/')}/v1/{path}", body)
            if status == 200:
                found = msgspec.msgpack.decode(answer, type=kind)
                self.note(None)
                self.unanswered_since_s = math.inf
                return found
            problem = msgspec.json.decode(answer, type=Problem)
            self.unanswered_since_s = math.inf
        except (aiohttp.ClientError, OSError, ValueError, RecursionError, msgspec.DecodeError) as error:
            problem = Problem("unavailable", describe(error) or type(error).__name__, False, None)
        refusal = Refusal(
            _REASONS.get(problem.reason, Reason.UNAVAILABLE), shortened(problem.message[:1000], 300)
        )
        if refusal.reason is not Reason.NOT_FOUND:
            self.note(str(refusal))
        raise refusal

    async def ask(self, round: Round, path: str, request: messages.Request, kind: type[T]) -> T:
        """Until it answers, or refuses for good. The caller bounds the time."""
        while True:
            try:
                return await self.call(path, request, kind)
            except Refusal as refusal:
                if refusal.reason is Reason.NOT_FOUND and not request.terms:
                    request = msgspec.structs.replace(request, terms=round.data)
                elif refusal.reason.final:
                    raise
                else:
                    await asyncio.sleep(_RETRY_S)

    async def _greeting_of_another(self, since_s: float) -> messages.Greeting | None:
        """Only a holder's own answer to this link can end its trouble or its silence."""
        began_s, task = self._greeted.get(self.url, (-math.inf, None))
        if not task or began_s < since_s or self.trouble or self.unanswered_since_s < math.inf:
            return None
        if not task.done():
            await asyncio.wait([task], timeout=_ANOTHERS_GREETING_S)
        return task.result() if task.done() and not task.cancelled() and not task.exception() else None

    async def greet(self, since_s: float = math.inf) -> messages.Greeting:
        """One call at a time outlasts its caller, and so shows how long a far holder must be waited for.

        The answer to a call that another model began since that time will do.
        """
        if greeting := await self._greeting_of_another(since_s):
            return greeting

        async def timed() -> messages.Greeting:
            began_s, took_s = now_s(), 0.0
            try:
                greeting, took_s = await self.call("offer", None, messages.Greeting), now_s() - began_s
                return greeting
            finally:
                self.greeting_s = took_s

        if self._greeting and not self._greeting.done():
            return await self.call("offer", None, messages.Greeting)
        self._greeting = spawn(timed())
        self._greeted[self.url] = now_s(), self._greeting
        return await shielded(self._greeting)

    @property
    def lingering(self) -> list[asyncio.Task[Any]]:
        return [task for task in (self._greeting, self._sending) if task]

    @property
    def is_taking_envelopes(self) -> bool:
        return now_s() < self._took_s + 2 * _BATCH_S

    async def hear(self, round: Round, parts: list[bytes]) -> messages.Heard:
        request = messages.Hear(terms_digest=round.digest, parts=parts)
        heard = await self.ask(round, "hear", request, messages.Heard)
        if refused := heard.refused:
            why = shortened(next(iter(refused.values()))[:1000], 300)
            logs.event(
                logger, "envelopes_refused", logging.WARNING, holder=self.name, count=len(refused), why=why
            )
        return heard

    def tell(self, round: Round, mark: bytes, part: bytes) -> None:
        if self._waiting_bytes < _MOST_WAITING_BYTES:
            self._waiting.append((round, mark, part))
            self._waiting_bytes += len(part)
            self._has_parts.set()
        if len(self._waiting) >= messages.MOST_PARTS:
            self.is_due.set()

    def forget(self, round: Round) -> None:
        self._waiting = deque(each for each in self._waiting if each[0].digest != round.digest)
        self._waiting_bytes = sum(len(part) for *_, part in self._waiting)
        self._sent, self._refused, self._delivered = {}, set(), 0

    async def keep_telling(self) -> None:
        """In batches, since a request costs as much as a few envelopes. What fails is sent in the close."""
        while True:
            await self._has_parts.wait()  # An idle model wakes nothing.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_LINGER_S):
                    await self.is_due.wait()
            self.is_due.clear()
            self._has_parts.clear()
            rounds: dict[Round, dict[bytes, bytes]] = {}
            for round, mark, part in self._waiting:
                rounds.setdefault(round, {})[mark] = part
            self._waiting, self._waiting_bytes = deque(), 0
            for round, parts in rounds.items():
                with contextlib.suppress(Refusal):  # It is noted as the holder's trouble.
                    await self._deliver(round, parts, self._batches)

    async def _deliver(self, round: Round, parts: Mapping[bytes, bytes], since: int) -> None:
        """By mark, but for those that a batch after that one has brought. Every slot wants the same ones."""
        while left := [mark for mark in parts if self._sent.get(mark, 0) <= since]:
            if self._sending and not self._sending.done():
                await asyncio.wait([self._sending])
                continue
            ends = itertools.accumulate(len(parts[mark]) for mark in left[: messages.MOST_PARTS])
            count = max(1, sum(end <= self._batch_bytes for end in ends))
            self._sending = spawn(self._send(round, {mark: parts[mark] for mark in left[:count]}))
            await shielded(self._sending)
            parts = {mark: parts[mark] for mark in left[count:]}

    async def _send(self, round: Round, batch: Mapping[bytes, bytes]) -> None:
        began_s = now_s()
        try:
            async with asyncio.timeout(_BATCH_S):
                refused = (await self.hear(round, list(batch.values()))).refused
        except TimeoutError:
            self._batch_bytes = sum(map(len, batch.values())) // 4
            raise self.failed(self.trouble or "it takes envelopes slowly, or not at all") from None
        if now_s() - began_s < _BATCH_S / 8:
            self._batch_bytes = min(_MOST_BATCH_BYTES, 4 * self._batch_bytes)
        self._batches += 1
        self._sent |= dict.fromkeys(batch, self._batches)
        self._delivered += len(batch)
        if self._delivered <= _MOST_ATTEMPTS * len(self._sent):  # Else it keeps losing them.
            self._took_s = now_s()
        self._refused.difference_update(batch)
        self._refused.update(mark for place, mark in enumerate(batch) if place in refused)

    async def shares(
        self, round: Round, request: messages.Release, fetch: Fetch, order: Order
    ) -> messages.Released:
        """Sends it the envelopes that it lacks. It has answered once it lacks only those that it refuses."""
        hopeless = set[bytes]()
        asked = request
        given: dict[int, bytes | None] = {}
        too_small: set[int] = set()
        spoiled: set[int] = set()
        for attempt in range(_MOST_ATTEMPTS):
            since, answer = self._batches, await self.ask(round, "release", asked, messages.Released)
            given.update(zip(asked.wanted, answer.shares, strict=False))
            too_small |= _at_places(asked.wanted, answer.too_small)
            spoiled |= _at_places(asked.wanted, answer.spoiled)
            lacking = _lacking(asked, set(split_marks(answer.unheard)) - hopeless)
            if not lacking:
                return messages.Released(
                    answer.has_key,
                    list(map(given.get, request.wanted)),
                    too_small=[place for place, at in enumerate(request.wanted) if at in too_small],
                    spoiled=[place for place, at in enumerate(request.wanted) if at in spoiled],
                )
            # A large round's sums take a holder seconds, so it is asked again only for those that it lacked.
            asked = msgspec.structs.replace(request, wanted=list(lacking))
            if attempt:
                marks = sorted(itertools.chain(*lacking.values()), key=order)
                hopeless |= await self._supply(round, marks, fetch, since)
            else:  # Other aggregators' last batches may be on their way.
                await asyncio.sleep(_RETRY_S)
        raise self.failed("it keeps losing the envelopes that it is sent")

    async def _supply(self, round: Round, marks: Sequence[bytes], fetch: Fetch, since: int) -> set[bytes]:
        """From storage. Returns those that are lost, or that the holder refuses."""
        hopeless = set[bytes]()
        for at in range(0, len(marks), messages.MOST_PARTS):
            wanted = marks[at : at + messages.MOST_PARTS]
            try:
                heads = [(Head(round, each), each) for each in await fetch(wanted)]
            except Unavailable as error:  # The other holders may do without.
                raise Unread(Reason.UNAVAILABLE, str(error)) from None
            parts = {head.mark: head.part(each, round.positions[self.name]) for head, each in heads}
            await self._deliver(round, parts, since)
            hopeless |= {mark for mark in wanted if mark not in parts or mark in self._refused}
        return hopeless


def _at_places(wanted: Sequence[int], places: Sequence[int]) -> set[int]:
    return {wanted[place] for place in places if 0 <= place < len(wanted)}


def _lacking(request: messages.Release, unheard: set[bytes]) -> dict[int, set[bytes]]:
    """Those marks, by the place of the wanted bucket that has them."""
    found = {
        at: unheard.intersection(split_marks(request.rolls[at].marks)) for at in request.wanted if unheard
    }
    return {at: marks for at, marks in found.items() if marks}
