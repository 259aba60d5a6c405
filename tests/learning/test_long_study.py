"""The long study's kernel takes a short cut to the round's total. It must equal the long way."""

import shutil

import numpy as np
import pytest

from benchmarks.long_study.model import LAYERS, TOKENS, WORDS, Model


@pytest.mark.skipif(not shutil.which("gcc"), reason="the study's kernel needs gcc")
def test_the_total_is_of_each_phones_clipped_way_downhill():
    model, rng = Model(16, threads=2), np.random.default_rng(0)
    model.randomise(rng)
    tokens, probes = rng.integers(WORDS, size=(3, TOKENS + 1)), rng.normal(size=len(model.weights))
    own = [model.by_layer(model.train(row[None], np.ones((1, LAYERS))).total) for row in tokens]
    for weights, downhill in zip(model.by_layer(model.weights)[::8], own[0][::8], strict=True):
        losses = []
        for step in 0.02, -0.04, 0.02:
            weights += step * downhill / (downhill @ downhill)
            losses.append(model.train(tokens[:1]).losses[0])
        assert losses[1] - losses[0] == pytest.approx(0.04, rel=0.15)

    shares = rng.random((3, LAYERS)) * (rng.random((3, LAYERS)) < 0.3)
    norms = np.array([[np.linalg.norm(each) for each in phone] for phone in own])
    trained = model.train(tokens, shares, clips := np.median(norms, axis=0), probes)
    factors = shares * np.minimum(1, clips / norms)
    for layer, (total, probe) in enumerate(zip(*map(model.by_layer, (trained.total, probes)), strict=True)):
        deltas, chose = np.array([phone[layer] for phone in own]), shares[:, layer] > 0
        assert total == pytest.approx(factors[:, layer] @ deltas, rel=1e-3, abs=1e-6)
        assert trained.norms[:, layer] == pytest.approx(chose * norms[:, layer], rel=1e-3)
        assert trained.agreements[:, layer] == pytest.approx(chose * (deltas @ probe), rel=1e-2, abs=1e-4)
