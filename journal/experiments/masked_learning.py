"""The narrow study through the real steps, scales, plan and opening.

    python -m journal.experiments.masked_learning bits=8 [most=74] [scaled=0] [rounds=300]

Each phone's delta is really prepared. A bucket is masked once, with its other phones' cuts as Gaussian noise.
The policy still sees single phones' norms, so this measures the wire alone. `bits=0` is float32.
"""

import json
import math
import sys
from collections import Counter, defaultdict

import msgspec
import numpy as np

from benchmarks.study.rounds import PHONE_RATE, Training
from benchmarks.study.run import Run
from benchmarks.study.suite import NARROW
from layerfold.masks import arithmetic, figures, opening, plan, scales, sharing, sizes, terms
from layerfold.protocol.messages import Profile
from layerfold.protocol.recipe import Recipe
from layerfold.sim.phones.population import MAKERS
from tests.kit.masked import Parties


class Masked(Training):
    def __init__(self, run, bits, most=256, scaled=1):
        super().__init__(run)
        self.limits, self.is_scaled = sizes.Limits(bits, 10, most, 16, PHONE_RATE), scaled
        self.offers, self.rng = tuple(Parties(1).offers()), np.random.default_rng(run.seed)
        self.sizes, self.trainers, self.energies = {}, {}, [None] * self.layers
        self.fates, self.errors = defaultdict(Counter), defaultdict(list)
        self._upload, self.engine._upload = self.engine._upload, self._each_phone

    def _draw_up(self, number):
        policy, layout, limits = self.server.policy, self.engine.layout, self.limits
        gains = [scales.encode(*each) for each in zip(layout.layers, self.energies, strict=True)]
        layers = [
            terms.LayerTerms(layer.size, policy.clip(at), terms.hash_of_scales(gains[at]))
            for at, layer in enumerate(layout.layers)
        ]

        def portion(maker, at):
            factors = tuple(min(4096, policy.weight(maker, Profile(1, 0, each), at, 1)) for each in range(8))
            own = self.trainers.get((maker, at), [])
            sample = own if len(own) >= 10 else [sizes.Trainer(each, 1) for each in range(8)]
            expected = len(own) if self.trainers else None
            return sizes.portion(limits, layers[at], factors, self.sizes.get((maker, at)), sample, expected)

        made = terms.Terms(
            **{"cluster": "c", "model": "m", "round": number, "salt": "", "base": "", "most_layers": 25},
            **{name: getattr(limits, name) for name in limits._fields[:4]},
            recipe=Recipe(rate=PHONE_RATE),
            holders=self.offers,
            layers=tuple(layers),
            makers={maker: tuple(portion(maker, at) for at in range(self.layers)) for maker in MAKERS},
        )
        self.terms = terms.Round.of(made)
        self.frames = [self.terms.frame(layout, at, own) for at, own in enumerate(gains)]
        self.trainers, self.cells, self.sums = defaultdict(list), defaultdict(list), {}

    def _each_phone(self, thread, prepared, factors, weights, pushes):
        """The kernel adds one phone's clipped deltas at a time, and its norms undo the clip."""
        total, round, found = self.engine._totals[thread], self.terms, np.zeros((2, *factors.shape), "f4")
        deltas, alone = self.engine.by_layer(total), np.zeros_like(factors)
        for at in range(len(factors)):
            alone[at] = factors[at]
            found[:, at] = self._upload(thread, prepared, alone, np.ones_like(weights), pushes)[:, at]
            alone[at], (maker, profile), self.phone = 0, next(self.kinds), self.phone + 1
            for layer in np.flatnonzero(factors[at]).tolist():
                portion, clip = round.terms.makers[maker][layer], round.terms.layers[layer].clip
                weight, delta = round.weight(maker, layer, profile.device_class, 1), deltas[layer]
                delta *= max(1, found[0, at, layer] / clip)
                made = self.frames[layer].prepare(delta, 0 if portion.fills else clip, weight / portion.step)
                self.exact[layer] += delta * (weights[at, layer] * min(1, clip / (found[0, at, layer] or 1)))
                delta[:] = 0
                own = self.trainers[maker, layer]
                cell = layer, maker, f"{len(own) % 2}/{len(own) // 2 // portion.phones}"
                own.append(sizes.Trainer(profile.device_class, 1))
                self.cells[cell].append(plan.Member(str(self.phone), self.phone.to_bytes(16), weight))
                sums = self.sums.setdefault(cell, [0, 0])
                sums[0] += made.plain.astype(np.int64)
                sums[1] += np.array(figures.of_layer(made))
        return found

    def uploads(self, number, kinds, tokens):
        self._draw_up(number)
        self.kinds, self.phone = map(self.fleet.kinds.__getitem__, kinds), 0
        self.exact = self.engine.by_layer(np.zeros_like(self.engine.weights))
        trained, round = super().uploads(number, kinds, tokens), self.terms
        made = plan.Plan(round, [plan.Cell(*cell, members) for cell, members in self.cells.items()])
        period = "first" if number == 1 else "early" if number <= 10 else "later"
        for layer, buckets in made.buckets.items():
            opener, codes = self._opener(layer, buckets)
            total, weight = self.engine.by_layer(trained.total)[layer], 0
            for maker in sorted({bucket.maker for bucket in buckets}):
                opened = opener.open(
                    [each for each in buckets if each.maker == maker], lambda b, c=codes: c[b.maker, b.cells]
                )
                given = round.terms.layers[layer], round.terms.makers[maker][layer], PHONE_RATE
                self.sizes[maker, layer] = sizes.observe(
                    self.sizes.get((maker, layer)), *given, opened.buckets
                )
                for one in opened.buckets:
                    self.fates[period][one.fate] += one.bucket.size
                if opened.phones:
                    total += self.frames[layer].restore(opened.total)
                    weight += opened.weight
            total *= trained.weights[:, layer].sum() / max(1, weight)
            if weight:
                self.errors[period].append(
                    np.sum((total - self.exact[layer]) ** 2) / np.sum(self.exact[layer] ** 2)
                )
            if self.is_scaled:
                self.energies[layer] = scales.observe(
                    self.engine.layout.layers[layer], self.energies[layer], total, number
                )
        return trained

    def _opener(self, layer, buckets):
        round, rows, codes = self.terms, {}, {}
        for bucket in (each for each in buckets if not each.flaw):
            plain, sums = map(
                sum, zip(*(self.sums[layer, bucket.maker, name] for name in bucket.cells), strict=True)
            )
            cuts = math.sqrt(arithmetic.cut_variance(bucket.size - 1, round.terms.bits))
            plain += (
                self.rng.normal(0, cuts * arithmetic.MODULUS / 2**round.terms.bits, len(plain))
                .round()
                .astype(int)
            )
            into = codes[bucket.maker, bucket.cells] = memoryview(bytearray(round.code_bytes(layer)))
            key = self.frames[layer].mask(into, (plain % arithmetic.MODULUS).astype("i4"), self.rng.bytes(32))
            row = np.append(round.packing.pack(key), sharing.elements(sums.tolist()))
            rows[bucket.mark] = {0: row.tobytes()}
        return opening.Opener(round, layer, self.frames[layer], opening.Shares(rows, frozenset(rows))), codes


_receipts = Training._receipts
Training._receipts = lambda self, kinds, one: _receipts(
    self, kinds, one._replace(weights=one.weights.astype(int))
)

if __name__ == "__main__":
    given = {name: json.loads(value) for name, value in (each.split("=") for each in sys.argv[1:])}
    own = {name: given[name] for name in ("bits", "most", "scaled") if name in given}
    run = msgspec.convert(NARROW | {"rounds": 300} | {k: v for k, v in given.items() if k not in own}, Run)
    training = Masked(run, **own) if own["bits"] else Training(run)
    curve = training.train(str(given))
    found = {"losses": [round(each, 4) for each in curve.overall]}
    if own["bits"]:
        errors = {name: float(f"{np.median(each):.3g}") for name, each in training.errors.items()}
        found |= {"fates": training.fates, "median squared error": errors}
    print(json.dumps(given | found), flush=True)
