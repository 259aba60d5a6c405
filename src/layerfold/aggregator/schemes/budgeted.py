"""What every round under a privacy budget does, whoever draws its noise. `privacy/` has its decisions."""

from abc import abstractmethod
from collections.abc import Mapping
from functools import partial

from msgspec.structs import replace

from layerfold.aggregator.schemes.turn_files import TurnFiles
from layerfold.aggregator.state.digest import Final
from layerfold.aggregator.state.scheme import Guest, Scheme, Sealed, TotalT
from layerfold.aggregator.state.view import View
from layerfold.learning.optimiser import Step
from layerfold.learning.state import LearningState
from layerfold.privacy import accounting, across_models, worth
from layerfold.privacy.rounds import PrivateRound
from layerfold.protocol.messages import Invitation, Manifest
from layerfold.protocol.privacy import Bound, Spending
from layerfold.protocol.receipt_table import Table
from layerfold.protocol.tickets import phone_key
from layerfold.protocol.weights import Floats

_FIRST_GUARDED_FORMAT = 5
"""A round that an earlier release opened has given its receipts with no least number of phones."""


class BudgetedScheme(Scheme[TotalT]):
    hides_lengths = needs_proofs = True
    _declared_rho = 0.0

    def _spend(self, round: PrivateRound, files: TurnFiles) -> None:
        """The end of `__init__`."""
        self.round, self._promised = round, round.budget
        self._turn_files = files
        self.layers, self.is_spent = self.round.layers, self.round.period is None
        if period := self.round.period:
            self.gap, self.resting = period.gap, self.round.turns.resting()
            place = self.round.place
            self.may_idle = worth.may_idle(period, place, self.resting)
            self.is_out_of_turns = worth.is_out_of_turns(period, place, self.settings, self.resting)

    def follow(self, view: View) -> None:
        """A trial may waste its budget, until real phones can reach it."""
        super().follow(view)
        self._declared_rho = across_models.declared(view.round, view.config)
        self.is_too_dear = across_models.overruns(self.base, view.round, view.config)
        # A masked phone holds its invitation against the terms, and keeps its own count of what turns cost.
        if self.settings.masking or not across_models.overruns(
            self.base, view.round, view.config, within_own=True
        ):
            self._promised = self.round.budget
        else:  # With what has been declared since it opened, the round fits only a budget that was raised.
            self._promised = view.config.settings.budget or self.round.budget
        is_guarded = view.config.is_public and view.round.first_format >= _FIRST_GUARDED_FORMAT
        if self.round.period and is_guarded and not self.settings.simulated_phones:
            self.least_phones = worth.least_phones(self.round.period, bool(self.settings.masking))

    async def rounds_of_rest(self, phone_key: str) -> int:
        return await self._turn_files.ask(partial(self.round.turns.rounds_to_wait, phone_key))

    def invite(self, draft: Invitation, guest: Guest) -> Invitation:
        private, phone = self.round, phone_key(guest.maker, guest.phone)
        layers = private.assign(phone, guest.profile, self.settings.max_layers, guest.short or ())
        return replace(
            draft,
            prices=private.prices(layers),
            max_layers=len(layers),
            private_layers=layers,
            budget=Bound(self._promised.epsilon, self._promised.delta),
        )

    def step(
        self, final: Final, layer: int, weights: Floats, mean: Floats, state: Mapping[str, Floats]
    ) -> Step:
        self.require_learning()
        return self.round.step(layer, weights, mean, state, is_faint=bool(self.settings.masking))

    def age(self, layer: int, stepped: Step) -> int:
        return self.round.age

    def advance(self, receipts: Table) -> LearningState:
        self.require_learning()
        return self.round.advance({})

    def spending(self, sealed: Sealed) -> tuple[Spending, dict[str, bytes]]:
        is_too_dear = across_models.overruns(self.base, sealed.view.round, sealed.view.config)
        if sealed.is_withheld and (is_too_dear or not self.is_out_of_turns):
            return self.round.unspent(), {}
        took_turns = Table.joined(self.number, []) if sealed.is_withheld else sealed.receipts.whole()
        return self.round.spending(took_turns, self._noise_key(sealed.view))

    def noise_secret_to_keep(self, made: Manifest) -> str:
        return self.round.secret_to_keep(made.privacy)

    def spent(self) -> Spending | None:
        """In the terms of this round's budget: at its delta, and with the rounds of its period."""
        spent, budget = self.base.privacy, self.round.budget
        if rho := max(accounting.rho_before(budget, spent), self._declared_rho):
            now = accounting.spending(rho, budget.delta, spent.private_since if spent else None)
            spent = replace(spent, epsilon=now.epsilon, delta=now.delta, rho=rho) if spent else now
        return replace(spent, rounds=self.round.place) if spent and self.round.period else spent

    @abstractmethod
    def _noise_key(self, view: View) -> str:
        """Names who drew the round's noise. Only they can take it back."""
