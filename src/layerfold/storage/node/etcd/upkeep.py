"""What a member that serves needs from time to time. None of it starts or stops the member."""

import asyncio
import contextlib
import itertools
import time
from functools import partial

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.storage import roles
from layerfold.storage.client.peers import Peers
from layerfold.storage.node.etcd import database, folder, space
from layerfold.storage.node.etcd.admin import EtcdAdmin
from layerfold.storage.node.etcd.states import Survey
from layerfold.storage.node.state import NodeState

POLL_S, SETTLED_POLL_S, _LULL_POLL_S = 0.5, 2.0, 10.0
_WALKS_APART_S = database.WALK_EVERY_S + SETTLED_POLL_S
REACH_S, REACHED_ALL_S = 60.0, 600.0
"""Between looks at the others' peer ports. Each look costs two handshakes for every member."""


async def keep_up(state: NodeState, peers: Peers) -> None:
    own, life = EtcdAdmin(peers, state.settings.etcd_client_url), ""
    while True:
        if life != state.life:
            life, tidied_epoch, space_due_s, reach_due_s = state.life, 0, 0.0, 0.0
        if state.serving:
            with contextlib.suppress(LayerfoldError):
                if tidied_epoch != (epoch := state.epoch):
                    await _remove_retired(own)
                    tidied_epoch = epoch
            if time.monotonic() + POLL_S >= space_due_s:  # or it would just miss this tick
                with contextlib.suppress(Unavailable):
                    space_due_s = await space.make_room(state, own) + time.monotonic()
            if time.monotonic() >= reach_due_s:
                reach_due_s = await _look_at_peer_ports(state, peers) + time.monotonic()
        has_time = time.monotonic() + _LULL_POLL_S <= min(space_due_s, reach_due_s) + POLL_S
        await state.lull.pause(SETTLED_POLL_S if state.is_settled else POLL_S, _LULL_POLL_S * has_time)


async def watch_files(state: NodeState) -> None:
    """Nothing else reads them from the disk before the next start, when this copy may be needed."""
    life, synced_id = "", 0
    while True:
        if life != state.life:
            life, scrubbed_s = state.life, time.monotonic()  # etcd has just read its log.
        try:
            synced_id = await asyncio.to_thread(_sync_a_new_database, state, synced_id)
        except OSError as error:
            state.disk_failed(error)
        is_scrub_due = time.monotonic() - scrubbed_s > state.settings.scrub_interval_s
        if state.serving and (state.watch.is_due or is_scrub_due):
            await asyncio.to_thread(state.has_sound_tree, reads_disk=True)
        if state.serving and is_scrub_due:
            await asyncio.to_thread(state.passes, partial(folder.has_damaged_log, state.data))
            scrubbed_s = time.monotonic()
        await state.lull.pause(SETTLED_POLL_S, min(_WALKS_APART_S, state.settings.scrub_interval_s))


def _sync_a_new_database(state: NodeState, synced_id: int) -> int:
    with contextlib.suppress(FileNotFoundError):  # It was set aside.
        if (found := folder.database_id(state.data)) not in (0, synced_id):
            folder.sync_renames(state.data)
        return found
    return 0


async def _remove_retired(own: EtcdAdmin) -> None:
    members = await own.members()
    # Read second: a member that was added after an older list was read would seem retired.
    nodes = await own.voters()
    for member in members:
        if member.name and not roles.is_listed(member.name, nodes, [one.name for one in members]):
            await own.remove(member)


async def _look_at_peer_ports(state: NodeState, peers: Peers) -> float:
    """Return how long to wait before the next look.

    Raft works while all reach the leader, so a closed port would show only when the leader is lost.
    """
    others = {name: url for name, url in state.map.voters.items() if name != state.settings.name}
    found = await peers.survey(others, 1.0)
    state.cut_off_from = await closed_peer_ports(peers, found)
    if state.cut_off_from:
        return space.CHECK_S
    return REACH_S if sum(info.serving for info in found.values()) < len(others) else REACHED_ALL_S


async def closed_peer_ports(peers: Peers, others: Survey) -> list[str]:
    async def is_closed(peer_url: str) -> bool:
        with contextlib.suppress(Unavailable):
            await peers.call(f"{peer_url}/version", None, dict, 1.0)
            return False
        return True

    serving = [info for info in others.values() if info.serving]
    closed = await asyncio.gather(*(is_closed(info.peer_url) for info in serving))
    return [info.name for info in itertools.compress(serving, closed)]
