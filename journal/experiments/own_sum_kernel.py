"""Milliseconds to fold lean updates of one Tallow layer, with the running sums out of the cache."""

import time

import numpy as np

from layerfold.learning import fixed_point
from layerfold.learning.sums import OwnSum, RunningSum, squeezed
from layerfold.protocol.update import UpdateFormat, encode_update
from layerfold.sim import shapes

layout, rng = shapes.layout("tallow"), np.random.default_rng(0)
layer = layout.layers[0]
bodies = [encode_update(layout, {0: shapes.generate(layer, 1.0, rng)}, 1, "factored") for _ in range(32)]
values = [UpdateFormat(layout, 1).parse(body).layers[0] for body in bodies]
updates = fixed_point.scale_each([fixed_point.Unscaled(0, each, 1, 1e4, None, -5) for each in values])
sums = [RunningSum(layer.size) for _ in range(48)]


def twice(index, some):
    (second := sums[index - 24])._narrow.fill(0)
    sums[index].add(*some)
    second.add(*some)
    squeezed(second.whole()[0].data)


WAYS = {
    "the running sum alone": lambda index, some: sums[index].add(*some),
    "both in one pass": lambda index, some: sums[index].add(*some, own=OwnSum()),
    "each by itself, then squeezed": twice,
}
for count in (1, 3, 8, 32):
    took_ms = {name: [] for name in WAYS}
    for name in 4 * list(WAYS):
        began_s = time.thread_time()
        for index in range(len(sums)):
            WAYS[name](index, (2 * updates)[index * count % 32 :][:count])
        took_ms[name].append(round((time.thread_time() - began_s) / len(sums) * 1000, 2))
    print(count, {name: each[1:] for name, each in took_ms.items()})
