"""Fetches the weights and the optimiser's state that a reducer steps from."""

import asyncio
from collections.abc import Iterable

from layerfold.protocol.messages import FileRef, Manifest
from layerfold.protocol.names import Bytes
from layerfold.storage.interfaces import Blobs
from layerfold.support.sharing import spawn
from layerfold.support.tasks import each

_AHEAD_BYTES = 512 << 20
_LAYERS_AT_ONCE = 4


class Bases:
    """While a round is closing, links carry the last commits out and nothing in. So this begins then."""

    def __init__(self, blobs: Blobs, base: Manifest, likely_layers: Iterable[int]) -> None:
        self.base, self._blobs = base, blobs
        self._ahead: dict[int, asyncio.Task[list[Bytes]]] = {}
        turns, left_bytes = asyncio.Semaphore(_LAYERS_AT_ONCE), _AHEAD_BYTES

        async def fetch(layer: int) -> list[Bytes]:
            async with turns:
                return await self._fetch(layer)

        for layer in likely_layers:
            left_bytes -= sum(file.size_bytes for file in self._files(layer))
            if left_bytes >= 0:
                self._ahead[layer] = spawn(fetch(layer))

    def take(self, layer: int) -> asyncio.Task[list[Bytes]]:
        """The layer's float32 file, and then its state and its average if it has them."""
        return self._ahead.pop(layer, None) or spawn(self._fetch(layer))

    def close(self) -> None:
        while self._ahead:
            self._ahead.popitem()[1].cancel()

    async def _fetch(self, layer: int) -> list[Bytes]:
        return await each([file.name for file in self._files(layer)], self._blobs.get)

    def _files(self, layer: int) -> list[FileRef]:
        files = self.base.layers[layer]
        return [file for file in (files.float32, files.state, files.average) if file]
