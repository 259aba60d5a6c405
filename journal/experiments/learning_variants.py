"""The learning rule with one mechanism taken out, or with another step. journal/ablations.md,
journal/full-size.md and journal/better-step.md have the results.

    python -m journal.experiments.learning_variants OUT.jsonl SETTING/VARIANT[+VARIANT][/NAME=VALUE...] ...

With $STATES set, a run keeps its state in that folder and goes on from it. With $START, it branches off
from the state in that file.
"""

import dataclasses
import math
import os
import statistics
import sys
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from unittest import mock

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

import msgspec
import numpy as np
from msgspec.structs import replace

from benchmarks import full_size
from benchmarks.server import Server
from benchmarks.study import checkpoint, suite
from benchmarks.study.rounds import PHONE_RATE, Training
from benchmarks.study.run import FEDADAM, Run
from journal.experiments import shampoo
from journal.experiments.step_lab import Knobs
from layerfold.learning import leans, optimiser, policy, rates, steering, votes, weighting, whitening
from layerfold.protocol.weights import split
from layerfold.sim.phones.population import MAKERS, battery_costs
from layerfold.support import config

_NARROW = suite.NARROW | {"phones": 1280, "scored_windows": 512}
_QUARTER = {"model": "quarter", "text": "large", "phones": 256, "rounds": 400, "choice": "priced"}
_QUARTER |= {"threads": 1, "score_every": 100, "scored_windows": 256}
SETTINGS = {
    "long": _NARROW | {"rounds": 2000, "score_every": 100},
    "limited": _NARROW | {"rounds": 800, "recomputing": 0, "shuffled": 0.6},
    "calm": _NARROW | {"rounds": 200, "score_every": 200},
    "against": _NARROW | {"rounds": 200, "score_every": 200, "push": -0.03},
    "along": _NARROW | {"rounds": 200, "score_every": 200, "push": 1},
    "step": _NARROW | {"width": 32, "text": "large", "rounds": 400, "score_every": 100},
    "full": full_size.RUNS["ours"],
    "quick": full_size.RUNS["ours"] | {"choice": "priced", "codes": False, "threads": 1},
    "quarter": _QUARTER,
    "quarter_fedadam": _QUARTER | FEDADAM,
    "pythia": {"model": "pythia-70m", "text": "second", "phones": 64, "rounds": 100, "score_every": 25},
}
SETTINGS["pythia_whole"] = SETTINGS["pythia"] | {"choice": "all", "phones": 24, "rounds": 24, "threads": 1}
SETTINGS["pythia_whole"] |= {"score_every": 12, "scored_windows": 24}
_after, _direction = rates.Rule.after, optimiser._direction


def _without_feedback(since):
    """From that step on, a rate is its floor or its anchor, whichever is higher, within its limits."""

    def after(rule, agreement, swing):
        pace = rule.pace
        if pace.steps < since:
            return _after(rule, agreement, swing)
        anchor = pace.anchor or pace.rate
        return replace(pace, rate=rule._bounded(anchor), steps=pace.steps + 1, anchor=anchor)

    return [mock.patch.object(rates.Rule, "after", after)]


def _stepping(direction):
    return [mock.patch.object(optimiser, "_direction", direction)]


def _powers(spread, *powers):
    """Of a covariance that is scaled to a mean eigenvalue of 1, or of its diagonal."""
    values, vectors = (spread, None) if spread.ndim == 1 else np.linalg.eigh(spread)
    values = values.clip(0) / values.mean() + 1e-3
    return [values**p if vectors is None else (vectors * values**p) @ vectors.T for p in powers]


def _from_left(side, matrix):
    return side[:, None] * matrix if side.ndim == 1 else side @ matrix


