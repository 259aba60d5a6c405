"""The calls that a step can make, beside those to `NodeState`, `folder` and `EtcdAdmin`. None decides."""

import asyncio
import contextlib
import itertools
import logging
import secrets
from collections.abc import Collection
from typing import Any, NamedTuple, TypeVar, cast

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.storage import messages
from layerfold.storage.client.peers import INFO_S, Down, Peers
from layerfold.storage.messages import NodeInfo, Roll
from layerfold.storage.node.etcd import certificates, child, copying, database, folder, space, upkeep, wal
from layerfold.storage.node.etcd.admin import (
    TIMEOUT_S,
    EtcdAdmin,
    EtcdMember,
    PeerMember,
    is_cut_off,
    is_frozen,
)
from layerfold.storage.node.etcd.asker import Asker
from layerfold.storage.node.etcd.inspection import Finding, Inspection
from layerfold.storage.node.etcd.states import Launch, Survey
from layerfold.storage.node.lull import LONG_PAUSE_S
from layerfold.storage.node.state import NodeState
from layerfold.support import logs, tls

log = logging.getLogger(__name__)

T = TypeVar("T")

READ_LOG_S = 20.0
RELAYED_S = {messages.NODE: INFO_S, messages.ROLL: READ_LOG_S, messages.RESTART: TIMEOUT_S}
"""By route, how long a node waits for an answer that it is to pass on."""


class Ending(NamedTuple):
    """Why a member cannot go on, whatever a step might decide."""

    words: str
    blame: child.Blame | None = None
    """If etcd has exited."""
    written: child.Written | None = None
    """If it has only to read its TLS files again."""


