"""What checking and folding cost for one full-size lean update, by the size of a fold.  fold_costs.py [WIRE]

Bodies and sums are as large as an aggregator's, so neither is in the nearer caches. Each figure is the best
of three, in milliseconds of one core.
"""

import sys
import time

import numpy as np
from msgspec.structs import replace

from layerfold.learning import fixed_point
from layerfold.learning.policy import Policy
from layerfold.learning.state import initial_state
from layerfold.learning.sums import OwnSum, RunningSum
from layerfold.protocol import names
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.update import UpdateFormat, encode_update
from layerfold.sim import shapes
from layerfold.support.pages import huge_buffer
from layerfold.support.xxh3 import Hashing

UPDATES, wire = 400, sys.argv[1] if sys.argv[1:] else "int4"
layout, rng = shapes.layout("tallow"), np.random.default_rng(0)
size, accepted = layout.layers[0].size, UpdateFormat(layout, 8)
state = replace(initial_state(layout), median_norms=[1.0] * 24, median_examples=24)
policy, odds = Policy(state, layout, RoundSettings()), np.geomspace(1, 12, 24)
deltas = rng.standard_normal((4, size), np.float32) / np.float32(size**0.5)
bodies = []
for _ in range(UPDATES):
    layers = rng.choice(24, 4, replace=False, p=odds / odds.sum()).tolist()
    data = encode_update(layout, dict(zip(layers, deltas, strict=True)), 24, wire)
    (body := huge_buffer(len(data)))[:] = data
    bodies.append(body)


def check(body, hashing=None):
    terms = [
        fixed_point.Unscaled(layer, values, 1024, policy.clip(layer), None, policy.grid_exponent(layer))
        for layer, values in accepted.parse(body).layers.items()
    ]
    return fixed_point.scale_each([terms[0]._replace(hashing=hashing), *terms[1:]])


def apart():
    for body in bodies:
        names.matches("0" * 32, body), check(body)


def together():
    for body in bodies:
        with Hashing(body) as hashing:
            check(body, hashing)


def fold(batch, own):
    """One commit of all the updates."""
    owns = [None if own == "none" else OwnSum(own == "by growth") for _ in sums]
    for start in range(0, UPDATES, batch):
        for layer, running in enumerate(sums):
            some = [
                one for update in checked[start : start + batch] for one in update if one[0].layer == layer
            ]
            running.add(*some, own=owns[layer])
    for running, one in zip(sums, owns, strict=True):
        if one:
            running.settle(one)


def show(name, work, *arguments):
    took_s = []
    for _ in range(3):
        began_s = time.thread_time()
        work(*arguments)
        took_s.append(time.thread_time() - began_s)
    print(f"{name}: {1000 * min(took_s) / UPDATES:.2f}")


checked, sums = list(map(check, bodies)), [RunningSum(size) for _ in range(24)]
show("hash, then measure", apart)
show("hash and measure in one read", together)
for batch in 1, 7, 25, 50, 100, 400:
    for own in ("none", "refolded", "by growth") if batch >= 25 else ("none",):
        show(f"folds of {batch}, own sums {own}", fold, batch, own)
