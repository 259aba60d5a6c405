"""Every decision of a private round, as a pure function of its settings and its base version.

Two rules keep the claim true. Only `released` and `noised_sums` let out anything that a phone's text can
move. And a round's noise meets only one total: that of all its receipts.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from layerfold.learning import _kernel
from layerfold.learning.fixed_point import Scaled
from layerfold.learning.optimiser import Step
from layerfold.learning.paces import set_aside
from layerfold.learning.state import LEARNING_FORMAT, LearningState
from layerfold.learning.steering import CLOSED_PRICE
from layerfold.learning.sums import SumPart
from layerfold.learning.total import Total
from layerfold.privacy import accounting, gaussian, steps
from layerfold.privacy.turns import Entries, Turns
from layerfold.protocol import names
from layerfold.protocol.messages import CountedLayer, Manifest, Profile, Receipt
from layerfold.protocol.pace import Pace
from layerfold.protocol.privacy import Budget, Spending
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.receipt_table import Table
from layerfold.protocol.records import Round
from layerfold.protocol.tickets import Ticket, phone_key
from layerfold.protocol.update import Update, Values
from layerfold.protocol.weights import Floats
from layerfold.trust.seal import SealKey

_DEVIATION = math.isqrt(gaussian.VARIANCE)
_FLOAT32_ROOM = 1 - 2.0**-20
_LEAST_NORM = 1e-30
"""A smaller layer rounds to zeros, since a multiplier that lifted it would not fit a float32."""
_FIRST_SECRET_FORMAT = 8


class NoiseSecrets(NamedTuple):
    """Noise takes one of these beside the seal key. Only the open round's record in the ledger has them."""

    own: str = ""
    last: str = ""

    @classmethod
    def of(cls, opened: Round) -> "NoiseSecrets":
        """Simulated phones have nothing to hide, and their audits work the noise out from the key alone."""
        is_secret = opened.format >= _FIRST_SECRET_FORMAT and not opened.settings.simulated_phones
        own = names.digest(f"noise secret {opened.seal_salt}".encode()) if is_secret else ""
        return cls(own, opened.last_noise_secret or "")


def _bounded(layer: int, values: Sequence[Values], norm: float, shift: int) -> Scaled:
    """Scale a layer so that its integers come just under `norm`. The shift and the peak ignore its values.

    Zeros are folded like any values, since the memory that a fold touches can be seen.
    """
    measured = math.sqrt(_kernel.measure(values)[0])
    target = max(0.0, norm * _FLOAT32_ROOM - math.sqrt(sum(size for _, size, _ in values)) / 2)
    scale = target / measured if measured > _LEAST_NORM else 1.0
    multiplier = float(np.float32(scale)) if math.isfinite(measured) else 0.0
    return Scaled(CountedLayer(layer, 0.0, 1, multiplier, shift), values, math.ceil(norm))


