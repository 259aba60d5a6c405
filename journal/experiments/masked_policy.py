"""The narrow study under a masked round's policy, with an exact wire.

    python -m journal.experiments.masked_policy masks=1 steered=1 [unheard=0.1] [gathers=1] [push=1]

Makers with under ten phones on a layer are dropped there, and the policy sees only each maker's figures.
"""

import json
import sys

import msgspec
import numpy as np

from benchmarks.server import Server
from benchmarks.study.rounds import Training
from benchmarks.study.run import Run
from benchmarks.study.suite import NARROW
from layerfold.aggregator.masking import lessons
from layerfold.learning import steering
from layerfold.learning.cohort import Cohort
from layerfold.protocol.masking import MaskSettings, Opening, Pooled
from layerfold.sim.phones.population import MAKERS


def gathered(targets, cohort, least=10):
    """The rival that lost.

    Each maker's thin layers pool their phones, and fill as many of those layers as they can. It takes the
    ones that larger makers have left short, and keeps to those that it has, since prices move slowly.
    """
    enough, found, owed = steering._safe(least), targets.copy(), np.zeros(cohort.layer_count)
    counts, reaching = cohort.by_maker_and_layer(), cohort.by_maker_and_reach().cumsum(axis=1)
    for maker in np.argsort(-targets.sum(axis=1), kind="stable"):
        thin = np.flatnonzero(targets[maker] < enough)
        each = min(enough, reaching[maker, -1])
        able = thin[(reaching[maker, thin] >= each) & (targets[maker, thin] >= 0.5)]
        if filled := min(len(able), int((pooled := targets[maker, thin].sum()) / each)):
            worth = targets[maker] + owed + np.minimum(counts[maker], enough) * (counts[maker] >= least)
            found[maker, thin] = 0
            found[maker, able[np.argsort(-worth[able], kind="stable")[:filled]]] = pooled / filled
        owed += targets[maker] - found[maker]
    return found


class Pooling(Server):
    dropped = counted = 0

    def close(self, receipts, each):
        own = self.cohort = Cohort.of(receipts, len(self.weights))
        clips, phones = (
            np.array([self.policy.clip(at) for at in range(own.layer_count)]),
            own.by_maker_and_layer(),
        )

        def sums(values):
            np.add.at(found := np.zeros_like(phones), (own.maker[own.phone], own.layer), values)
            return found

        norms, weights = np.exp(sums(np.log(own.norm + 1e-30)) / np.maximum(phones, 1)), sums(own.weight)
        along = sums(own.weight * np.minimum(own.norm, clips[own.layer]) * own.agreement) / np.maximum(
            weights, 1
        )
        agreements = np.clip(along / np.minimum(norms, clips), -1e4, 1e4)
        self.openings = {
            at: Opening(
                {
                    maker: Pooled(phones[row, at], norms[row, at], agreements[row, at], None)
                    for row, maker in enumerate(own.makers)
                    if phones[row, at] >= 10
                }
            )
            for at in range(own.layer_count)
        }
        self.opened_weights = (weights * (phones >= 10)).sum(axis=0)
        self.dropped, self.counted = self.dropped + phones[phones < 10].sum(), self.counted + phones.sum()
        super().close(lessons.pooled(own, self.policy, self.openings), each)

    def means(self):
        applied = (at for at, one in self.openings.items() if one.phones >= self.settings.quorum)
        return {at: self.totals[at] / float(self.opened_weights[at]) for at in applied}

    def rules(self):
        policy = self.policy
        return [
            policy.rules(lessons.pooled(self.cohort, policy, {at: one}))[at]
            for at, one in self.openings.items()
        ]


class Masked(Training):
    def __init__(self, run, is_steered):
        self.masks = MaskSettings() if is_steered else "off"
        super().__init__(run)
        self.makers = np.array([MAKERS.index(maker) for maker, _ in self.fleet.kinds])
        self._train, self.engine.train = self.engine.train, self._train_and_drop

    def make_server(self, layout, weights, settings):
        return Pooling(layout, weights, msgspec.structs.replace(settings, masks=self.masks))

    def uploads(self, number, kinds, tokens):
        self.own = self.makers[kinds]
        return super().uploads(number, kinds, tokens)

    def _train_and_drop(self, tokens, lowest, decide, terms):
        """Phones choose by price, so it is known beforehand who is dropped."""
        scales, weights = decide(slice(None), None)
        np.add.at(phones := np.zeros((len(MAKERS), self.layers)), self.own, scales > 0)
        kept = weights * (phones[self.own] >= 10)
        trained = self._train(tokens, lowest, lambda some, _: (scales[some], kept[some]), terms)
        return trained._replace(weights=weights * (scales > 0))


if __name__ == "__main__":
    given = {name: json.loads(value) for name, value in (each.split("=") for each in sys.argv[1:])}
    run = msgspec.convert(
        NARROW
        | {"rounds": 150, "choice": "priced"}
        | {k: v for k, v in given.items() if k not in ("masks", "steered", "unheard", "gathers")},
        Run,
    )
    steering.UNHEARD_SHARE = given.get("unheard", steering.UNHEARD_SHARE)
    if steering.UNHEARD_SHARE == 1:
        steering.bucket_quorum = lambda *_: 0
    if given.get("gathers"):
        common = steering.targets
        steering.targets = lambda cohort, *more: gathered(common(cohort, *more), cohort)
    training = Masked(run, given.get("steered")) if given["masks"] else Training(run)
    curve = training.train(str(given))
    found = {
        "losses": [round(each, 4) for each in curve.overall],
        "by maker": curve.losses[-1],
        "named": curve.named,
    }
    if given["masks"]:
        found["dropped"] = round(training.server.dropped / training.server.counted, 4)
    print(json.dumps(given | found), flush=True)
