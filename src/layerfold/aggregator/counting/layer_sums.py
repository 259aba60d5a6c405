"""The running sums of all layers, as a tally or a replay holds them."""

import functools
import math
import operator
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from typing import NamedTuple

from layerfold.aggregator.peers.messages import Tagged, room_for
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.scheme import AnyScheme, LayerSum
from layerfold.aggregator.state.workers import compute_each
from layerfold.errors import Unavailable
from layerfold.learning.fixed_point import Scaled
from layerfold.learning.sums import OwnSum, RunningSum, Summed, SumPart, squeezed, unsqueezed
from layerfold.protocol import names, records
from layerfold.protocol.layer_values import bytes_in
from layerfold.protocol.layout import Layout
from layerfold.support.pages import recycled_buffer
from layerfold.trust.seal import Seal, sealed_bytes

PartKey = tuple[int, int]
"""A layer, and the number of a part of its sum."""
Jobs = dict[Callable[[], None], int]
"""Work for threads, each with the bytes that it passes over."""


class SealedPart(NamedTuple):
    part: records.Part
    data: memoryview


class FarPart(SumPart):
    """A stored part of a masked sum that a close has no room to keep. It is read again at each need."""

    read: Callable[[], Awaitable[memoryview]]

    @classmethod
    def of(cls, read: Callable[[], Awaitable[memoryview]]) -> "FarPart":
        (part := cls(memoryview(b""), "cells", 0)).read = read
        return part


def by_layer(parts: Iterable[records.Part]) -> dict[int, list[records.Part]]:
    found = defaultdict[int, list[records.Part]](list)
    for part in parts:
        found[part.layer].append(part)
    return found


def bytes_by_layer(sealed: Mapping[PartKey, SealedPart]) -> dict[int, int]:
    found = defaultdict[int, int](int)
    for (layer, _), part in sealed.items():
        found[layer] += len(part.data)
    return found


def grouped(layers: Iterable[Scaled]) -> dict[int, list[Scaled]]:
    found = defaultdict[int, list[Scaled]](list)
    for scaled in layers:
        found[scaled.counted.layer].append(scaled)
    return found


def opened(part: records.Part, data: names.Bytes, seal: Seal, layout: Layout) -> SumPart:
    values = seal.open(data, room_for(part.dtype)) if part.sealed else memoryview(data)
    if part.dtype == "~i4":
        return SumPart(unsqueezed(values, 4 * layout.layers[part.layer].size), "<i4", part.shift)
    return SumPart(values, part.dtype, part.shift)


class Sums:
    """One call at a time. After one that failed or was cancelled, the sums are unknown.

    An update is in `counts` before any of it is in a sum. So a layer whose count is what the ledger lists
    holds exactly those updates, whatever was interrupted, and `freeze` keeps it so.
    """

    def __init__(self, me: Incarnation, scheme: AnyScheme, seal: Seal) -> None:
        self._me, self._scheme, self._seal = me, scheme, seal
        self.sizes_bytes = [scheme.sum_bytes(layer) for layer in range(len(scheme.base.layers))]
        self.layers: dict[int, LayerSum] = {}
        self.counts = [records.Count()] * len(self.sizes_bytes)
        self.is_frozen = False
        self.is_logged = scheme.is_logged

    def freeze(self, layer: int) -> Tagged:
        """Nothing is folded after this, so the parts need no copy."""
        self.is_frozen = True
        try:
            return Tagged(self.counts[layer], self.layers[layer].whole() if layer in self.layers else [])
        except Unavailable as error:  # Storage has all that the sum held.
            self._me.retire(str(error))
            raise

    def own_bytes(self, layer: int, updates: Sequence[Scaled]) -> float:
        """What a sum of only these would take. Not every scheme's sums can give one."""
        running = self._sum(layer)
        return running.own_bytes(updates) if isinstance(running, RunningSum) else math.inf

    async def merged(self, arrived: dict[int, list[Scaled]]) -> dict[int, list[Scaled]]:
        """Fewer updates with the same sum, where the scheme has a way."""
        jobs = {
            layer: self.sizes_bytes[layer] for layer, some in arrived.items() if self._scheme.can_merge(some)
        }
        if not jobs:
            return arrived
        return arrived | await compute_each(self._me, jobs, lambda layer: self._scheme.merge(arrived[layer]))

    async def fold(
        self, arrived: Mapping[int, Sequence[Scaled]], own: Mapping[int, OwnSum], beside: Jobs
    ) -> None:
        """Layers in `own` go there too. `beside` is other work on the bodies, to share the threads."""
        jobs = dict(beside)
        for layer, updates in arrived.items():
            running = self._counting(
                layer, self._scheme.phones_in(updates), sum(one.counted.weight for one in updates)
            )
            add: Callable[..., None] = running.add
            if layer in own:
                assert isinstance(running, RunningSum)
                add = functools.partial(running.add, own=own[layer])
            read_bytes = sum(bytes_in(one.values) for one in updates)
            jobs[functools.partial(add, *updates)] = self.sizes_bytes[layer] + read_bytes
        await compute_each(self._me, jobs, operator.call)

    async def settle(self, own: Mapping[int, OwnSum]) -> None:
        def settle(layer: int) -> None:
            running = self.layers[layer]
            assert isinstance(running, RunningSum)
            running.settle(own[layer])

        if waiting := {layer: self.sizes_bytes[layer] for layer, one in own.items() if one.start is not None}:
            await compute_each(self._me, waiting, settle)

    async def replay(self, logged: Sequence[Scaled | Summed]) -> None:
        """The records of one log, which has at most one sum of a layer."""
        jobs = Jobs()
        for summed in (one for one in logged if isinstance(one, Summed)):
            running = self._counting(summed.layer, summed.phones, summed.weight)
            assert isinstance(running, RunningSum)
            jobs[functools.partial(running.add_summed, summed)] = self.sizes_bytes[summed.layer]
        await compute_each(self._me, jobs, operator.call)
        await self.fold(grouped(one for one in logged if isinstance(one, Scaled)), {}, {})

    def _sum(self, layer: int) -> LayerSum:
        if self.is_frozen:
            raise Unavailable("the round is sealed")
        if layer not in self.layers:
            self.layers[layer] = self._scheme.new_sum(layer)
        return self.layers[layer]

    def _counting(self, layer: int, phones: int, weight: int) -> LayerSum:
        running = self._sum(layer)
        self.counts[layer] += records.Count(phones, weight)
        return running

    async def sealed(self, layers: Iterable[int], commit: names.SumName) -> dict[PartKey, SealedPart]:
        """Copies of those layers' parts that may have changed since they were last asked for.

        They are squeezed, unless the scheme hides lengths.
        """
        plain = {(layer, n): part for layer in layers for n, part in self.layers[layer].parts().items()}

        def seal(key: PartKey) -> SealedPart:
            data, dtype, shift = self._scheme.to_store(self.layers[key[0]], key[1], plain[key])
            is_squeezed = dtype == "<i4" and not self._scheme.hides_lengths
            data = squeezed(data) if is_squeezed else data
            self._seal.close(data, target := recycled_buffer(sealed_bytes(len(data))))
            name = names.sum_file(commit, *key, target)
            return SealedPart(
                records.Part(key[0], name, "~i4" if is_squeezed else dtype, shift, True), target
            )

        return await compute_each(self._me, {key: len(part.data) for key, part in plain.items()}, seal)
