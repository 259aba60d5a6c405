"""A reducer's arithmetic on one layer of a long run, by stage: `reducer_stages.py VALUES`."""

import sys
import time
from collections import defaultdict

import numpy as np

from layerfold.learning import optimiser, rates
from layerfold.learning.sums import SumPart
from layerfold.learning.total import Total
from layerfold.protocol import names, weights
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.pace import Pace
from layerfold.sim import shapes

layer, rng = shapes._block("b", int(sys.argv[1])), np.random.default_rng(0)
old = weights.encode_file(weights.split(layer, shapes.generate(layer, 0.02, rng)))
kept = weights.encode_file(
    optimiser.stored({n: shapes.generate(layer, 1e-6, rng) for n in ("momentum", "trace")})
)
share = SumPart(shapes.generate(layer, 1e6, rng).astype(np.int32).data.cast("B"), "<i4", 3)
settings, steps, spent, now = (
    LearningSettings(),
    2 * rates.SEARCH_STEPS,
    defaultdict(list),
    defaultdict(float),
)


def timed(name, work):
    clock = time.thread_time if name.startswith(" ") else time.process_time

    def run(*arguments):
        began_s = clock()
        result = work(*arguments)
        now[name] += clock() - began_s
        return result

    return run


for name in "_borne_out", "_orthogonalise_evenly", "_agreement", "_swing":
    setattr(optimiser, name, timed(f"  of the step: {name}", getattr(optimiser, name)))
np.linalg.eigh = timed("    of that: eigh", np.linalg.eigh)


def reduce():
    total = timed("add", Total)(layer.size)
    timed("add", lambda: [total.add(share), total.add(share)])()
    mean = timed("digest and mean", lambda: total.digest() and total.mean(-40, 1))()
    flat, average = (
        timed("decode", getattr(weights, "view_layer", weights.decode_layer))(layer, old) for _ in range(2)
    )
    state, rule = timed("decode", weights.decode_state)(kept), rates.Rule(1.0, Pace(0.01, steps=steps))
    step = timed("step", optimiser.step)(settings, layer, flat, mean, state, steps, rule)
    average = timed("average", optimiser.averaged)(settings, average, step.weights, steps)
    files, _ = timed("files", weights.encode_layer)(1, layer, step.weights, step.state["momentum"], average)
    return files, timed("files", lambda: names.digest(weights.encode_file(optimiser.stored(step.state))))()


for _ in range(7 if layer.size < 5e6 else 3):
    result = timed("all", reduce)()
    for name in list(now):
        spent[name].append(now.pop(name))
for name, seconds in spent.items():
    print(f"{name:40} {1000 * min(seconds):7.1f} core-ms")
print("The result's hash:", names.digest(repr(result).encode())[:12])
