"""What one aggregator knows of the current round: its rules, and every update committed so far."""

import math
from collections import Counter
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from layerfold.aggregator.state import maker_caps
from layerfold.aggregator.state.round_clock import RoundClock
from layerfold.learning import fixed_point
from layerfold.learning.policy import Policy
from layerfold.learning.state import LearningState
from layerfold.privacy.rounds import PrivateRound
from layerfold.protocol import names, scores
from layerfold.protocol.messages import Manifest, Receipt
from layerfold.protocol.records import Round
from layerfold.protocol.tickets import Ticket, phone_key
from layerfold.protocol.update import UpdateFormat


class Book:
    def __init__(
        self,
        opened: Round,
        base: Manifest,
        learning: LearningState,
        now_s: float,
        age_s: float,
        private: PrivateRound | None = None,
    ) -> None:
        self.number, self.settings, self.base = opened.number, opened.settings, base
        self.policy = Policy(learning, base.layout, opened.settings)
        self.private = private
        self.open_layers = private.layers if private else range(len(base.layers))
        self.format = UpdateFormat(base.layout, opened.settings.max_layers)
        self.first_seen_s = now_s
        self.clock = RoundClock(age_s, now_s)
        self._expected_makers, self._first_update_s = opened.maker_count, math.inf

        self.receipts: dict[str, Receipt] = {}
        self.sealed_scores: dict[str, bytes] = {}
        self.holders: dict[str, str] = {}
        """Phone -> the incarnation that committed it."""
        self.by_layer = [0] * len(base.layers)
        self.by_maker: Counter[str] = Counter()
        self.by_holder: Counter[tuple[str, str]] = Counter()
        """By incarnation and maker."""
        self.sequences: Counter[str] = Counter()
        """Incarnation -> how many of its commits are in here."""

    def record(self, incarnation: str, sequence: int, receipts: Iterable[Receipt]) -> None:
        """Take a commit that is known to have landed. Seeing it twice changes nothing."""
        if sequence != self.sequences[incarnation] + 1:
            return
        self.sequences[incarnation] = sequence
        for receipt in receipts:
            phone = phone_key(receipt.maker, receipt.phone)
            if receipt.scores:
                self.sealed_scores[phone], receipt = receipt.scores, replace(receipt, scores=b"")
            self.receipts[phone], self.holders[phone] = receipt, incarnation
            self.by_maker[receipt.maker] += 1
            self.by_holder[incarnation, receipt.maker] += 1
            for counted in receipt.layers:
                self.by_layer[counted.layer] += 1

    def layer_weights(self) -> list[int]:
        totals = [0] * len(self.by_layer)
        for receipt in self.receipts.values():
            for counted in receipt.layers:
                totals[counted.layer] += counted.weight
        return totals

    def honoured(self, layer: int, lost: Collection[str]) -> tuple[int, int]:
        """A layer's phones and their weight, without those that these incarnations committed."""
        kept = (receipt for phone, receipt in self.receipts.items() if self.holders[phone] not in lost)
        weights = [counted.weight for receipt in kept for counted in receipt.layers if counted.layer == layer]
        return len(weights), sum(weights)

    def elapsed_s(self, now_s: float) -> float:
        return self.clock.elapsed_s(now_s)

    def is_due(self, now_s: float) -> bool:
        return len(self.receipts) >= self.settings.goal or self.elapsed_s(now_s) >= self.settings.deadline_s

    def shortfalls(self) -> dict[int, int]:
        """Layer -> how many more phones it needs to reach Q."""
        lacking = ((layer, self.settings.quorum - self.by_layer[layer]) for layer in self.open_layers)
        return {layer: phones for layer, phones in lacking if phones > 0}

    @property
    def is_spent(self) -> bool:
        """The privacy budget allows this round no update."""
        return self.private is not None and self.private.period is None

    def maker_limit(self, now_s: float) -> int | None:
        """The most phones of one maker. None also while a limit could keep the round open for ever."""
        elapsed_s = self.elapsed_s(now_s)
        if self.receipts:
            self._first_update_s = min(self._first_update_s, elapsed_s)
        if self.is_due(now_s) and max(self.by_layer) < self.settings.quorum:
            return None
        return maker_caps.maker_limit(
            self.settings, len(self.by_maker), self._expected_makers, elapsed_s - self._first_update_s
        )

    def maker_is_full(self, maker: str, now_s: float) -> bool:
        limit = self.maker_limit(now_s)
        return limit is not None and self.by_maker[maker] >= limit

    def check(
        self, ticket: Ticket, digest: str, body: names.Bytes
    ) -> tuple[Receipt, list[fixed_point.Scaled]]:
        """Check a body that has this digest, and make the receipt that it gets if it is committed."""
        update = self.format.parse(body)
        if self.private:
            receipt, layers = self.private.count(ticket, digest, update)
            is_paid_for = self.private.period and self.private.period.score_rho
            return replace(receipt, scores=scores.pack(update.report, True) if is_paid_for else b""), layers
        layers = [
            fixed_point.scale(
                layer,
                values,
                self.policy.weight(ticket.maker, ticket.profile, layer, update.examples),
                self.policy.clip(layer),
            )
            for layer, values in update.layers.items()
        ]
        counted = tuple(layer.counted for layer in layers)
        receipt = Receipt(
            self.number, ticket.maker, ticket.phone, digest, update.examples, ticket.profile, counted
        )
        return replace(receipt, scores=scores.pack(update.report)), layers
