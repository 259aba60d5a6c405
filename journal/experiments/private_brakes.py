"""Brakes on the private search that act before an overshoot. journal/private-brakes.md has the results.

python -m journal.experiments.private_brakes SUBJECT/BRAKE[/NAME=VALUE...] ...
"""

import math
import random
import sys
from unittest import mock

import numpy as np
from msgspec.structs import replace

from layerfold.learning.optimiser import product
from layerfold.privacy import steps
from layerfold.privacy.accounting import DECAY_ONE
from layerfold.support import config
from tests.kit.private_steps import rebound

_step = steps.step


def braked(brake):
    def step(period, place, layer, weights, noised, state, pace, is_faint=False):
        taken, share = _step(period, place, layer, weights, noised, state, pace, is_faint), 1.0
        ahead = pace and steps._Pull.of(noised, state["private_momentum"], period.decay / DECAY_ONE)
        if ahead and "private_trace" in taken.state:
            left = (ahead.agreement + steps._CHANCE * ahead.length) / ahead.length**2
            if brake == "fading":
                share = left
            elif brake == "holding" and left < 1 and taken.pace.rate > pace.rate:
                share = pace.rate / taken.pace.rate
                taken = taken._replace(pace=replace(taken.pace, rate=pace.rate))
            elif brake == "secant":
                last = state["last_step"]
                fall = state["last_pull"] - product(noised, last) - state["last_noise"]
                if fall > 2 * steps._CHANCE * math.sqrt(product(last, last)):
                    move = taken.weights - weights
                    share = product(noised, move) / product(move, move) * product(last, last) / fall
            share = 1.0 if ahead.is_against else min(1.0, max(steps.UPHILL_SHARE, share))
        elif ahead and ahead.is_against and brake == "yielding":
            taken = taken._replace(pace=replace(taken.pace, rate=0.9 * taken.pace.rate))
        move = (taken.weights - weights) * np.float32(share)
        if brake == "secant":
            noise = (1 + period.decay / DECAY_ONE) * steps._FRESH * layer.size * taken.rate * share
            taken.state.update(last_step=move, last_pull=product(noised, move), last_noise=noise)
        return taken if share == 1 else taken._replace(weights=weights + move, rate=taken.rate * share)

    return mock.patch.object(steps, "step", step)


def on_text(subject, pairs):
    from benchmarks.study import suite  # They need PyTorch.
    from benchmarks.study.private import Private
    from benchmarks.study.run import Run

    values = suite.NARROW | suite.RUNS["private"] | {"phones": 500, "cohort": 5000}
    if subject == "pythia":
        values = {"model": "pythia-70m", "text": "second", "phones": 16, "cohort": 5000, "epsilon": 8}
        values |= {"budget_rounds": 300, "rounds": 20, "score_every": 1, "scored_windows": 8, "threads": 1}
    run = config.convert(config.merged(values, config.assignments(pairs)), Run, subject)
    with mock.patch("os.urandom", random.Random(run.seed).randbytes):
        losses = Private(run).train().overall
    rise = (losses - np.minimum.accumulate(losses)).max()
    return f"gain {losses[0] - losses[-1]:.4f}, rebound {rise:.3f}", *losses.round(3)


if __name__ == "__main__":
    for job in sys.argv[1:]:
        subject, brake, *pairs = job.split("/")
        with braked(brake):
            if subject == "quadratic":
                print(job, *(f"{rebound(10.0**power):.2f}" for power in range(-6, 0)))
            else:
                print(job, *on_text(subject, pairs), flush=True)
