"""Each block's signal over its noise at the pre-trained weights, plain and whitened. It trains nothing.

    python -m journal.experiments.signal_over_noise MODEL TEXT

Two halves of a round share their signal and not their noise, so the product of their means is the signal's
power, and a quarter of their difference's square is the noise's. Two aggregators' totals are such halves.
The figures are for a mean of 1,000 windows, and grow in proportion. journal/large-rounds.md has them.
"""

import os
import sys

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np

from benchmarks.study.rounds import Training
from benchmarks.study.run import Run
from journal.experiments import shampoo
from layerfold.sim.phones.population import MAKER_SHARES

WARMING_ROUNDS, WINDOWS, MEASURED_WINDOWS = 16, 32, 256


def whitened(matrix, covariances):
    rows, columns = matrix.shape
    left, right = np.split(covariances, [rows * (rows + 1) // 2])
    return shampoo._whitener(left, rows) @ matrix @ shampoo._whitener(right, columns).T


def powers(one, other):
    return np.array([np.vdot(one, other), np.square(one - other).sum() / 4], float)


def main(model, text):
    training, rng = Training(Run(model=model, text=text, threads=1)), np.random.default_rng(0)
    engine = training.engine
    training.load(training.server.weights)

    def matrices(windows):
        makers = rng.choice(len(MAKER_SHARES), windows, p=MAKER_SHARES)
        total = engine.sum(training.text(1).draw(makers, 1, training.progress.dealt)).copy()
        return {
            (index, name): matrix
            for index, (layer, flat) in enumerate(
                zip(engine.layout.layers, engine.by_layer(total), strict=True)
            )
            for name, matrix in shampoo._matrices(layer, flat).items()
            if layer.kind == "block" and len(matrix) > 1
        }

    covariances = {}
    for steps in range(WARMING_ROUNDS):
        for key, mean in matrices(WINDOWS).items():
            covariances[key] = shampoo.whiten(mean.copy(), mean, covariances.get(key), steps)
    one, other, found = matrices(MEASURED_WINDOWS), matrices(MEASURED_WINDOWS), {}
    for key, known in covariances.items():
        white = powers(whitened(one[key], known), whitened(other[key], known))
        both = np.array([powers(one[key], other[key]), white / white[1] * one[key].size])
        found[key[0]] = found.get(key[0], 0) + both
    for name, (signal, noise) in zip(
        ("plain", "whitened"), np.array([*found.values()]).transpose(1, 2, 0), strict=True
    ):
        print(
            model,
            text,
            name,
            *(f"{each:.2g}" for each in signal / noise * 500 / MEASURED_WINDOWS),
            flush=True,
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
