"""The world that the protocol really runs in: HTTP by aiohttp, and asyncio's clock and threads."""

import asyncio
import functools
import random
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager
from pathlib import Path
from typing import Any, TypeVar, TypeVarTuple
from urllib.request import getproxies, proxy_bypass

import aiohttp
from yarl import URL

from layerfold.client.machine.asking import Aggregators, Named, silence
from layerfold.client.machine.world import Answer, Broken, Request, Sending, UnknownCertificate
from layerfold.client.payload import Payload
from layerfold.client.retry import Timeouts
from layerfold.errors import LayerfoldError, describe
from layerfold.support import tasks
from layerfold.support.tls import is_loopback

T = TypeVar("T")
Ts = TypeVarTuple("Ts")
Trust = ssl.SSLContext | Path | str | None
"""A TLS context, the path of a CA certificate, or None for the system's own trust."""

_FRAMING_IDLES = 4
"""Bytes that decode to nothing are no silence to aiohttp, so they have this many times its limit."""
_CONTINUE_S = 2.0
"""Some proxies drop "100 Continue". After this long the body goes without it."""
KEPT_S = 115.0
"""An idle connection outlasts the usual training. Some gateways forget one in silence after four minutes."""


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
        connector=aiohttp.TCPConnector(limit=0, ssl=ca or True, keepalive_timeout=KEPT_S),
        timeout=aiohttp.ClientTimeout(),
        cookie_jar=aiohttp.DummyCookieJar(),
        headers={"Accept-Encoding": "identity"},
        read_bufsize=1 << 20,
        middlewares=middlewares,
        request_class=ProxiedRequest,
    )


@functools.lru_cache(3)
def _trusting(authorities: str | None) -> ssl.SSLContext:
    """The system's authorities count too, since a CDN's certificate comes from one of them."""
    if authorities is None:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    else:
        context = ssl.create_default_context()
        context.load_verify_locations(cadata=authorities)
    return context


@contextmanager
def network_setbacks() -> Iterator[None]:
    try:
        yield
    except aiohttp.ClientConnectorCertificateError as error:
        raise UnknownCertificate(describe(error), hopeless=True) from None
    except aiohttp.ClientSSLError as error:
        raise Broken(describe(error), hopeless=True) from None
    except (aiohttp.ClientProxyConnectionError, aiohttp.ClientHttpProxyError) as error:
        why = error.message if isinstance(error, aiohttp.ClientHttpProxyError) else describe(error)
        raise Broken(f"the web proxy failed ({why}). To go without it, name the server in no_proxy") from None
    except TimeoutError:
        raise silence() from None
    except (aiohttp.ClientError, OSError) as error:
        raise Broken(describe(error) or type(error).__name__) from None


def guarded(attempt: Callable[[str], Awaitable[T]]) -> Callable[[str], Awaitable[T]]:
    async def with_setbacks(url: str) -> T:
        with network_setbacks():
            return await attempt(url)

    return with_setbacks


class _Chunks:
    def __init__(self, response: aiohttp.ClientResponse, idle_s: float | None) -> None:
        self._chunks, self._framing_s = response.content.iter_any(), idle_s and _FRAMING_IDLES * idle_s

    def __aiter__(self) -> "_Chunks":
        return self

    async def __anext__(self) -> bytes:
        with network_setbacks():
            async with asyncio.timeout(self._framing_s):
                return await anext(self._chunks)


@contextmanager
def _options(request: Request, deadline: asyncio.Timeout) -> Iterator[dict[str, Any]]:
    """What aiohttp must be told of a request's body and silences."""
    sending, limits = request.data, request.limits
    if not isinstance(sending, Sending):
        timeout = aiohttp.ClientTimeout(connect=limits.connect_s, sock_read=limits.idle_s)
        yield {"data": sending, "timeout": timeout, "auto_decompress": "Range" not in request.headers}
        return

    def send_unasked(waiting: aiohttp.ClientRequest) -> None:
        # aiohttp has no public way to stop waiting. This is the client's one reach into it.
        if waiting._continue and not waiting._continue.done():
            sending.was_unasked = True
            waiting._continue.set_result(True)

    async def once(made: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType) -> Any:
        timer = asyncio.get_running_loop().call_later(_CONTINUE_S, send_unasked, made)
        try:
            # Left alone, aiohttp would answer a broken connection by sending the whole PUT again.
            with network_setbacks():
                return await handler(made)
        finally:
            timer.cancel()

    payload = Payload(sending, limits, deadline)
    try:
        yield {"data": payload, "middlewares": (once,)}
    finally:
        payload.is_over = True


class RealClock:
    def now_s(self) -> float:
        return time.monotonic()

    def unix_s(self) -> float:
        return time.time()

    def draw(self) -> float:
        return random.random()

    def shuffled(self, urls: Sequence[str]) -> list[str]:
        return random.sample(list(urls), len(urls))

    async def sleep(self, wait_s: float) -> None:
        await asyncio.sleep(wait_s)

    def within(self, limit_s: float | None) -> asyncio.Timeout:
        return asyncio.timeout(limit_s)


class RealWorld(RealClock):
    def __init__(self, ca: Trust = None, shared: aiohttp.ClientSession | None = None) -> None:
        self._ca, self._shared = ca, shared
        self._own: dict[str | None, aiohttp.ClientSession] = {}

    def session(self, authorities: str | None) -> aiohttp.ClientSession:
        if not (self._shared or authorities in self._own):
            self._own[authorities] = open_session(self._ca if authorities == "" else _trusting(authorities))
        return self._shared or self._own[authorities]

    async def close(self) -> None:
        while self._own:
            await self._own.popitem()[1].close()

    @asynccontextmanager
    async def exchange(self, request: Request) -> AsyncIterator[Answer]:
        session, limits = self.session(request.authorities), request.limits
        send = functools.partial(session.request, request.method, request.url, headers=request.headers)
        with network_setbacks():
            async with asyncio.timeout(limits.head_s or limits.whole_s) as deadline:
                with _options(request, deadline) as options:
                    async with send(allow_redirects=request.follows_redirects, **options) as response:
                        if limits.head_s:
                            deadline.reschedule(None)
                        yield Answer(response.status, response.headers, _Chunks(response, limits.idle_s))

    async def aside(self, work: Callable[[*Ts], T], *arguments: *Ts) -> T:
        return await asyncio.to_thread(lambda: work(*arguments))

    async def together(self, jobs: Sequence[Callable[[], Awaitable[None]]]) -> None:
        await tasks.each(jobs, lambda job: job(), len(jobs))

    def slots(self, count: int) -> asyncio.Semaphore:
        return asyncio.Semaphore(count)

    def event(self) -> asyncio.Event:
        return asyncio.Event()


class Servers(Aggregators):
    """For tools whose attempts use the network themselves."""

    def __init__(self, urls: Sequence[str], session: aiohttp.ClientSession, timeouts: Timeouts) -> None:
        super().__init__(urls, RealWorld(shared=session), timeouts)

    async def persist(
        self, attempt: Callable[[str], Awaitable[T]], patience_s: float, named: Named = ()
    ) -> T:
        return await super().persist(guarded(attempt), patience_s, named)