class Hands:
    def __init__(self, state: NodeState, peers: Peers) -> None:
        self._state, self._peers, self._data = state, peers, state.data
        self._own = EtcdAdmin(peers, state.settings.etcd_client_url)
        self._asker = Asker(peers)
        self._inspection = Inspection(state, peers)
        self._tls = certificates.follow(state.settings.cluster_tls)
        self._running = contextlib.AsyncExitStack()
        self._rescue_id = ""
        self._process: child.Etcd | None = None
        self.ending: asyncio.Task[Ending] | None = None
        """Of the member that runs."""

    def greet_the_voters(self) -> None:
        self._asker.greet([url for url in self._state.map.voters.values() if url != self._state.settings.url])

    async def ask(self, urls: Collection[str]) -> dict[str, NodeInfo]:
        """Whoever answers, by URL. One that hangs is as good as frozen, so it counts as silent."""
        return {url: info for url, info in (await self._asker.ask(urls)).items() if not info.is_hung}

    async def call(self, url: str, route: str, body: Any, reply: type[T], timeout_s: float = TIMEOUT_S) -> T:
        return await self._peers.call(url + route, body, reply, timeout_s)

    async def ask_through(
        self, names: Collection[str], urls: Collection[str]
    ) -> dict[str, tuple[NodeInfo, str]]:
        """Whoever answers the nodes at these URLs, by name, and the URL of one node that it answered."""

        async def ask(name: str, url: str) -> None:
            with contextlib.suppress(Unavailable):
                if not (info := await self.relay(url, messages.Relayed(name, "/v1/node"), NodeInfo)).is_hung:
                    found.setdefault(name, (info, url))

        found = dict[str, tuple[NodeInfo, str]]()
        await asyncio.gather(*itertools.starmap(ask, itertools.product(names, urls)))
        return found

    async def relay(self, url: str, call: messages.Relayed, reply: type[T]) -> T:
        return await self.call(url, messages.RELAY, call, reply, RELAYED_S[call.route] + 1.0)

    async def members_at(self, peer_url: str) -> list[EtcdMember]:
        return [one.member for one in await self.call(peer_url, "/members", None, list[PeerMember])]

    async def roll_at(self, url: str, name: str = "", relay_url: str | None = None) -> Roll | None:
        reply = cast(type[Roll], Roll | None)
        if relay_url:
            return await self.relay(relay_url, messages.Relayed(name, "/v1/roll"), reply)
        return await self.call(url, messages.ROLL, None, reply, READ_LOG_S)

    async def has_frozen_member(self) -> bool:
        return await is_frozen(self._peers, self._state.settings.etcd_peer_url, or_refuses=False)

    async def cut_off(self, others: Survey) -> list[str]:
        found = await asyncio.gather(*(is_cut_off(info.peer_url) for info in others.values()))
        return list(itertools.compress(others, found))

    async def closed_peer_ports(self, others: Survey) -> list[str]:
        return await upkeep.closed_peer_ports(self._peers, others)

    async def are_no_candidates(self, urls: Collection[str]) -> bool:
        """Whether each of these nodes is down, runs no member, or has all that was committed."""

        async def is_none(url: str) -> bool:
            try:
                if (info := await self._peers.info(url)).running:
                    await EtcdAdmin(self._peers, info.ledger_url).ping()
            except Unavailable as error:
                return isinstance(error, Down)
            return True

        return all(await asyncio.gather(*map(is_none, urls)))

    async def remember(self, /, **changes: Any) -> None:
        self._data.remember(**changes)

    async def require_usable_machine(self) -> None:
        child.listen_urls(self._state.settings)
        await asyncio.to_thread(self._require_usable_disk)

    def _require_usable_disk(self) -> None:
        try:
            room_bytes = folder.make_room(self._data)
            if self._state.disk.free_bytes() < room_bytes:
                raise LayerfoldError(f"the disk is full: etcd needs {room_bytes >> 20} MiB to start")
            folder.require_writable(self._data)
        except OSError as error:
            raise LayerfoldError(f"cannot write in {self._data.path}: {error.strerror}") from None

    async def walk(self) -> None:
        await asyncio.to_thread(self._state.has_sound_tree)

    async def set_folder_aside(self) -> None:
        self._state.watch, self._state.served_history = database.Watch(), None
        if self._data.etcd.exists():
            logs.event(log, "ledger_set_aside", logging.WARNING, node=self._state.settings.name)
            await asyncio.to_thread(folder.set_aside, self._data)

    async def copy_folder(self, url: str) -> None:
        """Put the ledger of the waiting node at this URL in the place of this node's."""
        await copying.fetch(self._state, self._peers, url)
        await self.set_folder_aside()
        await asyncio.to_thread(folder.take_the_copy, self._data)
        logs.event(log, "ledger_copied", logging.WARNING, node=self._state.settings.name, source=url)

    async def compare(self, others: Survey) -> Finding:
        state, was_doubted, self._state.is_doubted = self._state, self._state.is_doubted, False
        try:
            if (finding := await self._inspection.of_everything(others)).verdict == "unconfirmed":
                raise Unavailable("no other member confirms this one's ledger")
        except BaseException:
            state.is_doubted |= was_doubted
            raise
        return finding

    async def has_new_database(self) -> bool:
        return self._inspection.has_new_database

    async def has_bad_checksums(self) -> bool:
        return await self._inspection.finds_damage()

    async def glance(self, witnesses: Collection[NodeInfo]) -> None:
        """Ask for a comparison if their live keys differ, or if one would now give this copy a vote."""
        agree = [await self._inspection.agrees_on_live_keys(witness) for witness in witnesses]
        if not all(agree) or await self._inspection.may_become_original():
            self._state.is_doubted = True

    async def make_room(self) -> None:
        await asyncio.sleep(await space.make_room(self._state, self._own))

    async def mark_rescue(self) -> None:
        await self._own.mark_rescue(self._rescue_id)

    async def launch(self, launch: Launch) -> None:
        state, stack, self._rescue_id = self._state, self._running, secrets.token_hex(8)
        state.metrics.etcd_starts.inc()
        self._data.remember(etcd_line=child.installed()[:2])
        self._inspection.before_start(is_founder=bool(launch.founding_token))
        if launch.empty_as:
            await asyncio.to_thread(wal.begin, self._data.etcd, launch.empty_as)
        if launch.fence:
            await asyncio.to_thread(folder.fence, self._data, launch.fence)
        copies = stack.enter_context(certificates.copies_of(self._tls.current())) if self._tls else None
        identity, descriptors = (copies.identity, copies.descriptors) if copies else (None, ())
        command = child.command(
            state.settings, self._data.etcd, launch.peer_urls, launch.founding_token, identity
        )
        command += [child.AS_THE_ONLY_VOTER] if launch.begins_rescue or launch.as_the_only_voter else []
        tuning = child.BESIDE_BLOBS if state.holds_blobs else child.ON_ITS_OWN_MACHINE
        process = await stack.enter_async_context(child.running(command, tuning, descriptors))
        self._process, self.ending = process, asyncio.create_task(self._until_it_ends(process, copies))
        stack.callback(self.ending.cancel)

    async def _until_it_ends(self, process: child.Etcd, copies: certificates.Copies | None) -> Ending:
        following = asyncio.create_task(self._follow_tls(process, copies))
        try:
            await asyncio.wait([process.exited, following], return_when=asyncio.FIRST_COMPLETED)
        finally:
            following.cancel()
        if not process.exited.done():
            return following.result()
        status, words = process.exited.result(), process.last_words
        return Ending(f"etcd exited with {status}: {words}", child.blame(status, words))

    async def _follow_tls(self, process: child.Etcd, copies: certificates.Copies | None) -> Ending:
        """etcd reads its certificate and key for each connection, and the authority only when it starts."""
        if not (self._tls and copies):
            return await asyncio.Future()
        try:
            while (contents := self._tls.current()).ca == copies.contents.ca:
                copies.fill(contents)
                await self._state.lull.pause(tls.LOOK_EVERY_S, LONG_PAUSE_S)
                self._tls.catch_up(tls.stamps_of(self._tls.identity))
        except OSError as error:
            return Ending(str(error))
        return Ending("the cluster has a new certificate authority", written=await self.written())

    async def written(self) -> child.Written | None:
        return await asyncio.to_thread(self._process.written) if self._process else None

    async def has_usable_disk(self) -> bool:
        try:
            await asyncio.to_thread(self._require_usable_disk)
        except LayerfoldError:
            return False
        return True

    async def pause(self) -> None:
        """Stop etcd, and go on saying that the member runs, so that it keeps its place."""
        self._state.serving, self.ending = False, None
        await self._running.aclose()

    async def halt(self, same_life: bool = False) -> None:
        state = self._state
        self._asker.close()
        await self.pause()
        state.report, state.life = None, state.life if same_life else secrets.token_hex(8)

    async def log_stop(self, cause: str) -> None:
        logs.event(log, "etcd_stopped", logging.WARNING, node=self._state.settings.name, cause=cause)
