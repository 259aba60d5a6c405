"""Fetches the weights and the optimiser's state that a reducer steps from."""

import asyncio
from collections.abc import Sequence

from layerfold.aggregator.closing import stepping
from layerfold.protocol.messages import FileRef, Manifest
from layerfold.protocol.names import Bytes
from layerfold.storage.interfaces import Blobs
from layerfold.support.sharing import spawn
from layerfold.support.tasks import each

_LAYERS_AT_ONCE = 4


class Bases:
    """After the seal, links are full of sums. So this begins a little before the round closes."""

    def __init__(self, blobs: Blobs, base: Manifest, ahead_bytes: int) -> None:
        self.base, self._blobs, self._ahead_bytes = base, blobs, ahead_bytes
        self._expected: Sequence[int] = ()
        self._ahead: dict[int, asyncio.Task[list[Bytes]]] = {}
        self._turns = asyncio.Semaphore(_LAYERS_AT_ONCE)

    def expect(self, layers: Sequence[int]) -> None:
        """They change if an aggregator comes or goes before the seal."""
        if layers == self._expected:
            return
        before, self._ahead, self._expected, left_bytes = self._ahead, {}, layers, self._ahead_bytes
        for layer in layers:
            left_bytes -= sum(file.size_bytes for file in self._files(layer))
            if left_bytes >= 0:
                self._ahead[layer] = (
                    before.pop(layer) if layer in before else spawn(self._fetch_in_turn(layer))
                )
        for task in before.values():
            task.cancel()

    def take(self, layer: int) -> asyncio.Task[list[Bytes]]:
        """The layer's float32 file, and then its state and its average if it has them."""
        task = self._ahead.pop(layer, None)
        return task if task and not (task.done() and task.exception()) else spawn(self._fetch(layer))

    def close(self) -> None:
        while self._ahead:
            self._ahead.popitem()[1].cancel()

    async def _fetch_in_turn(self, layer: int) -> list[Bytes]:
        async with self._turns:
            return await self._fetch(layer)

    async def _fetch(self, layer: int) -> list[Bytes]:
        return await each([file.name for file in self._files(layer)], self._blobs.get)

    def _files(self, layer: int) -> list[FileRef]:
        return stepping.needed(self.base.layers[layer])
