"""A storage node: a blob server, a share of the ledger, and the loops that keep both whole."""

import asyncio
import contextlib
import logging
import secrets
import sqlite3
import threading
import time
from collections.abc import Awaitable, Callable
from functools import partial

from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import records
from layerfold.storage import roles
from layerfold.storage.client.peers import Peers
from layerfold.storage.listing import Listing
from layerfold.storage.node import enrolment, frozen, herald, scrub, server
from layerfold.storage.node.copier import Copier
from layerfold.storage.node.datadir import DataDir
from layerfold.storage.node.disk import Disk
from layerfold.storage.node.etcd import child, links, progress
from layerfold.storage.node.etcd.leadership import SLOW_S, resign_when_slow
from layerfold.storage.node.etcd.member import Member
from layerfold.storage.node.etcd.suspender import Suspender
from layerfold.storage.node.etcd.upkeep import SETTLED_POLL_S, keep_up, watch_files
from layerfold.storage.node.keeper import keep
from layerfold.storage.node.sqlite import SqliteLedger
from layerfold.storage.node.state import NodeState
from layerfold.storage.settings import StorageSettings
from layerfold.support import descriptors, heap, huge_heap, logs, tls
from layerfold.support.serving import resolve_names_apart
from layerfold.support.supervisor import Supervisor
from layerfold.support.threads import Pool

log = logging.getLogger(__name__)

WATCH_S = 0.5
Loops = dict[str, Callable[[], Awaitable[None]]]


async def serve(settings: StorageSettings) -> None:
    """Run until cancelled."""
    settings.check()
    if settings.ledger == "etcd":
        child.require_safe_etcd(settings)
    resolve_names_apart()  # Former voters' names may be gone, with their name server.
    listed = None
    while True:
        listed = (await _serve_once(settings, listed)).listing


def _as_listed(settings: StorageSettings, listed: records.StorageMap) -> StorageSettings:
    """`nodes replace` gives the old node another name while the new one takes over its own."""
    name = settings.name
    if listed.everyone.get(roles.leaving(name)) != settings.url:
        return settings
    nodes, ledger_nodes = (roles.with_leaving(own, name) for own in (settings.nodes, settings.ledger_nodes))
    return replace(settings, name=roles.leaving(name), nodes=nodes, ledger_nodes=ledger_nodes)


def _signs(state: NodeState, peers: Peers) -> object:
    with contextlib.suppress(OSError):
        if peers.ledger_wait_s <= SLOW_S and (signs := state.signs()):
            return signs, (identity := state.settings.cluster_tls) and tls.stamps_of(identity)
    return None


async def _until_outdated(state: NodeState, peers: Peers) -> None:
    """Return once all that the node knows is of another disk, name or format. A start makes any safe."""
    is_over, loop = threading.Event(), asyncio.get_running_loop()

    def watch() -> None:
        """It stays in its thread, since a trip from the loop and back costs many times a look."""
        while state.disk.is_in_place():
            if (name := _as_listed(state.settings, state.map).name) != state.settings.name:
                return logs.event(log, "renamed", node=state.settings.name, to=name)
            if state.data.memory.seen_format > records.LEDGER_FORMAT:
                return logs.event(log, "release_too_old", logging.ERROR, node=state.settings.name)
            if state.settings.cluster_tls:
                tls.catch_up(state.settings.cluster_tls)
            state.lull.note(_signs(state, peers), loop)
            every_s = SETTLED_POLL_S if state.is_settled else WATCH_S  # Every write has a look of its own.
            state.note_awake(every_s)
            if is_over.wait(every_s - time.monotonic() % every_s):
                return None
        logs.event(log, "data_dir_changed", logging.WARNING, node=state.settings.name)

    thread = Pool(1, "data-dir")
    try:
        await asyncio.wrap_future(thread.submit(watch))
    finally:
        is_over.set()
        thread.shutdown(wait=False)


