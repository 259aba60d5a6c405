"""Keeps this node's etcd member running, and lets clients use it only while it is sound."""

import asyncio
import contextlib
import itertools
import logging
import random
import secrets
import shutil
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.storage.client.peers import Peers
from layerfold.storage.messages import Report, majority
from layerfold.storage.node.etcd import child, space, wal
from layerfold.storage.node.etcd.admin import EtcdAdmin, is_frozen
from layerfold.storage.node.etcd.joining import Joining, Launch, Survey, generation, own_member, survey
from layerfold.storage.node.state import NodeState
from layerfold.support import logs

log = logging.getLogger(__name__)

POLL_S = 0.2
ATTACH_S = 0.5
RETIRED_S = 3.0
WATCH_S, SETTLED_WATCH_S = 0.5, 2.0
REACH_S, REACHED_ALL_S = 60.0, 600.0
"""Between looks at the others' peer ports. Each look costs two handshakes for every member."""
CATCH_UP_S = 60.0
"""A member that has not joined a working cluster after this long is taken to be damaged."""
RETRY_DAMAGED_S = 30.0
ROOM_BYTES = 140 << 20
"""etcd sets aside two log files of 64 MB."""


class _Stop(NamedTuple):
    cause: str
    damaged: bool = False
    same_life: bool = False


