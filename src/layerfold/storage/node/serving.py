"""A storage node: a blob server, a share of the ledger, and the loops that keep both whole."""

import asyncio
import contextlib
import secrets

from layerfold.storage.client.peers import Peers
from layerfold.storage.node import server
from layerfold.storage.node.datadir import DataDir
from layerfold.storage.node.disk import SPARE_S, Disk
from layerfold.storage.node.etcd import child
from layerfold.storage.node.etcd.leadership import resign_when_slow
from layerfold.storage.node.etcd.member import Member
from layerfold.storage.node.keeper import keep
from layerfold.storage.node.scrub import scrub
from layerfold.storage.node.sqlite import SqliteLedger
from layerfold.storage.node.state import NodeState
from layerfold.storage.settings import StorageSettings
from layerfold.support import descriptors


async def serve(settings: StorageSettings) -> None:
    """Run until cancelled."""
    settings.check()
    descriptors.raise_limit()
    if settings.ledger == "etcd":
        child.require_safe_etcd(settings.untested_etcd)
    async with contextlib.AsyncExitStack() as stack:
        data = await stack.enter_async_context(DataDir(settings))
        disk = Disk(data.blobs)
        disk.prepare()
        state = NodeState(settings, data, disk)
        peers = Peers(
            state.map.everyone.values(),
            settings.cluster_tls,
            lambda: data.memory.cluster if data.memory.formed else "",
        )
        stack.push_async_callback(peers.close)
        embedded = None
        if settings.ledger == "sqlite":
            embedded = stack.enter_context(contextlib.closing(SqliteLedger(data.sqlite)))
            data.remember(formed=True, cluster=data.memory.cluster or secrets.token_hex(8))
        stack.enter_context(server.listening(state, embedded))
        loops = [keep(state, peers), scrub(state), _drop_spares(disk)]
        if embedded:
            state.serving = True
            state.say("member", "")
        else:
            loops += [Member(state, peers).run(), resign_when_slow(state, peers)]
        try:
            async with asyncio.TaskGroup() as group:
                for loop in loops:
                    group.create_task(loop)
        except ExceptionGroup as failure:
            raise failure.exceptions[0] from None


async def _drop_spares(disk: Disk) -> None:
    """After a round's last commit, nothing else would."""
    while True:
        await asyncio.sleep(SPARE_S)
        with contextlib.suppress(OSError):
            await asyncio.to_thread(disk.drop_old_spares)
