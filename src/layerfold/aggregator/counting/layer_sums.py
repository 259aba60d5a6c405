"""The running sums of all layers, as a tally or a replay holds them."""

import functools
import operator
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from layerfold.aggregator.peers.messages import Tagged
from layerfold.aggregator.schemes.scheme import AnyScheme, LayerSum
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.workers import compute_each
from layerfold.errors import Unavailable
from layerfold.learning.fixed_point import Scaled
from layerfold.learning.sums import SumPart, squeezed, unsqueezed
from layerfold.protocol import names, records
from layerfold.protocol.layout import Layout
from layerfold.support.pages import recycled_buffer
from layerfold.trust.seal import Seal, sealed_bytes

PartKey = tuple[int, int]
"""A layer, and the number of a part of its sum."""


class SealedPart(NamedTuple):
    part: records.Part
    data: memoryview


def by_layer(parts: Iterable[records.Part]) -> dict[int, list[records.Part]]:
    found = defaultdict[int, list[records.Part]](list)
    for part in parts:
        found[part.layer].append(part)
    return found


def opened(part: records.Part, data: names.Bytes, seal: Seal, layout: Layout) -> SumPart:
    values = seal.open(data) if part.sealed else memoryview(data)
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

    def freeze(self, layer: int) -> Tagged:
        """Nothing is folded after this, so the parts need no copy."""
        self.is_frozen = True
        return Tagged(self.counts[layer], self.layers[layer].whole() if layer in self.layers else [])

    async def fold(self, layers: Iterable[Scaled], beside: Mapping[Callable[[], None], int]) -> None:
        """`beside` is other work on the same bodies, with its bytes, to share the threads."""
        if self.is_frozen:
            raise Unavailable("the round is sealed")
        arrived, jobs = defaultdict[int, list[Scaled]](list), dict(beside)
        for scaled in layers:
            arrived[scaled.counted.layer].append(scaled)
        for layer, updates in arrived.items():
            self.counts[layer] += records.Count(len(updates), sum(one.counted.weight for one in updates))
            if layer not in self.layers:
                self.layers[layer] = self._scheme.new_sum(layer)
            read_bytes = sum(len(data) for one in updates for data, _, _ in one.values)
            jobs[functools.partial(self.layers[layer].add, *updates)] = self.sizes_bytes[layer] + read_bytes
        await compute_each(self._me, jobs, operator.call)

    async def sealed(self, layers: Iterable[int], commit: names.SumName) -> dict[PartKey, SealedPart]:
        """Copies of those layers' parts that may have changed since they were last asked for.

        They are squeezed, unless the scheme hides lengths.
        """
        plain = {(layer, n): part for layer in layers for n, part in self.layers[layer].parts().items()}

        def seal(key: PartKey) -> SealedPart:
            data, dtype, shift = plain[key]
            is_squeezed = dtype == "<i4" and not self._scheme.hides_lengths
            data = squeezed(data) if is_squeezed else data
            self._seal.close(data, target := self._seal.room(recycled_buffer(sealed_bytes(len(data)))))
            name = names.sum_file(commit, *key, target)
            return SealedPart(
                records.Part(key[0], name, "~i4" if is_squeezed else dtype, shift, True), target
            )

        return await compute_each(self._me, {key: len(part.data) for key, part in plain.items()}, seal)
