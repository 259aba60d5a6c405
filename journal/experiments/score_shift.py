"""How far rounding the weights moves a loss, and how that varies from one version's grid to the next.

python journal/experiments/score_shift.py distilgpt2 pythia-70m smollm2-135m
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2]))

import numpy as np
import torch
from benchmarks.text_study import subjects

from layerfold.client.training_scores import score
from layerfold.protocol import codes

GRIDS = 8
SOURCES = ("novels", "tweets", "forum", "reviews")


def measure(name):
    subject, rng = subjects.load(name), np.random.default_rng(0)
    batches = [torch.from_numpy(subjects.windows(subjects.tokens(name, s)[1], 4, 127, rng)) for s in SOURCES]
    named = dict(subject.module.named_parameters())
    trained = [spec.name for layer in subject.layout.layers for spec in layer.tensors]
    exact = {key: named[key].detach().clone() for key in trained}

    def loss(rounded):
        for key, weights in exact.items():
            named[key].data = rounded(key, weights)
        return score(subject.logits, batches).loss

    def on_grid(version):
        def rounded(key, weights):
            if not codes.is_worth_packing(tuple(weights.shape)):
                return weights
            groups = codes.encode_int6(weights.numpy(), version, key)
            return torch.from_numpy(codes.decode_int6(groups, tuple(weights.shape)))

        return rounded

    base = loss(lambda _, weights: weights)
    half = loss(lambda _, weights: weights.bfloat16().float()) - base
    six = np.array([loss(on_grid(version)) for version in range(GRIDS)]) - base
    print(f"{name}: {base:.4f}, bfloat16 {half:+.4f}, int6 {six.mean():+.4f} (sd {six.std(ddof=1):.4f})")


if __name__ == "__main__":
    torch.set_num_threads(1)
    for model in sys.argv[1:]:
        measure(model)
