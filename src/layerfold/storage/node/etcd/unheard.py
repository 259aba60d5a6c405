"""The members that take no part in a rescue.

One that starts later leaves its log first. One that is only cut off never starts, and Raft would splice its
log with the rescued one, so etcd must drop it. Only one can be dropped, or a minority would be a quorum.
A refused call does not show that a member has stopped, since a firewall refuses calls too.
"""

from collections.abc import Iterable, Mapping, Sequence

from layerfold.errors import Unavailable
from layerfold.storage.client.peers import Peers
from layerfold.storage.messages import NodeInfo, majority
from layerfold.storage.node.etcd.admin import TIMEOUT_S, EtcdAdmin, EtcdMember
from layerfold.storage.node.state import NodeState


async def require_few(
    state: NodeState, peers: Peers, others: Mapping[str, NodeInfo], members: Sequence[EtcdMember]
) -> None:
    """Before an empty member's vote may take the ledger back. One that answers has woken since the survey."""
    unheard = _voters(state, others.values(), members)
    if len(unheard) > 1 or (unheard and await _answers(peers, unheard[0])):
        raise Unavailable(_advice(state, others))


async def drop(state: NodeState, peers: Peers, others: Mapping[str, NodeInfo]) -> None:
    """Once the ledger has a leader, and before its first write."""
    own, size = EtcdAdmin(peers, state.settings.etcd_client_url), len(state.map.voters)
    members = await own.members()
    # One that serves has run on. It takes part only if the leader needed its vote.
    starting = [info for info in others.values() if not info.serving]
    if not _voters(state, starting, members):
        return
    for rescuers in (starting, list(others.values())):
        if 1 + sum(info.running and not info.learner for info in rescuers) >= majority(size):
            break
    else:
        raise Unavailable("the ledger's majority does not answer")
    if unheard := _voters(state, rescuers, members):
        if len(unheard) > 1 or sum(not member.is_learner for member in members) < size:
            state.say("member", _advice(state, others))
            raise Unavailable("a member that took no part in the rescue may still run")
        await own.remove(unheard[0])


def _voters(state: NodeState, heard: Iterable[NodeInfo], members: Sequence[EtcdMember]) -> list[EtcdMember]:
    urls = {state.settings.etcd_peer_url, *(info.peer_url for info in heard)}
    return [member for member in members if not member.is_learner and urls.isdisjoint(member.peer_urls)]


async def _answers(peers: Peers, member: EtcdMember) -> bool:
    try:
        await peers.call(f"{member.peer_urls[0]}/version", None, dict, TIMEOUT_S)
    except Unavailable:
        return False
    return True


def _advice(state: NodeState, others: Mapping[str, NodeInfo]) -> str:
    silent = ", ".join(sorted(state.map.voters.keys() - {state.settings.name, *others}))
    return f"waiting for {silent}, which may only be cut off: start them, with empty disks if need be"
