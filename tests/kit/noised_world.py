"""Masked rounds under a budget in the simulated cluster. It checks each step by holders' secrets."""

import contextlib
import functools
import inspect
import math
from unittest import mock

import msgspec
import numpy as np
from blake3 import blake3

from layerfold.masks import body
from layerfold.masks.arithmetic import MODULUS
from layerfold.masks.envelope import NOISE, split_marks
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
        self._every_draw = set()
        self._drawn_for, self.draws = {}, {}
        """The second has, by mark, a draw's secret and the one that it takes back."""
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
        return {key.removeprefix(records.NOISE) for key in self.ledger.read(under(records.NOISE)).entries}

    async def send(self, url, body):
        answer = await super().send(url, body)
        for holder in self.holders.values():
            for terms, one in holder.core._draws._draws.items():
                self.draws[one.mark], self._drawn_for[one._secret] = (one._secret, one._before), terms
                self._every_draw.add(one)
        takers = {one for one in self._every_draw if one._before}
        void = {one for one in takers if not (one.took_back or one.has_plan)}
        assert not {one.digest for one in void} & {key[0] for key in self.opened}, "a void draw was opened"
        taken = [one._before for one in takers - void]
        assert len(set(taken)) == len(taken), "one draw was taken back twice"
        return answer

    def opened_noise(self, number, layer, maker):
        roll = self.opened[self.rounds[number].digest, layer, maker, NOISE]
        return self.draws[split_marks(roll.marks)[roll.phones.index(NOISE)]]

    def _check_account(self, settings, before, after, counted):
        round = self.rounds.get(after.version)
        rolls = [roll for key, roll in self.opened.items() if round and key[0] == round.digest]
        assert all(NOISE in roll.phones for roll in rolls), "a bucket was opened without its noise"
        if rolls or after.privacy.rho != (before.privacy.rho if before.privacy else 0):
            given = before, after, msgspec.to_builtins(settings.budget), [receipt for receipt, _ in counted]
            with mock.patch.object(checker := self.history._privacy, "leaks", lambda *_: ()):
                assert list(checker.problems(*given)) == []

    def _in_the_weights(self, secret, layer):
        """A draw, as the round that it was drawn for opens it."""
        frame = next(
            one.frame(self.layout, layer)
            for one in self.rounds.values()
            if one.digest == self._drawn_for[secret]
        )
        return frame.restore(drawn(secret, layer).astype(np.float32))

    def _decay(self, round, taken):
        [earlier] = (one for one in self.rounds.values() if one.digest == self._drawn_for[taken])
        budget, left = round.terms.budget, 1024
        assert earlier.terms.budget.place < budget.place
        for _ in range(earlier.terms.budget.place, budget.place):
            left = left * budget.schedule.decay // 1024
        return left / 1024

    def _wrapped(self, round, layer, maker, sent):
        """What the modulus takes off a bucket. About one value in 10^7 is beyond its range."""
        frame, grain = round.frame(self.layout, layer), round.terms.makers[maker][layer].grain
        secret, taken = self.opened_noise(round.terms.round, layer, maker)
        back = drawn(taken, layer) * self._decay(round, taken) if taken else 0
        whole = (drawn(secret, layer) - back) / grain
        for deltas in sent:
            whole += body.of_delta(round, maker, layer, frame, deltas[layer], len(deltas)).plain
        wraps = np.rint(whole / MODULUS)
        assert np.abs(wraps).sum() <= 1 and (np.abs(whole[wraps != 0]) > 4.5 * whole.std()).all()
        return frame.restore((wraps * grain * MODULUS).astype(np.float32))

    def _momentum(self, manifest, layer):
        return decode_state(self.storage.find(manifest.layers[layer].state.name)).get("private_momentum", 0)

    def check_version(self, manifest, before, counted, weights_of, ended, reverted_to, **more):
        """The step saw the opened phones' deltas, at the period's length, and each maker's noise once."""
        if not manifest.is_private:
            return super().check_version(manifest, before, counted, weights_of, ended, reverted_to, **more)
        record, period = manifest.round, manifest.privacy.period
        for index, outcome in enumerate(record.layers):
            assert {one.why for one in outcome.dropped} <= self.may_drop, outcome
            own = [(receipt.maker, deltas) for receipt, deltas in counted if index in deltas]
            whys = {one.maker: one.why for one in outcome.dropped}
            kept = [deltas for maker, deltas in own if maker not in whys]
            if not outcome.applied:
                assert manifest.layers[index].float32 == (reverted_to or before).layers[index].float32
                makers = [maker for maker, _ in own if maker not in whys]
                assert reverted_to or sum(makers.count(one) >= 3 for one in makers) < record.quorum
                continue
            assert outcome.opened == len(kept) >= record.quorum
            assert len(own) - len(kept) == sum(one.phones for one in outcome.dropped)
            round = self.rounds[manifest.version]
            noised = [key[2] for key in self.opened if (*key[:2], key[3]) == (round.digest, index, NOISE)]
            noised = [maker for maker in noised if whys.get(maker) in (None, "too_small")]
            total = np.zeros(4)
            for secret, taken in (self.opened_noise(manifest.version, index, maker) for maker in noised):
                total += self._in_the_weights(secret, index)
                total -= self._in_the_weights(taken, index) * self._decay(round, taken) if taken else 0
            for maker in noised:
                sent = [deltas for one, deltas in own if one == maker and maker not in whys]
                total -= self._wrapped(round, index, maker, sent)
            for deltas in kept:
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
