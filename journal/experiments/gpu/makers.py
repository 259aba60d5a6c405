"""How much of a block's noise is the luck of which makers came, as a whitened step sees it. On a CPU.

python makers.py
"""

import numpy as np
import plans
import torch
from cpu import KernelRun
from job import Job
from model import MATRICES
from run import SHARES

WINDOWS = 400
"""In each of two samples of each maker. Their product estimates what they share."""


def measure(run):
    run.load(run.w)

    def mean(maker):
        total = torch.from_numpy(run.kernel.sum(run.text.draw(np.full(WINDOWS, maker), 1, run.dealt)))
        return run.shape.parts(0, total[run.places[0]] / WINDOWS)

    samples, shares = [[mean(maker) for maker in range(len(SHARES))] for _ in range(2)], torch.tensor(SHARES)
    for kind in "plain", "whitened":
        between = within = 0.0
        for name in MATRICES:
            one, other = (torch.stack([each[name] for each in own]) for own in samples)
            if kind == "whitened":
                left, right = run.directions.sides[name]
                one, other = (left.w @ each @ right.w.mT for each in (one, other))
            within += shares @ (one - other).square().sum((1, 2, 3)).double() * WINDOWS / 2
            one, other = (each - torch.tensordot(shares.float(), each, 1) for each in (one, other))
            between += shares @ (one * other).sum((1, 2, 3)).double()
        print(
            "makers",
            run.done,
            kind,
            {k: round(float(between / (between + within / k)), 3) for k in (1, 8, 16)},
        )


if __name__ == "__main__":
    run = KernelRun(Job(**plans.LONG | dict(now=0.3, forgetting=5.0)))
    while run.done < 100:
        run.round()
        if run.done in (10, 100):
            measure(run)
