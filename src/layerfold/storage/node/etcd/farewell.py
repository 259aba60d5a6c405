"""A member that stops in good order has others note that, so it can show later that it has forgotten nothing.

Its start is then no more than the end of a pause. That holds only until it starts again, or until another
node takes it for stopped and starts by the second way. Each first takes the notes back: journal/farewell.md.
"""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import AsyncIterator

from layerfold.errors import Unavailable
from layerfold.storage import messages
from layerfold.storage.client.peers import Peers
from layerfold.storage.messages import Farewell, majority
from layerfold.storage.node.datadir import LastStop
from layerfold.storage.node.etcd import folder, wal
from layerfold.storage.node.etcd.admin import EtcdAdmin
from layerfold.storage.node.state import NodeState
from layerfold.support import logs

log = logging.getLogger(__name__)

PATIENCE_S = 5.0


def is_vouched_for(size: int, told: int, holding: int) -> bool:
    """Any start by these witnesses or by the barrier leaves too few of them for another."""
    return holding >= max(majority(told), majority(size) - 1)


@contextlib.asynccontextmanager
async def around_the_stop(state: NodeState, peers: Peers) -> AsyncIterator[None]:
    """Its files may have been put back while it ran, so they must hold what it last said was committed."""
    try:
        committed = (await EtcdAdmin(peers, state.settings.etcd_client_url).own_status()).committed
    except Unavailable as error:
        committed = 0
        _log_failure(state, error)
    yield
    try:
        end = await asyncio.to_thread(wal.last_position, state.data.etcd) if committed else None
        if end and end.entry >= committed and state.disk.is_in_place() and not state.watch.is_damaged:
            await _say(state, peers)
    except OSError as error:
        _log_failure(state, error)


async def _say(state: NodeState, peers: Peers) -> None:
    async def tell(url: str) -> bool:
        with contextlib.suppress(Unavailable):  # It is then no witness.
            return await peers.call(url + messages.FAREWELL, Farewell(own, state.life), bool, PATIENCE_S)
        return False

    own, log_hash = state.settings.url, await asyncio.to_thread(folder.log_hash, state.data)
    others = [url for url in state.map.voters.values() if url != own]
    if told := frozenset(itertools.compress(others, await asyncio.gather(*map(tell, others)))):
        state.data.remember(last_stop=LastStop(state.life, log_hash, told))


def _log_failure(state: NodeState, error: Exception) -> None:
    logs.event(log, "no_farewell", logging.WARNING, node=state.settings.name, reason=str(error))
