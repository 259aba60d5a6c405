"""Holds private rounds against `docs/privacy.md`: one noise for each total, the turns, and the account."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from blake3 import blake3

from layerfold.protocol.messages import CountedLayer, Manifest, Receipt
from layerfold.protocol.privacy import Period, Spending
from layerfold.sim.chaos.checker import arithmetic, noise
from layerfold.sim.chaos.checker.arithmetic import Floats, Total
from layerfold.sim.chaos.checker.optimisers import Doubles, by_strip, is_step, matrices

Counted = Sequence[tuple[Receipt, Mapping[int, Sequence[Floats]]]]
"""Each receipt of a round, with the tensors of each of its layers."""

VARIANCE = 2**63


def worst_rho(period: Period, rounds: int) -> float:
    """Follow the shift that the earliest and most frequent phone causes, a round at a time."""
    shift = squares = 0.0
    for place in range(rounds):
        shift = shift * period.decay / 1024 + (period.norm << period.shift) * (place % period.gap == 0)
        squares += shift**2
    return squares / (2 * VARIANCE)


def least_epsilon(rho: float, delta: float) -> float:
    """That of the continuous Gaussian with this rho, which no honest statement can be below."""
    mu, low, high = math.sqrt(2 * rho), 0.0, 100.0
    while rho and high - low > 1e-6:
        middle = (low + high) / 2
        tails = [math.erfc((middle / mu + side * mu / 2) / math.sqrt(2)) / 2 for side in (-1, 1)]
        low, high = (middle, high) if tails[0] - math.exp(middle) * tails[1] > delta else (low, middle)
    return low


def _capped(strip: Doubles) -> Doubles:
    left, values, right = np.linalg.svd(strip, full_matrices=False)
    return np.asarray(left * np.minimum(values, 0.1 * np.sqrt(strip.shape).sum()) @ right)


def _rounds_before(earlier: Spending | None, spent: Spending) -> int:
    """The earlier rounds of the same period."""
    return earlier.rounds if earlier and earlier.period == spent.period else 0


def _stands_still(earlier: Spending | None, spent: Spending) -> bool:
    return (spent.rho, spent.rounds) == (earlier.rho if earlier else 0, _rounds_before(earlier, spent))


def _account(
    earlier: Spending | None, spent: Spending, period: Period, budget: Mapping[str, Any]
) -> Iterator[str]:
    """The account's rules, which hold of every round, whether or not it pays."""
    if earlier and earlier.period != period and period.rho_before < earlier.rho:
        yield "begins a period that forgets what was spent"
    if spent.rho < period.rho_before + worst_rho(period, spent.rounds):
        yield "states less than one phone can have cost"
    if spent.rounds > budget["rounds"] or spent.epsilon > budget["epsilon"]:
        yield "is past the budget"


