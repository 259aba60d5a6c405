"""Takes the vote of a node that stays silent, and notes once the other voters can start without it.

`suspension.py` says which votes may go, and `grace.py` says when. A removal at any moment loses nothing.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Collection, Iterable

from layerfold.errors import Unavailable
from layerfold.storage import messages, roles
from layerfold.storage.client.peers import Down, Peers
from layerfold.storage.messages import NodeInfo, majority
from layerfold.storage.node.datadir import Proof
from layerfold.storage.node.etcd import folder, grace, suspension
from layerfold.storage.node.etcd.admin import TIMEOUT_S, EtcdAdmin, EtcdMember, own_member
from layerfold.storage.node.etcd.states import Survey
from layerfold.storage.node.state import NodeState
from layerfold.support import logs
from layerfold.support.sharing import next_tick_s

log = logging.getLogger(__name__)

POLL_S = 2.0
CALM_POLL_S = 10.0
"""While no vote is about to go. A sound cluster then pays one call for each node."""
STOP_POLL_S = 0.5
TELL_S = 1.0
PROVE_AGAIN_S = 30.0
"""A learner that comes and goes between two looks leaves the same members, and one more removal.

Only the log shows that, and it is too long to read at every look.
"""


class Suspender:
    """Every node times a silence, so a change of leader loses no time."""

    def __init__(self, state: NodeState, peers: Peers) -> None:
        self._state, self._peers = state, peers
        self._own = EtcdAdmin(peers, state.settings.etcd_client_url)
        self._looking = asyncio.Lock()
        self._forget()

    def _forget(self) -> None:
        self._silences = grace.Silences(self._state.settings.suspend_vote_after_s)
        self._members_seen: list[int] = []
        self._proof_due_s = self._retell_s = 0.0
        self._told_of: object = None
        self._is_all_well = False

    @property
    def _others(self) -> dict[str, str]:
        return {
            name: url for name, url in self._state.map.voters.items() if name != self._state.settings.name
        }

    @property
    def _has_work(self) -> bool:
        size = len(self._state.map.voters)
        is_possible = suspension.may_suspend(size, size) and not roles.is_half_moved(self._state.map)
        return self._state.serving and is_possible

    async def keep_watch(self) -> None:
        state = self._state
        due_s = 0.0
        usual_s = state.settings.suspend_vote_after_s
        while True:
            calm_s = min(CALM_POLL_S, usual_s)
            has_time = next_tick_s(calm_s) <= due_s + POLL_S or not self._has_work
            if has_time and state.lull.is_on:
                due_s = 0.0  # Its looks then come with the other chores.
            await state.lull.pause(min(POLL_S, usual_s), calm_s * has_time)
            now_s = time.monotonic()
            if not self._has_work:
                async with self._looking:
                    self._forget()
                due_s = 0.0
            elif state.is_asked_to_watch or now_s >= due_s:
                due_s = now_s + calm_s - POLL_S / 2
                is_asked = state.is_asked_to_watch
                state.is_asked_to_watch = False
                try:
                    if is_asked or not (self._is_all_well and await self._next_node_serves()):
                        due_s = 0.0 if await self._look(2 * CALM_POLL_S) else due_s
                except Unavailable:
                    due_s = 0.0
                except OSError as error:
                    state.disk_failed(error)

    async def prepare_to_stop(self) -> None:
        """If this node could not start again beside a silent one, first have that one's vote suspended."""
        if not self._has_work:
            return
        name = self._state.settings.name
        self._state.stops_s[name] = time.monotonic()
        with contextlib.suppress(Unavailable, OSError):
            async with asyncio.timeout(grace.STOP_WAIT_S):
                await self._tell(self._others.values(), stopping=name)
                while await self._is_worth_waiting():
                    await asyncio.sleep(STOP_POLL_S)

    async def _is_worth_waiting(self) -> bool:
        found = await self._peers.survey(self._others)
        serving = [info for info in found.values() if info.serving and not info.is_hung]
        is_the_last_of_a_majority = len(serving) + 1 == majority(len(self._state.map.voters))
        if not is_the_last_of_a_majority or all(_takes_part(found.get(name)) for name in self._others):
            return False
        try:
            if await self._look(grace.STOP_WAIT_S / 2):
                return True
        except Unavailable:  # The silent node may have led, and the rest are electing.
            return True
        proven = self._state.data.memory.proven_removals
        return any(info.report and info.report.proven_removals < proven for info in serving)

    async def _next_node_serves(self) -> bool:
        """In a ring by name, so of any nodes that fail, one follows a node that has not."""
        others = self._others
        own = self._state.settings.name
        name = min(others, key=lambda other: (other < own, other))
        info = (await self._peers.survey({name: others[name]})).get(name)
        return bool(info and info.serving and _takes_part(info))

    async def _look(self, soon_s: float) -> bool:
        """At every voter. Return whether some vote may go within that time."""
        async with self._looking:
            self._is_all_well = False
            found = await self._survey()
            due_s = {name: await self._due_s(name) for name in sorted(self._silences.since_s)}
            for name in (name for name, at_s in due_s.items() if at_s <= time.monotonic()):
                await self._suspend(name, found)
            members = await self._own.members()
            voters = [member for member in members if not member.is_learner]
            lacks_a_vote = len(voters) < len(self._state.map.voters)
            if len(voters) >= majority(len(self._state.map.voters)):
                self._state.amend_report(goes_alone=False)
            self._is_all_well = not (due_s or lacks_a_vote)
            ids = sorted(member.id for member in members)
            # The others may have found that only a link was cut, and stopped looking.
            is_stale = time.monotonic() >= self._retell_s and any(one.name in due_s for one in voters)
            if is_stale or (not self._is_all_well and self._told_of != (list(due_s), ids)):
                self._retell_s = time.monotonic() + CALM_POLL_S - POLL_S
                await self._tell(info.url for info in found.values() if info.serving)
            self._told_of = list(due_s), ids
            if ids != self._members_seen or self._has_missed_a_proof(found):
                self._members_seen, self._proof_due_s = ids, 0.0
            if lacks_a_vote and time.monotonic() >= self._proof_due_s:
                await self._note_a_commit(voters)
                self._proof_due_s = time.monotonic() + PROVE_AGAIN_S
            soon = (name for name, at_s in due_s.items() if at_s <= time.monotonic() + soon_s)
            return any(self._may_go(name, voters, found) for name in soon)

    def _has_missed_a_proof(self, found: Survey) -> bool:
        memory = self._state.data.memory
        reports = (info.report for info in found.values() if info.serving and info.follows == memory.follows)
        return any(one and one.proven_removals > memory.proven_removals for one in reports)

    async def _survey(self) -> Survey:
        data, found = self._state.data, await self._peers.survey(others := self._others)
        for name, said_s in list(self._state.stops_s.items()):
            if name in found and found[name].uptime_s < time.monotonic() - said_s:
                del self._state.stops_s[name]  # It has started again.
        silent = [name for name in others if not _takes_part(found.get(name))]
        if self._silences.note(silent, {n: info.uptime_s for n, info in found.items()}, time.monotonic()):
            data.remember(cuts_ended_at=(*data.memory.cuts_ended_at, time.time())[-grace.MANY_CUTS :])
            if grace.has_many_cuts(data.memory.cuts_ended_at, time.time()):
                logs.event(log, "votes_kept_longer", logging.WARNING, node=self._state.settings.name)
        return found

    async def _due_s(self, name: str) -> float:
        state = self._state
        may_run_on = grace.has_many_cuts(state.data.memory.cuts_ended_at, time.time())
        may_run_on = may_run_on and await self._is_out_of_reach(state.map.voters.get(name, ""))
        return self._silences.due_s(name, dict(state.stops_s), may_run_on, time.monotonic())

    async def _is_out_of_reach(self, url: str) -> bool:
        """Not if its host answers that no node runs there."""
        try:
            await self._peers.info(url)
        except Unavailable as error:
            return not isinstance(error, Down)
        return False

    async def _tell(self, urls: Iterable[str], stopping: str = "") -> None:
        async def tell(url: str) -> None:
            with contextlib.suppress(Unavailable):  # The others tell it too.
                await self._peers.call(url + messages.WATCH, stopping, bool, TELL_S)

        await asyncio.gather(*map(tell, urls))

    def _may_go(self, name: str, voters: Collection[EtcdMember], found: Survey) -> bool:
        staying = [found.get(one.name) for one in voters if one.name != name]
        serving = 1 + sum(bool(info and info.serving and not info.is_hung) for info in staying)
        is_allowed = suspension.may_suspend(len(self._state.map.voters), len(voters))
        is_allowed = is_allowed and all(info.knows_of_suspension for info in found.values())
        return is_allowed and len(staying) < len(voters) and serving >= majority(len(staying))

    async def _suspend(self, name: str, found: Survey) -> None:
        """Only the leader does, so that two removals seldom race. A silent leader first loses the lead."""
        status = await self._own.status()
        leads = status.leader == status.header.member_id
        if leads:
            await self._own.ping()  # Its list of members is then up to date.
        members = await self._own.members()
        voters = [member for member in members if not member.is_learner]
        if not (silent := next((member for member in voters if member.name == name), None)):
            return await self._leave_a_removal(name, members, found) if leads else None
        if not (leads or status.leader == silent.id) or not self._may_go(name, voters, found):
            return
        if await self._is_heard_by_others(name, found):
            return
        if not leads:
            return await self._take_the_lead(silent, members)
        self._proof_due_s = 0.0  # It may have come and gone since the last look.
        await self._own.remove(silent)
        logs.event(log, "vote_suspended", logging.WARNING, node=self._state.settings.name, of=name)

    async def _is_heard_by_others(self, name: str, found: Survey) -> bool:
        """Across a cut link it would join through another node at once, only to be suspended again."""
        witnesses = [
            info for info in found.values() if info.serving and not info.is_hung and name not in found
        ]
        asked = (
            self._peers.call(info.url + messages.LIFE_OF, name, str, 2 * TIMEOUT_S) for info in witnesses
        )
        return any(await asyncio.gather(*asked, return_exceptions=True))

    async def _take_the_lead(self, leader: EtcdMember, members: list[EtcdMember]) -> None:
        """Its node cannot vouch for it, and need not: no other cluster's etcd would know this member."""
        settings = self._state.settings
        if leader.client_urls and (own := own_member(members, settings.etcd_peer_url)):
            unvouched = Peers([settings.url], settings.cluster_tls)
            try:
                await EtcdAdmin(unvouched, leader.client_urls[0]).hand_lead_to(own)
            finally:
                await unvouched.close()
            logs.event(log, "ledger_lead_taken", logging.WARNING, node=settings.name, of=leader.name)

    async def _leave_a_removal(self, name: str, members: list[EtcdMember], found: Survey) -> None:
        """A start passes over a node only if the log has a removal, and a newcomer may die with no vote.

        So this does what the newcomer would have done, had it died twice: it adds a learner, and removes it.
        """
        state, voting = self._state, sum(not member.is_learner for member in members)
        if state.data.memory.proven_removals or not suspension.outlasts_losses(len(state.map.voters), voting):
            return
        if not all(info.knows_of_suspension for info in found.values()) or name not in state.map.voters:
            return
        if await self._is_heard_by_others(name, found):
            return
        if voting == len(members):
            members = await self._own.add_learner(state.map.voters[name])
        alive = {info.peer_url for info in found.values() if _takes_part(info)}
        for learner in (one for one in members if one.is_learner and alive.isdisjoint(one.peer_urls)):
            self._proof_due_s = 0.0
            await self._own.remove(learner)

    async def _note_a_commit(self, voters: list[EtcdMember]) -> None:
        state = self._state
        follows = self._state.data.memory.follows
        await self._own.barrier()  # etcd writes the news of a commit along with its next entry.
        roll = await asyncio.to_thread(folder.read_roll, state.data)
        if not roll or roll.counted != {url for member in voters for url in member.peer_urls}:
            raise Unavailable("the voters are changing")
        # Whichever of them leads has then applied the removal, and counts the barrier by the shorter list.
        for member in voters:
            if not member.client_urls:
                raise Unavailable("a voter has yet to start")
            await EtcdAdmin(self._peers, member.client_urls[0]).ping()
        await self._own.barrier()
        is_news = roll.removals != state.data.memory.proven_removals
        state.data.remember(proof=Proof(follows, roll.removals))
        state.doubts_folders |= is_news and len(state.nodes) == 3  # See `renewal.py`.
        state.amend_report(proven_removals=state.data.memory.proven_removals)


def _takes_part(info: NodeInfo | None) -> bool:
    """A start waits for a node that cannot read its disk, or has hung, as for a dead one."""
    return bool(info and info.report and not info.is_hung)
