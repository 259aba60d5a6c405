"""The members that take no part in a rescue.

One that starts later leaves its log first. One that is only cut off never starts, and Raft would splice its
log with the rescued one, so etcd must drop it. Only one can be dropped, or a minority would be a quorum.
"""

import asyncio
from collections.abc import Mapping, Sequence
from typing import Literal

from layerfold.errors import Unavailable
from layerfold.storage.client.peers import Down, Peers
from layerfold.storage.messages import NodeInfo, majority
from layerfold.storage.node.etcd.admin import TIMEOUT_S, EtcdAdmin, EtcdMember
from layerfold.storage.node.state import NodeState


async def require_few(
    state: NodeState, peers: Peers, others: Mapping[str, NodeInfo], members: Sequence[EtcdMember]
) -> None:
    """Before an empty member's vote may take the ledger back. One that answers has woken since the survey."""
    looks = await _looks(peers, _voters(state, others, members))
    if "answers" in looks or looks.count("silent") > 1:
        raise Unavailable(_advice(state, others))


async def drop(state: NodeState, peers: Peers, others: Mapping[str, NodeInfo]) -> None:
    """Before the rescued ledger's first write. A firewall can refuse calls too, so it drops one if it can."""
    own, size = EtcdAdmin(peers, state.settings.etcd_client_url), len(state.map.voters)
    members = await own.members()
    others = {name: info for name, info in others.items() if not info.serving}  # One that serves has run on.
    if not (unheard := _voters(state, others, members)):
        return
    looks = await _looks(peers, unheard) if len(unheard) > 1 else ["silent"]
    running = [one for one, look in zip(unheard, looks, strict=True) if look != "down"]
    voters = sum(not member.is_learner for member in members)
    voting = 1 + sum(info.running and not info.learner for info in others.values())
    if voting < majority(size) or len(running) > (voters >= size):
        state.say("member", _advice(state, others))
        raise Unavailable("a member that took no part in the rescue may still run")
    if voters >= size:
        await own.remove((running or unheard)[0])


def _voters(
    state: NodeState, others: Mapping[str, NodeInfo], members: Sequence[EtcdMember]
) -> list[EtcdMember]:
    heard = {state.settings.etcd_peer_url, *(info.peer_url for info in others.values())}
    return [member for member in members if not member.is_learner and heard.isdisjoint(member.peer_urls)]


async def _looks(peers: Peers, members: Sequence[EtcdMember]) -> list[Literal["answers", "silent", "down"]]:
    async def look(member: EtcdMember) -> Literal["answers", "silent", "down"]:
        try:
            await peers.call(f"{member.peer_urls[0]}/version", None, dict, TIMEOUT_S)
        except Unavailable as error:
            return "down" if isinstance(error, Down) else "silent"
        return "answers"

    return await asyncio.gather(*map(look, members))


def _advice(state: NodeState, others: Mapping[str, NodeInfo]) -> str:
    silent = sorted(state.map.voters.keys() - {state.settings.name, *others})
    return (
        f"waiting for {', '.join(silent)}, which may only be cut off: start them, with empty disks if need be"
    )
