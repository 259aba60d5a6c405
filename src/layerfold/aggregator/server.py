"""Runs an aggregator as a process: listens, serves, and drains on SIGTERM."""

import asyncio
import contextlib
import gc
import itertools
import logging
import socket
import tempfile
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Protocol

import msgspec
from aiohttp import web
from yarl import URL

from layerfold.aggregator import absences, memory, metrics
from layerfold.aggregator.bodies.receiving import Bodies
from layerfold.aggregator.bodies.scratch import ScratchDisk
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.fitness import Ailment, Fitness
from layerfold.aggregator.http.answers import MAX_HEADERS
from layerfold.aggregator.http.app import make_app
from layerfold.aggregator.http.door import Door
from layerfold.aggregator.http.download import Downloads
from layerfold.aggregator.http.phone_routes import PhoneRoutes
from layerfold.aggregator.http.quick_routes import SHUTDOWN_S, QuickRoutes
from layerfold.aggregator.peers.sockets import Sockets
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state.tracker import Tracker
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.storage.interfaces import Blobs, Ledger
from layerfold.support import descriptors, heap, logs, pages, serving, tls
from layerfold.support.clock import now_s
from layerfold.support.sharing import tick
from layerfold.support.wire import openssl
from layerfold.trust import seal

logger = logging.getLogger(__name__)

_SHARE_MEMORY_EVERY_S = 10.0
_COLLECT_CHECK_S = 5.0
_CHECKS_A_COLLECTION, _CHECKS_A_FULL_COLLECTION = 4, 120


class Cluster(Protocol):
    @property
    def ledger(self) -> Ledger: ...

    @property
    def blobs(self) -> Blobs: ...


def _address(text: str) -> tuple[str, int]:
    with contextlib.suppress(ValueError):
        url = URL(text if "://" in text else f"//{text}")
        if url.host and url.port is not None:
            return url.host, url.port
    raise LayerfoldError(f"{text!r} is not an address with a host and a port")


def require_safe(settings: AggregatorSettings) -> None:
    if settings.private_network:
        return
    if not (settings.tls or settings.proxy_ends_tls or tls.is_loopback(_address(settings.listen)[0])):
        raise LayerfoldError(
            f"{settings.listen} is not on loopback, so phones need TLS. Set [tls] (see `layerfold certs`), "
            "or state proxy_ends_tls = true or private_network = true"
        )
    if settings.peer_address and not (
        settings.cluster_tls or tls.is_loopback(_address(settings.peer_address)[0])
    ):
        raise LayerfoldError(
            f"peer_address {settings.peer_address} is not on loopback, so it needs [cluster_tls] "
            "(see `layerfold certs`), or private_network = true"
        )
    for url in settings.storage:
        if not (tls.is_loopback(_address(url)[0]) or (settings.cluster_tls and url.startswith("https://"))):
            raise LayerfoldError(
                f"storage node {url} is not on loopback, so it needs https and [cluster_tls] "
                "(see `layerfold certs`), or private_network = true"
            )


def _seal_key(settings: AggregatorSettings) -> seal.SealKey:
    """Where storage is on loopback, all aggregators are on this machine and can share a default file."""
    if settings.seal_key:
        return seal.load(Path(settings.seal_key))
    if not all(tls.is_loopback(_address(url)[0]) for url in settings.storage):
        raise LayerfoldError(
            "set seal_key to a file that every aggregator has and no storage node does. `layerfold certs` "
            "writes one into each aggregator's folder, or use `openssl rand -hex 32 > seal.key`"
        )
    path = Path("~/.local/state/layerfold", seal.FILE_NAME).expanduser()
    try:
        return seal.load(seal.create_if_absent(path))
    except OSError as error:
        raise LayerfoldError(
            f"cannot write {path} ({error.strerror}): set seal_key to another file"
        ) from None


def _scratch_folder(settings: AggregatorSettings) -> Path:
    folder = Path(settings.scratch_dir or tempfile.gettempdir())
    try:
        folder.mkdir(parents=True, exist_ok=True)
        tempfile.TemporaryFile(dir=folder).close()
    except OSError as error:
        raise LayerfoldError(f"cannot write in scratch_dir {folder}: {error.strerror}") from None
    return folder


def _most_uploads(open_files: int) -> int:
    """Each may have a connection and a file. Cut ones keep their files while open ones leave room."""
    return open_files * 2 // 5


def _fitted(settings: AggregatorSettings, port: int, open_files: int) -> AggregatorSettings:
    """Fill in the name, and admit no more uploads than there are descriptors for."""
    return msgspec.structs.replace(
        settings,
        name=settings.name or f"{socket.gethostname()}:{port}",
        max_open_uploads=min(settings.max_open_uploads, _most_uploads(open_files)),
    )


def _collect_less() -> None:
    """By default a crowd of phones has the collector walk their live requests, and every module, often.

    The uploads that wait for one commit are some 50,000 objects, which go by themselves when it lands.
    """
    gc.freeze()
    gc.set_threshold(200_000, 1, 1)


async def _collect_by_the_clock(tracker: Tracker) -> None:
    """The collector counts objects, and the few that a failed call leaves in a cycle may hold a layer."""
    collected_at = None
    for check in itertools.count(1):
        await tick(_COLLECT_CHECK_S)
        number = tracker.state and tracker.state.book.number
        if number != collected_at or check % _CHECKS_A_FULL_COLLECTION == 0:
            collected_at = number
            gc.collect()
        elif check % _CHECKS_A_COLLECTION == 0:
            gc.collect(1)


