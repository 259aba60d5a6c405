"""A masked round under a privacy budget. Each maker's holder adds the noise, so no server can remove it."""

import math
from collections.abc import Collection, Mapping, Sequence
from functools import partial

import msgspec
import numpy as np
from msgspec.structs import replace

from layerfold.aggregator.closing.failures import Awaiting
from layerfold.aggregator.masking import checks, cover, drawing, roster, unmasking
from layerfold.aggregator.masking.cells import CellTotals
from layerfold.aggregator.masking.keys import Keys
from layerfold.aggregator.masking.noises import Noises
from layerfold.aggregator.schemes.budgeted import BudgetedScheme
from layerfold.aggregator.schemes.masked import MaskedScheme, Services
from layerfold.aggregator.schemes.turn_files import TurnFiles
from layerfold.aggregator.state.commits import Commit
from layerfold.aggregator.state.digest import Final
from layerfold.aggregator.state.scheme import Compute, Guest, Released, Scheme, Sealed, Start
from layerfold.aggregator.state.view import View
from layerfold.errors import Lost
from layerfold.holder.messages import Greeting
from layerfold.learning import splits
from layerfold.learning.fixed_point import Scaled
from layerfold.learning.state import LearningState
from layerfold.masks import noise, opening, rooms, terms
from layerfold.masks.committee import Offer
from layerfold.masks.envelope import Drawer
from layerfold.masks.plan import Bucket
from layerfold.privacy import noised_scores, worth
from layerfold.privacy.rounds import PrivateRound
from layerfold.protocol import names
from layerfold.protocol.masking import MOST_STRANDS, MaskSettings, Opening
from layerfold.protocol.messages import CheckIn, Invitation, LayerOutcome, Receipt
from layerfold.protocol.privacy import Spending
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.records import Count, Reduced
from layerfold.protocol.scores import Figures, Trend
from layerfold.protocol.tickets import Ticket
from layerfold.protocol.tokens import Caller
from layerfold.support.clock import now_s
from layerfold.support.tasks import each

_LATE_S = 10.0
_MOST_NOISE_FILES = 4096
"""Of one maker in one round. The ledger lists one for each draw and layer."""
_DRAWS_AT_ONCE = 16


