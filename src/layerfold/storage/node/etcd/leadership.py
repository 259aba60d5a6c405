"""Hands etcd's lead away from a slow node. Every call waits for it, and Raft replaces only a dead one."""

import contextlib
import logging
import statistics
import time

from layerfold.errors import Unavailable
from layerfold.storage.client.peers import Peers
from layerfold.storage.node.etcd.admin import EtcdAdmin
from layerfold.storage.node.lull import LONG_PAUSE_S
from layerfold.storage.node.state import NodeState
from layerfold.support import logs

log = logging.getLogger(__name__)

SLOW_S = 0.25
"""Several round trips between sites."""
POLL_S = 2.0
PROBES = 3
REST_S = 300.0
"""A node that found the ledger slow under another leader keeps the lead this long.

When every link is full no hand-over helps, and each holds up the calls that are under way.
"""


async def resign_when_slow(state: NodeState, peers: Peers) -> None:
    own, rests_until_s = EtcdAdmin(peers, state.settings.etcd_client_url), 0.0
    while True:
        await state.lull.pause(POLL_S, LONG_PAUSE_S)
        # The node's regular read gives the hint, so that a sound cluster pays nothing.
        is_slow, peers.ledger_wait_s = peers.ledger_wait_s > SLOW_S, 0.0
        if not (is_slow and state.serving):
            continue
        with contextlib.suppress(Unavailable):
            status = await own.status()
            if status.leader != status.header.member_id:
                if status.leader:  # An election is no leader's fault.
                    rests_until_s = time.monotonic() + REST_S
            elif time.monotonic() >= rests_until_s and await _stays_slow(own):
                await _hand_over(state, peers, own)


async def _stays_slow(own: EtcdAdmin) -> bool:
    waits_s = []
    for _ in range(PROBES):
        began_s = time.monotonic()
        with contextlib.suppress(Unavailable):
            await own.ping()
        waits_s.append(time.monotonic() - began_s)
    return statistics.median(waits_s) > SLOW_S


async def _hand_over(state: NodeState, peers: Peers, own: EtcdAdmin) -> None:
    """To the ready node that answers first."""
    others = {name: url for name, url in state.map.voters.items() if name != state.settings.name}
    ready = [name for name, info in (await peers.survey(others)).items() if info.ready]
    voters = {member.name: member for member in await own.members() if not member.is_learner}
    if heirs := voters.keys() & ready:
        heir = min(heirs, key=lambda name: peers.at(others[name]).round_trip_s)
        await own.hand_lead_to(voters[heir])
        logs.event(log, "ledger_lead_handed_over", logging.WARNING, node=state.settings.name, to=heir)
