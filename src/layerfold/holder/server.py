"""A holder's HTTP, its readiness, and the loops that follow its disk and its settings."""

import asyncio
import contextlib
import functools
import logging
import math
import ssl
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

import msgspec
import prometheus_client
from aiohttp import web
from aiohttp.typedefs import Handler

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.holder import messages, metrics
from layerfold.holder.core import Holder, Trust
from layerfold.holder.disk import Replaced
from layerfold.holder.settings import HolderSettings
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support import logs, serving, tls
from layerfold.support.supervisor import Supervisor
from layerfold.trust import expiry

logger = logging.getLogger(__name__)
R = TypeVar("R", bound=messages.Request)

_BODY_S, _IDLE_S, _DRAIN_S, _STRANGER_S = 60.0, 75.0, 5.0, 3.0
_TEND_EVERY_S, _DISK_S, _LOOK_EVERY_S = 5.0, 20.0, 2.0
_NEED_A_RESTART = ("name", "data_dir", "listen", "tls", "memory_mb")


class _Room:
    """The requests of one kind that are being read or answered. Envelopes so never crowd a close out."""

    def __init__(self, most: int) -> None:
        self._places, self._bytes = most, 4 * messages.MOST_BYTES
        self._bytes_a_place, self._by_round = self._bytes // most, Counter[bytes]()

    @contextlib.contextmanager
    def kept(self, terms: bytes, size_bytes: int) -> Iterator[None]:
        """Once a request has been read. One round's may keep half of the room, so others' always get in."""
        own = Counter({terms: max(size_bytes, self._bytes_a_place)})
        if self._by_round[terms] + own[terms] > 2 * messages.MOST_BYTES:
            raise Refusal(Reason.OVERLOADED, "this holder has too many such requests of this round under way")
        self._by_round += own
        try:
            yield
        finally:
            self._by_round -= own

    @contextlib.contextmanager
    def taken(self, size_bytes: int) -> Iterator[None]:
        if not self._places or size_bytes > self._bytes:
            raise Refusal(Reason.OVERLOADED, "this holder has too many such requests under way")
        self._places, self._bytes = self._places - 1, self._bytes - size_bytes
        try:
            yield
        finally:
            self._places, self._bytes = self._places + 1, self._bytes + size_bytes


def _packed(answer: object) -> web.Response:
    return web.Response(body=msgspec.msgpack.encode(answer), content_type="application/msgpack")


def _route(kind: type[R], answer: Callable[[R], Awaitable[object]], most: int) -> Handler:
    room = _Room(most)

    async def handle(request: web.Request) -> web.Response:
        if request.content_length is None or request.content_length > messages.MOST_BYTES:
            raise Refusal(
                Reason.TOO_LARGE, f"a request needs a Content-Length of at most {messages.MOST_BYTES}"
            )
        with room.taken(request.content_length):
            try:
                async with asyncio.timeout(_BODY_S):
                    body = await request.content.readexactly(request.content_length)
                asked = msgspec.msgpack.decode(body, type=kind)
            except (TimeoutError, ConnectionError, asyncio.IncompleteReadError):
                raise Refusal(Reason.SHORT_BODY, "the request's body did not arrive") from None
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                raise Refusal(Reason.BAD_REQUEST, str(error)[:200]) from None
            with room.kept(asked.terms_digest, request.content_length):
                return _packed(await answer(asked))

    return handle