class Member:
    def __init__(self, state: NodeState, peers: Peers) -> None:
        self._state, self._peers = state, peers
        self._settings, self._data = state.settings, state.data
        self._own = EtcdAdmin(peers, state.settings.etcd_client_url)
        self._failures = 0
        """Starts in a row that went wrong."""
        self._last_failure = ""

    async def run(self) -> None:
        while True:
            try:
                await self._require_own_url()
                if self._only_stores:
                    await self._attach()
                    continue
                child.listen_urls(self._settings)
                if not self._has_room():
                    raise LayerfoldError(f"the disk is full: etcd needs {ROOM_BYTES >> 20} MiB to start")
                if launch := await self._wait_for_turn():
                    await self._live(launch)
            except (LayerfoldError, OSError) as error:
                self._state.report = None
                self._state.say("member", str(error))
                await asyncio.sleep(1.0)

    async def _require_own_url(self) -> None:
        """A second node of one name would answer etcd's leader for the first, and ruin the first's ledger.

        Silence proves nothing, since a host behind NAT may be unable to call its own address.
        """
        url = self._settings.url
        with contextlib.suppress(Unavailable):
            if (await self._peers.info(url, strangers=True)).life != self._state.life:
                raise LayerfoldError(f"another node answers at {url}: stop it, or use this host's settings")

    @property
    def _only_stores(self) -> bool:
        return self._state.holds_blobs and not self._state.is_voter

    async def _attach(self) -> None:
        """Find the cluster of a node that has no etcd member. Return when it is retired."""
        state, voters = self._state, self._state.map.voters
        serving = [info for info in (await survey(state, self._peers)).values() if info.serving]
        if not self._only_stores:
            return
        if len(serving) < majority(len(voters)):
            awaited = sorted(voters.keys() - {info.name for info in serving})
            state.say("member", f"no ledger majority: waiting for {', '.join(awaited)}")
            return await asyncio.sleep(ATTACH_S)
        self._data.remember(formed=True, learner=False, cluster=serving[0].cluster)
        for folder in (self._data.etcd, self._data.etcd_set_aside):  # from before the ledger moved
            await asyncio.to_thread(shutil.rmtree, folder, ignore_errors=True)
        state.report, state.is_attached = None, True
        state.say("member", "")
        while self._only_stores:
            await asyncio.sleep(RETIRED_S)
        state.is_attached = False

    def _authority(self) -> bytes:
        """Empty without TLS, and while the file is being replaced."""
        identity = self._settings.cluster_tls
        with contextlib.suppress(OSError):
            return Path(identity.ca).read_bytes() if identity and identity.ca else b""
        return b""

    def _has_room(self) -> bool:
        return self._state.disk.free_bytes() >= ROOM_BYTES

    async def _wait_for_turn(self) -> Launch | None:
        position = await asyncio.to_thread(wal.last_position, self._data.etcd)
        joining = Joining(self._state, self._peers, position)
        began = time.monotonic()
        while not self._only_stores:
            if time.monotonic() - began > RETRY_DAMAGED_S:
                self._failures = min(self._failures, 1)
            try:
                return await joining.attempt(self._failures)
            except Unavailable as error:
                self._state.say("member", f"{error}{self._last_failure}")
            await asyncio.sleep(POLL_S * random.uniform(0.5, 1.5))
        return None

    async def _live(self, launch: Launch) -> None:
        """Run etcd until it exits or must not go on."""
        state = self._state
        state.metrics.etcd_starts.inc()
        state.say("member", "catching up with the ledger")
        authority = self._authority()
        command = child.command(self._settings, self._data.etcd, *launch)
        tuning = child.BESIDE_BLOBS if state.holds_blobs else child.ON_ITS_OWN_MACHINE
        async with child.running(command, tuning) as process:
            watching = asyncio.create_task(self._watch(authority))
            try:
                await asyncio.wait([process.exited, watching], return_when=asyncio.FIRST_COMPLETED)
            finally:
                watching.cancel()
                served, state.serving = state.serving, False
            if process.exited.done():
                stop = _Stop(f"etcd exited with {process.exited.result()}: {process.last_words}")
                # Neither a signal nor a full disk says anything against the folder.
                self._failures += not served and process.exited.result() >= 0 and self._has_room()
            else:
                stop = watching.result()
                self._failures = 2 if stop.damaged else self._failures
            state.say("member", stop.cause)
        state.report = None
        if not stop.same_life:
            state.life = secrets.token_hex(8)
        logs.event(log, "etcd_stopped", logging.WARNING, node=self._settings.name, cause=stop.cause)
        self._last_failure = f" ({stop.cause})" if self._failures else ""
        await asyncio.sleep(POLL_S * min(self._failures, 10))

    async def _watch(self, authority: bytes) -> _Stop:
        state, checked_at, tidied_epoch, space_due_at = self._state, 0.0, 0, 0.0
        deadline, reach_due_at = time.monotonic() + CATCH_UP_S, 0.0
        while state.life_to_end != state.life:
            # A retired voter runs on until etcd drops it, since that may need its vote.
            if not state.is_voter and not state.serving:
                return _Stop("this node was retired")
            # etcd reads its certificate and key for each connection, and the authority only when it starts.
            if self._authority() not in (authority, b""):
                return _Stop("the cluster has a new certificate authority")
            with contextlib.suppress(Unavailable, OSError):
                if not state.serving or time.monotonic() - checked_at > self._settings.scrub_interval_s:
                    others = await survey(state, self._peers)
                    if self._founding_failed(others):
                        return _Stop("another founder restarted", same_life=True)
                    if state.serving or await self._is_only_waiting(others):
                        deadline = time.monotonic() + CATCH_UP_S
                    if time.monotonic() > deadline:
                        return _Stop("its etcd member did not join the others", damaged=True)
                    if not await self._is_sound(others):
                        return _Stop("its copy of the ledger differs from the other nodes'", damaged=True)
                    checked_at = time.monotonic()
                    await self._serve(others)
                if tidied_epoch != (epoch := state.epoch):
                    await self._remove_retired()
                    tidied_epoch = epoch
            if state.serving and time.monotonic() >= space_due_at:
                with contextlib.suppress(Unavailable):
                    space_due_at = await space.make_room(state, self._own) + time.monotonic()
            if state.serving and time.monotonic() >= reach_due_at:
                reach_due_at = await self._look_at_peer_ports() + time.monotonic()
            await asyncio.sleep(
                SETTLED_WATCH_S if state.is_settled else WATCH_S if state.serving else POLL_S / 2
            )
        return _Stop("the ledger lost its majority, and every member starts again")

    async def _look_at_peer_ports(self) -> float:
        """Return how long to wait before the next look.

        Raft works while all reach the leader, so a closed port would show only when the leader is lost.
        """

        async def is_closed(peer_url: str) -> bool:
            with contextlib.suppress(Unavailable):
                await self._peers.call(f"{peer_url}/version", None, dict, 1.0)
                return False
            return True

        others = {name: url for name, url in self._state.map.voters.items() if name != self._settings.name}
        serving = [info for info in (await self._peers.survey(others, 1.0)).values() if info.serving]
        closed = await asyncio.gather(*(is_closed(info.peer_url) for info in serving))
        self._state.cut_off_from = [info.name for info in itertools.compress(serving, closed)]
        return space.CHECK_S if any(closed) else REACH_S if len(serving) < len(others) else REACHED_ALL_S

    async def _is_only_waiting(self, others: Survey) -> bool:
        if sum(info.serving for info in others.values()) >= majority(len(self._state.map.voters)):
            return False
        return not await is_frozen(self._peers, self._settings.etcd_peer_url)

    def _founding_failed(self, others: Survey) -> bool:
        memory = self._data.memory
        if memory.formed or not memory.cluster:
            return False
        if formed := {info.cluster for info in others.values() if info.formed}:
            return memory.cluster not in formed
        everyone = len(others) + 1 == len(self._state.map.voters)
        return everyone and generation(self._state, others) != memory.cluster

    async def _is_sound(self, others: Survey) -> bool:
        """etcd's database has no checksums, so a damaged one would answer wrongly. Compare it."""
        state = self._state
        running = {name: info for name, info in others.items() if info.running}
        witnesses = sorted(running.values(), key=lambda info: (not info.serving, random.random()))
        admins = [EtcdAdmin(self._peers, info.ledger_url) for info in witnesses]
        if not state.serving and len(running) + 1 < majority(len(state.map.voters)):
            awaited = sorted(state.map.voters.keys() - {self._settings.name, *running})
            state.say("member", f"no ledger majority: waiting for {', '.join(awaited)}")
        if self._data.memory.learner and admins:
            me = own_member(await admins[0].members(), self._settings.etcd_peer_url)
            if me and me.is_learner:
                await admins[0].promote(me)
        revision, mine = await self._own.fingerprint()
        theirs: Counter[str] = Counter()
        for admin in admins:
            with contextlib.suppress(Unavailable):
                theirs[(await admin.fingerprint(revision))[1]] += 1
            if mine in theirs or 2 in theirs.values():
                return mine in theirs
        if len(state.map.voters) > 1:
            raise Unavailable("no other member confirms this one's ledger")
        return True

    async def _serve(self, others: Survey) -> None:
        cluster = next((info.cluster for info in others.values() if info.formed and info.cluster), "")
        for rescue_id in sorted(self._data.memory.rescues):
            await self._own.mark_rescue(rescue_id)
        cluster = cluster or self._data.memory.cluster
        self._data.remember(formed=True, learner=False, cluster=cluster, rescues=frozenset())
        self._state.report = Report("running", formed=True)
        self._failures, self._last_failure = 0, ""
        self._state.serving = True
        self._state.say("member", "")
        await asyncio.to_thread(shutil.rmtree, self._data.etcd_set_aside, ignore_errors=True)

    async def _remove_retired(self) -> None:
        members = await self._own.members()
        # Read second: a member that was added after an older list was read would seem retired.
        nodes = await self._own.voters()
        for member in members:
            if member.name and member.name not in nodes:
                await self._own.remove(member)
