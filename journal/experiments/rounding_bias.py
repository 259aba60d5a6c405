"""How wrong the mean of many phones' real gradients is: python -m journal.experiments.rounding_bias MODEL"""

import sys
from collections import defaultdict

import numpy as np
import torch
from benchmarks.text_study import corpora, subjects
from benchmarks.text_study.gradients import Gradients

from journal.experiments.code_variants import at_random, each_matrix, to_the_nearest
from layerfold.protocol.update import encode_update
from layerfold.protocol.weights import join
from layerfold.sim.totals import sent_values

torch.set_num_threads(1)
model, rng = sys.argv[1], np.random.default_rng(0)
subject = subjects.load(model)
tensors = {name: tensor.numpy().copy() for name, tensor in subject.module.state_dict().items()}
layout, gradients = subject.layout, Gradients(subject)
for index, layer in enumerate(layout.layers):
    gradients.load(index, join(layer, tensors))
blocks = sum(layer.kind == "block" for layer in layout.layers)
index, texts = blocks - 2, [subjects.tokens(model, source)[0] for source in corpora.TEXTS["first"]]
sums = defaultdict(float)
for phone in range(1, 513):
    tokens = torch.from_numpy(subjects.windows(texts[phone % len(texts)], 1, 32, rng))
    (deltas,) = gradients.deltas(tokens, [[index]], 0.001)
    delta = deltas[index]
    step = np.abs(delta).max() / 127
    sums["exact"] += delta
    sums["int8 nearest"] += np.rint(delta / step) * step
    sums["int4 nearest"] += each_matrix(layout.layers[index], delta, 32, to_the_nearest)
    sums["int4 random"] += each_matrix(layout.layers[index], delta, 32, at_random)
    for wire in "int8", "int4":
        sums[f"{wire} as shipped"] += sent_values(layout, encode_update(layout, deltas, 1, wire), index)
    if phone in (1, 32, 512):
        exact = sums["exact"]
        for name in list(sums)[1:]:
            error = np.linalg.norm(sums[name] - exact) / np.linalg.norm(exact)
            print(f"{model}, {phone} phones, {name}: {error:.4f}", flush=True)
