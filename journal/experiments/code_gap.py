"""Which code costs loss: python -m journal.experiments.code_gap ARM [NAME=VALUE...]

The pairs are fields of text_study's `Run`, such as seed=1. Runs of one seed see the same phones and text.
It ran on 1ad06cc.
"""

import json
import sys

import ml_dtypes

from benchmarks.text_study.lean import Lean
from benchmarks.text_study.rounds import Run, Training
from layerfold.protocol.weights import split
from layerfold.support import config


class Down(Lean):
    upload = Training.upload


class Up(Lean):
    download = Training.download


class Spared(Lean):
    """SmolLM2's three most fragile matrices are downloaded as bfloat16."""

    NAMES = ("layers.11.mlp.down_proj", "layers.28.mlp.down_proj", "layers.29.mlp.up_proj")

    def download(self, layer, flat):
        got, spec = super().download(layer, flat), self.layout.layers[layer]
        for (name, tensor), exact in zip(split(spec, got).items(), split(spec, flat).values(), strict=True):
            if any(part in name for part in self.NAMES):
                tensor[...] = exact.astype(ml_dtypes.bfloat16)
        return got


class Nudged(Training):
    """Float32 with an error too small to matter by itself. It shows how far two equal runs drift apart."""

    def upload(self, deltas, rng):
        for delta in deltas.values():
            delta *= 1 + 0.01 * rng.standard_normal()
        return deltas, 0


ARMS = {
    "float32": Training,
    "lean": Lean,
    "down": Down,
    "up": Up,
    "nudged": Nudged,
    "spared": Spared,
}

if __name__ == "__main__":
    curve = ARMS[sys.argv[1]](config.convert(config.assignments(sys.argv[2:]), Run, "the run")).train(1)
    losses = dict(zip(curve.rounds, curve.overall.round(4).tolist(), strict=True))
    print(json.dumps({"run": " ".join(sys.argv[1:]), "losses": losses, "rates": curve.rates[-1]}))
