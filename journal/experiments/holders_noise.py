"""The narrow study with each maker's noise: python -m journal.experiments.holders_noise NAME=VALUE...

The terms' sizes, the holders' draws and masks, the opening, the step and the account are the product's. Only
the phones are not masked one by one: a maker's are added as floats, given the error of as many cuts, and
masked once. `real_text.py --long --only private` is the same run with the servers' noise.
"""

import itertools
import json
import math
import random
import sys
from collections import Counter
from functools import partial
from unittest import mock

import msgspec
import numpy as np

from benchmarks.study import suite
from benchmarks.study.engine import Trained
from benchmarks.study.private import Private
from benchmarks.study.run import Run
from layerfold.holder.noise import Draws, _derived
from layerfold.masks import arithmetic, noise, rooms, terms
from layerfold.protocol.masking import LEAST_PHONES
from layerfold.sim.phones.population import MAKERS
from tests.kit.masked import Parties

OWN = {"bits": 0, "restarts": 0.0, "alone": 1, "faint": 1, "by_share": 1, "divided": 1}
"""`bits` in place of the product's. A holder's chance of a restart in a round. Whether a small bucket's noise
is still opened, and whether the step allows for a faint signal. Whether each maker's room follows its share,
and whether large makers get several buckets. With `cohort`, each phone stands for several."""


class Noised(Private):
    def __init__(self, run, own):
        super().__init__(run)
        self.own, self.rng, self.fates = own, np.random.default_rng(run.seed), Counter()
        self.parties, self.draws = Parties(1, MAKERS), {maker: Draws(maker) for maker in MAKERS}
        self.last = {}
        self.makers = np.array([maker for maker, _ in self.fleet.kinds])

    def terms(self):
        private, layout = self.server.private, self.engine.layout
        goal, layers = self.run.cohort or self.run.phones, len(private.layers)
        schedule, last = noise.schedule(private.period, layout), self.last if self.own["by_share"] else {}
        self.rooms = rooms.by_share(goal, 0, MAKERS, last)
        if last and self.own["divided"]:
            self.rooms = rooms.divided(schedule, layers, self.rooms, 128)
        self.bits = self.own["bits"] or max(12, rooms.bits(schedule, layers, self.rooms.values()))
        self.errors = rooms.errors(schedule, layers, self.bits, self.rooms.values())
        budget = terms.BudgetTerms(8, 1e-7, schedule, private.place)
        sizes = {maker: one.bucket_phones for maker, one in self.rooms.items()}
        return terms.Round.of(
            noise.under(self.parties.round(layout=layout, bits=self.bits).terms, budget, sizes)
        )

    def uploads(self, number, kinds, tokens):
        round, layout, luck = self.terms(), self.engine.layout, Private.luck(self, number, len(kinds))
        frames = {index: round.frame(layout, index, b"") for index in round.noised_layers}
        whole, noises = np.zeros_like(self.engine.weights), Counter()
        totals, weights = self.engine.by_layer(whole), np.zeros((len(kinds), self.layers))
        for maker in MAKERS:
            if self.rng.random() < self.own["restarts"]:
                self.draws[maker] = Draws(maker)
            own, count = self.makers[kinds] == maker, self.rooms[maker].draws
            draws = [self.draws[maker].of(round, [self.parties.identities["h0"]], at) for at in range(count)]
            for draw in draws:
                draw.has_plan, draw.followed = True, None
            self.luck = lambda *_, own=own: luck[own]
            self.last[maker] = int(own.sum())
            trained = super().uploads(number, kinds[own], tokens[own])
            for (index, frame), draw in itertools.product(frames.items(), draws):
                phones = np.count_nonzero(trained.weights[:, index]) * (self.run.cohort or len(kinds))
                phones, total = (
                    phones // len(kinds) // count,
                    self.engine.by_layer(trained.total)[index] / count,
                )
                if phones < LEAST_PHONES:
                    self.fates["too_small"] += phones
                    phones, total = 0, 0 * total
                if phones or self.own["alone"]:
                    opened = self.through_the_wire(round, maker, index, frame, draw, total, phones)
                    self.fates["too_long" if opened is None else "opened"] += phones
                    if opened is not None:
                        totals[index] += opened
                        noises[index] += 1
                        weights[own, index] = trained.weights[:, index] * bool(phones)
        for index, count in noises.items():
            totals[index] /= math.sqrt(count)
        self.server.private.step = partial(self.server.private.step, is_faint=self.own["faint"])
        self.server.private.noise = lambda key, noise_id, index: np.zeros(len(totals[index]))
        return Trained(whole, weights, weights, 0 * weights, 0 * weights)

    def through_the_wire(self, round, maker, index, frame, draw, total, phones):
        grain, step = round.terms.makers[maker][index].grain, arithmetic.MODULUS / 2**self.bits
        period = self.server.private.period
        kept = 2 * noise.steps_a_layer(round, maker, index, 4) * step * grain / (period.norm << period.shift)
        steps = kept * np.linalg.norm(total) * noise.DEVIATION / grain / step
        plain = frame.prepare(np.ascontiguousarray(total), float(steps) or 1)
        cuts = step * math.sqrt(arithmetic.cut_variance(max(0, phones - 1), self.bits))
        plain += np.rint(self.rng.normal(0, cuts, len(plain))).astype(np.int32)
        key = frame.mask(codes := memoryview(bytearray(round.code_bytes(index))), plain)
        arithmetic.fold(codes, draw.codes(index, 0), self.bits)
        key += arithmetic.draw_key(arithmetic.Stream(_derived(draw._secret, f"mask {index}")))
        if frame.unmask(opened := np.empty(len(plain), np.float32), codes, key) > noise.most_variance(
            round, maker, index, phones
        ):
            return None
        return frame.restore(opened) * np.float32(grain / noise.DEVIATION)


if __name__ == "__main__":
    given = {name: json.loads(value) for name, value in (each.split("=") for each in sys.argv[1:])}
    fields = suite.NARROW | suite.RUNS["private"] | {name: given[name] for name in given.keys() - OWN}
    training = Noised(msgspec.convert(fields, Run), OWN | given)
    with mock.patch("os.urandom", random.Random(training.run.seed).randbytes):
        gain = round(training.train().gain(), 4)
    print(
        json.dumps(
            given
            | {
                "gain": gain,
                "used_bits": training.bits,
                "draws": sum(one.draws for one in training.rooms.values()),
                "rounding_over_noise": round(math.sqrt(training.errors.rounding / training.errors.noise), 2),
                "fates": training.fates,
                "rates": [round(one.rate, 4) for one in training.server.state.paces.values()],
            },
            default=int,
        )
    )
