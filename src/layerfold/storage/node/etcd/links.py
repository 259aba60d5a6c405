"""Finds a leader for a member that has none, where the network is why and Raft would only wait."""

import contextlib
import logging
import time

from layerfold.errors import Unavailable
from layerfold.storage import messages
from layerfold.storage.client.peers import Peers
from layerfold.storage.messages import NodeInfo, majority
from layerfold.storage.node.etcd.admin import TIMEOUT_S, EtcdAdmin, is_cut_off, own_member
from layerfold.storage.node.etcd.upkeep import closed_peer_ports
from layerfold.storage.node.lull import LONG_PAUSE_S
from layerfold.storage.node.state import NodeState
from layerfold.support import logs

log = logging.getLogger(__name__)

POLL_S = 2.0
STALE_STREAMS_S = 10.0
"""Many elections. After a long cut, etcd's streams wait up to two minutes for TCP to try again."""


async def mend(state: NodeState, peers: Peers) -> None:
    own, stuck_since_s = EtcdAdmin(peers, state.settings.etcd_client_url), None
    while True:
        await state.lull.pause(POLL_S, LONG_PAUSE_S)
        is_asked, state.is_asked_to_lead, is_stuck, life = state.is_asked_to_lead, False, False, state.life
        with contextlib.suppress(Unavailable):  # The next look tries again.
            if state.serving and is_asked:
                await _take_the_lead(state, peers, own)
            if state.serving and not state.is_settled and not await own.has_leader():
                is_stuck = await _seek_a_leader(state, peers)
            elif not state.serving and state.info().running and not await _has_leader(own):
                await _seek_a_nearer_leader(state, peers)
        stuck_since_s = (stuck_since_s or time.monotonic()) if is_stuck else None
        if stuck_since_s and time.monotonic() - stuck_since_s >= STALE_STREAMS_S:
            state.life_to_end = life


async def _has_leader(member: EtcdAdmin) -> bool:
    """One that has had none since it started holds every call."""
    with contextlib.suppress(Unavailable):
        return await member.has_leader()
    return False


async def _survey(state: NodeState, peers: Peers) -> dict[str, NodeInfo]:
    return await peers.survey({n: url for n, url in state.map.voters.items() if n != state.settings.name})


async def _in_reach(peers: Peers, found: dict[str, NodeInfo]) -> list[NodeInfo]:
    """Of those that serve."""
    closed = await closed_peer_ports(peers, found)
    return [info for info in found.values() if info.serving and not info.is_hung and info.name not in closed]


async def _seek_a_leader(state: NodeState, peers: Peers) -> bool:
    """Return whether a restart would help, and would not have to wait for any node."""
    reached, size = await _in_reach(peers, await _survey(state, peers)), len(state.map.voters)
    led = [info for info in reached if await EtcdAdmin(peers, info.ledger_url).has_leader()]
    for info in led:
        await peers.call(info.url + messages.LEAD, True, bool, TIMEOUT_S)
    return len(reached) + 1 == size or len(led) >= majority(size)


async def _seek_a_nearer_leader(state: NodeState, peers: Peers) -> None:
    """If it has started across a cut link from the leader. Otherwise a new one would only delay it."""
    for info in await _in_reach(peers, await _survey(state, peers)):
        theirs = EtcdAdmin(peers, info.ledger_url)
        with contextlib.suppress(Unavailable):
            leader, members = (await theirs.status()).leader, await theirs.members()
            if any([await is_cut_off(one.peer_urls[0]) for one in members if one.id == leader]):
                await peers.call(info.url + messages.LEAD, True, bool, TIMEOUT_S)


async def _take_the_lead(state: NodeState, peers: Peers, own: EtcdAdmin) -> None:
    """Only from a leader that reaches fewer members, so the lead cannot go round."""
    members, status, found = await own.members(), await own.status(), await _survey(state, peers)
    reached = await _in_reach(peers, found)
    leading = [url for one in members if one.id == status.leader for url in one.peer_urls]
    leader = next((info for info in reached if info.peer_url in leading), None)
    if not (leader and (me := own_member(members, state.settings.etcd_peer_url))):
        return
    names = sorted(state.map.voters.keys() - {leader.name})
    for info in (one for one in found.values() if one.running and not (one.serving or one.is_hung)):
        if info.name in names and not await is_cut_off(info.peer_url):
            reached.append(info)
            if not await _has_leader(EtcdAdmin(peers, info.ledger_url)):
                names.remove(info.name)  # The leader's node may reach it, though its etcd does not.
    lives = [await peers.call(leader.url + messages.LIFE_OF, name, str, 2 * TIMEOUT_S) for name in names]
    if len(reached) > sum(map(bool, lives)):
        await EtcdAdmin(peers, leader.ledger_url).hand_lead_to(me)
        logs.event(log, "ledger_lead_taken", logging.WARNING, node=state.settings.name, of=leader.name)
