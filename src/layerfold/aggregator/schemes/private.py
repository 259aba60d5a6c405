"""A round under a privacy budget, whose noise the aggregators draw from the seal key."""

from collections.abc import Mapping, Sequence
from functools import partial

from msgspec.structs import replace

from layerfold.aggregator.schemes.budgeted import BudgetedScheme
from layerfold.aggregator.schemes.integers import IntegerScheme
from layerfold.aggregator.schemes.turn_files import TurnFiles
from layerfold.aggregator.state.digest import Final
from layerfold.aggregator.state.scheme import Compute, Released, Sealed, Start
from layerfold.aggregator.state.view import View
from layerfold.learning.fixed_point import Scaled
from layerfold.learning.total import Total
from layerfold.privacy import blinding, choice, noised_scores
from layerfold.privacy.rounds import PrivateRound
from layerfold.protocol import scores
from layerfold.protocol.messages import Receipt
from layerfold.protocol.names import Bytes
from layerfold.protocol.records import Count, Reduced
from layerfold.protocol.scores import Figures, Trend
from layerfold.protocol.tickets import Ticket
from layerfold.trust.seal import SealKey


class PrivateScheme(BudgetedScheme[Total], IntegerScheme):
    bears_lost_shares = False
    """Another reducer may find every share, and two totals must not share noise."""

    def __init__(self, start: Start, round: PrivateRound, files: TurnFiles, key: SealKey) -> None:
        super().__init__(start)
        self._spend(round, files)
        self._key = key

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

    def has_read_reports(self, view: View) -> bool:
        """An earlier release may have noised other sums of them."""
        return not view.round.was_sealed_at_upgrade

    def figures(
        self, sealed: Sealed, reports: Mapping[str, Sequence[bytes]], trends: Mapping[str, Trend] | None
    ) -> dict[str, list[Figures | None]] | None:
        if trends is None:  # Another publisher may find them, use other ranges, and the budget pay twice.
            return None
        if not self.has_read_reports(sealed.view):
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

    def _noise_key(self, view: View) -> str:
        return view.seal or ""
