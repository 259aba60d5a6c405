"""The same runs on a CPU, with the study's C kernel for the phones. Only the quarter model, at fixed rates.

    python cpu.py OUT.jsonl PLAN [NAME...]

Several processes may play one plan: each takes the next run that no other has claimed.
"""

import json
import math
import os
import sys
import types
from pathlib import Path

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

import model as nn
import numpy as np
import plans
import torch
from job import Job
from prepare import flat_weights
from run import MAKERS, SHARES, Run, fleet

from benchmarks.study import rounds, subjects
from benchmarks.study.engine import Terms
from benchmarks.study.kernel import Kernel
from benchmarks.study.text import Text

EVEN_ODDS = (1,) * 24 + (3,)


class KernelRun(Run):
    def __init__(self, job):
        module = subjects.load("quarter").module
        self.kernel = Kernel(module)
        self.text = Text("quarter", "large", nn.T, job.seed)
        self.dealt = np.zeros(len(MAKERS), int)
        self.clips = np.full(25, np.inf)
        start, places, first = flat_weights(module), {}, 0
        for layer in self.kernel.layout.layers:
            for tensor in layer.tensors:
                places[id(module.get_parameter(tensor.name))] = torch.arange(first, first + tensor.size)
                first += tensor.size
        self.places = flat_weights(module, lambda each: places[id(each)])
        shape = types.SimpleNamespace(shape=nn.Shape(64, words=1024))
        super().__init__(job, shape, start, [torch.zeros(100)], self.text.held_out(256))

    def load(self, pair):
        flat = torch.empty(len(self.kernel.weights))
        for places, values in zip(self.places, pair, strict=True):
            flat[places] = values
        for layer, values in enumerate(self.kernel.by_layer(flat.numpy())):
            self.kernel.load(layer, values)

    def score(self, pair):
        self.load(pair)
        return self.kernel.losses(self.held_out).reshape(len(MAKERS), -1).mean(axis=1, dtype=float)

    def passes(self):
        return self.text.passes(self.dealt)

    def round(self):
        job, known = self.job, fleet(24, 0.0, 1.0)
        rng = np.random.default_rng([job.seed, 0, self.done])
        phones = known[rng.choice(len(known), job.phones, replace=False)]
        tokens = self.text.draw(phones[:, 1], 1, self.dealt)
        self.load(self.download())
        if job.choice == "lean":
            chosen = rng.random((job.phones, self.layers)) < job.odds
            total = torch.from_numpy(self.kernel.train_chosen(tokens, 1.0 * chosen, chosen, None).total)
            counts = torch.from_numpy(chosen.sum(axis=0).clip(1)).float()[:, None].split([24, 1])
            means = [total[places] / each for places, each in zip(self.places, counts, strict=True)]
            self.step(means, chosen.sum(axis=0))
            return
        if job.choice == "all":
            sums = (torch.from_numpy(self.kernel.sum(half)) for half in np.array_split(tokens, 2))
            self.step_on_all(*([each[places] for places in self.places] for each in sums))
            return
        total, weights = self.partly(tokens, phones, rng)
        sums = torch.from_numpy(weights.sum(axis=0).clip(1e-9)).float()[:, None].split([24, 1])
        means = [
            torch.from_numpy(total)[places] / each for places, each in zip(self.places, sums, strict=True)
        ]
        self.step(means, np.count_nonzero(weights, axis=0))

    def partly(self, tokens, phones, rng):
        """Phones choose by fixed odds, and the clip follows the last round's median norm."""
        job = self.job
        odds = np.array(job.odds or EVEN_ODDS, float)
        odds[:-1] = np.roll(odds[:-1], job.rotate and self.done // job.rotate)
        with np.errstate(divide="ignore"):
            scores = np.log(odds) + rng.gumbel(size=(job.phones, self.layers))
        chosen = rounds.best(scores, np.full((job.phones, 1), job.budget) if job.budget else phones[:, 2:3])
        weights = chosen.astype(float)
        if job.weights == "exact":
            counts = (phones[:, 0] == np.arange(len(MAKERS))[:, None]) @ weights
            weights *= (SHARES[:, None] * chosen.sum(axis=0) / counts.clip(1))[phones[:, 0]]
        trained = self.kernel.train_chosen(tokens, 1.0 * chosen, weights, Terms(self.clips))
        norms = [each[own] for each, own in zip(trained.norms.T, chosen.T, strict=True)]
        self.clips = np.array([job.clip * np.median(each) if len(each) else math.inf for each in norms])
        return trained.total, weights


def main(out, plan, *names):
    rounds._keep_freed_memory()
    for name in names or plans.PLANS[plan]:
        try:
            Path(f"{out}.{plan}.{name}.claim").touch(exist_ok=False)
        except FileExistsError:
            continue
        changes = plans.PLANS[plan][name]
        found = KernelRun(Job(**changes)).train(math.inf)
        print(name, found["seconds"], *(f"{at}: {each}" for at, each in found["loss"].items()), flush=True)
        with open(out, "a") as file:
            file.write(
                json.dumps({"name": name, "plan": plan, "job": changes} | found, separators=(",", ":")) + "\n"
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
