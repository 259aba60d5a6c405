"""A round with no privacy budget. `learning/` has its decisions."""

import contextlib
import dataclasses
import functools
import itertools
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from layerfold.aggregator.closing.failures import unless_passed
from layerfold.aggregator.schemes.integers import IntegerScheme
from layerfold.aggregator.state.digest import Final
from layerfold.aggregator.state.scheme import Compute, Guest, Released, Sealed, Sent, Verdict
from layerfold.learning import fixed_point, grid, optimiser, scoring
from layerfold.learning.rates import Rule
from layerfold.learning.state import LearningState
from layerfold.learning.total import Total
from layerfold.protocol import scores
from layerfold.protocol.messages import Invitation, LayerOutcome, Receipt
from layerfold.protocol.names import Bytes
from layerfold.protocol.receipt_table import Table
from layerfold.protocol.records import Count, Reduced
from layerfold.protocol.scores import Figures, Trend
from layerfold.protocol.tickets import Ticket
from layerfold.protocol.update import Update
from layerfold.protocol.weights import Floats
from layerfold.support import xxh3

_Parsed = tuple[Update, list[fixed_point.Unscaled]]


class PlainScheme(IntegerScheme):
    releases_any_total = True

    def invite(self, draft: Invitation, guest: Guest) -> Invitation:
        prices = self.policy.prices(guest.maker, guest.profile, guest.by_layer, guest.short is not None)
        return replace(draft, prices=prices, usual_norms=self.policy.usual_norms(guest.maker))

    def check_all(self, bodies: Sequence[Sent]) -> list[Verdict]:
        """Sound ones are hashed and measured in one read. Any other is judged again alone, the hash first."""
        parsed, sound = dict[int, _Parsed](), dict[int, Verdict]()
        with contextlib.ExitStack() as stack:
            for at, (ticket, digest, body) in enumerate(bodies):
                if len(digest) == xxh3.DIGITS:
                    with contextlib.suppress(Exception):
                        parsed[at] = self._parse(ticket, body, stack.enter_context(xxh3.Hashing(body)))
            measures = iter(fixed_point.measure_each([one for _, some in parsed.values() for one in some]))
            for at, (update, unscaled) in parsed.items():
                (ticket, digest, _), own = bodies[at], list(itertools.islice(measures, len(unscaled)))
                if (hashing := unscaled[0].hashing) and hashing.hexdigest() == digest:
                    with contextlib.suppress(Exception):
                        sound[at] = self._count(ticket, digest, update, fixed_point.scale_each(unscaled, own))
        return [sound.get(at) or self.verdict_on(sent) for at, sent in enumerate(bodies)]

    def check(self, ticket: Ticket, digest: str, body: Bytes) -> tuple[Receipt, list[fixed_point.Scaled]]:
        update, unscaled = self._parse(ticket, body)
        return self._count(ticket, digest, update, fixed_point.scale_each(unscaled))

    def _parse(self, ticket: Ticket, body: Bytes, hashing: xxh3.Hashing | None = None) -> _Parsed:
        update, policy = self.format.parse(body), self.policy
        return update, [
            fixed_point.Unscaled(
                layer,
                values,
                policy.weight(ticket.maker, ticket.profile, layer, update.examples),
                policy.clip(layer),
                policy.meter(layer),
                self._grids[layer],
                None if place else hashing,
            )
            for place, (layer, values) in enumerate(update.layers.items())
        ]

    def _count(
        self, ticket: Ticket, digest: str, update: Update, layers: list[fixed_point.Scaled]
    ) -> tuple[Receipt, list[fixed_point.Scaled]]:
        counted = tuple(layer.counted for layer in layers)
        receipt = Receipt(
            self.number, ticket.maker, ticket.phone, digest, update.examples, ticket.profile, counted
        )
        return replace(receipt, scores=scores.pack(update.report)), layers

    @functools.cached_property
    def _grids(self) -> list[int | None]:
        return list(map(self.policy.grid_exponent, self.layers))

    @functools.cached_property
    def _blank_rules(self) -> list[Rule]:
        return self.policy.rules([])

    def _rules(self, receipts: Table) -> list[Rule]:
        """A pace is large, and every aggregator has it from the base version, so it is left out."""
        self.require_learning()
        return [
            dataclasses.replace(rule, pace=None) if rule.pace == blank.pace else rule
            for rule, blank in zip(self.policy.rules(receipts), self._blank_rules, strict=True)
        ]

    def _rule(self, final: Final, layer: int) -> Rule:
        rule = final.rules[layer]
        return dataclasses.replace(rule, pace=rule.pace or self._blank_rules[layer].pace)

    async def finalise(self, sealed: Sealed, compute: Compute) -> Final:
        def rules() -> list[Rule]:
            work = functools.partial(self._rules, sealed.receipts.whole())
            return unless_passed("setting the layers' rates", sealed.view.is_ended, work, list[Rule]())

        return Final(self.number, sealed.counts, await compute(rules), "")

    async def release(
        self, final: Final, layer: int, total: Total, counted: Count, blank: Reduced, compute: Compute
    ) -> Released:
        def released() -> Released:
            mean = total.mean(fixed_point.unit_exponent(self.policy.clip(layer)), max(1, counted.weight))
            shape = self.base.layout.layers[layer]
            evenness = grid.evenness(shape, mean) if counted.phones >= self.settings.quorum else 0.0
            return Released(replace(blank, total_hash=total.digest(), evenness=evenness), mean)

        return await compute(released)

    def step(
        self, final: Final, layer: int, weights: Floats, mean: Floats, state: Mapping[str, Floats]
    ) -> optimiser.Step | None:
        if not final.rules:
            return None
        self.require_learning()
        shape, steps = self.base.layout.layers[layer], self.base.layers[layer].steps
        rule = self._rule(final, layer)
        return optimiser.step(self.settings.learning, shape, weights, mean, state, steps, rule)

    def figures(
        self, sealed: Sealed, reports: Mapping[str, Sequence[bytes]], trends: Mapping[str, Trend] | None
    ) -> dict[str, list[Figures | None]]:
        comparison, quorum = sealed.view.comparison, self.settings.quorum

        def of(own: Sequence[bytes]) -> list[Figures | None]:
            paired = [scoring.difference_rows(own, comparison)] if comparison else []
            return [scoring.figures(rows, quorum) for rows in (scoring.base_rows(own), *paired)]

        return {maker: of(own) for maker, own in reports.items()}

    def advance(self, receipts: Table) -> LearningState:
        self.require_learning()
        return self.policy.advance(receipts, {})

    def learnt(self, advanced: LearningState, results: Mapping[int, Reduced]) -> LearningState:
        found = advanced.evenness | {layer: one.evenness for layer, one in results.items() if one.evenness}
        return replace(super().learnt(advanced, results), evenness=dict(sorted(found.items())))

    def outcome(
        self, final: Final | None, layer: int, honoured: Count, result: Reduced | None, quorum: int
    ) -> LayerOutcome:
        outcome = super().outcome(final, layer, honoured, result, quorum)
        outcome = replace(outcome, grid_exponent=None if self.failure else self._grids[layer])
        if not (final and final.rules):
            return outcome
        rule = self._rule(final, layer)
        damping = rule.damping if honoured.phones >= quorum else 1.0  # Fewer phones could show in it.
        return replace(outcome, damping=damping)
