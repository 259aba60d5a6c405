"""What a grid does to real gradients: the bits of their sum, and the error of Muon's step in each tensor.

python -m journal.experiments.grid_errors MODEL ...
"""

import os
import sys

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np

from benchmarks.study import subjects
from benchmarks.study.autograd import Autograd, through_codes
from layerfold.learning import optimiser
from layerfold.learning.sums import squeezed
from layerfold.protocol.weights import split

PHONES, BITS = 32, (4, 6, 8, 10)


def muon(layer, mean):
    for strip in optimiser.strips(layer, moved := mean.astype(np.float32)):
        optimiser._orthogonalise_evenly(strip)
    return [tensor for tensor in split(layer, moved).values() if tensor.ndim > 1]


def report(engine, index, rng):
    layer = engine.layout.layers[index]
    true = [engine._gradient(index, slice(phone, phone + 1)) for phone in range(PHONES)]
    sent = [
        np.concatenate([through_codes(t).ravel() for t in split(layer, g).values()], dtype="f") for g in true
    ]
    weights = np.minimum(4, rng.lognormal(0, 0.8, PHONES)).astype(np.float32)
    usual = np.median([np.linalg.norm(each) for each in sent]) / layer.size**0.5
    best = muon(layer, sum(map(np.multiply, weights, true)))

    def errors(mean):
        pairs = zip(muon(layer, mean), best, strict=True)
        return " ".join(f"{np.linalg.norm(a - b) / np.linalg.norm(b):.3f}" for a, b in pairs)

    typical = np.log2([np.median(np.abs(each[::97])) / usual + 1e-9 for each in sent])
    sizes = [np.log2(t.std() / sent[0].std()) for t in split(layer, sent[0]).values() if t.ndim > 1]
    print(f"{layer.name}: log2 of median value over usual rms {np.quantile(typical, [0, 0.5, 1]).round(1)}")
    print(f"  matrices' log2 rms {np.round(sizes, 1)}")
    print(f"  no grid: {errors(sum(map(np.multiply, weights, sent)))}")
    for bits in BITS:
        rounded = [
            np.rint(w * g * np.float32(2**bits / usual)).astype("i4")
            for w, g in zip(weights, sent, strict=True)
        ]
        stored = [
            round(8 * len(squeezed(sum(rounded[:n]).data.cast("B"))) / layer.size, 1) for n in (2, 8, 32)
        ]
        print(f"  {bits:2} bits: {errors(sum(rounded))}; a sum of 2, 8 and 32 takes {stored}", flush=True)


for model in sys.argv[1:]:
    engine, rng = Autograd(subjects.load(model)), np.random.default_rng(0)
    tokens = subjects.windows(subjects.tokens(model, "brown")[0], PHONES, engine.context, rng)[:, None]
    engine._backward(tokens, 0)
    print(model)
    count = len(engine.layout.layers)
    for index in sorted({0, 2, count // 2, count - 3, count - 2, count - 1}):
        if engine.layout.layers[index].size < 10**7:
            report(engine, index, rng)
