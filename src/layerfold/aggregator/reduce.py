"""After the seal: adds up each layer's sums, steps its weights, and offers the result to the leader.

The aggregators share the layers out by a rule that each can work out for itself, and talk only through the
ledger. Anyone may redo a layer. The first result to be recorded in the current storage epoch stands.
"""

import asyncio
import os
from collections.abc import Iterable, Sequence

import msgspec

from layerfold.aggregator.book import Book
from layerfold.aggregator.tracker import State, Tracker
from layerfold.learning import fixed_point, optimiser
from layerfold.learning.sums import SumPart
from layerfold.learning.total import Total
from layerfold.protocol import names, records, tensors, weights
from layerfold.protocol.messages import LayerFiles
from layerfold.storage.interfaces import Transaction, under

_LAYERS_AT_ONCE = min(6, os.cpu_count() or 1)
_VALUES_AT_ONCE = 40_000_000
"""A layer being reduced takes about 50 bytes a value."""


def assignments(book: Book, reducers: Sequence[str]) -> dict[int, str]:
    """Layer -> reducer, for each layer that some phone trained. The largest go first, to the least loaded."""
    load = dict.fromkeys(reducers, 0)
    layers, shares = book.base.layout.layers, {}
    for layer in sorted(
        (i for i, phones in enumerate(book.by_layer) if phones), key=lambda i: -layers[i].size
    ):
        shares[layer] = min(load, key=load.__getitem__)
        load[shares[layer]] += layers[layer].size
    return shares


def layer_weights(book: Book) -> list[int]:
    totals = [0] * len(book.by_layer)
    for receipt in book.receipts.values():
        for counted in receipt.layers:
            totals[counted.layer] += counted.weight
    return totals


class Reducer:
    """For one sealed round, whose book is therefore complete."""

    def __init__(self, tracker: Tracker, book: Book) -> None:
        self.book = book
        self._ledger, self._blobs = tracker.ledger, tracker.blobs
        self._weights = layer_weights(book)
        self._rates = book.policy.rates(list(book.receipts.values()))
        largest = max(layer.size for layer in book.base.layout.layers)
        self._slots = asyncio.Semaphore(max(1, min(_LAYERS_AT_ONCE, _VALUES_AT_ONCE // largest)))

    async def results(self, epoch: int) -> dict[int, records.Reduced]:
        snapshot = await self._ledger.read(under(records.REDUCED))
        found = snapshot.decoded_under(records.REDUCED, records.Reduced)
        return {int(layer): result for layer, result in found.items() if result.epoch == epoch}

    async def reduce(self, state: State, layers: Iterable[int]) -> None:
        snapshot = await self._ledger.read(records.ROUND, under(records.SUMS))
        if snapshot.revision_of(records.ROUND) != state.view.revision_of(records.ROUND):
            return
        parts = [
            part
            for listed in snapshot.decoded_under(records.SUMS, list[records.Part]).values()
            for part in listed
        ]
        work = (
            self._reduce(state, layer, [part for part in parts if part.layer == layer]) for layer in layers
        )
        for failure in await asyncio.gather(*work, return_exceptions=True):
            if failure:
                raise failure

    async def _reduce(self, state: State, layer: int, parts: Sequence[records.Part]) -> None:
        view, key = state.view, f"{records.REDUCED}{layer}"
        async with self._slots:
            before = await self._ledger.read(key)
            if (done := before.decoded(key, records.Reduced)) and done.epoch >= view.epoch:
                return
            total = Total(self.book.base.layout.layers[layer].size)
            for part in parts:
                await asyncio.to_thread(
                    total.add, SumPart(memoryview(await self._blobs.get(part.name)), part.dtype, part.shift)
                )
            files, rate = self.book.base.layers[layer], 0.0
            if self.book.by_layer[layer] >= self.book.settings.quorum:
                old_weights = await self._blobs.get(files.float32.name)
                old_state = await self._blobs.get(files.state.name) if files.state else None
                files, blobs = await asyncio.to_thread(self._step, layer, total, old_weights, old_state)
                rate = self._rates[layer]
                await self._blobs.put(blobs, view.storage)
            result = records.Reduced(view.epoch, await asyncio.to_thread(total.digest), files, rate)
        guards = view.unchanged(records.ROUND, records.STORAGE) | {key: before.revision_of(key)}
        await self._ledger.write(Transaction("reduce", guards, {key: msgspec.json.encode(result)}))

    def _step(
        self, index: int, total: Total, old_weights: names.Bytes, old_state: names.Bytes | None
    ) -> tuple[LayerFiles, dict[str, bytes]]:
        book = self.book
        layer, steps = book.base.layout.layers[index], book.base.layers[index].steps
        mean = total.mean(fixed_point.unit_exponent(book.policy.clip(index)), self._weights[index])
        state = weights.decode_state(old_state) if old_state else {}
        stepped, new_state = optimiser.step(
            book.settings.learning,
            layer,
            weights.decode_layer(layer, old_weights),
            mean,
            state,
            steps,
            self._rates[index],
        )
        files, blobs = weights.encode_layer(book.number, layer, stepped)
        state_file = None
        if new_state:
            data = tensors.encode(new_state)
            state_file = names.version_file(book.number, "state", data)
            blobs[state_file.name] = data
        return msgspec.structs.replace(files, state=state_file, steps=steps + 1), blobs
