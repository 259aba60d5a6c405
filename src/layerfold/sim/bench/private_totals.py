"""Recomputes a private round's noised totals, which takes the seal key. Too slow for a large model."""

from collections.abc import Sequence

import numpy as np

from layerfold.protocol.messages import Manifest, Receipt
from layerfold.sim.chaos.checker.arithmetic import read_body
from layerfold.sim.chaos.checker.privacy import Privacy
from layerfold.sim.phones.payloads import PayloadSource
from layerfold.sim.totals import total_hash


def problems(
    before: Manifest, after: Manifest, receipts: Sequence[Receipt], source: PayloadSource, seal_key: bytes
) -> list[str]:
    """The chaos checker works out the noise alone, and then each distinct update alone."""
    assert after.round
    checker = Privacy(seal_key)
    totals = [noise.whole().astype(np.int64) for noise in checker.totals(before, after, [], quorum=0)]
    for first, *others in source.alike(receipts):
        update = source.assemble(first.phone, [one.layer for one in first.layers], 1)
        layers = read_body(after.layout, b"".join(part.data for part in update.parts)).layers
        alone = checker.totals(before, after, [(first, layers)], quorum=2)
        for layer in layers:
            totals[layer] += alone[layer].whole().astype(np.int64) * (1 + len(others))
    return [
        f"layer {index}'s total is not the sum of what was sent and its noise"
        for index, (layer, total) in enumerate(zip(after.round.layers, totals, strict=True))
        if layer.total_hash != (total_hash(total) if layer.applied else None)
    ]
