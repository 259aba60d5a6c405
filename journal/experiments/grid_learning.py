"""Paired learning runs in which the servers round each update. journal/one-grid.md has the results.

python -m journal.experiments.grid_learning SETTING/ROUNDING/SEED ...

`fine` is 15 bits of each update, `grid` is the product's rule, and `by_norm` is 5 bits below the usual root
mean square, with no guard. A private `grid` is as coarse as the product's is on 1,875,000 values.
"""

import ctypes
import math
import os
import sys
import tempfile
from pathlib import Path

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np
from msgspec.structs import replace

from benchmarks.study import autograd, kernel, paired, suite
from benchmarks.study.private import Private
from benchmarks.study.rounds import Training
from benchmarks.study.run import Run
from layerfold.learning import fixed_point, grid
from layerfold.learning.policy import Policy
from layerfold.privacy import gaussian
from layerfold.support import config

SETTINGS = {
    "narrow": suite.NARROW | {"width": 32, "phones": 640, "rounds": 200, "score_every": 50, "codes": True},
    "private": suite.NARROW | {"phones": 640, "rounds": 200, "score_every": 50, "epsilon": 8, "cohort": 5000},
    "smol": {
        "model": "smollm2-135m",
        "phones": 48,
        "rounds": 24,
        "score_every": 12,
        "scored_windows": 48,
        "codes": True,
    },
}
ADDITION = "FOR(i, size) total[start + i] += share * g[i];"
ROUNDED = """float sample[127], step = steps[layer], typical = 0;
        int found = 0;
        FOR(k, 127) if ((sample[found] = fabsf(g[k * 2654435761ull % size]))) found++;
        FOR(a, found) {
            int below = 0;
            FOR(b, found) below += sample[b] < sample[a];
            if (below <= found / 2) typical = fmaxf(typical, sample[a]);
        }
        if (!typical) continue;
        if (steps[LAYERS]) step = fminf(step, ldexpf(1, ilogbf(share * typical) + 1 - 2));
        step = fmaxf(step, ldexpf(1, ilogbf(share * norms[cell] / sqrtf(size)) + 1 - 15));
        FOR(i, size) total[start + i] += rintf(share / step * g[i]) * step;"""


def rounded(values, step, is_guarded):
    sample = np.abs(values[np.arange(127) * 2654435761 % len(values)])
    if not sample.any():
        return values
    if is_guarded:
        step = min(step, 2.0 ** (math.frexp(np.median(sample[sample > 0]))[1] - fixed_point.TYPICAL_BITS))
    step = max(step, 2.0 ** (math.frexp(np.linalg.norm(values) / len(values) ** 0.5)[1] - 15))
    return np.rint(values / np.float32(step)) * np.float32(step)


class RoundedTotal(np.ndarray):
    def __iadd__(self, values):
        np.asarray(self)[:] += rounded(values, *self.rule)
        return self


def train(setting, rounding, seed):
    run = config.convert(SETTINGS[setting] | {"seed": int(seed)}, Run, setting)
    training = (Private if run.epsilon else Training)(run)
    engine, server, layers = training.engine, training.server, training.engine.layout.layers
    uploads, close = training.uploads, server.close

    def step_of(index):
        if rounding == "fine":
            return 0.0
        if not run.epsilon:
            return 2.0 ** server.policy.grid_exponent(index)
        step = (1 << server.private.period.shift) / math.sqrt(gaussian.VARIANCE) * run.cohort / run.phones
        return step * math.sqrt(1_875_000 / layers[index].size)

    def uploads_rounded(*arguments):
        steps, is_guarded = list(map(step_of, range(len(layers)))), rounding == "grid" and not run.epsilon
        if isinstance(engine, kernel.Kernel):
            (ctypes.c_float * (len(steps) + 1)).in_dll(engine._c, "steps")[:] = [*steps, is_guarded]
            return uploads(*arguments)

        def by_layer(flat):
            found = autograd.Autograd.by_layer(engine, flat)
            if flat is engine._totals[0]:
                found = [each.view(RoundedTotal) for each in found]
                for each, step in zip(found, steps, strict=True):
                    each.rule = step, is_guarded
            return found

        engine.by_layer = by_layer
        return uploads(*arguments)

    def close_and_learn(receipts, each):
        server.receipts = receipts
        found = {
            i: 1.0 if rounding == "by_norm" else grid.evenness(server.layout.layers[i], mean)
            for i, mean in server.means().items()
        }
        close(receipts, each)
        server.state = replace(server.state, evenness=server.state.evenness | found)
        server.policy = Policy(server.state, server.layout, server.settings)

    training.uploads, server.close = uploads_rounded, close if run.epsilon else close_and_learn
    return training.train(f"{setting}/{rounding}/{seed}").overall


if __name__ == "__main__":
    paired.share_samples()
    with tempfile.TemporaryDirectory() as folder:
        source = Path(kernel.__file__).with_suffix(".c").read_text()
        assert ADDITION in source
        source = source.replace(ADDITION, ROUNDED).replace(
            "void upload(", "float steps[LAYERS + 1];\nvoid upload("
        )
        Path(folder, "kernel.c").write_text(source)
        kernel.__file__ = f"{folder}/kernel.py"
        for job in sys.argv[1:]:
            print(job, train(*job.split("/")).round(4).tolist(), flush=True)
