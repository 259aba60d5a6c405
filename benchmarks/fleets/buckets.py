"""`Server` under masks. A maker's phones on a layer are one bucket, which is summed without rounding."""

import statistics
from collections import defaultdict

import numpy as np

from benchmarks.server import Server
from layerfold.aggregator.masking import lessons
from layerfold.learning.cohort import Cohort
from layerfold.protocol.masking import Opening, Pooled
from layerfold.protocol.messages import CountedLayer, Receipt

_WHOLE_WEIGHT = 256


class Buckets(Server):
    def open(self):
        super().open()
        self._sent = defaultdict(list)

    def count(self, maker, profile, examples, deltas):
        counted, most = [], self.policy.most_examples
        for layer, delta in deltas.items():
            factor = self.policy.factors(maker, layer)[profile.device_class]
            weight = max(1, round(_WHOLE_WEIGHT * min(min(examples, most) * factor, most)))
            self._sent[layer, maker].append((delta, weight))
            counted.append(CountedLayer(layer, 0.0, weight, 0.0, 0))
        return Receipt(0, maker, "", "", examples, profile, tuple(counted))

    def _opened(self):
        """By layer and maker: its figures and its total."""
        found = defaultdict(dict)
        for (layer, maker), sent in self._sent.items():
            if len(sent) >= self.settings.masking.least_phones:
                deltas, weights = map(np.array, zip(*sent, strict=True))
                norms, clip = np.linalg.norm(deltas, axis=1), self.policy.clip(layer)
                length = float(np.minimum(norms, clip).mean())
                mean = length * (deltas / norms[:, None]).mean(axis=0)
                norm, meter = max(length, statistics.geometric_mean(norms)), self.policy.meter(layer)
                along, recent = (
                    round(1e4 * float(mean @ meter.direction(is_recent)) / min(norm, clip)) if meter else 0
                    for is_recent in (False, True)
                )
                found[layer][maker] = Pooled(len(sent), norm, along, int(weights.sum()), recent), mean
        return found

    def close(self, receipts, each=map):
        self._cohort, self._means, self._openings = Cohort.of(receipts, len(self.weights)), {}, {}
        for layer, makers in self._opened().items():
            figures, means = zip(*makers.values(), strict=True)
            if sum(one.phones for one in figures) >= self.settings.quorum:
                self._openings[layer] = Opening(dict(zip(makers, figures, strict=True)))
                weights = [
                    self.policy.credit(maker, layer) * own.weight for maker, (own, _) in makers.items()
                ]
                self._means[layer] = np.average(means, axis=0, weights=weights).astype(np.float32)
        super().close(lessons.pooled(self._cohort, self.policy, self._openings), each)

    def means(self):
        return self._means

    def rules(self):
        return {
            layer: self.policy.rules(
                lessons.pooled(lessons.opened(self._cohort, layer, opening), self.policy, {layer: opening})
            )[layer]
            for layer, opening in self._openings.items()
        }
