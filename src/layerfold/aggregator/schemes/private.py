"""A round under a privacy budget. `privacy/` has its decisions."""

from collections.abc import Mapping, Sequence
from functools import partial

from msgspec.structs import replace

from layerfold.aggregator.schemes.integers import IntegerScheme
from layerfold.aggregator.schemes.scheme import Compute, Guest, Released, Sealed, Start
from layerfold.aggregator.schemes.turn_files import TurnFiles
from layerfold.aggregator.state.digest import Final
from layerfold.aggregator.state.view import View
from layerfold.learning.fixed_point import Scaled
from layerfold.learning.optimiser import Step
from layerfold.learning.state import LearningState
from layerfold.learning.total import Total
from layerfold.privacy import accounting, blinding, choice, noised_scores, worth
from layerfold.privacy.rounds import PrivateRound
from layerfold.privacy.turns import Entries
from layerfold.protocol import scores
from layerfold.protocol.messages import Invitation, Receipt
from layerfold.protocol.names import Bytes
from layerfold.protocol.privacy import Bound, Budget, Spending
from layerfold.protocol.receipt_table import Table
from layerfold.protocol.records import Count, Reduced
from layerfold.protocol.scores import Figures, Trend
from layerfold.protocol.tickets import Ticket, phone_key
from layerfold.protocol.weights import Floats
from layerfold.trust.seal import SealKey


class PrivateScheme(IntegerScheme):
    hides_lengths = needs_proofs = True
    bears_lost_shares = False
    """Another reducer may find every share, and two totals must not share noise."""
    keeps_average = False

    def __init__(
        self, start: Start, budget: Budget, turns: Mapping[str, Entries], files: TurnFiles, key: SealKey
    ) -> None:
        super().__init__(start)
        self._turn_files = files
        self.round, self._key = PrivateRound(budget, self.base, self.learning, turns), key
        self.layers, self.is_spent = self.round.layers, self.round.period is None
        if period := self.round.period:
            self.gap, self.resting = period.gap, self.round.turns.resting()
            fleet, place = self.settings.fleet, self.round.place
            self.may_idle = worth.may_idle(period, place, self.resting)
            self.is_out_of_turns = worth.is_out_of_turns(period, place, fleet, self.resting)

    def follow(self, view: View) -> None:
        """A trial may waste its budget, until real phones can reach it."""
        if self.round.period and view.config.is_public and not self.settings.simulated_phones:
            self.least_phones = worth.least_phones(self.round.period)

    async def rounds_to_wait(self, maker: str, phone: str) -> int:
        return await self._turn_files.ask(partial(self.round.turns.rounds_to_wait, phone_key(maker, phone)))

    def invite(self, draft: Invitation, guest: Guest) -> Invitation:
        private, phone = self.round, phone_key(guest.maker, guest.phone)
        layers = private.assign(phone, guest.profile, self.settings.max_layers, guest.short or ())
        return replace(
            draft,
            prices=private.prices(layers),
            max_layers=len(layers),
            private_layers=layers,
            budget=Bound(private.budget.epsilon, private.budget.delta),
        )

    def check(self, ticket: Ticket, digest: str, body: Bytes) -> tuple[Receipt, list[Scaled]]:
        update = self.format.parse(body)
        receipt, layers = self.round.count(ticket, digest, update)
        is_paid_for = self.round.period and self.round.period.score_rho
        receipt = replace(receipt, scores=scores.pack(update.report, True) if is_paid_for else b"")
        return blinding.to_store(receipt, self._key), layers

    async def finalise(self, sealed: Sealed, compute: Compute) -> Final:
        noise_id = await compute(lambda: self.round.noise_id(sealed.receipts.whole()))
        return Final(self.number, sealed.counts, [], noise_id)

    async def release(
        self, final: Final, layer: int, total: Total, counted: Count, blank: Reduced, compute: Compute
    ) -> Released:
        total_hash, noised = await compute(
            partial(self.round.released, total, self._key, final.noise_id, layer)
        )
        return Released(replace(blank, total_hash=total_hash), noised)

    def step(
        self, final: Final, layer: int, weights: Floats, mean: Floats, state: Mapping[str, Floats]
    ) -> Step:
        self.require_learning()
        return self.round.step(layer, weights, mean, state)

    def figures(
        self, sealed: Sealed, reports: Mapping[str, Sequence[bytes]], trends: Mapping[str, Trend] | None
    ) -> dict[str, list[Figures | None]] | None:
        if trends is None:  # Another publisher may find them, use other ranges, and the budget pay twice.
            return None
        if sealed.view.round.was_sealed_at_upgrade:  # That release may have noised other sums of them.
            return {}
        # If the round ran before with other phones, equal figures would show that those had no scores.
        loss, comparison = sealed.view.config.loss, sealed.view.comparison
        is_again = loss and not choice.is_about_choice(loss)
        again = self.round.noise_id(sealed.receipts.whole()) if is_again else ""

        def of(maker: str) -> list[Figures | None]:
            noised = partial(self.round.noised_sums, self._key, label=maker + again)
            within = noised_scores.base_range(trends.get(maker))
            return noised_scores.figures(reports[maker], comparison, within, self.settings.quorum, noised)

        return {maker: of(maker) for maker in reports}

    def advance(self, receipts: Table) -> LearningState:
        self.require_learning()
        return self.round.advance({})

    def spending(self, sealed: Sealed) -> tuple[Spending, dict[str, bytes]]:
        if sealed.is_withheld and not self.is_out_of_turns:
            return self.round.unspent(), {}
        took_turns = Table.joined(self.number, []) if sealed.is_withheld else sealed.receipts.whole()
        return self.round.spending(took_turns, sealed.view.seal or "")

    def spent(self) -> Spending | None:
        """In the terms of this round's budget: at its delta, and with the rounds of its period."""
        spent, budget = self.base.privacy, self.round.budget
        if rho := accounting.rho_before(budget, spent):
            now = accounting.spending(rho, budget.delta, spent.private_since if spent else None)
            spent = replace(spent, epsilon=now.epsilon, delta=now.delta, rho=rho) if spent else now
        return replace(spent, rounds=self.round.place) if spent and self.round.period else spent