@web.middleware
async def _guard(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        is_open = request.match_info.route.name in ("healthz", "readyz", "metrics")
        if request.secure and not is_open and not request.get_extra_info("peercert"):
            raise Refusal(Reason.FORBIDDEN, "only the operator may ask, with a certificate of its cluster")
        if request.secure and not _is_still_trusted(request):
            refusal = Refusal(Reason.UNAVAILABLE, "this holder has a new authority, so connect again")
            (answer := _refused(refusal)).force_close()
            return answer
        try:
            return await handler(request)
        except (Unavailable, Replaced) as error:
            raise Refusal(Reason.UNAVAILABLE, str(error)) from None
    except Refusal as refusal:
        return _refused(refusal)


def _is_still_trusted(request: web.Request) -> bool:
    context, own = request.get_extra_info("sslcontext"), request.get_extra_info("ssl_object")
    return bool(context and own and context.files.trusts(own.context))


def _refused(refusal: Refusal) -> web.Response:
    metrics.refusals.labels(refusal.reason.value).inc()
    body = msgspec.json.encode(refusal.problem)
    return web.Response(status=refusal.reason.status, body=body, content_type="application/json")


def _application(holder: Holder, supervisor: Supervisor) -> web.Application:
    async def greet(_: web.Request) -> web.Response:
        trouble, end = supervisor.trouble or "", tls.expires_at(holder.trust.settings.tls)
        greeting = msgspec.structs.replace(holder.greet(), trouble=trouble, certificate_expires_at=end)
        return _packed(msgspec.structs.replace(greeting, certificates=expiry.of(holder.trust.settings.tls)))

    async def health(_: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def readiness(_: web.Request) -> web.Response:
        lines = supervisor.failing if supervisor.trouble else ["ready", *supervisor.failing]
        return web.Response(status=503 if supervisor.trouble else 200, text="\n".join(lines) + "\n")

    async def figures(_: web.Request) -> web.Response:
        metrics.certificate_expiry.set(tls.expires_at(holder.trust.settings.tls) or math.inf)
        due_at = (one.due_at for one in expiry.of(holder.trust.settings.tls))
        metrics.certificate_due.set(min(due_at, default=math.inf))
        text = prometheus_client.generate_latest(metrics.registry)
        return web.Response(body=text, headers={"Content-Type": prometheus_client.CONTENT_TYPE_LATEST})

    application = web.Application(middlewares=[_guard])
    application.add_routes(
        [
            web.get("/healthz", health, name="healthz"),
            web.get("/readyz", readiness, name="readyz"),
            web.get("/metrics", figures, name="metrics"),
            web.get("/v1/offer", greet),
            web.post("/v1/hear", _route(messages.Hear, holder.hear, 16)),
            web.post("/v1/noise", _route(messages.Request, holder.noise, 64)),
            web.post("/v1/codes", _route(messages.AskCodes, holder.codes, 64)),
            web.post("/v1/vote", _route(messages.AskVote, holder.vote, 64)),
            web.post("/v1/release", _route(messages.Release, holder.release, 256)),
            web.post("/v1/keep", _route(messages.Request, holder.keep, 64)),
            web.post("/v1/way", _route(messages.Request, holder.way, 64)),
            web.post("/v1/finish", _route(messages.Request, holder.finish, 64)),
        ]
    )
    return application


def _address(settings: HolderSettings) -> tuple[str, int, ssl.SSLContext | None]:
    try:
        where = urlsplit(f"//{settings.listen}")
        host, port = where.hostname, where.port
    except ValueError:
        host = port = None
    if not host or not port:
        raise LayerfoldError(f"listen must be HOST:PORT, and is {settings.listen!r}")
    if settings.tls is None and tls.is_loopback(host):
        return host, port, None
    if settings.tls is None or not settings.tls.ca:
        raise LayerfoldError(
            "a holder needs tls.cert, tls.key and tls.ca, unless it has no TLS and is on loopback"
        )
    return host, port, tls.server_context(settings.tls)


async def _tend(holder: Holder) -> None:
    while True:
        try:
            await asyncio.wait_for(holder.tend(), _DISK_S)
        except TimeoutError:
            raise Unavailable(f"no answer in {_DISK_S:.0f} s") from None
        await asyncio.sleep(min(_TEND_EVERY_S, holder.trust.settings.key_life_s))


async def _sweep(holder: Holder) -> None:
    while True:
        await asyncio.sleep(_TEND_EVERY_S)
        await holder.sweep()


async def _close_on_strangers(server: web.Server) -> None:
    """A caller without a certificate gets time to read the metrics, and cannot hold descriptors for ever."""
    known: set[asyncio.Transport] = set()
    while True:
        await asyncio.sleep(_STRANGER_S)
        open_now = filter(None, (each.transport for each in server.connections))
        strangers = {
            each
            for each in open_now
            if each.get_extra_info("sslcontext") and not each.get_extra_info("peercert")
        }
        for transport in strangers & known:
            transport.abort()
        known = strangers


async def _follow(holder: Holder, read: Callable[[], Trust]) -> None:
    """Without a restart, which would make its votes in the open rounds count for less."""
    while True:
        await asyncio.sleep(_LOOK_EVERY_S)
        new, old = await asyncio.to_thread(read), holder.trust
        if fixed := [
            name for name in _NEED_A_RESTART if getattr(new.settings, name) != getattr(old.settings, name)
        ]:
            kept = {name: getattr(old.settings, name) for name in fixed}
            new = new._replace(settings=msgspec.structs.replace(new.settings, **kept))
        if (new.settings, new.publics) != (old.settings, old.publics):
            holder.trust = new
            await holder.tend()
            logs.event(logger, "settings_reloaded")
        if fixed:
            raise LayerfoldError(f"a change to `{fixed[0]}` needs a restart")


async def _until_free(holder: Holder, stop: asyncio.Event, hurried: asyncio.Event) -> None:
    await stop.wait()
    holder.is_stopping = True
    await holder.holds.wait(holder.trust.settings.stop_wait_s, hurried)


async def serve(read_settings: Callable[[], HolderSettings], folder: Path) -> None:
    """Until SIGTERM, and then until no open round needs it. `folder` is where `identity_keys` start from."""

    def read() -> Trust:
        return Trust.load(read_settings(), folder)

    trust, stop, supervisor = read(), asyncio.Event(), Supervisor(fatal=(Replaced,))
    host, port, context = _address(trust.settings)
    hurried = asyncio.Event()
    serving.handle_signals(lambda: (hurried if stop.is_set() else stop).set())
    async with contextlib.AsyncExitStack() as stack:
        holder = stack.enter_context(contextlib.closing(Holder(trust)))
        runner = web.AppRunner(
            _application(holder, supervisor),
            access_log=None,
            auto_decompress=False,
            keepalive_timeout=_IDLE_S,
            shutdown_timeout=_DRAIN_S,
        )
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        try:
            for each in serving.hosts_to_bind(host):
                await web.TCPSite(runner, each, port, ssl_context=context).start()
        except OSError as error:
            raise LayerfoldError(f"cannot listen on {trust.settings.listen}: {error}") from None
        logs.event(logger, "holder_started", holder=trust.settings.name, listen=trust.settings.listen)
        assert runner.server
        strangers = functools.partial(_close_on_strangers, runner.server)
        jobs = [
            asyncio.ensure_future(supervisor.keep("Closing on strangers", strangers)),
            asyncio.ensure_future(_until_free(holder, stop, hurried)),
            asyncio.ensure_future(supervisor.keep("The disk", lambda: _tend(holder), is_vital=True)),
            asyncio.ensure_future(supervisor.keep("Sweeping shares", lambda: _sweep(holder))),
            asyncio.ensure_future(supervisor.keep("Reading the settings", lambda: _follow(holder, read))),
        ]
        for job in jobs:
            stack.callback(job.cancel)
        await next(iter(asyncio.as_completed(jobs)))