class NoisedScheme(BudgetedScheme[CellTotals], MaskedScheme):
    def __init__(
        self,
        start: Start,
        round: PrivateRound,
        files: TurnFiles,
        masks: MaskSettings,
        view: View,
        services: Services,
    ) -> None:
        MaskedScheme.__init__(self, start, masks, view, services)
        self._spend(round, files)
        self._due_bits = masks.bits
        if round.period:
            self._schedule = noise.schedule(round.period, start.base.layout)
            if makers := view.config.makers.keys() & view.config.holders.keys():
                self._due_bits = self._bits(self._rooms(makers, MOST_STRANDS))
        has_stepped = any(one.applied for one in self.base.round.layers) if self.base.round else False
        is_unlisted = has_stepped and not self.learning.noised
        self._noises = Noises(self.number, None if is_unlisted else self.learning.noised, *services)
        self._is_withheld = False
        self._score_sums: dict[str, tuple[list[int], Bucket]] | None = None
        """By maker, with the bucket that they are of."""
        self._drawn_at_s = math.inf

    # Open

    @property
    def is_prepared(self) -> bool:
        return self.is_spent or super().is_prepared

    def _draw_up(
        self,
        view: View,
        offers: tuple[Offer, ...],
        keys: dict[str, dict[str, str]],
        greetings: Collection[Greeting],
    ) -> drawing.Drawn:
        seated = {maker: own for maker, own in keys.items() if maker in view.config.holders}
        if keys and not seated:
            raise Awaiting("with a budget each maker needs a key holder of its own name, and none has one")
        most_draws = min(
            MOST_STRANDS, _MOST_NOISE_FILES // len(self.layers), *(one.most_strands for one in greetings)
        )
        planned = self._rooms(seated, most_draws) if seated else {}
        cell_phones = {maker: self._cell_room(maker, one) for maker, one in planned.items() if one.draws > 1}
        drawn = drawing.draw_up(view, self._start, self.policy, self._masks, offers, seated, cell_phones)
        plain = replace(terms.Round(drawn.terms).terms, bits=self._bits(planned))
        budget = self.round.budget
        stated = terms.BudgetTerms(budget.epsilon, budget.delta, self._schedule, self.round.place)
        answering = {one.offer.holder for one in greetings}
        stood_in = [maker for maker in planned if maker not in answering or self._was_stood_in_for(maker)]
        bucket_phones = {
            maker: one.phones if maker in stood_in else max(one.bucket_phones, self._enough_phones)
            for maker, one in planned.items()
        }
        return replace(
            drawn,
            terms=msgspec.json.encode(noise.under(plain, stated, bucket_phones, stood_in)),
            draws={maker: one.draws for maker, one in planned.items()},
            most_phones={maker: one.phones for maker, one in planned.items()},
            bucket_phones=bucket_phones,
            stood_in=stood_in,
        )

    @property
    def _enough_phones(self) -> int:
        """So many of one maker let the round close, however they spread over the layers."""
        a_layer = max(self.quorum(self.least_phones), self._masks.least_phones)
        return min(max(self.least_phones, a_layer * len(self.layers)), rooms.whole(terms.MOST_PHONES))

    def _rooms(self, makers: Collection[str], most_draws: int) -> dict[str, rooms.Room]:
        assert self.round.period
        alone = max(worth.least_phones(self.round.period, True), self._enough_phones)
        last = self.learning.maker_phones
        found = rooms.by_share(max(self.settings.goal, self._enough_phones), alone, sorted(makers), last)
        for maker in found.keys() & self._splits.keys():
            found[maker] = found[maker]._replace(draws=min(self._splits[maker].buckets, most_draws))
        # Further draws for a first round alone would stay in the weights for good.
        return rooms.divided(self._schedule, len(self.layers), found, most_draws) if last else found

    def _bits(self, planned: Mapping[str, rooms.Room]) -> int:
        """A split's further noise is no reason to round more coarsely."""
        usual = [one._replace(draws=1) if maker in self._splits else one for maker, one in planned.items()]
        return max(self._masks.bits, rooms.bits(self._schedule, len(self.layers), usual))

    def _cell_room(self, maker: str, room: rooms.Room) -> int:
        split = self._splits.get(maker)
        most = split.bucket_phones // rooms.CELLS_A_BUCKET if split else room.cell_phones
        return max(self._masks.least_phones, min(most, room.cell_phones))

    async def catch_up(self, view: View) -> None:
        await super().catch_up(view)
        await self._noises.catch_up(view)
        if view.has_terms:
            self._drawn_at_s = min(self._drawn_at_s, now_s())

    def lead(self, view: View) -> None:
        super().lead(view)
        if not (self._drawn and view.has_terms and not view.is_ended):
            return
        round, record = self._drawn.round, self._drawn.record
        for maker in filter(self.awaits, round.terms.makers):
            self._noises.gather(view, round, maker, record.draws.get(maker, 1))
            if self._needs_stand_ins(view, maker):
                self._noises.gather_stand_ins(view, round, maker, has_room=maker in record.stood_in)

    def awaits(self, holder: str) -> bool:
        """Also while others stand in for it, since its own noise is less."""
        is_a_makers = self._drawn and holder in self._drawn.maker_keys
        return bool(is_a_makers) and self._cover(holder) != [Drawer(holder)]

    def _cover(self, maker: str) -> list[Drawer]:
        drawn = self._terms
        return cover.of(drawn.round, maker, self._noises.stored, drawn.record.draws.get(maker, 1))

    def _was_stood_in_for(self, maker: str) -> bool:
        return cover.was_stood_in_for(self.learning.noised, maker)

    def _needs_stand_ins(self, view: View, maker: str) -> bool:
        """Once a round could not close without that maker, the next ones do not wait to find that out."""
        if self._was_stood_in_for(maker):
            return self._is_late or maker not in self._services.holders.last_greetings
        is_ready = view.overdue is not None and view.overdue.ready_at_s is not None
        return (
            not is_ready
            and view.round_age_s > self.settings.deadline_s + self.settings.quorum_wait_s + _LATE_S
        )

    @property
    def _is_late(self) -> bool:
        return now_s() > self._drawn_at_s + _LATE_S

    def end(self, leads: bool) -> None:
        self._noises.end()
        if leads and self._is_withheld and self._drawn:
            self._services.holders.void(self._drawn.round)
        super().end(leads)

    def warnings(self) -> list[str]:
        config = self._view.config
        awaited = set(filter(self.awaits, self._drawn.maker_keys)) if self._drawn and self._is_late else set()
        stood_in = set(filter(self._cover, awaited))
        unheard = "their key holders are not pinned by the others, or have not given this round's noise"
        whys = {
            "sit out, as no key holder has their name": config.makers.keys() - config.holders.keys(),
            f"sit out, as {unheard}": awaited - stood_in,
            "take part under several other holders' noise, until their own key holders give theirs": stood_in,
        }
        return super().warnings() + [
            f"These makers' phones {why}: {', '.join(sorted(own))}." for why, own in whys.items() if own
        ]

    def _remedy(self, maker: str) -> str:
        if self._splits[maker].buckets == 1:
            return "It still has one bucket, since the rounds have too few phones for more draws of noise."
        if self._drawn and self._drawn.record.draws.get(maker) == 1:
            return "It keeps one bucket until every key holder has been upgraded."
        return super()._remedy(maker)

    # Invite, check and fold

    def can_invite(self, caller: Caller, request: CheckIn) -> bool:
        return super().can_invite(caller, request) and bool(self._cover(caller.maker))

    def most_phones(self, maker: str, is_short: bool = False) -> int | None:
        """Under stand-ins' noise, they all go into one bucket.

        Only release 0.7.0 draws up rooms too small to close a round, and it lifts them when that is short.
        """
        stated = {}
        if self._drawn:
            record = self._drawn.record
            stated = record.bucket_phones if self.awaits(maker) else record.most_phones
        return max(stated.get(maker) or rooms.whole(self.settings.goal), is_short * self._enough_phones)

    def closed_layers(self, maker: str) -> Collection[int]:
        return ()

    def most_comparers(self, maker: str, asked: int) -> int:
        """Under a budget, every phone sends the same kind of report."""
        return asked

    def invite(self, draft: Invitation, guest: Guest) -> Invitation:
        return replace(super().invite(draft, guest), terms=self._terms.name)

    def check(
        self, ticket: Ticket, digest: str, data: names.Bytes, reading: checks.Reading | None = None
    ) -> tuple[Receipt, list[Scaled]]:
        self.round.require_turn(ticket)
        receipt, layers = super().check(ticket, digest, data, reading)
        self.round.require_asked(ticket, [one.layer for one in receipt.layers])
        if roster.has_scores(receipt) != bool(self._schedule.score_grain):
            raise Refusal(Reason.BAD_LAYOUT, "the round is private, so an update needs its slot of scores")
        return receipt, layers

    # Release

    def _roster(self, commits: Sequence[Commit]) -> roster.Roster:
        """Draws of a maker's own holder are opened even if they are too few for its phones to be invited."""
        stored = self._noises.stored
        drawers = (
            one.name for maker in self._terms.maker_keys for one in self._cover(maker) or [Drawer(maker)]
        )
        marks = {name: [one.mark for one in stored[name]] for name in drawers if name in stored}
        return self._terms.register.sealed(commits, marks)

    async def finalise(self, sealed: Sealed, compute: Compute) -> Final:
        self._is_withheld = self._withholding(sealed).is_withheld
        return await super().finalise(sealed, compute)

    def _withholding(self, sealed: Sealed) -> Sealed:
        """An empty round that ended by itself only made way for new terms. Not even a trial pays for it."""
        made_way = not (sealed.counts.phones or sealed.view.is_ended)
        return sealed._replace(is_withheld=sealed.is_withheld or made_way)

    def _keys_to_open(self) -> Keys | None:
        return None if self._is_withheld else super()._keys_to_open()

    async def release(
        self, final: Final, layer: int, total: CellTotals, counted: Count, blank: Reduced, compute: Compute
    ) -> Released:
        if not (keys := self._keys_to_open()):
            return Released(blank, None)
        round, buckets, is_ended = self._terms.round, keys.plan.buckets[layer], self._view.is_ended
        if not is_ended and any(total.phones(unmasking.cells_of(one)) != len(one.weights) for one in buckets):
            raise Lost(f"a sum of layer {layer} does not hold the phones that its receipts name")

        async def unmask(shares: opening.Shares) -> unmasking.Unmasked:
            frame = await compute(partial(round.frame, self.base.layout, layer))
            opened = unmasking.NoisedLayer(round, layer, frame, total, shares)
            for at in range(0, len(buckets), _DRAWS_AT_ONCE):
                some = buckets[at : at + _DRAWS_AT_ONCE]
                codes = await each(some, lambda one: self._noises.codes(one, layer, frame.bits, is_ended))
                await total.bring(map(unmasking.cells_of, some), compute)
                await compute(partial(opened.add, some, codes))
            await total.bring([opened.opened_cells], compute)
            return await compute(opened.unmasked)

        found, noised, total_hash = await keys.open(layer, is_ended, unmask)
        is_enough = found.phones >= self.quorum(self._view.round.least_phones)
        return Released(replace(blank, total_hash=total_hash, opening=found), noised if is_enough else None)

    # Record

    async def gather_figures(self, compute: Compute) -> None:
        async def read(shares: opening.Shares) -> dict[str, tuple[list[int], Bucket]]:
            enough = [one for one in buckets if len(one.weights) >= self.settings.quorum]
            of_bucket = partial(opening.open_figures, self._terms.round, terms.SCORES, shares=shares)
            found = await opening.each_of(enough, lambda one: compute(partial(of_bucket, one)))
            self._has_shut_reports = not all(found)
            return {one.maker: (sums, one) for one, sums in zip(enough, found, strict=True) if sums}

        keys = self._keys_to_open()
        if keys and (buckets := keys.plan.buckets.get(terms.SCORES, [])) and self._score_sums is None:
            self._score_sums = await keys.open(terms.SCORES, self._view.is_ended, read)

    def figures(
        self, sealed: Sealed, reports: Mapping[str, Sequence[bytes]], trends: Mapping[str, Trend] | None
    ) -> dict[str, list[Figures | None]]:
        """The terms fix the ranges, so every publisher reads the same sums alike."""

        def of(maker: str, sums: list[int], bucket: Bucket) -> list[Figures | None]:
            within = noise.score_range(self._terms.round, maker)
            deviation = noise.DEVIATION * math.sqrt(len(bucket.drawers)) / self._schedule.score_grain
            phones = len(bucket.weights)
            return noised_scores.read(np.array(sums), deviation, within, self.settings.quorum, phones)

        return {maker: of(maker, *found) for maker, found in (self._score_sums or {}).items()}

    def spending(self, sealed: Sealed) -> tuple[Spending, dict[str, bytes]]:
        return super().spending(self._withholding(sealed))

    def learnt(self, advanced: LearningState, results: Mapping[int, Reduced]) -> LearningState:
        stepped = {layer: one.opening for layer, one in results.items() if one.opening and one.pace}
        noised = cover.applied_after(self.learning.noised, self._noises.stored, self.number, stepped)
        state = replace(advanced, noised=noised)
        if len(self._cohort.maker) >= rooms.LEAST_SAMPLE:
            state = replace(state, maker_phones=dict(sorted(self._phones_by_maker().items())))
        return Scheme.learnt(
            self, self._with_splits(self._with_rests(state), results, self._parts()), results
        )

    def _parts(self) -> int:
        """How many draws the round could bear, were every maker split. A trial may waste its budget."""
        if not (self.least_phones and self.round.period):
            return splits.PARTS
        affordable = (len(self._cohort.maker) / worth.least_phones(self.round.period)) ** 2
        return max(1, min(splits.PARTS, int(affordable)))

    def outcome(
        self, final: Final | None, layer: int, honoured: Count, result: Reduced | None, quorum: int
    ) -> LayerOutcome:
        found = (result and result.opening) or Opening()
        outcome = Scheme.outcome(self, final, layer, honoured, result, quorum)
        is_applied = outcome.applied and found.phones >= quorum
        return replace(outcome, applied=is_applied, opened=found.phones, dropped=found.dropped)

    def _noise_key(self, view: View) -> str:
        """No seal key's, so a round without masks that comes next takes nothing back."""
        return "holders"
