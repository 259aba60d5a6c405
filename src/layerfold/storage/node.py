"""A storage node: a blob server, a share of the ledger, and the loops that keep both whole."""

import asyncio
import contextlib

import msgspec

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import records
from layerfold.storage import etcd, server
from layerfold.storage.datadir import DataDir
from layerfold.storage.disk import Disk
from layerfold.storage.interfaces import Transaction
from layerfold.storage.ledger import LedgerClient
from layerfold.storage.peers import Peers
from layerfold.storage.settings import StorageSettings
from layerfold.storage.sqlite import SqliteLedger
from layerfold.storage.state import NodeState


async def serve(settings: StorageSettings) -> None:
    """Run until cancelled."""
    settings.check()
    if settings.ledger == "etcd" and not etcd.find_etcd():
        raise LayerfoldError(
            'etcd is not on PATH. Install 3.4 or later, or on one node set ledger = "sqlite"'
        )
    async with contextlib.AsyncExitStack() as stack:
        data = await stack.enter_async_context(DataDir(settings))
        disk = Disk(data.blobs)
        disk.prepare()
        state = NodeState(settings, data, disk)
        peers = Peers(state.nodes.values(), settings.cluster_tls)
        stack.push_async_callback(peers.close)
        embedded = None
        if settings.ledger == "sqlite":
            embedded = stack.enter_context(contextlib.closing(SqliteLedger(data.sqlite)))
        stack.enter_context(server.listening(state, embedded))
        if not embedded:
            while len(found := await peers.survey(state.nodes)) < len(state.nodes) and not data.etcd.exists():
                await asyncio.sleep(0.1)
            urls = {name: info.peer_url for name, info in found.items()} | {
                settings.name: settings.etcd_peer_url
            }
            await stack.enter_async_context(etcd.running(etcd.command(settings, data.etcd, urls, "new")))
        state.serving = True
        ledger = LedgerClient(peers, settings.url)
        while not state.takes_writes:
            with contextlib.suppress(Unavailable):
                seen = await ledger.read(records.STORAGE)
                value = msgspec.json.encode(records.StorageMap(state.nodes))
                guards = {records.STORAGE: seen.revision_of(records.STORAGE)}
                state.takes_writes = bool(
                    await ledger.write(Transaction("epoch", guards, {records.STORAGE: value}))
                )
        state.say("ledger", "")
        state.say("blobs", "")
        await asyncio.Future()
