"""Runs an aggregator as a process: listens, serves, and drains on SIGTERM."""

import asyncio
import contextlib
import gc
import itertools
import logging
import socket
import tempfile
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from pathlib import Path
from typing import Protocol

import msgspec
from aiohttp import web
from yarl import URL

from layerfold.aggregator import absences, busyness, memory, metrics
from layerfold.aggregator.bodies.receiving import Bodies
from layerfold.aggregator.bodies.scratch import ScratchDisk
from layerfold.aggregator.bodies.spool import SpoolRoom
from layerfold.aggregator.commons import Front
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.fitness import Ailment
from layerfold.aggregator.host import Host
from layerfold.aggregator.http.answers import MAX_HEADERS
from layerfold.aggregator.http.app import make_app
from layerfold.aggregator.http.asking_turns import AskingTurns
from layerfold.aggregator.http.door import Door
from layerfold.aggregator.http.download import Downloads
from layerfold.aggregator.http.passing_on import PassingOn
from layerfold.aggregator.http.phone_routes import PhoneRoutes
from layerfold.aggregator.http.quick_routes import SHUTDOWN_S, QuickRoutes
from layerfold.aggregator.http.switchboard import Switchboard
from layerfold.aggregator.http.taking_in import TakingIn
from layerfold.aggregator.peers.sockets import Sockets
from layerfold.aggregator.placement.tunnels import Tunnels
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state import workers
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol.names import FIRST_SCOPE
from layerfold.storage.interfaces import Blobs, Ledger
from layerfold.support import descriptors, heap, huge_heap, logs, serving, spill, tls
from layerfold.support.clock import now_s
from layerfold.support.sharing import tick
from layerfold.support.wire import openssl
from layerfold.trust import seal

logger = logging.getLogger(__name__)

