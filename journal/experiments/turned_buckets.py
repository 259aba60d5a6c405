"""One masked phone turns its bucket's sum. What does each rule cost its maker, and the model?

PYTHONPATH=. python journal/experiments/turned_buckets.py [--seeds 0 1] [--rules ...] [--attacks ...]

Four makers of 40 phones train the fleets' word model, on the product's learning rule. A maker has one bucket
on a layer until it is split, and then buckets of ten.
`journal/bugs/one-phone-got-its-maker-cut.md` has the results.
"""

import argparse
import itertools
from collections import defaultdict
from typing import NamedTuple
from unittest import mock

import numpy as np
from msgspec.structs import replace

from benchmarks.fleets import course
from benchmarks.fleets.buckets import Buckets
from layerfold.aggregator.masking import strays
from layerfold.learning import probe
from layerfold.protocol.masking import Pooled

PHONES, ROUNDS, FIRST, LEAST, TARGET = 40, 100, course.FAULTS_AFTER + 1, 10, "3"
DEVIATIONS = 6.0
RULES = "mean", "median", "stray", "both", "product"
ATTACKS = {  # The bucket's mean along one fixed direction, in usual norms, and its rounds. The clip is 3.
    "none": (0, ()),
    "all split": (0, ()),
    "once": (3, (60,)),
    **{str(push): (push, range(FIRST, ROUNDS + 1)) for push in (3, 1, 0.5, 0.3, 0.15, 0.08, 0.04)},
    "whole maker": (0, ()),
}


class Sum(NamedTuple):
    phones: int
    weight: int
    norm: float
    mean: np.ndarray
    along: np.ndarray
    """The trace, and the recent sample."""


class Judging(Buckets):
    """mean: the rule of release 0.7.0. median: a maker's agreement is the median of its buckets'.

    stray: a bucket far from the rest loses weight in the same round, and the agreement is of what is applied.
    both: that, with the median. All but the first split a maker whose only bucket is far,
    and forget that round.
    product: `aggregator/masking/strays.py`, which splits only a maker that would be cut.
    """

    rule, attack = "mean", ATTACKS["none"]
    first_split = ""

    def __init__(self, *given):
        self.number, self.split, self.credits, self.strays = 0, set(self.first_split), [], 0
        Judging.last = self
        super().__init__(*given)

    def _sums(self, layer, maker, sent):
        count = max(1, len(sent) // LEAST) if maker in self.split else 1
        clip, meter, (strength, rounds) = self.policy.clip(layer), self.policy.meter(layer), self.attack
        for at in range(count):
            deltas, weights = map(np.array, zip(*sent[at::count], strict=True))
            norms = np.linalg.norm(deltas, axis=1)
            length = float(np.minimum(norms, clip).mean())
            mean = length * (deltas / norms[:, None]).mean(axis=0)
            if (maker, at) == (TARGET, 0) and self.number in rounds:
                own = np.random.default_rng(layer).standard_normal(len(mean))
                mean = mean + own * strength * length / np.linalg.norm(own)
                mean *= min(1, clip / np.linalg.norm(mean))
                length = max(length, float(np.linalg.norm(mean)))
            along = [mean @ meter.direction(is_recent) if meter else 0.0 for is_recent in (False, True)]
            yield Sum(len(deltas), int(weights.sum()), length, mean, np.array(along))

    def _opened(self):
        self.number, self.lone = self.number + 1, set()
        self.credits.append(self.policy.credit(TARGET, 0))
        layers, found, doubted = defaultdict(dict), defaultdict(dict), set()
        for (layer, maker), sent in self._sent.items():
            if len(sent) >= LEAST:
                layers[layer][maker] = list(self._sums(layer, maker, sent))
        for layer, makers in layers.items():
            each = list(itertools.chain(*makers.values()))
            centre = np.median(
                [np.median([one.along for one in own], axis=0) for own in makers.values()], axis=0
            )
            luck = 1.48 * np.median([abs(one.along - centre) * one.phones**0.5 for one in each], axis=0)
            luck = np.maximum(luck, np.median([one.norm for one in each]) / len(each[0].mean) ** 0.5)
            self.lone.update((maker, layer) for maker, own in makers.items() if len(own) == 1)
            headings = {
                m: [strays.Heading(one.phones, one.weight, one.along) for one in own]
                for m, own in makers.items()
            }
            shares = strays.shares(headings, self.policy.usual_norm(layer) or self.policy.clip(layer))
            for maker, own in makers.items():
                weights, alongs = (
                    np.array([one.weight for one in own], float),
                    np.array([one.along for one in own]),
                )
                middle = np.median(alongs if len(own) % 2 and len(own) > 1 else [*alongs, centre], axis=0)
                middle = centre if len(own) == 1 else middle
                over = [(abs(one.along - middle) * one.phones**0.5 / luck).max() / DEVIATIONS for one in own]
                if self.rule in ("stray", "both"):
                    weights /= np.maximum(over, 1) ** 2
                    self.strays += sum(one > 1 for one in over)
                if self.rule == "product":
                    weights *= shares[maker]
                    self.strays += int((shares[maker] < 1).sum())
                along = np.average(alongs, axis=0, weights=weights)
                if (
                    self.rule not in ("mean", "product")
                    and len(own) == 1
                    and over[0] > 1
                    and own[0].phones >= 2 * LEAST
                ):
                    along = centre
                    doubted.add(maker)
                elif self.rule in ("median", "both") and len(own) > 1:
                    along = middle
                norm = float(
                    np.median([one.norm for one in own] + [self.policy.usual_norm(layer) or own[0].norm])
                )
                trace, recent = (probe.agreement(one, min(norm, self.policy.clip(layer))) for one in along)
                pooled = Pooled(sum(one.phones for one in own), norm, trace, int(weights.sum()) or 1, recent)
                found[layer][maker] = pooled, np.average([one.mean for one in own], axis=0, weights=weights)
        self.split |= doubted
        return found

    def close(self, *given):
        advance, before = self.policy.advance, self.policy._state.makers

        def sparing(*more):
            state, lone = advance(*more), defaultdict(list)
            for maker, layer in self.lone:
                if self.rule == "product" and maker not in self.split:
                    lone[maker].append(layer)
            spared = strays.spared(before, state.makers, lone)
            self.split.update(spared)
            return replace(state, makers=state.makers | spared)

        self.policy.advance = sparing
        super().close(*given)


def line(rule, attack, seed):
    last = course.Maker(PHONES, push=0.5 * (attack == "whole maker"))
    fleet = course.Fleet((*[course.Maker(PHONES)] * 3, last), ROUNDS, has_masks=True)
    Judging.rule, Judging.attack = rule, ATTACKS[attack]
    Judging.first_split = "0123" * (attack == "all split")
    with mock.patch.object(course, "Buckets", Judging):
        run = course.train(fleet, seed, [1, 1, 1, 0])
    server = Judging.last
    return (
        f"{attack:12}{rule:8}seed {seed}: loss {run.losses[-1]:.3f}, rise {run.rise:.3f}, "
        f"least credit {min(server.credits):.3f}, mean {np.mean(server.credits[FIRST:]):.2f}, "
        f"named {dict(run.blamed)}, split {sorted(server.split)}, buckets cut {server.strays}"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument("--rules", nargs="+", default=RULES)
    parser.add_argument("--attacks", nargs="+", default=list(ATTACKS))
    given = parser.parse_args()
    for seed, attack, rule in itertools.product(given.seeds, given.attacks, given.rules):
        print(line(rule, attack, seed), flush=True)