def _whitened(power=0.75, kinds=("block", "head"), decay=0.95, longest=512):
    """KL-Shampoo: each side's covariance is taken after whitening the other. As long as today's step."""

    def direction(settings, layer, mean, state, steps, _share):
        moved, kept = _direction(settings, layer, mean, state, steps, 0)
        if layer.kind not in kinds:
            return moved, kept
        keep = optimiser._muon_momenta(steps, 0)[0] if layer.kind == "block" else 1
        aheads, fresh = (
            split(layer, keep * kept["momentum"] + (1 - keep) * mean),
            max(1 - decay, 2 / (steps + 2)),
        )
        for (name, step), new in zip(split(layer, moved).items(), split(layer, mean).values(), strict=True):
            if new.ndim < 2 or not new.any():
                continue
            ahead, new = aheads[name] / np.abs(aheads[name]).max(), new * np.float32(1e5)
            for side, other in ("rows", "columns"), ("columns", "rows"):
                root = state.get(f"{name} {other} root")
                x = new.T if root is None else _from_left(root, new.T)
                seen = x.T @ x if len(new) <= longest else np.einsum("ij,ij->j", x, x)
                spread = kept[f"{name} {side}"] = fresh * seen + (1 - fresh) * state.get(
                    f"{name} {side}", seen
                )
                kept[f"{name} {side} root"], whitener = _powers(spread, -0.5, -power)
                ahead, new = _from_left(whitener, ahead).T, new.T
            step[:] = ahead * (np.linalg.norm(step) / np.linalg.norm(ahead))
        return moved, kept

    return _stepping(direction)


def _with_slow_memory(share, decay):
    """As AdEMAMix does: a second, longer momentum uses old rounds' gradients again."""

    def direction(settings, layer, mean, state, steps, _share):
        moved, kept = _direction(settings, layer, mean, state, steps, 0)
        if layer.kind == "block" and steps >= rates.SEARCH_STEPS:
            slow = kept["slow"] = optimiser._blend(state.get("slow"), mean, decay)
            moved = (
                optimiser._blend(kept["momentum"], mean, optimiser._muon_momenta(steps, 0)[0]) + share * slow
            )
            for strip in optimiser.strips(layer, moved):
                optimiser._orthogonalise_evenly(strip)
        return moved, kept

    return _stepping(direction)


def _balanced(power, most=4.0):
    """Within a block, a matrix with a larger gradient takes a shorter step."""

    def direction(settings, layer, mean, state, steps, _share):
        moved, kept = _direction(settings, layer, mean, state, steps, 0)
        if layer.kind == "block":
            momenta = split(layer, kept["momentum"])
            logs = {name: math.log(np.linalg.norm(each)) for name, each in momenta.items() if each.ndim == 2}
            for name, log in logs.items():
                factor = math.exp(power * (statistics.fmean(logs.values()) - log))
                split(layer, moved)[name] *= min(most, max(1 / most, factor))
        return moved, kept

    return _stepping(direction)


def _ridge(of_mean, of_own):
    """Part of the ridge goes by each row's own variance."""

    def whitener(triangle, side):
        matrix = np.zeros((side, side), np.float32)
        matrix[np.tri(side, dtype=bool)] = triangle
        matrix.ravel()[:: side + 1] += of_mean + of_own * matrix.diagonal()
        shampoo._invert_factor(matrix)
        return matrix

    return [mock.patch.object(shampoo, "_whitener", whitener)]


