"""Lets an aggregator remember its cluster's nodes through a restart.

It then refuses a ledger from before the cluster grew, and can outvote a stranger whatever its settings list.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec

from layerfold.storage.client.peers import Peers
from layerfold.storage.messages import NodeInfo
from layerfold.support import files, logs
from layerfold.support.sharing import spawn, tick

log = logging.getLogger(__name__)

FILE_NAME = "last-cluster.json"
ENOUGH_ADDRESSES = 3
LOOK_EVERY_S = 1.0
_SETTLED_S, _SETTLED_LOOK_EVERY_S = 60.0, 3.0


class _Note(msgspec.Struct):
    settings: list[str]
    """With other addresses there, the operator has spoken since, and the next two are void."""
    cluster: str
    urls: list[str]
    newest: NodeInfo | None = None
    """It names its cluster, so it holds under any settings."""


@contextlib.asynccontextmanager
async def remembering(peers: Peers, settings: list[str], folder: str | None) -> AsyncIterator[None]:
    """Enter before the first call."""
    if not folder:
        yield
        return
    path = Path(folder, FILE_NAME)
    with contextlib.suppress(OSError, ValueError):  # The folder is scratch, and may have lost it.
        if (note := msgspec.json.decode(path.read_bytes(), type=_Note)).newest:
            peers.note(note.newest)
        if note.settings == settings and len(set(settings)) < ENOUGH_ADDRESSES:
            peers.recall(note.cluster, note.urls)
    noting = spawn(_keep_noted(peers, settings, path))
    try:
        yield
    finally:
        noting.cancel()


async def _keep_noted(peers: Peers, settings: list[str], path: Path) -> None:
    noted = None
    changed_s = time.monotonic()
    while True:
        newest, urls = peers.newest, peers.all_urls
        if newest and peers.nodes and (urls, newest.newness[:2]) != noted:
            noted, note = (urls, newest.newness[:2]), _Note(settings, peers.cluster, urls, newest)
            changed_s = time.monotonic()
            try:
                await asyncio.to_thread(_store, path, note)
            except OSError as error:
                logs.event(log, "cluster_not_noted", logging.WARNING, why=str(error))
        await tick(LOOK_EVERY_S if time.monotonic() < changed_s + _SETTLED_S else _SETTLED_LOOK_EVERY_S)


def _store(path: Path, note: _Note) -> None:
    if len(note.urls) > 1:
        files.write(path, msgspec.json.encode(note))
    else:  # There is no other address to count.
        path.unlink(missing_ok=True)
