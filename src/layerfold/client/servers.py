"""HTTP requests that move from server to server until one succeeds."""

import asyncio
import random
import ssl
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar
from urllib.request import getproxies, proxy_bypass

import aiohttp
import msgspec
from yarl import URL

from layerfold.client.retry import Backoff, Setback, Silences, Timeouts, judge
from layerfold.errors import LayerfoldError, Unavailable, describe
from layerfold.protocol.reasons import Problem
from layerfold.support.tls import is_loopback

T = TypeVar("T")
Trust = ssl.SSLContext | Path | str | None
"""A TLS context, the path of a CA certificate, or None for the system's own trust."""

_LONGEST_ANSWER_BYTES = 4 << 20


class ProxiedRequest(aiohttp.ClientRequest):
    """Goes through the proxy that `https_proxy` or `http_proxy` names, except to loopback and `no_proxy`.

    aiohttp's `trust_env` would also send passwords from ~/.netrc, or raise when one meets a token.
    """

    def update_proxy(self, proxy: URL | None, *credentials: Any, **named: Any) -> None:
        host, address = self.url.host or "", getproxies().get(self.url.scheme)
        if address and not (proxy or is_loopback(host) or proxy_bypass(f"{host}:{self.url.port}")):
            proxy = URL(address if "://" in address else f"http://{address}")
        super().update_proxy(proxy, *credentials, **named)


def open_session(
    ca: Trust = None, middlewares: Sequence[aiohttp.ClientMiddlewareType] = ()
) -> aiohttp.ClientSession:
    """Make a session that any number of clients can share. The caller closes it."""
    if isinstance(ca, Path | str):
        try:
            ca = ssl.create_default_context(cafile=ca)
        except OSError as error:
            raise LayerfoldError(f"cannot load the CA certificate {ca}: {error}") from None
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, ssl=ca or True),
        timeout=aiohttp.ClientTimeout(),
        cookie_jar=aiohttp.DummyCookieJar(),
        headers={"Accept-Encoding": "identity"},
        read_bufsize=1 << 20,
        middlewares=middlewares,
        request_class=ProxiedRequest,
    )


def bearer(credential: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {credential}"}


@contextmanager
def network_setbacks(stay: Callable[[], bool] = lambda: False) -> Iterator[None]:
    try:
        yield
    except aiohttp.ClientSSLError as error:
        raise Setback(describe(error), hopeless=True) from None
    except (aiohttp.ClientProxyConnectionError, aiohttp.ClientHttpProxyError) as error:
        why = error.message if isinstance(error, aiohttp.ClientHttpProxyError) else describe(error)
        raise Setback(
            f"the web proxy failed ({why}). To go without it, name the server in no_proxy"
        ) from None
    except (aiohttp.ClientError, OSError) as error:
        silent = isinstance(error, TimeoutError)
        why = "no answer in time" if silent else describe(error) or type(error).__name__
        raise Setback(why, stay=stay(), silent=silent) from None


@contextmanager
def doubting() -> Iterator[None]:
    """Checks one server's answer. What fails says nothing of the call, which another server may serve."""
    try:
        yield
    except Unavailable as error:
        raise Setback(str(error)) from None
    except LayerfoldError as error:
        raise Setback(str(error), unsound=True) from None


async def _read(response: aiohttp.ClientResponse) -> bytearray:
    data = bytearray()
    async for chunk in response.content.iter_any():
        data += chunk
        if len(data) > _LONGEST_ANSWER_BYTES:
            raise Setback(f"an answer of over {_LONGEST_ANSWER_BYTES} bytes", hopeless=True)
    return data


async def read_problem(response: aiohttp.ClientResponse) -> Problem | None:
    try:
        return msgspec.json.decode(await _read(response), type=Problem)
    except (msgspec.DecodeError, RecursionError):
        return None


async def read_answer(response: aiohttp.ClientResponse, kind: Any) -> Any:
    if response.status != 200:
        raise judge(response.status, await read_problem(response))
    try:
        return msgspec.json.decode(await _read(response), type=kind)
    except msgspec.DecodeError as error:
        raise Setback(f"an answer outside the protocol: {error}", hopeless=True) from None


class Failover:
    """Stays with a server for as long as it serves."""

    def __init__(self, urls: Sequence[str]) -> None:
        self._urls, self._current = [url.rstrip("/") for url in urls], 0
        self.silences = Silences()

    async def persist(self, attempt: Callable[[str], Awaitable[T]], patience_s: float) -> T:
        """Call `attempt(url)` until it raises no `Setback`."""
        backoff, causes, unsound = Backoff(len(self._urls), patience_s), {}, {}
        while self._urls:
            index = self._current
            try:
                with network_setbacks():
                    return await attempt(self._urls[index])
            except Setback as setback:
                causes[self._urls[index]], unsound[index] = str(setback), setback.unsound
                if setback.silent:
                    self.silences.add(time.monotonic())
                step = backoff.after(setback, time.monotonic(), random.random())
            if step is None:
                break
            if step.move:
                self._current = (index + 1) % len(self._urls)
            await asyncio.sleep(step.wait_s)
        told = "; ".join(f"{url} did not serve: {why}" for url, why in causes.items())
        if unsound and all(unsound.values()):
            raise LayerfoldError(told)
        raise Unavailable(told or "there is no aggregator to ask")


class Servers:
    def __init__(self, urls: Sequence[str], session: aiohttp.ClientSession, timeouts: Timeouts) -> None:
        self.session, self.timeouts, self.count = session, timeouts, len(urls)
        self.take_expect = True
        """False once a proxy has refused `Expect: 100-continue`."""
        # Each phone has its own order, so that a dead server's phones spread over all the others.
        self._failover = Failover(random.sample(list(urls), len(urls)))

    def limit_s(self, longest_s: float, scale: float = 1.0) -> float:
        """How long a silence may last now. `longest_s` is its limit in `timeouts`."""
        stretch = self._failover.silences.stretch(time.monotonic())
        return min(longest_s, scale * stretch * self.timeouts.first_s)

    async def persist(self, attempt: Callable[[str], Awaitable[T]], patience_s: float) -> T:
        return await self._failover.persist(attempt, patience_s)

    async def ask(
        self, url: str, kind: Any, token: str | None = None, message: msgspec.Struct | None = None
    ) -> Any:
        """POST the message, or GET if there is none. A redirect would drop the token."""
        headers = bearer(token) if token else {}
        data = None
        if message is not None:
            data, headers["Content-Type"] = msgspec.json.encode(message), "application/json"
        async with (
            asyncio.timeout(self.limit_s(self.timeouts.answer_s)),
            self.session.request(
                "POST" if data else "GET", url, data=data, headers=headers, allow_redirects=not token
            ) as got,
        ):
            return await read_answer(got, kind)

    async def call(
        self,
        path: str,
        kind: Any,
        token: str | None = None,
        message: msgspec.Struct | None = None,
        check: Callable[[Any], Awaitable[None]] | None = None,
    ) -> Any:
        """`ask` until an answer passes `check`. No other task runs between that and the return."""

        async def attempt(url: str) -> Any:
            answer = await self.ask(url + path, kind, token, message)
            if check:
                with doubting():
                    await check(answer)
            return answer

        return await self.persist(attempt, self.timeouts.call_patience_s)
