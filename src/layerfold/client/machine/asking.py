"""Requests that move from server to server until one succeeds."""

import re
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager
from typing import Any, TypeVar
from urllib.parse import urlsplit

import msgspec

from layerfold.client.machine.world import Answer, Broken, Clock, Limits, Request, UnknownCertificate, World
from layerfold.client.retry import Backoff, Setback, Silences, Timeouts, judge
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol.messages import MOST_SERVERS
from layerfold.protocol.reasons import Problem, Refusal

T = TypeVar("T")

Named = tuple[str, ...]
"""An invitation's `servers`, as they came."""

_LONGEST_ANSWER_BYTES = 4 << 20
_BASE_URL = re.compile(r"https?://[\w\[][\w.:\[\]/~%-]*", re.ASCII)
"""With no user, query or fragment."""


def bearer(credential: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {credential}"}


def silence() -> Broken:
    return Broken("no answer in time", silent=True)


@contextmanager
def doubting() -> Iterator[None]:
    """Checks one server's answer. What fails says nothing of the call, which another server may serve."""
    try:
        yield
    except Unavailable as error:
        raise Setback(str(error)) from None
    except LayerfoldError as error:
        raise Setback(str(error), unsound=True) from None


async def _read(chunks: AsyncIterator[bytes]) -> bytearray:
    data = bytearray()
    async for chunk in chunks:
        data += chunk
        if len(data) > _LONGEST_ANSWER_BYTES:
            raise Setback(f"an answer of over {_LONGEST_ANSWER_BYTES} bytes", hopeless=True)
    return data


async def read_problem(chunks: AsyncIterator[bytes]) -> Problem | None:
    try:
        return msgspec.json.decode(await _read(chunks), type=Problem)
    except (ValueError, RecursionError):
        return None


async def read_answer(answer: Answer, kind: Any) -> Any:
    if answer.status != 200:
        raise judge(answer.status, await read_problem(answer.chunks))
    try:
        return msgspec.json.decode(await _read(answer.chunks), type=kind)
    except (ValueError, RecursionError) as error:
        raise Setback(f"an answer outside the protocol: {error}", hopeless=True) from None


def _is_base_url(url: str) -> bool:
    try:
        return bool(_BASE_URL.fullmatch(url) and (urlsplit(url).hostname or "").encode("idna"))
    except ValueError:
        return False


class Failover:
    """Stays with a server for as long as it serves."""

    def __init__(self, urls: Sequence[str], clock: Clock, silences: Silences | None = None) -> None:
        self._urls, self._current, self._clock = [url.rstrip("/") for url in urls], 0, clock
        self._named = 0
        """So many of them, from the first."""
        self.silences = silences or Silences(len(urls))

    def __len__(self) -> int:
        return len(self._urls)

    @property
    def url(self) -> str:
        return self._urls[self._current]

    @property
    def is_at_the_last_named(self) -> bool:
        """Of several. Any later address may be of a dark site, and would only pass a request on to these."""
        return 1 < self._named == self._current + 1

    def after(self, named: Named) -> "Failover":
        """The named servers that are fit to ask, and then these, from the one that served last."""
        scheme = "https:" if any(url.startswith("https:") for url in self._urls) else "http"
        fit = [
            url.rstrip("/") for url in named[:MOST_SERVERS] if url.startswith(scheme) and _is_base_url(url)
        ]
        urls = dict.fromkeys([*fit, *self._urls[self._current :], *self._urls[: self._current]])
        joined = Failover(list(urls), self._clock, self.silences)
        joined._named = len(set(fit))
        return joined

    def go_back_to(self, url: str) -> None:
        self._current = self._urls.index(url)

    def start_at(self, homes: Named) -> bool:
        """At the first of them. False unless all are among its own, or one would get the others' phones."""
        if are_known := 0 < len(homes) <= MOST_SERVERS and {*homes} <= {*self._urls}:
            self.go_back_to(homes[0])
        return are_known

    async def persist(self, attempt: Callable[[str], Awaitable[T]], patience_s: float) -> T:
        """Call `attempt(url)` until it raises no `Setback`."""
        backoff, causes, unsound = Backoff(len(self._urls), patience_s), {}, {}
        while self._urls:
            index = self._current
            try:
                return await attempt(self._urls[index])
            except Setback as setback:
                causes[self._urls[index]], unsound[index] = str(setback), setback.unsound
                if setback.silent:
                    self.silences.add(self._clock.now_s())
                step = backoff.after(setback, self._clock.now_s(), self._clock.draw())
                starts_again = setback.keeps_to_the_named and index + 1 == self._named
            if step is None:
                break
            if step.move:
                self._current = 0 if starts_again else (index + 1) % len(self._urls)
            await self._clock.sleep(step.wait_s)
        told = "; ".join(f"{url} did not serve: {why}" for url, why in causes.items())
        if unsound and all(unsound.values()):
            raise LayerfoldError(told)
        raise Unavailable(told or "there is no aggregator to ask")


class Aggregators:
    def __init__(self, urls: Sequence[str], world: World, timeouts: Timeouts) -> None:
        self.world, self.timeouts, self.urls = world, timeouts, urls
        self.take_expect = True
        """False once a proxy has refused `Expect: 100-continue`."""
        self.authorities: str | None = ""
        self.on_unknown_certificate: Callable[[str], Awaitable[None]] | None = None
        """Is given the address, and may change `authorities`."""
        # Each phone has its own order, so that a dead server's phones spread over all the others.
        self._failover = Failover(world.shuffled(urls), world)
        self._of_turn: tuple[Named, Failover] | None = None

    def begin_turn(self) -> None:
        """The best of its servers is asked first, even if it failed in the last turn."""
        self._of_turn = None

    def failover(self, named: Named = ()) -> Failover:
        """A turn's downloads and its upload share one, so that a dead server is found out only once."""
        if not named:
            return self._failover
        if self._of_turn is None or self._of_turn[0] != named:
            self._of_turn = named, self._failover.after(named)
        return self._of_turn[1]

    def pass_over(self, named: Named) -> None:
        """The turn goes on at the app's address that served last."""
        self.failover(named).go_back_to(self._failover.url)

    def limit_s(self, longest_s: float) -> float:
        """How long a silence may last now. `longest_s` is its limit in `timeouts`."""
        stretch = self._failover.silences.stretch(self.world.now_s())
        return min(longest_s, stretch * self.timeouts.first_s)

    async def persist(
        self, attempt: Callable[[str], Awaitable[T]], patience_s: float, named: Named = ()
    ) -> T:
        return await self.failover(named).persist(attempt, patience_s)

    @asynccontextmanager
    async def exchange(self, request: Request) -> AsyncIterator[Answer]:
        trusted = self.authorities
        try:
            async with self.world.exchange(request._replace(authorities=trusted)) as answer:
                yield answer
        except UnknownCertificate:
            if self.on_unknown_certificate and self.authorities == trusted:
                await self.on_unknown_certificate(request.url)
            if self.authorities == trusted:
                raise
            raise Broken("the cluster has a new certificate authority") from None

    @asynccontextmanager
    async def briefly(self, limit_s: float | None) -> AsyncIterator[None]:
        try:
            async with self.world.within(limit_s):
                yield
        except TimeoutError:
            raise silence() from None

    async def ask(
        self, url: str, kind: Any, token: str | None = None, message: msgspec.Struct | None = None
    ) -> Any:
        """POST the message, or GET if there is none. A redirect would drop the token."""
        headers, data = bearer(token) if token else {}, None
        if message is not None:
            data, headers["Content-Type"] = msgspec.json.encode(message), "application/json"
        limits = Limits(whole_s=self.limit_s(self.timeouts.answer_s))
        async with self.exchange(
            Request("POST" if data else "GET", url, headers, limits, data, follows_redirects=not token)
        ) as answer:
            return await read_answer(answer, kind)

    async def call(
        self,
        path: str,
        kind: Any,
        token: str | None = None,
        message: msgspec.Struct | None = None,
        check: Callable[[Any], Awaitable[None]] | None = None,
        check_refuser: Callable[[str], Awaitable[None]] | None = None,
    ) -> Any:
        """`ask` until an answer passes `check`. No other task runs between that and the return."""

        async def attempt(url: str) -> Any:
            try:
                answer = await self.ask(url + path, kind, token, message)
            except Refusal:
                if check_refuser:
                    with doubting():
                        await check_refuser(url)
                raise
            if check:
                with doubting():
                    await check(answer)
            return answer

        return await self.persist(attempt, self.timeouts.call_patience_s)
