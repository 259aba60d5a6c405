"""Carries out the start-up rule: one wait, from a stopped etcd member to the arguments that start it."""

import asyncio
import contextlib
import itertools
import logging
import random
import secrets
import time
from collections.abc import Mapping
from typing import NamedTuple

from layerfold.errors import Unavailable
from layerfold.protocol import names, records
from layerfold.storage import listing, messages, roles
from layerfold.storage.client.identity import chosen_cluster, is_stranger
from layerfold.storage.client.peers import Down, Peers
from layerfold.storage.messages import NodeInfo, Position, Report, majority
from layerfold.storage.node.etcd import folder, history, startup, wal
from layerfold.storage.node.etcd.admin import (
    TIMEOUT_S,
    EtcdAdmin,
    EtcdMember,
    PeerMember,
    is_frozen,
)
from layerfold.storage.node.state import NodeState
from layerfold.support import logs

log = logging.getLogger(__name__)

STRAGGLERS_S = 3.0
"""How long to wait for every member to see the barrier, before paying for a new identity."""
TURN_S = 10.0
WALK_S = 20.0
GLANCE_S = 1.0
"""For a quorum that is unlikely."""

Survey = Mapping[str, NodeInfo]


class DamagedFolder(Exception):
    pass


class _Frozen(Unavailable):
    pass


class Launch(NamedTuple):
    peer_urls: Mapping[str, str]
    founding_token: str | None = None
    begins_rescue: bool = False


async def survey(state: NodeState, peers: Peers) -> Survey:
    """The other voters of this cluster that answer. Takes the newest lists of nodes that any has."""
    memory, own = state.data.memory, state.settings.map
    # Until it has seen the ledger's lists, it cannot know where the ledger is.
    asked = {**(own.voters if memory.formed and state.epoch else own.everyone), **state.map.voters}
    asked.pop(state.settings.name, None)
    answers, _ = await asyncio.gather(_ask(peers, asked), hear_the_unlisted(state, peers))
    if asked and not answers and state.map.ledger_nodes:  # All may have been replaced while it was down.
        asked |= {name: url for name, url in state.map.nodes.items() if name != state.settings.name}
        answers = await _ask(peers, asked)
    by_url = {url: answers.get(name) for name, url in asked.items()}
    # A new node has an id once `nodes add` has invited it.
    is_known = memory.formed or any(i.formed and i.cluster == memory.cluster for i in answers.values())
    ours = (is_known and memory.cluster) or chosen_cluster(by_url, len(by_url), state.info())
    found = {name: info for name, info in answers.items() if not is_stranger(info, ours)}
    if answers and not ours and found != answers:
        raise Unavailable("no one cluster has most of the other `nodes`: start them, or correct the list")
    if answers and not found:
        raise Unavailable(f"{state.data.path} belongs to another cluster than the other nodes' disks")
    for info in found.values():
        state.learn_nodes(info.listing)
    state.require_membership()
    return {info.name: info for name, info in found.items() if state.map.voters.get(info.name) == asked[name]}


async def _ask(peers: Peers, nodes: Mapping[str, str]) -> dict[str, NodeInfo]:
    """By the names asked for. One that is being replaced under its name may be the first to know that."""
    answers = zip(nodes, await peers.ask(nodes.values(), strangers=True), strict=True)
    return {name: info for name, info in answers if info and info.name in (name, roles.leaving(name))}


async def hear_the_unlisted(state: NodeState, peers: Peers) -> None:
    """A node that was added or renamed may be the only one that knows of it."""
    for info in (await peers.survey(state.unlisted_callers, strangers=True)).values():
        if state.data.memory.formed and info.formed and info.cluster == state.data.memory.cluster:
            state.learn_nodes(info.listing)


def _histories(others: Survey) -> dict[str, history.History]:
    """Of those that run or have a log, but for a rescue that has yet to serve."""
    return {
        name: info.follows
        for name, info in others.items()
        if (info.running or (info.report and info.report.position)) and not info.in_rescue
    }


