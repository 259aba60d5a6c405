"""The codes that lost, on real text: python -m journal.experiments.code_variants VARIANT [NAME=VALUE...]

The pairs are fields of text_study's `Run`, such as rounds=300, and `workers`.
"""

import json
import os
import sys

import ml_dtypes
import numpy as np
from benchmarks.text_study.lean import Lean
from benchmarks.text_study.rounds import Run, Training

from layerfold.protocol import codes
from layerfold.protocol.weights import split
from layerfold.support import config


def each_matrix(layer, flat, size, change):
    """A copy of `flat` in which `change` has replaced each packed tensor's groups."""
    flat = flat.copy()
    for tensor in split(layer, flat).values():
        if codes.is_worth_packing(tensor.shape):
            groups = np.pad(tensor.ravel(), (0, -tensor.size % size), "edge").reshape(-1, size)
            tensor.flat = change(groups).ravel()[: tensor.size]
    return flat


def bfloat16(values):
    return values.astype(ml_dtypes.bfloat16).astype(np.float32)


def on_a_shifted_grid(layer, flat, bits, rng):
    def change(groups):
        low, top = groups.min(1, keepdims=True), 2**bits - 1
        step = bfloat16(1.004 * (groups.max(1, keepdims=True) - low) / top)
        least = bfloat16(low + step * (rng.random(low.shape, np.float32) - 0.5))
        return least + np.floor((groups - least) / np.where(step, step, 1) + 0.5).clip(0, top) * step

    return each_matrix(layer, flat, 64, change)


def fifteen_levels(groups, dither):
    """`dither` is 0.5 to round to the nearest."""
    scale = bfloat16(1.004 * np.abs(groups).max(1, keepdims=True) / 7)
    return np.floor(groups / np.where(scale, scale, 1) + dither) * scale


def to_the_nearest(groups):
    return fifteen_levels(groups, 0.5)


def at_random(groups):
    rng = np.random.default_rng(groups[0].view(np.uint32))
    return fifteen_levels(groups, rng.random(groups.shape, np.float32))


class Nearest(Lean):
    change = staticmethod(to_the_nearest)

    def upload(self, deltas, rng):
        layers = self.layout.layers
        return {i: each_matrix(layers[i], delta, 32, self.change) for i, delta in deltas.items()}, 0


class Random(Nearest):
    change = staticmethod(at_random)


class DownloadOnly(Lean):
    upload = Training.upload


class Difference(Lean):
    """Phones hold version 0 exactly, as they would a release, and download the difference from it."""

    bits = 3

    def __init__(self, run):
        super().__init__(run)
        self.held = [flat.copy() for flat in self.server.weights]

    def download(self, layer, flat):
        number, moved = self.server.state.rounds, flat - self.held[layer]
        rng = np.random.default_rng([number, layer])
        got = self.held[layer] + on_a_shifted_grid(self.layout.layers[layer], moved, self.bits, rng)
        if (number + 1) % 25 == 0 and layer % 6 == 0:
            norm, six_bits = np.linalg.norm, super().download(layer, flat)
            ratios = (
                f"moved {norm(moved) / norm(flat):.3f}, error {norm(got - flat) / norm(six_bits - flat):.2f}"
            )
            print(f"round {number + 1}, layer {layer}: {ratios} times int6's", file=sys.stderr)
        return got


class WiderDifference(Difference):
    bits = 4


VARIANTS = {
    "float32": Training,
    "lean": Lean,
    "nearest": Nearest,
    "random": Random,
    "download": DownloadOnly,
    "difference3": Difference,
    "difference4": WiderDifference,
}

if __name__ == "__main__":
    fields = config.assignments(sys.argv[2:])
    workers = int(fields.pop("workers", os.cpu_count()))
    curve = VARIANTS[sys.argv[1]](config.convert(fields, Run, "the run")).train(workers)
    print(json.dumps(dict(zip(curve.rounds, curve.overall.round(4).tolist(), strict=True))))
