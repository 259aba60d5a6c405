"""Which code costs loss: python -m journal.experiments.code_gap UP DOWN [NAME=VALUE...]

UP is one of `UPLOADS`, DOWN is `float32`, `int6` or `blind`, and the pairs are fields of text_study's `Run`,
such as seed=1. Runs of one seed see the same phones and text, and sample the same values for the votes.
"""

import json
import sys

import ml_dtypes
import numpy as np
import torch
from benchmarks.text_study.lean import Lean
from benchmarks.text_study.paired import share_samples
from benchmarks.text_study.rounds import Run, Training
from msgspec.structs import replace

from layerfold.protocol import codes
from layerfold.protocol.weights import decode_layer, encode_layer, split
from layerfold.support import config

FRAGILE = ("layers.11.mlp.down_proj", "layers.28.mlp.down_proj", "layers.29.mlp.up_proj")
"""What `init` finds in SmolLM2."""


def int4(matrix, rng):
    matrix[...] = codes.decode_int4(codes.encode_int4(matrix), matrix.shape)


def factored(matrix, rng):
    matrix[...] = codes.decode_int4(codes.encode_factored(matrix), matrix.shape)


def nudged(matrix, rng):
    """An error too small to matter by itself. It shows how far two equal runs drift apart."""
    matrix *= np.float32(1 + 0.01 * rng.standard_normal())


def bfloat16(vector, rng):
    vector[...] = vector.astype(ml_dtypes.bfloat16)


def rank2(matrix, rng):
    """The two largest components exactly, and the rest in 4 bits."""
    rest = torch.from_numpy(matrix)
    rest /= (size := float(rest[:16].abs().max()) + 1e-20)
    right = torch.from_numpy(rng.standard_normal((rest.shape[1], 2), np.float32))
    for _ in range(2):
        right = torch.linalg.qr(rest.T @ (rest @ right))[0]
    rest.addmm_(left := rest @ right, right.T, alpha=-1)
    int4(matrix, rng)
    rest.addmm_(left, right.T).mul_(size)


UPLOADS = {"float32": None, "int4": int4, "factored": factored, "nudged": nudged, "rank2": rank2}


class Arm(Lean):
    def __init__(self, up, down, run):
        super().__init__(run)
        self._change, self._down = UPLOADS[up], down

    def download(self, layer, flat):
        if self._down == "float32":
            return flat
        spec = self.layout.layers[layer]
        fragile = tuple(each.name for each in spec.tensors if any(part in each.name for part in FRAGILE))
        momentum = self.server.optimiser_states[layer].get("momentum") if self._down == "int6" else None
        files, blobs = encode_layer(self.server.state.rounds, replace(spec, fragile=fragile), flat, momentum)
        return decode_layer(spec, blobs[files.int6.name])

    def upload(self, deltas, rng):
        if not self._change:
            return Training.upload(self, deltas, rng)
        for layer, delta in deltas.items():
            for tensor in split(self.layout.layers[layer], delta).values():
                (self._change if codes.is_worth_packing(tensor.shape) else bfloat16)(tensor, rng)
        return deltas, 0

    def _score(self, number, maker):
        """Scoring the first rounds would take as long as training them."""
        return super()._score(number, maker) if number > 5 else 0.0


if __name__ == "__main__":
    share_samples()
    fields = config.assignments(sys.argv[3:])
    workers = int(fields.pop("workers", 1))
    curve = Arm(*sys.argv[1:3], config.convert(fields, Run, "the run")).train(workers)
    losses = dict(zip(curve.rounds, curve.overall.round(4).tolist(), strict=True))
    print(json.dumps({"run": " ".join(sys.argv[1:]), "losses": losses, "rates": curve.rates[-1]}))