async def who_answers(state: NodeState, peers: Peers, others: Survey) -> str:
    """The `life` that another node finds at this one's URL, or "" if none finds any.

    Raft's streams are opened by their receiver, so a second host with this node's settings could vote for
    it though nobody can call that host. Its own call would prove nothing: behind NAT it may fail.
    """
    name, voters = state.settings.name, state.map.voters
    knowing = [info for info in others.values() if info.map.everyone.get(name) == state.settings.url]
    for info in sorted(knowing, key=lambda info: (not info.serving, random.random())):
        with contextlib.suppress(Unavailable):
            if life := await peers.call(voters[info.name] + messages.LIFE_OF, name, str, TIMEOUT_S):
                return life
    return ""


def twin_words(state: NodeState) -> str:
    return f"another node answers at {state.settings.url}: stop it, or use this host's settings"


def generation(state: NodeState, others: Survey) -> str:
    """Changes whenever any member stops. It also names a new cluster, since a founder can forget a vote."""
    return names.digest(" ".join(sorted([state.life, *(info.life for info in others.values())])).encode())[
        :16
    ]


class Log(NamedTuple):
    """What a node knows of its stopped member's folder."""

    position: Position | None
    is_trusted: bool = True
    """If not, it is replaced as soon as the others have a quorum."""
    is_broken: bool = False
    """etcd cannot run on it, so it counts as empty."""
    unreadable: str = ""
    """Why. It may hold the best log, so the node counts as down."""