_SHARE_MEMORY_EVERY_S, _DOZING_TIMES = 10.0, 12
_COLLECT_CHECK_S = 5.0
_CHECKS_A_COLLECTION, _CHECKS_A_FULL_COLLECTION = 4, 120
_COLLECTING_SHARE = 0.004
"""Of the loop's time. With many models a full collection takes 0.1 s, and rounds end every few seconds."""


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
            f"{settings.listen} is not on loopback, so phones need TLS. "
            "Set [tls] (see `layerfold certs --help`), "
            "or state proxy_ends_tls = true or private_network = true"
        )
    if settings.peer_address and not (
        settings.cluster_tls or tls.is_loopback(_address(settings.peer_address)[0])
    ):
        raise LayerfoldError(
            f"peer_address {settings.peer_address} is not on loopback, so it needs [cluster_tls] "
            "(see `layerfold certs --help`), or private_network = true"
        )
    for url in settings.storage:
        if not (tls.is_loopback(_address(url)[0]) or (settings.cluster_tls and url.startswith("https://"))):
            raise LayerfoldError(
                f"storage node {url} is not on loopback, so it needs https and [cluster_tls] "
                "(see `layerfold certs --help`), or private_network = true"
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


async def _collect_by_the_clock(host: Host) -> None:
    """The collector counts objects, and the few that a failed call leaves in a cycle may hold a layer.

    So it looks at everything after each round that this server took part in, as far as its time allows.
    """
    collected_at, rests_until_s = None, 0.0
    for check in itertools.count(1):
        await tick(_COLLECT_CHECK_S)
        trackers = (one.tracker for one in host.served.values() if not one.tracker.is_visiting)
        numbers = [one.state and one.state.book.number for one in trackers]
        if (numbers != collected_at and now_s() >= rests_until_s) or check % _CHECKS_A_FULL_COLLECTION == 0:
            collected_at, began_s = numbers, time.thread_time()
            gc.collect()
            rests_until_s = now_s() + (time.thread_time() - began_s) / _COLLECTING_SHARE
        elif check % _CHECKS_A_COLLECTION == 0:
            gc.collect(1)


async def _watch_scratch(disk: ScratchDisk, host: Host) -> None:
    while True:
        await tick(host.tick_s)
        if failure := spill.new_failure():
            disk.note(failure)
        host.note(Ailment.SCRATCH_FAILED, trouble := disk.trouble)
        host.note(Ailment.SCRATCH_HANGS, trouble if disk.is_stalled else None)


def _listen(door: Door, address: str, routes: QuickRoutes, is_plain: bool) -> None:
    host, port = _address(address)
    try:
        for each in serving.hosts_to_bind(host):
            door.listen(each, port, routes.welcome, is_plain)
    except OSError as error:
        raise LayerfoldError(f"cannot listen on {address}: {error.strerror}") from None


async def _drain(host: Host, passing: PassingOn) -> None:
    """Take no new upload, and give those under way the time to get their receipts."""
    served = host.served.values()
    if host.settings.in_pool:  # Any other is probably restarting, and keeps its models.
        await host.hand_over()
    host.drain()
    logs.event(logger, "draining", open_uploads=sum(one.entrance.open for one in served))

    async def wait_while(is_busy: Callable[[Aggregator], int], most_s: float) -> None:
        deadline_s = now_s() + most_s
        while now_s() < deadline_s and any(map(is_busy, served)):
            await asyncio.sleep(0.02)

    await wait_while(lambda one: one.entrance.open + passing.open_bodies, host.settings.drain_s)
    await wait_while(lambda one: one.entrance.received, host.settings.give_up_s)
    if host.settings.in_pool:  # Many leave at once, and few are left to replay them.
        for one in served:
            one.store_sums()
        await wait_while(lambda one: one.is_storing_sums, host.settings.give_up_s)


async def _share_memory(aggregator: Aggregator, phones: PhoneRoutes) -> None:
    """A new round may have other needs. If they are too large it goes on with the least, and says so."""
    last, tracker = None, aggregator.tracker
    while True:
        if state := tracker.state:
            plan, why = tracker.memory(state.book), tracker.budget.shortage(state.book, tracker.kit_bytes())
            if last != (last := plan):
                logs.event(logger, "memory_shared", least_bytes=plan.least_bytes, **plan.parts._asdict())
            phones.bodies.resize(plan.parts.transfers_bytes)
            phones.downloads.forget_the_unasked()
            metrics.least_memory_bytes.set(tracker.budget.least_bytes(plan))
            if aggregator.me or tracker.is_visiting:
                tracker.budget.take(plan)
                if why:
                    raise Unavailable(why)
        wait_s, state = _SHARE_MEMORY_EVERY_S if state else aggregator.settings.poll_s / 2, None
        await tick(wait_s * (_DOZING_TIMES if tracker.is_dozing else 1))


@contextlib.contextmanager
def _keeping(aggregator: Aggregator, loops: dict[str, Callable[[], Awaitable[None]]]) -> Iterator[None]:
    chores = [asyncio.create_task(aggregator.supervisor.keep_for_good(*loop)) for loop in loops.items()]
    try:
        yield
    finally:
        for task in chores:
            task.cancel()


class _Outfitter(Front):
    """Gives each model what it needs of the process to serve phones."""

    def __init__(self, host: Host, door: Door, tunnels: Tunnels, open_files: int) -> None:
        self._door, self._host = door, host
        self.scratch = ScratchDisk(_scratch_folder(host.settings))
        self._spools = SpoolRoom(self.scratch, host.settings.spool_mb << 20, _most_uploads(open_files))
        self.passing = PassingOn(host, tunnels)
        self.phones = Switchboard(host, self.passing)
        self.taking_in = TakingIn(host, self.phones.models, door, tunnels, self.passing)

    def hear_all(self, scope: str) -> Coroutine[None, None, None]:
        return self.taking_in.hear_all(scope)

    def is_crowded(self) -> bool:
        return self._door.is_crowded()

    def threads_are_behind(self) -> bool:
        return self._door.upload_share() >= 1

    def core_seconds(self) -> float:
        return time.process_time()

    def is_short_of_memory(self, scope: str) -> bool:
        return scope in self.phones.models and self.phones.models[scope].bodies.is_short_of_memory()

    def note_plan(self, scope: str, plan: memory.Plan) -> None:
        if routes := self.phones.models.get(scope):
            routes.bodies.resize(plan.parts.transfers_bytes)

    def note_look(self, scope: str, aggregator: Aggregator) -> None:
        self.passing.after_a_look(scope, aggregator)

    def note_placed(self) -> None:
        self.passing.follow_servers()

    @contextlib.contextmanager
    def equip(self, scope: str, aggregator: Aggregator) -> Iterator[None]:
        door, uploads, models = self._door, aggregator.uploads, self.phones.models
        aggregator.place.ask_the_cluster = AskingTurns(self._host, self.passing.lines).ask
        uploads.checks.least_for_a_thread_bytes = 128 << 10
        aggregator.schemes.turn_files.disk = self.scratch
        bodies = Bodies(aggregator.settings, self.scratch, lambda: door.upload_share() > 0.1, self._spools)
        own = models[scope] = PhoneRoutes(aggregator, bodies, Downloads(aggregator, door))
        loops: dict[str, Callable[[], Awaitable[None]]] = {
            "forgetting absent aggregators": lambda: absences.forget_old(aggregator.tracker.ledger),
            "noting phones' reports": aggregator.desk.turns.run,
            "sharing out the memory": lambda: _share_memory(aggregator, own),
        }
        with _keeping(aggregator, loops):
            yield
        if scope:
            bodies.spools.give_way()
            if scope not in self._host.served:  # Or it was started afresh, or requests outlast it in a stop.
                models.pop(scope, None)


async def serve(settings: AggregatorSettings, cluster: Cluster) -> None:
    """Return after SIGTERM or SIGINT."""
    require_safe(settings)
    _, port = _address(settings.listen)
    open_files = descriptors.raise_limit()
    peers, key = Sockets(settings), _seal_key(settings)
    host = Host(_fitted(settings, port, open_files), cluster.ledger, cluster.blobs, peers, key)
    door = Door(settings, host.first.load, open_files)
    tunnels = Tunnels(host.settings, peers, key)
    outfitter = _Outfitter(host, door, tunnels, open_files)
    runner = web.AppRunner(
        make_app(host, outfitter.phones),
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
    workers.least_for_a_thread_bytes = 1 << 20
    assert runner.server
    quick = QuickRoutes(host, outfitter.phones, runner.server, open_files)
    _listen(door, settings.listen, quick, is_plain=False)
    if settings.plain_listen:
        _listen(door, settings.plain_listen, quick, is_plain=True)
    logs.event(logger, "listening", address=settings.listen, tls=bool(settings.tls) and openssl.VERSION)
    loops: dict[str, Callable[[], Awaitable[None]]] = {
        "watching the load and the certificate": lambda: door.watch(lambda: host.tick_s),
        "watching the scratch disk": lambda: _watch_scratch(outfitter.scratch, host),
        "measuring the load": lambda: busyness.watch(host),
        "batching requests": lambda: quick.run(door),
        "collecting garbage": lambda: _collect_by_the_clock(host),
        "trimming the heap": heap.keep_trimmed,
        "gathering the heap": huge_heap.keep_gathered,
    }
    try:
        with outfitter.equip(FIRST_SCOPE, host.first), _keeping(host.first, loops):
            running = asyncio.create_task(host.run(outfitter))
            running.add_done_callback(lambda _: stop.set())
            await stop.wait()
            if not running.done():
                await _drain(host, outfitter.passing)
            running.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await running
    finally:
        door.stop_listening()
        peers.close()
        leaving = [one.leave() for one in host.served.values()]
        await asyncio.gather(*leaving, runner.cleanup(), quick.close())
        outfitter.passing.close()
        await outfitter.taking_in.close()
        await asyncio.gather(*(one.tracker.holders.close() for one in host.served.values()))
        tunnels.close()
        door.close()
