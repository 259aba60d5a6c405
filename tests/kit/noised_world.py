"""Masked rounds under a budget in the simulated cluster. It checks each step by holders' secrets."""

import contextlib
import functools
import inspect
import math
from collections import Counter
from unittest import mock

import msgspec
import numpy as np
from blake3 import blake3

from layerfold.masks import body
from layerfold.masks.arithmetic import MODULUS
from layerfold.masks.envelope import NOISE
from layerfold.protocol import records
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.weights import decode_state
from layerfold.sim.chaos.checker import noise as second_sampler
from layerfold.storage.interfaces import under
from tests.kit import masked_world

BUDGET = BudgetSettings(epsilon=50, rounds=6, turns=2, layers=2, scores_share=0.3)
DEVIATION = 2**31.5


@functools.lru_cache(64)
def drawn(secret, layer):
    return np.array(second_sampler.draw(blake3(f"noise {layer} 0".encode(), key=secret).digest(), 4096))


class NoisedWorld(masked_world.MaskedWorld):
    async def start(self, *given, makers=("acme", "bolt"), **changes):
        self.draws = {}
        """Every one that a holder has made, by mark."""
        self.in_the_weights = set()
        """The secret and the layer of each that a version has stepped by."""
        own = {"privacy": BUDGET, "masks": MaskSettings(bits=16, least_phones=3), "holders": 5 - len(makers)}
        servers = await super().start(*given, makers=makers, seated=makers, **own | changes)
        history, unblinded, of_private = self.history, self.history._unblinded, self.history._check_privacy
        history._unblinded = lambda number, stored: (
            stored if number in self.rounds else unblinded(number, stored)
        )
        history._check_privacy = lambda *given: (self._check_account if given[0].masking else of_private)(
            *given
        )
        return servers

    def noises(self):
        """The makers whose holders have given every draw that is due."""
        seen = self.ledger.read(records.TERMS, under(records.NOISE))
        stored = Counter(
            key.split("/")[2] for key in seen.entries if key != records.TERMS and "/by/" not in key
        )
        due = msgspec.msgpack.decode(seen.entries[records.TERMS].value)["draws"] if stored else {}
        return {maker for maker, draws in stored.items() if draws == due.get(maker, 1)}

    async def send(self, url, body):
        answer = await super().send(url, body)
        for holder in self.holders.values():
            self.draws |= {one.mark: one for one in holder.core._draws._draws.values()}
        void = {one.digest for one in self.draws.values() if one.is_void}
        assert not void & {key[0] for key in self.opened}, "a void draw was opened"
        by_secret, kin = {one.source.secret: one for one in self.draws.values()}, Counter()
        for one in (one for one in self.draws.values() if not one.is_void):
            for layer in one.parents:
                first = one
                while layer in first.parents:
                    first = by_secret[first.parents[layer].secret]
                kin[first, layer, one.source.place] += 1
        assert max(kin.values(), default=0) <= 1, "one draw was taken back twice at one place"
        return answer

    def opened_draws(self, number, layer):
        """Each with its bucket."""
        digest = self.rounds[number].digest
        return {
            self.draws[key[3]]: roll
            for key, roll in self.opened.items()
            if key[:2] == (digest, layer) and key[3] in self.draws
        }

    def opened_noise(self, number, layer, maker):
        """The secret of that maker's only draw, and of the one that it takes back."""
        [draw] = (one for one, roll in self.opened_draws(number, layer).items() if roll.maker == maker)
        return draw.source.secret, draw.parents[layer].secret if layer in draw.parents else None

    def _check_account(self, settings, before, after, counted):
        round = self.rounds.get(after.version)
        rolls = [roll for key, roll in self.opened.items() if round and key[0] == round.digest]
        for roll in rolls:
            noises = {name for name in roll.phones if name.startswith(NOISE)}
            assert noises == {NOISE} or 2 * len(noises) > len(self.holders), "a bucket lacked its noise"
        if rolls or after.privacy.rho != (before.privacy.rho if before.privacy else 0):
            given = before, after, msgspec.to_builtins(settings.budget), [receipt for receipt, _ in counted]
            with mock.patch.object(checker := self.history._privacy, "leaks", lambda *_: ()):
                assert list(checker.problems(*given)) == []

    def _noise(self, round, draw, layer):
        """A draw less what it takes back, before the rotation is undone."""
        if not (parent := draw.parents.get(layer)):
            return drawn(draw.source.secret, layer).astype(float)
        earlier, budget, left = self.rounds[parent.round], round.terms.budget, 1024
        assert earlier.terms.budget.place < budget.place
        assert (parent.secret, layer) in self.in_the_weights, "a draw was taken back that was never added"
        assert earlier.frame(self.layout, layer)._signs == round.frame(self.layout, layer)._signs
        for _ in range(earlier.terms.budget.place, budget.place):
            left = left * budget.schedule.decay // 1024
        return drawn(draw.source.secret, layer) - drawn(parent.secret, layer) * left / 1024

    def _in_the_step(self, round, layer, draws, maker, sent):
        """A bucket's noise, less what the modulus takes off. About one value in 10^7 is beyond its range."""
        frame, grain = round.frame(self.layout, layer), round.terms.makers[maker][layer].grain
        whole = (noise := sum(self._noise(round, draw, layer) for draw in draws)) / grain
        for deltas in sent:
            whole += body.of_delta(round, maker, layer, frame, deltas[layer], len(deltas)).plain
        wraps = np.rint(whole / MODULUS)
        if len(draws) == 1 or any(draw.parents for draw in draws):
            assert np.abs(wraps).sum() <= 1 and (np.abs(whole[wraps != 0]) > 4.5 * whole.std()).all()
        assert np.abs(wraps).mean() < 0.005, "stand-ins that the terms did not foresee wrap only a few values"
        self.in_the_weights |= {(draw.source.secret, layer) for draw in draws}
        return frame.restore((noise - wraps * grain * MODULUS).astype(np.float32))

    def _momentum(self, manifest, layer):
        return decode_state(self.storage.find(manifest.layers[layer].state.name)).get("private_momentum", 0)

    def check_version(self, manifest, before, counted, weights_of, ended, reverted_to, **more):
        """The step saw the opened phones' deltas, at the period's length, and each maker's noise once."""
        if not manifest.is_private:
            return super().check_version(manifest, before, counted, weights_of, ended, reverted_to, **more)
        record, period = manifest.round, manifest.privacy.period
        for index, outcome in enumerate(record.layers):
            assert {one.why for one in outcome.dropped} <= self.may_drop, outcome
            own = [(r, one, deltas) for r, deltas in counted for one in r.layers if one.layer == index]
            gone = {(one.maker, cell) for one in outcome.dropped for cell in one.cells}
            kept = {(r.maker, r.phone): deltas for r, one, deltas in own if (r.maker, one.cell) not in gone}
            if not outcome.applied:
                assert manifest.layers[index].float32 == (reverted_to or before).layers[index].float32
                makers = [maker for maker, _ in kept]
                assert reverted_to or sum(makers.count(one) >= 3 for one in makers) < record.quorum
                continue
            assert outcome.opened == len(kept) >= record.quorum
            assert len(own) - len(kept) == sum(one.phones for one in outcome.dropped)
            round, total, noised = self.rounds[manifest.version], np.zeros(4), []
            opened = self.opened_draws(manifest.version, index)
            for roll in dict.fromkeys(opened.values()):
                sent = [kept.get((roll.maker, one)) for one in roll.phones if not one.startswith(NOISE)]
                if None not in sent:
                    draws = [draw for draw, its in opened.items() if its == roll]
                    total += self._in_the_step(round, index, draws, roll.maker, sent)
                    noised += draws
            for deltas in kept.values():
                length = (period.norm << period.shift) / math.sqrt(len(deltas))
                total += length * deltas[index] / (np.linalg.norm(deltas[index]) or 1)
            seen = self._momentum(manifest, index)
            stepped = range(period.first_version, manifest.version)
            if before.layers[index].state and any(
                self.history.manifests[v].round.layers[index].applied for v in stepped
            ):
                seen = seen - 0.9 * self._momentum(before, index)
            error = 10 * seen * math.sqrt(len(noised)) - total / DEVIATION
            # Rounding is paid for with a little of each length.
            assert np.abs(error).max() < 0.01 + 0.003 * len(kept) * (period.norm << period.shift) / DEVIATION


@contextlib.contextmanager
def noised_rounds():
    with mock.patch.object(masked_world, "MaskedWorld", NoisedWorld), masked_world.masked_rounds():
        yield


def simulated(test):
    run = masked_world.plain.simulated(test)
    (noised := functools.wraps(run)(noised_rounds()(run))).__signature__ = inspect.signature(run)
    return noised


class NoisedStorm(masked_world.MaskedStorm):
    def __init__(self, world):
        super().__init__(world, private=True)

    async def _start(self):
        await super()._start()
        self.world.may_drop.add("no_noise")  # The storm's phones upload even when they were not invited.
