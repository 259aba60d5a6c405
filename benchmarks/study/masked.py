"""What masks cost the narrow study. It prints each maker's losses as JSON.

    python -m benchmarks.study.masked --bits 12 --rounds 2000 [--set shuffled=0.6]

`--bits 0` is the paired run without masks. A maker's phones on a layer are one bucket, and its rounding is
drawn as Gaussian noise. The lengths, and what is taken out of the mean, are the product's.
"""

import argparse
import json
from functools import partial

import msgspec
import numpy as np

from benchmarks.study.engine import Engine, Trained
from benchmarks.study.rounds import PHONE_RATE, Training
from benchmarks.study.run import Run
from benchmarks.study.suite import NARROW
from layerfold.masks import arithmetic, lengths, rounding
from layerfold.protocol.masking import MaskSettings

UNIT = 1e-12
"""As a clip, it gives every delta one length."""


class Masked(Training):
    def __init__(self, run, masks):
        self.masks, self.noise = masks, np.random.default_rng(run.seed)
        super().__init__(run)
        self.maker_of = np.unique([maker for maker, _ in self.fleet.kinds], return_inverse=True)[1]
        self.unmasked, self.engine.train = self.engine.train, self.in_buckets
        self.engine.train_chosen = partial(Engine.train_chosen, self.engine)  # It calls `train`.

    def make_server(self, layout, weights, settings):
        return super().make_server(layout, weights, msgspec.structs.replace(settings, masks=self.masks))

    def uploads(self, number, kinds, tokens):
        self.makers = self.maker_of[kinds]
        return super().uploads(number, kinds, tokens)

    def in_buckets(self, tokens, lowest, decide, terms):
        masks, by_layer = self.masks, self.engine.by_layer
        found = Trained(np.zeros_like(self.engine.weights), *np.zeros((4, len(tokens), self.layers), "f4"))
        opened, variances = np.zeros((2, self.layers))
        for own in (np.flatnonzero(self.makers == maker) for maker in np.unique(self.makers)):

            def alike(some, norms, own=own):
                scales, weights = decide(own[some], norms)
                found.weights[own[some]] = weights * (scales != 0)
                return PHONE_RATE * (scales != 0), np.ones_like(weights)

            pushes = None if terms.pushes is None else terms.pushes[own]
            own_terms = terms._replace(clips=np.full(self.layers, UNIT), pushes=pushes)
            sent = self.unmasked(tokens[own], lowest[own], alike, own_terms)
            for layer, (total, part) in enumerate(
                zip(by_layer(found.total), by_layer(sent.total), strict=True)
            ):
                trained = sent.weights[:, layer] > 0
                if len(phones := own[trained]) < masks.least_phones:
                    continue
                norms, weights = sent.norms[trained, layer], found.weights[phones, layer]
                clipped = np.minimum(norms, terms.clips[layer]).mean()
                total += part / UNIT * clipped * weights.mean()
                step = clipped * weights.mean() / lengths.usual_steps(masks.bits, masks.most_phones)
                variances[layer] += step**2 / len(part) * arithmetic.cut_variance(len(phones), masks.bits)
                opened[layer] += weights.sum()
                found.norms[phones, layer] = norm = max(clipped, np.exp(np.log(norms).mean()))
                for pooled, agreements in zip(found[3:], sent[3:], strict=True):
                    pooled[phones, layer] = norm * (agreements[trained, layer] / norms).mean()
        for layer, total in enumerate(by_layer(found.total)):
            total += self.noise.normal(0, deviation := variances[layer] ** 0.5, len(total))
            rounding.remove(self.engine.layout.layers[layer], total, deviation)
            total *= found.weights[:, layer].sum() / max(
                1, opened[layer]
            )  # The study divides by all receipts'.
        return found


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bits", type=int, default=MaskSettings().bits)
    parser.add_argument("--rounds", type=int, default=2000)
    parser.add_argument("--set", action="append", default=[], metavar="FIELD=JSON")
    given = parser.parse_args()
    fields = {name: json.loads(value) for name, value in (each.split("=") for each in given.set)}
    run = msgspec.convert(NARROW | fields | {"rounds": given.rounds}, Run)
    curve = (Masked(run, MaskSettings(bits=given.bits)) if given.bits else Training(run)).train()
    print(json.dumps({"bits": given.bits, **fields, "rounds": curve.rounds, "losses": curve.losses}))
