"""Joins the small writes that several models make at one moment into one request to each storage node."""

import asyncio
from collections.abc import Mapping
from typing import NamedTuple

from layerfold.errors import NoRoom
from layerfold.protocol.names import Bytes
from layerfold.protocol.records import StorageMap
from layerfold.storage.interfaces import Blobs
from layerfold.storage.messages import MAX_BATCH_BLOBS
from layerfold.support.sharing import shielded, spawn

_WAIT_S = 0.02
_SMALL_BYTES = 1 << 20
"""A larger write costs far more than its request, and would keep the others waiting."""


class _Joint(NamedTuple):
    storage: StorageMap
    blobs: dict[str, Bytes]
    stored: asyncio.Task[None]


class JointPuts:
    def __init__(self, blobs: Blobs) -> None:
        self._blobs = blobs
        self._next: _Joint | None = None

    async def put(self, blobs: Mapping[str, Bytes], storage: StorageMap) -> None:
        if sum(map(len, blobs.values())) > _SMALL_BYTES:
            return await self._blobs.put(blobs, storage)
        joint = self._next
        if not joint or joint.storage != storage or len(joint.blobs) + len(blobs) > MAX_BATCH_BLOBS:
            gathered: dict[str, Bytes] = {}
            joint = self._next = _Joint(storage, gathered, spawn(self._store(gathered, storage)))
        joint.blobs.update(blobs)
        try:
            await shielded(joint.stored)
        except NoRoom:
            if len(joint.blobs) == len(blobs):
                raise
            await self._blobs.put(blobs, storage)  # The nodes may have refused only another's.

    async def _store(self, gathered: dict[str, Bytes], storage: StorageMap) -> None:
        await asyncio.sleep(_WAIT_S)
        if self._next and self._next.blobs is gathered:
            self._next = None
        await self._blobs.put(gathered, storage)