def _frozen_members(loop: asyncio.AbstractEventLoop, peers: Peers, settings: StorageSettings) -> list[str]:
    try:
        looking = frozen.members(peers, settings.etcd_client_url)
        return asyncio.run_coroutine_threadsafe(looking, loop).result(frozen.LIMIT_S)
    except TimeoutError:  # An OSError would be taken for the disk's.
        raise Unavailable("it could not look at the other members in time") from None


async def _serve_once(settings: StorageSettings, listed: Listing | None) -> NodeState:
    """`listed` is what this process knew before it started again."""
    async with contextlib.AsyncExitStack() as stack:
        data = await stack.enter_async_context(DataDir(settings))
        name, settings = settings.name, _as_listed(settings, (listed or data.memory.listing).map)
        disk, embedded = stack.enter_context(contextlib.closing(Disk(data.blobs))), None
        try:
            disk.prepare()
            if settings.ledger == "sqlite":
                embedded = stack.enter_context(contextlib.closing(SqliteLedger(data.sqlite)))
                data.remember(formed=True, cluster=data.memory.cluster or secrets.token_hex(8))
        except (OSError, sqlite3.Error) as error:
            raise LayerfoldError(f"cannot use data_dir {data.path}: {error}") from None
        state = NodeState(settings, data, disk)
        progress.recall(state)
        if listed and settings.name != name:  # It may only have heard of its new name.
            state.learn_nodes(listed)
        peers = Peers(
            state.map.everyone.values(),
            settings.cluster_tls,
            lambda: data.memory.cluster if data.memory.formed else "",
            f"{settings.name}={settings.url}",
        )
        stack.push_async_callback(peers.close)
        state.copy = Copier(state, peers).copy
        stack.callback(server.listen(state, embedded, descriptors.raise_limit()).close)
        suspender = Suspender(state, peers)
        loops: Loops = {
            "the repair": partial(keep, state, peers),
            "the scrub": partial(scrub.scrub, state),
            "the probe of the disk": partial(scrub.probe, state),
        }
        if embedded:
            state.serving = True
            state.say("member", "")
        else:
            state.etcd_version = str(child.installed())
            state.frozen_members = partial(_frozen_members, asyncio.get_running_loop(), peers, settings)
            loops["the care of etcd"] = Member(state, peers).run
            loops["the calls to the first nodes"] = partial(herald.keep_telling, state, peers)
            loops["asking for the format"] = partial(enrolment.hear_of_the_format, state, peers)
            loops["the upkeep of etcd"] = partial(keep_up, state, peers)
            loops["the watch on etcd's files"] = partial(watch_files, state)
            loops["the watch on etcd's leader"] = partial(resign_when_slow, state, peers)
            loops["the watch on etcd's links"] = partial(links.mend, state, peers)
            loops["the watch on silent voters"] = suspender.keep_watch
            if settings.start_without_silent_s:
                loops["noting the members' progress"] = partial(progress.keep_noted, state, peers)
        loops["trimming the heap"] = heap.keep_trimmed
        loops["gathering the heap"] = huge_heap.keep_gathered
        await _with_notice(_supervise(state, peers, loops), suspender.prepare_to_stop)
    return state


async def _with_notice(work: Awaitable[None], prepare: Callable[[], Awaitable[None]]) -> None:
    """If this is cancelled, the work goes on until `prepare` has ended, or until a second cancellation."""
    working = asyncio.ensure_future(work)
    try:
        await asyncio.wait([working])
    except asyncio.CancelledError:
        try:
            await prepare()
        finally:
            working.cancel()
            await asyncio.gather(working, return_exceptions=True)
        raise
    working.result()


async def _supervise(state: NodeState, peers: Peers, loops: Loops) -> None:
    supervisor = Supervisor()

    async def show_trouble() -> None:
        while True:
            supervisor.has_noted.clear()
            state.say("loops", trouble := supervisor.trouble or "")
            await (asyncio.sleep(WATCH_S) if trouble else supervisor.has_noted.wait())

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(supervisor.keep(*named, is_vital=True)) for named in loops.items()]
        tasks.append(group.create_task(show_trouble()))
        await supervisor.keep("the watch on data_dir", partial(_until_outdated, state, peers), is_vital=True)
        for task in tasks:
            task.cancel()