class PrivateRound:
    def __init__(
        self,
        budget: Budget,
        base: Manifest,
        learning: LearningState,
        turns: Mapping[str, Entries],
        secrets: NoiseSecrets | None = None,
    ) -> None:
        """`turns` has the base version's files of turns."""
        self.budget, self._base, self._learning = budget, base, learning
        self._secrets = secrets or NoiseSecrets()
        self._number, spent = base.version + 1, base.privacy
        self._salt = base.salt + (spent.salt if spent else "")
        self.period = period = accounting.plan(budget, spent, base.layout, self._number)
        """None if the budget is spent. The round then takes no update."""
        self._going_on = going_on = spent if spent and period and spent.period == period else None
        self.place = going_on.rounds if going_on else 0
        self._last_noise_id = going_on.noise_id if going_on else ""
        self._last_noise_key = going_on.noise_key if going_on else ""
        self.turns = Turns(going_on.turns if going_on else (), turns, period.gap if period else 1, self.place)
        self.layers = range(period.first_layer if period else 0, len(base.layers))
        self._optimiser = f"private from {period.first_version}" if period else learning.optimiser
        # A copy of a model has its source's paces, whose period may have begun with the same number.
        is_own = learning.optimiser == self._optimiser and (self.place or not period)
        self._paces = learning.paces if is_own else {}

    def assign(self, phone: str, profile: Profile, most: int, first: Collection[int]) -> tuple[int, ...]:
        """The layers that a phone must train, since its own choice would tell of its text."""
        reachable = [layer for layer in self.layers if layer >= min(profile.reach, self.layers[-1])]
        reachable.sort(key=lambda i: (i not in first, names.digest(f"{self._number} {phone} {i}".encode())))
        return tuple(sorted(reachable[: min(profile.budget, most)]))

    def prices(self, layers: Collection[int]) -> list[float]:
        return [0.0 if layer in layers else CLOSED_PRICE for layer in range(self.layers.stop)]

    def require_turn(self, ticket: Ticket) -> None:
        if self.period is None or self.turns.rounds_to_wait(phone_key(ticket.maker, ticket.phone)):
            raise Refusal(Reason.FORBIDDEN, "the privacy budget allows this phone no turn in this round")

    def require_asked(self, ticket: Ticket, layers: Collection[int]) -> None:
        if tuple(layers) != ticket.layers or ticket.layers[0] not in self.layers:
            raise Refusal(
                Reason.BAD_LAYOUT, f"the round is private, and asked for layers {list(ticket.layers)}"
            )

    def count(self, ticket: Ticket, digest: str, update: Update) -> tuple[Receipt, list[Scaled]]:
        """No value is refused, not even a NaN, since the refusal would tell of it."""
        self.require_turn(ticket)
        self.require_asked(ticket, update.layers)
        assert self.period
        norm = self.period.norm / math.sqrt(len(update.layers))
        scaled = [_bounded(layer, values, norm, self.period.shift) for layer, values in update.layers.items()]
        shown = tuple(CountedLayer(layer, 0.0, 1, 0.0, 0) for layer in update.layers)
        receipt = Receipt(self._number, ticket.maker, ticket.phone, digest, 1, ticket.profile, shown)
        return replace(receipt, blinded=self._salt), scaled

    def noise_id(self, receipts: Table) -> str:
        """Should a ledger ever go back and fill this round with other updates, they get other noise."""
        history = (self._base.previous or "") + self._base.salt
        lines = [history, str(self._number), *sorted(receipts.digests)]
        return names.digest("\n".join(lines).encode())

    def noise(self, key: SealKey, noise_id: str, layer: int) -> NDArray[np.int64]:
        def drawn(of: str) -> NDArray[np.int64]:
            return gaussian.draw(key.derive(f"noise {of} {layer}"), self._base.layout.layers[layer].size)

        assert self.period
        noise = drawn(noise_id + self._secrets.own)
        # What another seal key drew cannot be taken back.
        if self._last_noise_id and self.period.decay and self._last_noise_key in ("", key.fingerprint):
            noise -= (
                drawn(self._last_noise_id + self._secrets.last) * self.period.decay // accounting.DECAY_ONE
            )
        return noise

    def secret_to_keep(self, spent: Spending | None) -> str:
        """That of the noise which the next round may take back. This round publishes `spent`."""
        if not (spent and spent.period and spent.period.decay and spent.rounds < spent.period.budget.rounds):
            return ""
        return self._secrets.last if spent.noise_id == self._last_noise_id else self._secrets.own

    def released(self, total: Total, key: SealKey, noise_id: str, layer: int) -> tuple[str, Floats]:
        """Add the noise to a layer's whole total. Return its hash, and its values in deviations."""
        total.add(SumPart(self.noise(key, noise_id, layer).data.cast("B"), "<i8", 0))
        return total.digest(), total.mean(0, _DEVIATION)

    def step(
        self, layer: int, weights: Floats, noised: Floats, state: Mapping[str, Floats], is_faint: bool = False
    ) -> Step:
        assert self.period
        shape = self._base.layout.layers[layer]
        return steps.step(
            self.period, self.place, shape, weights, noised, state, self._paces.get(layer), is_faint
        )

    @property
    def age(self) -> int:
        """Of every layer that this round steps."""
        assert self.period
        return steps.age(self.period, self.place)

    def noised_sums(
        self, key: SealKey, sums: NDArray[np.int64], bound: int, label: str
    ) -> tuple[NDArray[np.int64], float]:
        """The sums with noise, and its deviation. The same arguments give the same answer, at no more cost.

        Only phones that are counted in this round may be in `sums`, each with a vector of norm at most
        `bound`, and in one call only.
        """
        assert self.period and self.period.score_rho
        gain = accounting.score_gain(self.period, bound)
        if gain == 0:
            return np.zeros_like(sums), math.inf
        salt = self._salt + self._secrets.own
        secret = key.derive(f"scores {self._base.previous} {self._number} {label}{salt} {sums.tolist()}")
        return (sums * gain + gaussian.draw(secret, len(sums)) + gain // 2) // gain, _DEVIATION / gain

    def advance(self, paces: Mapping[int, Pace | None]) -> LearningState:
        found = self._paces | {layer: pace for layer, pace in paces.items() if pace}
        state = self._learning
        return replace(
            state,
            format=LEARNING_FORMAT,
            rounds=state.rounds + 1,
            optimiser=self._optimiser,
            paces=dict(sorted(found.items())),
            resting=set_aside(state, self._optimiser),
        )

    def unspent(self) -> Spending:
        """For the manifest of a round that released nothing. The next takes its place in the period."""
        spent = self._base.privacy
        since = spent.private_since if spent and spent.private_since else self._number
        same = accounting.spending(accounting.rho_before(self.budget, spent), self.budget.delta, since)
        return (
            replace(self._going_on, private_since=since)
            if self._going_on
            else replace(same, period=self.period)
        )

    def spending(self, receipts: Table, noise_key: str = "") -> tuple[Spending, dict[str, bytes]]:
        """For the round's manifest, with the new files that it names."""
        before, period = self.unspent(), self.period
        if period is None:
            return before, {}
        turns, blobs = self.turns.after(receipts.phones, self._number)
        rho = accounting.spent_rho(period, self.place + 1)
        spending = accounting.spending(rho, self.budget.delta, before.private_since)
        spending = replace(spending, noise_id=self.noise_id(receipts), noise_key=noise_key)
        return replace(spending, period=period, rounds=self.place + 1, turns=turns), blobs
