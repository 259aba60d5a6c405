"""Storage nodes, and the ledger and blob store that they make up."""

from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from typing import TYPE_CHECKING, NamedTuple

from layerfold.storage.interfaces import Blobs, Ledger
from layerfold.support import tls

if TYPE_CHECKING:
    from layerfold.storage.client.peers import Peers


class Cluster(NamedTuple):
    ledger: Ledger
    blobs: Blobs
    peers: "Peers"


@asynccontextmanager
async def connect(
    urls: Iterable[str], identity: tls.Identity | None = None, *, is_restoring: bool = False
) -> AsyncIterator[Cluster]:
    """Entering sends nothing, so it succeeds even while every node is down."""
    # Imported here so that reading the interfaces or the settings does not load aiohttp.
    from layerfold.storage.client.blobs import BlobClient
    from layerfold.storage.client.ledger import LedgerClient
    from layerfold.storage.client.peers import Peers
    from layerfold.storage.ledger_format import CheckedLedger

    peers = Peers(urls, identity)
    try:
        yield Cluster(CheckedLedger(LedgerClient(peers)), BlobClient(peers, is_restoring=is_restoring), peers)
    finally:
        await peers.close()
