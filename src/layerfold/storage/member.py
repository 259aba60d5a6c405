"""Keeps this node's etcd member running, and starts it only by the rule in `startup`."""

import asyncio
import contextlib
import logging
import random
import shutil
import time
from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from layerfold import logs
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import names, records
from layerfold.storage import etcd, startup, wal
from layerfold.storage.etcd_admin import RESHAPED, TIMEOUT_S, EtcdAdmin, EtcdMember, PeerMember
from layerfold.storage.peers import Peers
from layerfold.storage.state import NodeState
from layerfold.storage.wire import NodeInfo, Phase, Position, Report, majority

log = logging.getLogger(__name__)

POLL_S = 0.2
CATCH_UP_S = 60.0
"""A member that has not joined a working cluster after this long is taken to be damaged."""
RETRY_DAMAGED_S = 30.0

Survey = Mapping[str, NodeInfo]


class _Launch(NamedTuple):
    peer_urls: Mapping[str, str]
    founding_token: str | None = None


class Member:
    def __init__(self, state: NodeState, peers: Peers) -> None:
        self._state, self._peers = state, peers
        self._settings, self._data, self._name = state.settings, state.data, state.settings.name
        self._own = EtcdAdmin(peers, state.settings.etcd_client_url)
        self._failures = 0
        """Starts in a row that went wrong. After one the folder is not trusted, if there is a choice."""
        self._last_failure = ""

    async def run(self) -> None:
        while True:
            try:
                etcd.listen_urls(self._settings)
                await self._live(await self._wait_for_turn())
            except LayerfoldError as error:
                self._state.report = None
                self._state.say("member", str(error))
                await asyncio.sleep(1.0)

    async def _wait_for_turn(self) -> _Launch:
        self._state.report = None
        position = await asyncio.to_thread(wal.last_position, self._data.etcd)
        began = time.monotonic()
        while True:
            if time.monotonic() - began > RETRY_DAMAGED_S:
                self._failures = min(self._failures, 1)
            votes = self._failures < 2 and not self._data.memory.learner
            self._state.report = Report("waiting", self._data.memory.formed, position if votes else None)
            try:
                others = await self._survey()
                return await self._by_barrier(others, position) or await self._by_best_logs(others)
            except Unavailable as error:
                self._state.say("member", f"{error}{self._last_failure}")
            self._set_phase("waiting")
            await asyncio.sleep(POLL_S * random.uniform(0.5, 1.5))

    async def _survey(self) -> Survey:
        """The other nodes of this cluster that answer. Takes the newest list of nodes that any has."""
        state, memory = self._state, self._data.memory
        asked = {**self._settings.urls, **state.nodes}
        found = await self._peers.survey({name: url for name, url in asked.items() if name != self._name})
        clusters = Counter(info.cluster for info in found.values() if info.formed and info.cluster)
        ours = (memory.formed and memory.cluster) or max(clusters, key=clusters.__getitem__, default="")
        found = {n: info for n, info in found.items() if not info.formed or info.cluster in (ours, "")}
        if ours not in clusters and clusters and not found:
            raise Unavailable(f"{self._data.path} belongs to another cluster than the other nodes' disks")
        for info in found.values():
            state.learn_nodes(info.nodes, info.epoch)
        state.require_membership()
        return {name: info for name, info in found.items() if state.nodes.get(name) == asked[name]}

    async def _by_barrier(self, others: Survey, position: Position | None) -> _Launch | None:
        """The first way in. None if the others have no quorum."""
        running = {name: info for name, info in others.items() if info.running}
        formed = [info for info in running.values() if info.formed]
        if not formed or len(running) < majority(len(self._state.nodes) - 1):
            return None
        guide = random.choice([info for info in formed if info.serving] or formed)
        admin = EtcdAdmin(self._peers, guide.ledger_url)
        # Said first, or nodes taking the second way in would leave this one out of their count.
        self._set_phase("starting")
        try:
            snapshot = await admin.barrier(self._name)
        except Unavailable:
            self._set_phase("waiting")
            return None
        if entry := snapshot.entries.get(records.STORAGE):
            nodes = msgspec.json.decode(entry.value, type=records.StorageMap).nodes
            self._state.learn_nodes(nodes, entry.revision)
            self._state.require_membership()

        members = await admin.members()
        me = self._myself(members)
        memory, reshaped = self._data.memory, snapshot.revision_of(RESHAPED)
        belongs = memory.cluster in (guide.cluster, "") and memory.epoch >= reshaped
        if me and position and belongs and not self._failures:
            return self._launch(members)

        await self._set_folder_aside()
        if not me or (reshaped and me.name):
            # With its old identity it would replay lists of members in which a minority was a quorum.
            members = await self._rejoin_as_learner(admin, members, running)
        elif me.name:
            await admin.move_leader([m for m in members if m.name in running and not m.is_learner])
        return self._launch(members)

    async def _rejoin_as_learner(
        self, admin: EtcdAdmin, members: list[EtcdMember], running: Survey
    ) -> list[EtcdMember]:
        alive = {info.peer_url for info in running.values()}
        if busy := [m for m in members if m.is_learner and m.peer_urls[0] in alive]:
            raise Unavailable(f"waiting for {busy[0].peer_urls[0]} to join: etcd takes one learner at a time")
        self._data.remember(learner=True)
        for member in members:
            if member.is_learner or member.name == self._name or member is self._myself(members):
                await admin.remove(member)
        self._set_phase("running")
        return await admin.add_learner(self._settings.etcd_peer_url)

    async def _by_best_logs(self, others: Survey) -> _Launch:
        """The second way in, and the founding of a new cluster."""
        if self._decide(others) == "found":
            return await self._found(others)
        self._set_phase("starting")
        others = await self._survey()
        self._decide(others)
        assert self._state.report
        if self._state.report.position:
            return _Launch({self._name: self._settings.etcd_peer_url})
        # Declared lost: it starts empty, under its old identity, beside a member that has a log.
        guide = next((info for info in others.values() if info.running), None)
        if not guide:
            raise Unavailable("waiting for a node that has a ledger to start")
        members = await self._peers.call(f"{guide.peer_url}/members", None, list[PeerMember], TIMEOUT_S)
        await self._set_folder_aside()
        return self._launch([EtcdMember(member.id, member.peer_urls) for member in members])

    def _decide(self, others: Survey) -> str:
        reports = {name: info.report for name, info in self._with_me(others).items() if info.report}
        decision = startup.decide(self._name, self._state.nodes, reports, self._state.lost)
        if decision.action == "wait":
            raise Unavailable(decision.reason)
        return decision.action

    async def _found(self, others: Survey) -> _Launch:
        if differing := [name for name, info in others.items() if info.nodes != self._state.nodes]:
            raise Unavailable(f"the settings of {', '.join(differing)} list other nodes than this node's")
        founders = self._with_me(others)
        token = names.digest(" ".join(sorted(info.disk_id for info in founders.values())).encode())[:16]
        if token != self._data.memory.cluster or self._failures:
            await self._set_folder_aside()
            self._data.remember(cluster=token)
        return _Launch({name: info.peer_url for name, info in founders.items()}, token)

    async def _live(self, launch: _Launch) -> None:
        """Run etcd until it exits or must not go on."""
        self._set_phase("running")
        self._state.metrics.etcd_starts.inc()
        self._state.say("member", "catching up with the ledger")
        arguments = etcd.command(self._settings, self._data.etcd, *launch)
        async with etcd.running(arguments) as process:
            watching = asyncio.create_task(self._watch())
            try:
                await asyncio.wait([process.exited, watching], return_when=asyncio.FIRST_COMPLETED)
            finally:
                watching.cancel()
                served, self._state.serving = self._state.serving, False
            if not process.exited.done():
                self._failures, cause = 2, watching.result()
            else:
                self._failures += not served and process.exited.result() > 0
                cause = f"etcd exited with {process.exited.result()}: {process.last_words}"
        logs.event(log, "etcd_stopped", logging.WARNING, node=self._name, cause=cause)
        self._last_failure = f" ({cause})"
        self._state.say("member", cause)
        await asyncio.sleep(POLL_S * min(self._failures, 10))

    async def _watch(self) -> str:
        """Serve once the member's ledger is seen to be sound. Return why it must stop."""
        state, checked, tidied_epoch = self._state, -self._settings.scrub_interval_s, 0
        deadline = time.monotonic() + CATCH_UP_S
        while True:
            with contextlib.suppress(Unavailable):
                if not state.is_member:
                    return "this node was retired"
                if not state.serving or time.monotonic() - checked > self._settings.scrub_interval_s:
                    others = await self._survey()
                    stuck = sum(info.serving for info in others.values()) >= majority(len(state.nodes))
                    if state.serving or (self._data.memory.formed and not stuck):
                        deadline = time.monotonic() + CATCH_UP_S
                    if time.monotonic() > deadline:
                        return "its etcd member did not join the others"
                    if not await self._is_sound(others):
                        return "its copy of the ledger differs from the other nodes'"
                    checked = time.monotonic()
                    await self._serve(others)
                if tidied_epoch != (epoch := state.epoch):
                    await self._remove_retired()
                    tidied_epoch = epoch
            await asyncio.sleep(1.0 if state.serving else POLL_S / 2)

    async def _is_sound(self, others: Survey) -> bool:
        """etcd's database has no checksums, so a damaged one would answer wrongly. Compare it."""
        running = sorted((info for info in others.values() if info.running), key=lambda _: random.random())
        admins = [EtcdAdmin(self._peers, info.ledger_url) for info in running]
        if not self._state.serving and len(running) + 1 < majority(len(self._state.nodes)):
            awaited = sorted(set(self._state.nodes) - {self._name, *(info.name for info in running)})
            self._state.say("member", f"no ledger majority: waiting for {', '.join(awaited)}")
        if self._data.memory.learner and admins:
            me = self._myself(await admins[0].members())
            if me and me.is_learner:
                await admins[0].promote(me)
        revision, mine = await self._own.fingerprint()
        theirs: Counter[str] = Counter()
        for admin in admins:
            with contextlib.suppress(Unavailable):
                theirs[(await admin.fingerprint(revision))[1]] += 1
            if mine in theirs or 2 in theirs.values():
                return mine in theirs
        if len(self._state.nodes) > 1:
            raise Unavailable("no other member confirms this one's ledger")
        return True

    async def _serve(self, others: Survey) -> None:
        cluster = next((info.cluster for info in others.values() if info.serving and info.cluster), "")
        self._data.remember(formed=True, learner=False, cluster=cluster or self._data.memory.cluster)
        self._state.report = Report("running", formed=True)
        self._failures, self._last_failure, self._state.lost = 0, "", frozenset()
        self._state.serving = True
        self._state.say("member", "")
        await asyncio.to_thread(shutil.rmtree, self._data.etcd_set_aside, ignore_errors=True)

    async def _remove_retired(self) -> None:
        members = await self._own.members()
        # Read second: a member that was added after an older list was read would seem retired.
        nodes = await self._own.nodes()
        for member in members:
            if member.name and member.name not in nodes:
                await self._own.remove(member)

    async def _set_folder_aside(self) -> None:
        if self._data.etcd.exists():
            logs.event(log, "ledger_set_aside", logging.WARNING, node=self._name)
            await asyncio.to_thread(shutil.rmtree, self._data.etcd_set_aside, ignore_errors=True)
            self._data.etcd.rename(self._data.etcd_set_aside)

    def _set_phase(self, phase: Phase) -> None:
        assert self._state.report
        self._state.report = msgspec.structs.replace(self._state.report, phase=phase)

    def _with_me(self, others: Survey) -> Survey:
        return {**others, self._name: self._state.info()}

    def _myself(self, members: list[EtcdMember]) -> EtcdMember | None:
        return next((member for member in members if self._settings.etcd_peer_url in member.peer_urls), None)

    def _launch(self, members: list[EtcdMember]) -> _Launch:
        me = self._myself(members)
        return _Launch({self._name if m is me else f"{m.id:x}": m.peer_urls[0] for m in members})