class Joining:
    def __init__(self, state: NodeState, peers: Peers) -> None:
        self._state, self._peers = state, peers
        self._name, self._peer_url, self._data = state.settings.name, state.settings.etcd_peer_url, state.data
        self._log = Log(None)
        self._is_set_aside = self._has_no_vote = False
        self._first_barrier_s = 0.0

    @property
    def is_outdated(self) -> bool:
        """The folder has changed, and must be read again."""
        return self._is_set_aside

    async def attempt(self, found: Log) -> Launch:
        """Raise `Unavailable` with what it is waiting for."""
        self._log, self._is_set_aside, self._state.launched_in = found, False, ""
        self._say("waiting")
        try:
            others = await survey(self._state, self._peers)
            self._require_vote()
            await self._leave_a_lost_history(others)
            launch = await self._by_barrier(others) or await self._by_best_logs(others)
        except BaseException:
            self._say("waiting")
            raise
        self._say("starting" if launch.begins_rescue else "running")  # Nobody joins an unmarked ledger.
        return launch

    async def _leave_a_lost_history(self, others: Survey) -> None:
        if not (self._log.position or self._log.unreadable):
            return
        histories, voters = list(_histories(others).values()), self._state.map.voters
        if joins := self._decision(others).action == "join":
            histories += [info.follows for info in others.values() if info.running and info.in_rescue]
        heard = {self._name, *self._state.lost, *(name for name, info in others.items() if info.report)}
        if history.is_lost(self._data.memory.follows, histories, len(voters), len(voters.keys() - heard)):
            await self._set_folder_aside()
            # Under its usual name it would be put back if the next start failed. `remember` syncs this.
            await asyncio.to_thread(
                self._data.etcd_set_aside.rename, self._data.path / f"etcd.lost-{secrets.token_hex(4)}"
            )
            self._data.remember(follows=frozenset(), in_rescue=joins or self._data.memory.in_rescue)

    def _require_one_history(self, others: Survey) -> None:
        """One that is behind gives up its log once it sees this one, unless that has never been served."""
        own, has_served = self._data.memory.follows, not self._data.memory.in_rescue
        rivals = sorted(
            n for n, other in _histories(others).items() if other - own or (has_served and own - other)
        )
        if self._log.position and rivals:
            raise Unavailable(
                f"its ledger and that of {', '.join(rivals)} were parted by a rescue. "
                "If this lasts, start those empty whose ledger was used less lately"
            )

    async def _by_barrier(self, others: Survey) -> Launch | None:
        """The first way in. None if the others have no quorum."""
        state, size = self._state, len(self._state.map.voters)
        running = [info for info in others.values() if info.running and not info.learner]
        # A member that was cut off through a rescue may still run.
        running = [info for info in running if not any(info.follows < one.follows for one in running)]
        formed = [info for info in running if info.formed]
        is_rescue = all(info.in_rescue for info in running)
        # etcd may not list this node, or may list a learner.
        if not formed or (len(running) < majority(size - 1) and not is_rescue):
            return None
        if is_rescue and (self._own_position or self._log.unreadable):  # It has not been given up.
            return None
        guide = random.choice([info for info in formed if info.serving] or formed)
        admin = EtcdAdmin(self._peers, guide.ledger_url)
        try:
            # A node that says "starting" holds a place in the second way, so first see a quorum.
            await admin.ping(TIMEOUT_S if guide.serving or len(running) >= majority(size) else GLANCE_S)
        except Unavailable:
            return None
        await self._require_own_url(others)
        self._require_one_history({info.name: info for info in running})
        self._give_way(others)
        # Said first, or nodes that take the second way in would leave this one out of their count.
        self._say("starting")
        try:
            snapshot = await admin.barrier()
        except Unavailable:
            self._say("waiting")
            return None
        self._first_barrier_s = self._first_barrier_s or time.monotonic()
        if records.STORAGE in snapshot.entries:
            read = listing.Listing.read(snapshot)
            if state.listing.outgrows(read) and not listing.may_be_old(snapshot):
                raise Unavailable(f"waiting for {guide.name}: {listing.OUTGROWN}")
            rescued = state.listing.newness.rescued
            state.learn_nodes(read._replace(newness=read.newness._replace(rescued=rescued)))
            self._require_vote()

        members = await admin.members()
        await self._require_sound_leader(admin, members, others)
        me, memory = own_member(members, self._peer_url), self._data.memory
        reshaped = snapshot.revision_of(records.RESHAPED)
        belongs = memory.cluster in (guide.cluster, "") and memory.epoch >= reshaped
        # The second way leaves out a learner's log, so one that had its vote may differ from what came after.
        was_left_out = memory.learner and me and not me.is_learner
        position = self._own_position if self._log.is_trusted and belongs and not was_left_out else None
        if not memory.formed and not position:
            await self._set_folder_aside()
            self._data.remember(cluster=guide.cluster)
        self._data.remember(follows=guide.follows)
        if is_rescue:  # Its log may be the one from which the rescue begins anew.
            began_from = guide.report.position if guide.report else None
            self._data.remember(in_rescue=True, rescued_from=began_from, formed=True)
        # An empty log would replay old lists of members, in which a minority of today's may be a quorum.
        has_changed = reshaped or guide.follows or memory.in_rescue
        if not me or (has_changed and not position):
            return await self._join_anew(admin, members, is_rescue)
        if not await self._keeps_identity(members):
            if (
                not position
                or me.is_learner
                or not await asyncio.to_thread(folder.can_stand_alone, self._data)
            ):
                return await self._join_anew(admin, members, is_rescue)
            await asyncio.to_thread(wal.fence, self._data.etcd, await admin.last_commit())
        if not position:
            others = await self._take_turn(members)
            await self._set_folder_aside()
            if me.name:
                sound = [name for name, info in others.items() if info.serving]
                await admin.move_leader(members, sound, [n for n, info in others.items() if info.running])
        self._data.remember(learner=me.is_learner)
        return self._launch(members)

    async def _require_sound_leader(
        self, admin: EtcdAdmin, members: list[EtcdMember], others: Survey
    ) -> None:
        """A member that is far behind is sent the leader's database. A damaged one hands the lead on."""
        leader = (await admin.status()).leader
        leading = [url for one in members if one.id == leader for url in one.peer_urls]
        heirs = [i for i in others.values() if i.serving and not i.damaged and i.peer_url not in leading]
        for info in others.values():
            if heirs and info.peer_url in leading:
                is_sound = True
                with contextlib.suppress(Unavailable):
                    is_sound = await self._peers.call(info.url + messages.WALK, None, bool, WALK_S)
                if info.damaged or not is_sound:
                    raise Unavailable(
                        f"waiting for {info.name}, whose ledger is damaged, to hand on the lead"
                    )

    async def _require_own_url(self, others: Survey) -> None:
        state = self._state
        if (
            len(state.map.voters) > 1
            and (life := await who_answers(state, self._peers, others)) != state.life
        ):
            closed = f"the other nodes cannot call {state.settings.url}: open it, or use this host's settings"
            raise Unavailable(twin_words(state) if life else closed)

    def _require_vote(self) -> None:
        self._state.require_membership()
        if not self._state.is_voter:
            raise Unavailable("the ledger has moved to machines of its own")

    def _give_way(self, others: Survey) -> None:
        if first := [name for name, info in others.items() if info.starting and name < self._name]:
            raise Unavailable(f"waiting for {min(first)} to join first")

    async def _take_turn(self, members: list[EtcdMember]) -> Survey:
        """An empty etcd asks each peer's version with no time limit, and answers none until it is done.

        So empty members start one at a time, and never beside a peer that accepts calls and holds them.
        """
        while True:
            others = await survey(self._state, self._peers)
            self._give_way(others)
            patient = time.monotonic() - self._first_barrier_s < TURN_S
            joining = (
                i for i in others.values() if i.running and (i.learner if i.in_rescue else not i.serving)
            )
            if not (any(info.starting for info in others.values()) or (patient and any(joining))):
                break
            await asyncio.sleep(0.1)
        try:
            await self._require_none_frozen(members)
        except _Frozen:
            me = own_member(members, self._peer_url)
            self._state.become_guest(is_learner=not me or me.is_learner)
            raise
        return others

    async def _require_none_frozen(self, members: list[EtcdMember]) -> None:
        peers = [member for member in members if self._peer_url not in member.peer_urls]
        frozen = await asyncio.gather(*(is_frozen(self._peers, member.peer_urls[0]) for member in peers))
        if stuck := [member.name or member.peer_urls[0] for member in itertools.compress(peers, frozen)]:
            raise _Frozen(f"waiting for {', '.join(stuck)}, frozen, to resume, stop or be retired")

    async def _keeps_identity(self, members: list[EtcdMember]) -> bool:
        nodes = self._state.map.voters
        if len(nodes) < startup.STALE_CAMPAIGNS_FROM:
            return True
        voting = [member.name for member in members if not member.is_learner]  # A newcomer cannot stand.
        able = (url for n, url in nodes.items() if any(roles.is_listed(one, [n]) for one in voting))
        saw = await asyncio.gather(*map(self._is_no_candidate, set(able) - {self._state.settings.url}))
        if not all(saw) and time.monotonic() - self._first_barrier_s < STRAGGLERS_S:
            raise Unavailable("waiting for the other members to catch up")
        return all(saw)

    async def _is_no_candidate(self, url: str) -> bool:
        try:
            info = await self._peers.info(url)
            if info.running:
                await EtcdAdmin(self._peers, info.ledger_url).ping()
        except Unavailable as error:
            return isinstance(error, Down)
        return True

    async def _join_anew(self, admin: EtcdAdmin, members: list[EtcdMember], is_rescue: bool) -> Launch:
        """As a learner. One node at a time, or the voters left would be a minority of the nodes."""
        others = await self._take_turn(members)
        await admin.ping()
        members = await admin.members()
        me, alive = own_member(members, self._peer_url), {i.peer_url for i in others.values() if i.running}
        voters = [member for member in members if not member.is_learner]
        if any(member.is_learner and member.peer_urls[0] in alive for member in members):
            raise Unavailable("waiting for another node to join first: etcd takes one learner at a time")
        if me in voters and len(voters) < len(self._state.map.voters) and not is_rescue:
            awaited = sorted(self._state.map.voters.keys() - {member.name for member in voters})
            raise Unavailable(f"waiting for {', '.join(awaited)} to join first, or to be retired")
        self._data.remember(learner=True)
        await self._set_folder_aside()
        for member in members:
            if member is me or member.is_learner or member.name == self._name:
                await admin.remove(member)
        return self._launch(await admin.add_learner(self._peer_url))

    async def _by_best_logs(self, others: Survey) -> Launch:
        """The second way in, and the founding of a new cluster."""
        if self._is_down:
            raise Unavailable(
                f"cannot read the ledger, and the others have no majority: {self._log.unreadable}"
            )
        await self._require_later_nodes()
        if self._has_no_vote and any(info.running for info in others.values()):
            await self._members(others)  # One that has just started lists too few.
        if await self._decide(others) == "found":
            return await self._found(others)
        await self._require_own_url(others)
        self._say("starting")
        others = await survey(self._state, self._peers)
        if await self._decide(others) == "rescue":
            if not await asyncio.to_thread(folder.can_stand_alone, self._data):
                raise DamagedFolder("its log or its database is damaged")
            began_from = self._report("starting").position
            self._data.remember(in_rescue=True, rescued_from=began_from)
            await asyncio.to_thread(wal.commit_all, self._data.etcd, began_from or Position(0, 0))
            return Launch({self._name: self._peer_url}, begins_rescue=True)
        state, current = self._state, generation(self._state, others)
        running = {name: info.launched_in for name, info in others.items() if info.running}
        stale = startup.to_stop(len(state.map.voters), running, current)
        # One that is declared lost may be unable to stop.
        await self._stop(
            [others[name] for name in stale if not (name in state.lost and others[name].serving)]
        )
        state.launched_in = current
        if self._own_position and not self._log.is_broken:
            return Launch({self._name: self._peer_url})
        # It starts empty, under its old identity, beside logs that have every write.
        if not running:
            raise Unavailable("waiting for a node that has a ledger to start")
        members = await self._members(others)
        if self._has_no_vote:
            raise Unavailable("it has no vote yet, so the others must make the ledger's majority")
        heard = {info.peer_url for info in others.values()}
        await self._require_none_frozen([one for one in members if heard.isdisjoint(one.peer_urls)])
        # One that has run on may remember this member's vote and log.
        await self._stop(
            [i for i in others.values() if i.serving or (i.running and not (i.report and i.report.position))]
        )
        await self._set_folder_aside()
        self._data.remember(learner=False, follows=max((others[name].follows for name in running), key=len))
        return self._launch(members)

    async def _require_later_nodes(self) -> None:
        """If its settings list many nodes that its disk never knew, that may be from before they came."""
        state, memory, own = self._state, self._data.memory, self._state.settings.map.voters
        known = memory.known_urls.union(state.map.everyone.values())
        later = {name: url for name, url in own.items() if url not in known}
        if len(own) - len(later) >= majority(len(own)) or not self._log.position:
            return
        listed, answers = state.listing, await _ask(self._peers, later)
        for info in answers.values():
            if info.formed and info.cluster == memory.cluster:
                state.learn_nodes(info.listing)
        silent = sorted(later.keys() - answers.keys())
        if len(own) - len(silent) < majority(len(own)) or listed != state.listing:
            raise Unavailable(
                f"waiting for {', '.join(silent or later)}, which its disk has never known, in case that is "
                "an old one: start them, or take them out of its settings"
            )

    async def _members(self, others: Survey) -> list[EtcdMember]:
        url = min(info.peer_url for info in others.values() if info.running) + "/members"
        members = [one.member for one in await self._peers.call(url, None, list[PeerMember], TIMEOUT_S)]
        me = own_member(members, self._peer_url)
        self._has_no_vote = not me or me.is_learner
        return members

    async def _stop(self, members: list[NodeInfo]) -> None:
        voters = self._state.map.voters
        for info in members:
            await self._peers.call(voters[info.name] + messages.RESTART, info.life, bool, TIMEOUT_S)
        if members:
            raise Unavailable(f"waiting for {', '.join(info.name for info in members)} to restart etcd")

    def _decision(self, others: Survey) -> startup.Decision:
        reports = {name: info.report for name, info in others.items() if info.report}
        reports[self._name] = self._report("waiting")
        return startup.decide(self._name, self._state.map.voters, reports, self._state.lost)

    async def _decide(self, others: Survey) -> str:
        self._require_one_history(others)
        decision = self._decision(others)
        if decision.action == "stop others":
            await self._stop([info for info in others.values() if info.running])
        if decision.reason:
            raise Unavailable(decision.reason)
        own = self._data.memory.follows
        for name, info in others.items() if self._own_position else ():
            # Its etcd would tell this member that it was removed.
            if info.in_rescue and (info.starting or (info.running and info.follows != own)):
                raise Unavailable(f"waiting for {name} to give up its rescue")
        return decision.action

    async def _found(self, others: Survey) -> Launch:
        storage = self._state.map
        rest = {name: url for name, url in storage.nodes.items() if name not in storage.voters}
        found = await self._peers.survey(rest, strangers=True)
        if silent := sorted(rest.keys() - found.keys()):
            raise Unavailable(f"a new cluster needs every node: waiting for {', '.join(silent)}")
        if any(info.formed for info in found.values()):
            raise Unavailable(startup.NO_LEDGER)
        if differing := [name for name, info in {**others, **found}.items() if info.map != storage]:
            raise Unavailable(f"the settings of {', '.join(differing)} list other nodes than this node's")
        token = self._state.launched_in = generation(self._state, others)
        await self._set_folder_aside()
        self._data.remember(cluster=token)
        return Launch(
            {name: info.peer_url for name, info in others.items()} | {self._name: self._peer_url}, token
        )

    async def _set_folder_aside(self) -> None:
        self._log, self._is_set_aside = Log(None), True
        if self._data.etcd.exists():
            logs.event(log, "ledger_set_aside", logging.WARNING, node=self._name)
            await asyncio.to_thread(folder.set_aside, self._data)

    @property
    def _own_position(self) -> Position | None:
        """Of a log that may start beside others."""
        return None if self._data.memory.in_rescue else self._log.position

    @property
    def _is_down(self) -> bool:
        return bool(self._log.unreadable) and self._name not in self._state.lost

    def _report(self, phase: messages.Phase) -> Report:
        memory, position = self._data.memory, None if self._log.is_broken else self._log.position
        if memory.in_rescue and (position or phase == "running"):  # Its own has jumped ahead, with no write.
            position = memory.rescued_from
        is_learner = memory.learner if phase == "running" or position else self._has_no_vote
        return Report(
            phase,
            memory.formed,
            position,
            is_learner,
            original=False,
            damaged=self._log.is_broken,
            is_spared=memory.learner,
            in_rescue=memory.in_rescue,
        )

    def _say(self, phase: messages.Phase) -> None:
        # Until it is read again, the folder that was set aside may come back.
        is_silent = phase == "waiting" and (self._is_down or self._is_set_aside)
        self._state.report = None if is_silent else self._report(phase)

    def _launch(self, members: list[EtcdMember]) -> Launch:
        me = own_member(members, self._peer_url)
        return Launch({self._name if m is me else f"{m.id:x}": m.peer_urls[0] for m in members})


def own_member(members: list[EtcdMember], peer_url: str) -> EtcdMember | None:
    return next((member for member in members if peer_url in member.peer_urls), None)
