"""Takes the vote of a node that stays silent, and notes once the other voters can start without it.

`suspension.py` has the rule. The clock affects only progress: a removal at any moment loses nothing.
"""

import asyncio
import contextlib
import logging
import time

from layerfold.errors import Unavailable
from layerfold.storage import messages
from layerfold.storage.client.peers import Peers
from layerfold.storage.messages import NodeInfo, majority
from layerfold.storage.node.datadir import Proof
from layerfold.storage.node.etcd import folder, suspension
from layerfold.storage.node.etcd.admin import TIMEOUT_S, EtcdAdmin, EtcdMember
from layerfold.storage.node.state import NodeState
from layerfold.support import logs
from layerfold.support.sharing import tick

log = logging.getLogger(__name__)

POLL_S = 2.0
CALM_POLL_S = 10.0
"""While no vote is about to go. A sound cluster then pays one call for each node."""
PROVE_AGAIN_S = 300.0
"""A learner that comes and goes between two looks leaves the same members, and one more removal."""


async def keep_watch(state: NodeState, peers: Peers) -> None:
    watch, due_s = _Watch(state, peers), 0.0
    after_s = state.settings.suspend_vote_after_s
    while True:
        await tick(min(POLL_S, after_s))
        size, now_s = len(state.map.voters), time.monotonic()
        if not (state.serving and suspension.may_suspend(size, size)):
            watch, due_s = _Watch(state, peers), 0.0
        elif state.is_asked_to_watch or now_s >= due_s:
            try:
                is_urgent = await watch.look()
                due_s = now_s if is_urgent else now_s + min(CALM_POLL_S, after_s) - POLL_S / 2
            except Unavailable:  # The next look tries again.
                due_s = now_s
            except OSError as error:
                state.disk_failed(error)


class _Watch:
    """Lasts while the member serves. Every node times a silence, so a change of leader loses no time."""

    def __init__(self, state: NodeState, peers: Peers) -> None:
        self._state, self._peers = state, peers
        self._own = EtcdAdmin(peers, state.settings.etcd_client_url)
        self._silent_since_s: dict[str, float] = {}
        self._proven_for: object = None
        self._told_of: object = None
        self._is_all_well = False

    async def look(self) -> bool:
        """Return whether some vote is about to go."""
        state = self._state
        is_asked, state.is_asked_to_watch = state.is_asked_to_watch, False
        if self._is_all_well and not is_asked and await self._next_node_serves():
            return False
        self._is_all_well = False
        others = {name: url for name, url in state.map.voters.items() if name != state.settings.name}
        found, now_s = await self._peers.survey(others), time.monotonic()
        silent = [name for name in others if not _takes_part(found.get(name))]
        self._silent_since_s = {name: self._silent_since_s.get(name, now_s) for name in silent}
        for name, since_s in sorted(self._silent_since_s.items()):
            if now_s - since_s >= state.settings.suspend_vote_after_s:
                await self._suspend(name, found)
        members = await self._own.members()
        voters = [member for member in members if not member.is_learner]
        ids = sorted(member.id for member in members)
        self._is_all_well = not silent and len(voters) > len(others)
        if not self._is_all_well and self._told_of != (silent, ids):
            await asyncio.gather(*(self._tell(info) for info in found.values() if info.serving))
        self._told_of = silent, ids
        if len(voters) <= len(others) and self._proven_for != (seen := (ids, now_s // PROVE_AGAIN_S)):
            await self._note_a_commit(voters)
            self._proven_for = seen
        has_silent_voter = any(member.name in silent for member in voters)
        return has_silent_voter and suspension.may_suspend(len(state.map.voters), len(voters))

    async def _next_node_serves(self) -> bool:
        """In a ring by name, so of any nodes that fail, one follows a node that has not."""
        voters, own = self._state.map.voters, self._state.settings.name
        name = min(voters, key=lambda other: (other <= own, other))
        info = (await self._peers.survey({name: voters[name]})).get(name)
        return bool(info and info.serving and _takes_part(info))

    async def _tell(self, info: NodeInfo) -> None:
        with contextlib.suppress(Unavailable):  # The others tell it too.
            await self._peers.call(info.url + messages.WATCH, True, bool, TIMEOUT_S)

    async def _suspend(self, name: str, found: dict[str, NodeInfo]) -> None:
        """Only the leader does, so that two removals seldom race."""
        status = await self._own.status()
        if status.leader != status.header.member_id:
            return
        await self._own.ping()  # Its list of members is then up to date.
        voters = [member for member in await self._own.members() if not member.is_learner]
        going = next((member for member in voters if member.name == name), None)
        serving = [found[one.name] for one in voters if one.name in found and one is not going]
        serving = [info for info in serving if info.serving and not info.is_hung]
        if not (going and suspension.may_suspend(len(self._state.map.voters), len(voters))):
            return
        if 1 + len(serving) < majority(len(voters) - 1):
            return
        # Across a cut link it would join through another node at once, only to be suspended again.
        for info in serving if name not in found else ():
            if await self._peers.call(info.url + messages.LIFE_OF, name, str, 2 * TIMEOUT_S):
                return
        await self._own.remove(going)
        logs.event(log, "vote_suspended", logging.WARNING, node=self._state.settings.name, of=name)

    async def _note_a_commit(self, voters: list[EtcdMember]) -> None:
        state, follows = self._state, self._state.data.memory.follows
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
        state.data.remember(proof=Proof(follows, roll.removals))
        state.amend_report(proven_removals=state.data.memory.proven_removals)


def _takes_part(info: NodeInfo | None) -> bool:
    """A start waits for a node that cannot read its disk, or has hung, as for a dead one."""
    return bool(info and info.report and not info.is_hung)