async def _watch_scratch(disk: ScratchDisk, fitness: Fitness) -> None:
    while True:
        await tick(1.0)
        fitness.note(Ailment.SCRATCH_FAILED, trouble := disk.trouble)
        fitness.note(Ailment.SCRATCH_HANGS, trouble if disk.is_stalled else None)


def _listen(door: Door, address: str, routes: QuickRoutes, is_plain: bool) -> None:
    host, port = _address(address)
    try:
        for each in serving.hosts_to_bind(host):
            door.listen(each, port, routes.welcome, is_plain)
    except OSError as error:
        raise LayerfoldError(f"cannot listen on {address}: {error.strerror}") from None


async def _drain(aggregator: Aggregator) -> None:
    """Take no new upload, and give those under way the time to get their receipts."""
    aggregator.drain()
    logs.event(logger, "draining", open_uploads=aggregator.entrance.open)
    deadline_s = now_s() + aggregator.settings.drain_s
    while now_s() < deadline_s and aggregator.entrance.open:
        await asyncio.sleep(0.02)
    deadline_s = now_s() + aggregator.settings.give_up_s
    while now_s() < deadline_s and aggregator.entrance.received:
        await asyncio.sleep(0.02)


async def _share_memory(aggregator: Aggregator, bodies: Bodies) -> None:
    """A new round may have other needs. If they are too large it goes on with the least, and says so."""
    last = None
    while True:
        if state := aggregator.tracker.state:
            plan, why = (
                aggregator.tracker.memory(state.book),
                memory.shortage(aggregator.settings, state.book),
            )
            if last != (last := plan):
                logs.event(logger, "memory_shared", least_bytes=plan.least_bytes, **plan.parts._asdict())
            pages.keep_at_most(plan.pool_bytes)
            bodies.resize(plan.parts.transfers_bytes)
            metrics.least_memory_bytes.set(plan.least_bytes)
            if why and aggregator.me:
                raise Unavailable(why)
        wait_s, state = _SHARE_MEMORY_EVERY_S if state else aggregator.settings.poll_s / 2, None
        await tick(wait_s)


async def serve(settings: AggregatorSettings, cluster: Cluster) -> None:
    """Return after SIGTERM or SIGINT."""
    require_safe(settings)
    _, port = _address(settings.listen)
    open_files = descriptors.raise_limit()
    peers = Sockets(settings)
    aggregator = Aggregator(
        _fitted(settings, port, open_files), cluster.ledger, cluster.blobs, peers, _seal_key(settings)
    )
    door = Door(settings, aggregator.load, open_files)
    aggregator.uploads.hear_all, aggregator.uploads.least_for_a_thread_bytes = door.hear_uploads, 128 << 10
    aggregator.entrance.threads_are_behind = lambda: door.upload_share() >= 1
    scratch = aggregator.tracker.schemes.turn_files.disk = ScratchDisk(_scratch_folder(settings))
    bodies = Bodies(settings, scratch, lambda: door.upload_share() > 0.1, _most_uploads(open_files))
    phones = PhoneRoutes(aggregator, bodies, Downloads(aggregator, door))
    runner = web.AppRunner(
        make_app(aggregator, phones),
        access_log=None,
        shutdown_timeout=SHUTDOWN_S,
        keepalive_timeout=settings.idle_s,
        tcp_keepalive=False,
        lingering_time=0,
        max_headers=MAX_HEADERS,
        auto_decompress=False,
        read_bufsize=1 << 15,
    )
    stop = asyncio.Event()
    serving.handle_signals(stop.set)
    serving.resolve_names_apart()
    await runner.setup()
    _collect_less()
    assert runner.server
    quick = QuickRoutes(aggregator, phones, runner.server)
    _listen(door, settings.listen, quick, is_plain=False)
    if settings.plain_listen:
        _listen(door, settings.plain_listen, quick, is_plain=True)
    logs.event(logger, "listening", address=settings.listen, tls=bool(settings.tls) and openssl.VERSION)
    loops: dict[str, Callable[[], Awaitable[None]]] = {
        "watching the load and the certificate": door.watch,
        "watching the scratch disk": lambda: _watch_scratch(scratch, aggregator.fitness),
        "batching requests": lambda: quick.run(door),
        "forgetting absent aggregators": lambda: absences.forget_old(cluster.ledger),
        "noting phones' reports": aggregator.desk.turns.run,
        "collecting garbage": lambda: _collect_by_the_clock(aggregator.tracker),
        "sharing out the memory": lambda: _share_memory(aggregator, bodies),
        "trimming the heap": heap.keep_trimmed,
    }
    chores = [asyncio.create_task(aggregator.supervisor.keep(*loop)) for loop in loops.items()]
    running = asyncio.create_task(aggregator.run())
    running.add_done_callback(lambda _: stop.set())
    await stop.wait()
    if not running.done():
        await _drain(aggregator)
    running.cancel()
    try:
        with contextlib.suppress(asyncio.CancelledError):
            await running
    finally:
        for task in chores:
            task.cancel()
        door.stop_listening()
        peers.close()
        await asyncio.gather(
            aggregator.leave(), runner.cleanup(), quick.close(), aggregator.tracker.holders.close()
        )
        door.close()