class Privacy:
    """Give it rounds in order."""

    def __init__(self, seal_key: bytes, is_masked: bool = False) -> None:
        self._key, self.is_masked = seal_key, is_masked
        self._last_turns: dict[tuple[int, str, str], int] = {}
        self._noise_ids: set[str] = set()
        self.salts: dict[str, str] = {}
        """By noise id, that of its round. Rounds of simulated phones use none."""
        self._momenta: dict[tuple[int, int], Doubles] = {}

    def _derive(self, purpose: str) -> bytes:
        return blake3(purpose.encode(), key=self._key).digest()

    def _drawn(self, noise_id: str, index: int, values: int) -> list[int]:
        salt = self.salts.get(noise_id)
        secret = blake3(f"noise secret {salt}".encode()).hexdigest() if salt else ""
        return noise.draw(self._derive(f"noise {noise_id}{secret} {index}"), values)

    def unblinded(self, stored: Receipt, digests: Iterable[str]) -> str | None:
        """Which of these digests the receipt hides. `problems` checks the salt, after its first 64 digits."""
        salt = stored.digest[64:]
        for digest in digests:
            keyed = self._derive(f"digest{salt} {stored.round} {stored.maker} {stored.phone} {digest}")
            if stored.digest == (self._derive("fingerprint")[:8] + keyed[:24]).hex() + salt:
                return digest
        return None

    def totals(self, before: Manifest, after: Manifest, counted: Counted, quorum: int) -> list[Total]:
        """Those of the layers at quorum have their noise."""
        totals, spent = [Total(layer.size) for layer in after.layout.layers], after.privacy
        if spent is None or (period := spent.period) is None:
            return totals
        for _, layers in counted:
            for index, tensors in layers.items():
                values, norm = np.concatenate(tensors), arithmetic.norm(tensors)
                target = period.norm / math.sqrt(len(layers)) * (1 - 2**-20) - math.sqrt(values.size) / 2
                if 1e-30 < norm < math.inf:
                    totals[index].add(values, 1, max(0, target) / norm, period.shift)
                else:
                    totals[index].add(np.zeros_like(values), 1, 0, 0)
        for index, (total, layer) in enumerate(zip(totals, after.layout.layers, strict=True)):
            if total.phones >= quorum:
                total.shift_by(self._drawn(spent.noise_id, index, layer.size))
                if before.privacy and spent.rounds > 1:
                    last = self._drawn(before.privacy.noise_id, index, layer.size)
                    total.shift_by([-(value * period.decay // 1024) for value in last])
        return totals

    def explains(self, after: Manifest, index: int, old: Floats, new: Floats, total: Total) -> bool:
        """Take the step at the stated rate, and say whether it leads from `old` to `new`."""
        return is_step(old, new, self.step(after, index, total.whole()))

    def step(self, after: Manifest, index: int, total: Doubles) -> Doubles:
        assert after.round and after.privacy and after.privacy.period
        held = after.privacy.period.first_version, index
        momentum = 0.1 * total / math.sqrt(VARIANCE)
        if after.layers[index].steps > 1:
            momentum += 0.9 * self._momenta.get(held, 0)
        self._momenta[held] = momentum
        return after.round.layers[index].rate * np.concatenate(
            [by_strip(_capped, each).ravel() for each in matrices(after.layout.layers[index], momentum)]
        )

    def problems(
        self, before: Manifest, after: Manifest, budget: Mapping[str, Any], receipts: Sequence[Receipt]
    ) -> Iterator[str]:
        spent, earlier = after.privacy, before.privacy
        if spent is None or not after.is_private:
            yield "does not state what is spent"
            return
        if spent.rho < (earlier.rho if earlier else 0):
            yield "states less than was spent before"
        if spent.epsilon < least_epsilon(spent.rho, spent.delta) or spent.delta != budget["delta"]:
            yield f"states an epsilon of {spent.epsilon}, which its rho does not give"
        yield from () if self.is_masked else self.leaks(before, receipts)
        if spent.period:
            yield from _account(earlier, spent, spent.period, budget)
            # An empty round may make way for new terms. It releases nothing, so it need not pay.
            if receipts or not (self.is_masked and _stands_still(earlier, spent)):
                yield from self._payment(earlier, spent)
            yield from self._turns(spent, spent.period, receipts)
        elif receipts:
            yield "counted phones with no budget left"

    def _payment(self, earlier: Spending | None, spent: Spending) -> Iterator[str]:
        if spent.rounds != 1 + _rounds_before(earlier, spent):
            yield f"is round {spent.rounds} of its period"
        if spent.noise_id in self._noise_ids:
            yield "has the noise of an earlier round"
        self._noise_ids.add(spent.noise_id)

    def _turns(self, spent: Spending, period: Period, receipts: Sequence[Receipt]) -> Iterator[str]:
        for receipt in receipts:
            phone = period.first_version, receipt.maker, receipt.phone
            if spent.rounds < self._last_turns.get(phone, -period.gap) + period.gap:
                yield f"counted {receipt.maker}/{receipt.phone} again too soon"
            self._last_turns[phone] = spent.rounds

    def leaks(self, before: Manifest, receipts: Sequence[Receipt]) -> Iterator[str]:
        """These hold even of a round that releases nothing."""
        salt = before.salt + (before.privacy.salt if before.privacy else "")
        if any(receipt.blinded[64:] != salt for receipt in receipts):
            yield "has a receipt that is not blinded with its base's salt"
        for receipt in receipts:
            plain = [CountedLayer(one.layer, 0.0, 1, 0.0, 0) for one in receipt.layers]
            if list(receipt.layers) != plain or receipt.examples != 1 or not receipt.blinded:
                yield f"has a receipt that tells of the text of {receipt.maker}/{receipt.phone}"