def _pinned(multiple):
    """After the search a block's rate is this many of its own anchor, or of the top blocks' if more."""
    rules = policy.Policy.rules

    def pinned(self, receipts):
        found, blocks = rules(self, receipts), self._blocks
        top = rates.usual_anchor([found[index].pace for index in blocks[2 * len(blocks) // 3 :]])
        trainers = weighting.usual_trainers(self._state.coverage, policy.Cohort.of(receipts, len(found)))
        for index, share in zip(blocks, steering.supply(trainers[blocks]).tolist(), strict=True):
            if (rule := found[index]).pace.steps >= rates.SEARCH_STEPS:
                rate = multiple * share * max(top, rule.pace.anchor)
                found[index] = dataclasses.replace(rule, least=rate, most=min(rate, rule.most))
        return found

    return [mock.patch.object(policy.Policy, "rules", pinned)]


def _floors(multiple):
    floor = rates.floor
    return [mock.patch.object(rates, "floor", lambda *arguments: multiple * floor(*arguments))]


def _levelled(slope, rounds=250):
    """The coverage's slope falls to this one in so many rounds, however little text they give."""
    plenty = policy.Policy._plenty

    def targets(self, *arguments, unlevelled=policy.Policy._targets):
        least = (1 - slope / 7) * min(1, self._state.rounds / rounds)
        with mock.patch.object(policy.Policy, "_plenty", lambda *each: max(least, plenty(*each))):
            return unlevelled(self, *arguments)

    return [mock.patch.object(policy.Policy, "_targets", targets)]


def _only_blocks(first, stride):
    """Phones go evenly to one block in `stride`, and to the head. The other blocks rest."""

    def prices(self, *_, **__):
        costs = [*battery_costs(len(self._blocks)), 0.0]  # The product's controller would offset these too.
        return [
            -costs[index] if layer.kind == "head" or index % stride == first else steering.CLOSED_PRICE
            for index, layer in enumerate(self._layers)
        ]

    return [mock.patch.object(policy.Policy, "prices", prices)]


def _protecting(most, gain=3.0):
    """A maker whose held-out loss stands above its first weighs more on every layer, up to `most` times."""
    boosts, score, weight = dict.fromkeys(MAKERS, 1.0), Training._score, policy.Policy.weight

    def scored(self, number):
        score(self, number)
        losses = self.progress.curve.losses
        for maker, first, last in zip(MAKERS, losses[0], losses[-1], strict=True):
            boosts[maker] = min(most, max(1.0, boosts[maker] * math.exp(gain * (last - first))))

    def weighed(self, maker, *arguments):
        return round(weight(self, maker, *arguments) * boosts[maker])

    return [
        mock.patch.object(Training, "_score", scored),
        mock.patch.object(policy.Policy, "weight", weighed),
        mock.patch.object(votes, "MAX_EXCESS", 3 * most),
    ]


def _hostile(share, size=1.0, after=20):
    """That share of the phones add `size` clips along each matrix's faintest directions.

    They learn those from the first rounds' means. A real phone could use its own gradients.
    """
    grams, found, means = {}, [], Server.means

    def watched(self):
        given = means(self)
        for index, mean in () if found else given.items():
            for name, each in split(self.layout.layers[index], mean / np.linalg.norm(mean)).items():
                if each.ndim == 2 and self.layout.layers[index].kind == "block":
                    rows, columns = grams.get(name, (0, 0))
                    grams[name] = rows + each @ each.T, columns + each.T @ each
        return given

    def push(self, number, kinds, clips):
        if number <= after:
            return ()
        for layer in self.engine.layout.layers if not found else ():
            found.append(flat := np.zeros(layer.size, np.float32))
            for name in split(layer, flat).keys() & grams.keys():
                split(layer, flat)[name][:] = np.outer(*(np.linalg.eigh(x)[1][:, 0] for x in grams[name]))
            flat /= np.linalg.norm(flat) or 1
        pushes = [flat * np.float32(clip / PHONE_RATE) for flat, clip in zip(found, clips, strict=True)]
        return np.concatenate(pushes), size * (np.arange(len(kinds)) < share * len(kinds))

    return [mock.patch.object(Server, "means", watched), mock.patch.object(Training, "_push", push)]


def _capped(most):
    """No singular value of a whitened step is over so many times the median one."""
    whiten = whitening._whiten

    def capped(ahead, *rest):
        whiten(ahead, *rest)
        squares, vectors = np.linalg.eigh(ahead.astype(float) @ ahead.T)
        gains = np.minimum(1, most * np.sqrt(np.median(squares) / squares.clip(1e-30)))
        step = ((vectors * gains) @ vectors.T).astype(np.float32) @ ahead
        ahead[:] = step * (np.linalg.norm(ahead) / np.linalg.norm(step))

    return [mock.patch.object(whitening, "_whiten", capped)]


def _as_in_0_6_0():
    """No whitening, a thin block's floor falls in proportion to its phones, and feedback hears them all."""
    root = steering.supply
    return [
        mock.patch.object(whitening, "is_affordable", lambda _: False),
        mock.patch.object(steering, "supply", lambda phones: root(phones) ** 2),
        *VARIANTS["strays_count"](),
    ]


VARIANTS = {
    "today": {},
    "0.6.0": _as_in_0_6_0,
    **{f"capped_{each}": partial(_capped, each) for each in (1.5, 3)},
    "hostile_0.01": partial(_hostile, 0.01),
    "half_hostile_0.01": partial(_hostile, 0.01, 0.45),
    "faintly_hostile_0.01": partial(_hostile, 0.01, 0.2),
    "strays_count": lambda: [mock.patch.object(leans, "LEAST_FOR_STRAYS", math.inf)],
    "unwhitened": lambda: [mock.patch.object(whitening, "is_affordable", lambda _: False)],
    **{f"levelled_{each}": partial(_levelled, each) for each in (0, 1, 2)},
    "shampoo": shampoo.patches,
    "no_importance": {"choice": "priced"},
    "no_prices": {"learning": {"steering_gain": 0}},
    "no_factors": lambda: [mock.patch.object(weighting, "factors", lambda *_, **__: {})],
    "no_weights": {"learning": {"weights": "examples"}},
    "no_floors": lambda: _floors(0),
    "no_reach_limit": {"learning": {"reach_power": 0}},
    "no_late_feedback": lambda: _without_feedback(rates.SEARCH_STEPS),
    "no_feedback": lambda: _without_feedback(0),
    "triple_floors": lambda: _floors(3),
    "half_floors": lambda: _floors(0.5),
    "same_phones": {"choice": "all", "phones": full_size.EQUAL_UPLOADS},
    "slope_2": {"learning": {"coverage_slope": 2}},
    "whitened_search": partial(shampoo.steps_from, 0),
    **{f"blocks_{i}_of_{n}": partial(_only_blocks, i, n) for n in (2, 3, 4, 6) for i in range(n)},
    **{f"protecting_{each}": partial(_protecting, each) for each in (3, 10)},
    "high_ridge": lambda: _ridge(0.3, 0),
    "own_ridge": lambda: _ridge(0.002, 0.2),
    **{f"pinned_{each}": partial(_pinned, each) for each in (0.5, 1, 1.5, 2, 3)},
    "whitened": _whitened,
    "balanced": lambda: _balanced(1),
    "half_balanced": lambda: _balanced(0.5),
    "slow_memory": lambda: _with_slow_memory(2, 0.99),
}
"""Changes to the fields of `Run`, or what gives the patches."""


def train(job):
    setting, variants, *pairs = job.split("/")
    values, saved = SETTINGS[setting], None
    if "STATES" in os.environ:
        saved = Path(os.environ["STATES"], f"{job.replace('/', ' ')}.npz")
    with ExitStack() as patches:
        names = [each.partition(":") for each in variants.split("+")]
        knobs = {name: float(value) for name, _, value in names if value}
        plain = [VARIANTS[name] for name, _, value in names if not value]
        for variant in plain + [Knobs(**knobs).patches] * bool(knobs):
            if callable(variant):
                for patch in variant():
                    patches.enter_context(patch)
            else:
                values = config.merged(values, variant)
        run = config.convert(config.merged(values, config.assignments(pairs)), Run, job)
        training = Training(run)
        if start := os.environ.get("START"):
            training.progress = checkpoint.restore(
                Path(start), checkpoint.so_far(Path(start))[0], training.server
            )
        return run, training.train(job, saved)


if __name__ == "__main__":
    for job in sys.argv[2:]:
        run, curve = train(job)
        with open(sys.argv[1], "ab") as file:
            file.write(msgspec.json.encode((job, run, curve)) + b"\n")
        print(job, *curve.overall.round(4), flush=True)
