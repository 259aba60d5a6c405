"""Clears etcd's space alarm, which refuses every write on every member until someone does."""

import asyncio
import logging

from layerfold.storage.node.etcd import folder
from layerfold.storage.node.etcd.admin import EtcdAdmin
from layerfold.storage.node.state import NodeState
from layerfold.support import logs

log = logging.getLogger(__name__)

CHECK_S = 2.0
RARE_CHECK_S = 30.0
"""While the quota cannot be reached sooner. Each look wakes etcd."""
RETRY_S = 15.0
_FASTEST_BYTES_PER_S = 100e6
_NEARLY_FULL = 0.9


async def make_room(state: NodeState, etcd: EtcdAdmin) -> float:
    """Return how long to wait before the next look.

    Each member shrinks its own file, and any that has room disarms every alarm, since the member that raised
    one may be dead. A member that is still too large raises it again, so it goes by its own size too.
    """
    status, quota_bytes = await etcd.status(), state.settings.etcd_quota_mb << 20
    if status.is_out_of_space:
        state.say("space", "etcd has raised its space alarm, and takes no writes: making room")
    elif status.size_bytes < _NEARLY_FULL * quota_bytes or 2 * status.used_bytes > status.size_bytes:
        state.say("space", "")
        return min(max(CHECK_S, (quota_bytes - status.size_bytes) / _FASTEST_BYTES_PER_S), RARE_CHECK_S)
    await etcd.shrink(status.header.revision)
    await asyncio.to_thread(folder.sync_renames, state.data)
    size_bytes = (await etcd.status()).size_bytes
    logs.event(log, "etcd_shrunk", logging.WARNING, from_bytes=status.size_bytes, to_bytes=size_bytes)
    if size_bytes >= _NEARLY_FULL * quota_bytes:
        state.say("space", f"the ledger is full at {size_bytes >> 20} MiB: raise etcd_quota_mb on every node")
        return RETRY_S
    await etcd.disarm_space_alarms()
    state.say("space", "")
    return CHECK_S
