"""One masked phone turns its bucket's sum. Only a split maker's buckets are judged one by one.

PYTHONPATH=. python journal/experiments/turned_buckets_of_split_makers.py [--rules ...] [--cases ...]

Four makers train the fleets' word model on the product's learning rule. Buckets fill in the order of arrival.
`journal/bugs/one-phone-got-its-maker-cut.md` has the results.
"""

import argparse
import itertools
from collections import defaultdict
from unittest import mock

import numpy as np
from msgspec.structs import replace

from benchmarks.fleets import course
from benchmarks.fleets.buckets import Buckets
from benchmarks.server import Server
from layerfold.aggregator.masking import turning
from layerfold.learning import probe
from layerfold.protocol.masking import Pooled

LEAST, USUAL, TARGET, FIRST = 10, 64, "3", course.FAULTS_AFTER + 1


def push_of(layer, size):
    own = np.random.default_rng(layer).standard_normal(size)
    return own / np.linalg.norm(own)


class Judging(Buckets):
    rule, push, is_split, is_dealt = "before", 0.0, False, False

    def __init__(self, *given):
        self.number, self.split, self.credits = 0, set("0123" * self.is_split), []
        self.honest = self.honest_dropped = self.turned_dropped = 0
        Judging.last = self
        super().__init__(*given)

    def _sums(self, layer, maker, sent):
        count = max(1, len(sent) // LEAST) if maker in self.split else -(-len(sent) // USUAL)
        clip, meter = self.policy.clip(layer), self.policy.meter(layer)
        order = np.random.default_rng([self.number, layer]).permutation(len(sent))
        for at, places in enumerate(np.array_split(order if self.is_dealt else sorted(order), count)):
            deltas, weights = map(np.array, zip(*(sent[i] for i in places), strict=True))
            norms = np.linalg.norm(deltas, axis=1)
            length = float(np.minimum(norms, clip).mean())
            mean = length * (deltas / norms[:, None]).mean(axis=0)
            if is_turned := bool(self.push and (maker, at) == (TARGET, 0) and self.number >= FIRST):
                mean = mean + push_of(layer, len(mean)) * self.push * length / len(deltas)
                mean *= min(1, clip / np.linalg.norm(mean))
                length = max(length, float(np.linalg.norm(mean)))
            along = [mean @ meter.direction(is_recent) if meter else 0.0 for is_recent in (False, True)]
            yield turning.Heading(len(deltas), int(weights.sum()), length, np.array(along)), mean, is_turned

    def _opened(self):
        self.number += 1
        self.credits.append(self.policy.credit(TARGET, 0))
        layers, found = defaultdict(dict), defaultdict(dict)
        for (layer, maker), sent in self._sent.items():
            if len(sent) >= LEAST:
                layers[layer][maker] = list(self._sums(layer, maker, sent))
        for layer, makers in layers.items():
            clip, usual = self.policy.clip(layer), self.policy.usual_norm(layer)
            headings = {maker: [one[0] for one in own] for maker, own in makers.items()}
            size = len(self.weights[layer])
            verdicts = turning.judged(headings, self.split, usual or clip, size)
            for maker, own in makers.items():
                turned, along = verdicts[maker]
                gone = [] if turned is None else [turned]
                self.honest += sum(not one[2] for one in own)
                self.turned_dropped += sum(own[at][2] for at in gone)
                self.honest_dropped += sum(not own[at][2] for at in gone)
                kept, means, _ = zip(*(one for at, one in enumerate(own) if at not in gone), strict=True)
                weights = [one.weight for one in kept]
                norm = float(np.median([one.length for one in kept] + [usual or kept[0].length]))
                trace, recent = (probe.agreement(one, min(norm, clip)) for one in along)
                pooled = Pooled(sum(one.phones for one in kept), norm, trace, sum(weights), recent)
                found[layer][maker] = pooled, np.average(means, axis=0, weights=weights)
        return found

    def close(self, *given):
        advance, before = self.policy.advance, self.policy._state.makers

        def sparing(*more):
            state = advance(*more)
            spared = turning.spared(before, state.makers, self.split) if self.rule != "before" else {}
            self.split.update(spared)
            return replace(state, makers=state.makers | spared)

        self.policy.advance = sparing
        super().close(*given)


class Plain(Server):
    """For comparison: no masks, so the phone's push is clipped."""

    def __init__(self, *given):
        self.number, self.credits, self.split, self.has_pushed = 1, [], (), False
        self.honest = self.honest_dropped = self.turned_dropped = 0
        Judging.last = self
        super().__init__(*given)

    def count(self, maker, profile, examples, deltas):
        if Judging.push and maker == TARGET and self.number >= FIRST and not self.has_pushed:
            self.has_pushed = True
            deltas = {
                at: (push_of(at, len(one)) * Judging.push * np.linalg.norm(one)).astype(np.float32)
                for at, one in deltas.items()
            }
        return super().count(maker, profile, examples, deltas)

    def close(self, *given):
        self.number, self.has_pushed = self.number + 1, False
        self.credits.append(self.policy.credit(TARGET, 0))
        super().close(*given)


def line(rule, case, seed, phones, rounds):
    """A case has any of `split`, `late`, `dealt`, `whole`, and one phone's push in phones' lengths."""
    words, real = case.split("+"), course._deltas
    Judging.rule, Judging.is_split, Judging.is_dealt = rule, "split" in words, "dealt" in words
    Judging.push = next((float(one) for one in words if one[0].isdigit()), 0.0)

    def deltas(maker, *given):
        """The last fifth has four times the text, and deltas twice as long."""
        found = real(maker, *given)
        if "late" in words:
            late = real(course.Maker(phones // 5, sequences=4), *given)
            found[-len(late) :] = late * 2 * np.linalg.norm(found[: len(late)]) / np.linalg.norm(late)
        return found

    last = course.Maker(phones, push=0.5 * ("whole" in words) + 0.1 * ("faint" in words))
    fleet = course.Fleet((*[course.Maker(phones)] * 3, last), rounds, has_masks=rule != "plain")
    with mock.patch.multiple(course, Buckets=Judging, Server=Plain, _deltas=deltas):
        run = course.train(fleet, seed, [1, 1, 1, 0])
    server = Judging.last
    return (
        f"{case:16}{rule:8}seed {seed}: loss {run.losses[-1]:.3f}, rise {run.rise:.3f}, "
        f"credit least {min(server.credits):.2f} mean {np.mean(server.credits[FIRST:]):.2f}, "
        f"named {dict(run.blamed)}, split {''.join(sorted(server.split))}, dropped {server.turned_dropped} "
        f"turned and {server.honest_dropped} of {server.honest} honest"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument("--rules", nargs="+", default=["plain", "before", "after"])
    parser.add_argument("--cases", nargs="+", default=["none", "split", "split+late", "120", "10", "3", "1"])
    parser.add_argument("--phones", type=int, default=40)
    parser.add_argument("--rounds", type=int, default=100)
    given = parser.parse_args()
    for seed, case, rule in itertools.product(given.seeds, given.cases, given.rules):
        print(line(rule, case, seed, given.phones, given.rounds), flush=True)
