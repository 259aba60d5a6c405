"""A round in which servers see only sums of updates. `aggregator/masking/` has its parts."""

import contextlib
import time
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from layerfold.aggregator.closing import revert
from layerfold.aggregator.closing.failures import Awaiting, unless_passed
from layerfold.aggregator.masking import (
    cells,
    checks,
    comparers,
    drawing,
    lessons,
    norms,
    restarts,
    roster,
    turning,
    unmasking,
)
from layerfold.aggregator.masking.cells import CellSums, CellTotals, Dealer
from layerfold.aggregator.masking.keys import Keys
from layerfold.aggregator.masking.later_keys import LaterKeys
from layerfold.aggregator.masking.quorum import Quorums
from layerfold.aggregator.masking.untold import Untold
from layerfold.aggregator.masking.vouching import Signers
from layerfold.aggregator.masking.watch import Watch
from layerfold.aggregator.state.commits import Commit
from layerfold.aggregator.state.digest import Counts, Final
from layerfold.aggregator.state.scheme import Compute, Guest, LayerSum, Released, Scheme, Sealed, Start
from layerfold.aggregator.state.view import View
from layerfold.errors import Lost, Unavailable
from layerfold.holder.client import Holders, listed
from layerfold.holder.messages import Greeting
from layerfold.learning import optimiser, rests, splits
from layerfold.learning.cohort import Cohort
from layerfold.learning.fixed_point import Scaled
from layerfold.learning.policy import LAST_OLD_FORMAT, LATE_DISCOUNT
from layerfold.learning.rates import Rule
from layerfold.learning.state import LearningState
from layerfold.learning.sums import SumPart
from layerfold.masks import arithmetic, body, lengths, opening, terms
from layerfold.masks.committee import Offer, Thresholds
from layerfold.masks.figures import Scores
from layerfold.protocol import names, records, wording
from layerfold.protocol.masking import TERMS_FORMAT, MaskSettings, Opening
from layerfold.protocol.messages import CheckIn, CountedLayer, Invitation, LayerOutcome, Receipt
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.receipt_table import Table
from layerfold.protocol.records import Count, Kit, Reduced
from layerfold.protocol.scores import Figures, Trend
from layerfold.protocol.tickets import Ticket
from layerfold.protocol.tokens import Caller
from layerfold.protocol.weights import Floats
from layerfold.storage import transactions
from layerfold.storage.interfaces import Blobs, Ledger
from layerfold.support import xxh3
from layerfold.support.tasks import each

_LEAST_UNLOGGED_BYTES = 1 << 20


class _Terms:
    """A round's terms, and what follows from them."""

    def __init__(self, drawn: drawing.Drawn, ledger_format: int, ledger: Ledger) -> None:
        self.round, self.kit = terms.Round(drawn.terms), drawn.kit
        self.name = names.version_file(self.round.terms.round, "terms", drawn.terms).name
        self.dealer, self.signers = Dealer(self.round.terms, ledger_format), Signers(drawn.maker_keys)
        self.maker_keys, self.later_keys = self.signers.keys, LaterKeys(self.signers, ledger)
        self.used_keys = drawn.used_keys + [
            (maker, key) for maker, own in self.maker_keys.items() for key in own
        ]
        self.seats, self.watch = drawn.seats, Watch(self.round, self.maker_keys)
        self.record = drawn
        self.register = roster.Register(self.round)
        self.quorums = Quorums(self.round)


class Services(NamedTuple):
    holders: Holders
    ledger: Ledger
    blobs: Blobs


class MaskedScheme(Scheme[CellTotals]):
    hides_lengths = needs_all_receipts = has_terms = True

    def __init__(self, start: Start, masks: MaskSettings, view: View, services: Services) -> None:
        super().__init__(start)
        self._start, self._masks, self._view, self._services = start, masks, view, services
        self._makers = max(1, len(view.config.makers))
        self._rests = rests.in_force(self.learning.rests, self.base.version, masks.least_phones)
        self._splits = splits.in_force(self.learning.splits)
        self._drawn: _Terms | None = None
        self._keys: Keys | None = None
        self._untold = Untold(*services)
        self._cohort = Cohort.of([], len(self.layers))
        self._judged: object = None
        self._rules: dict[int, Rule] = {}
        """Of the layers that this aggregator has released."""
        self._has_shut_reports = False
        self._scores: dict[int, list[tuple[str, dict[int, Scores]]]] = {}
        """By slot: each bucket's maker and parts."""
        self._due_bits, _ = lengths.fitted(masks)
        self._least_bits = masks.bits

    @property
    def _terms(self) -> _Terms:
        """Any view that has a ticket or a commit of this round has its terms too."""
        if self._drawn is None:
            raise Refusal(Reason.BEHIND, f"this server has not seen the terms of round {self.number}")
        return self._drawn

    @property
    def mask_bits(self) -> int:
        """Another release may have drawn up the terms."""
        return self._drawn.round.terms.bits if self._drawn else self._due_bits

    # Open

    @property
    def is_prepared(self) -> bool:
        return self._drawn is not None

    async def prepare(self, view: View) -> bool:
        holders, last = self._services.holders, await self._last_terms()
        cluster = drawing.cluster_of(view)
        greetings = await holders.greetings(cluster, self._masks.least_phones, is_hurried=True)
        why = "it will stop once the rounds that need it are published"
        stopping = {name: why for name, one in greetings.items() if one.is_stopping}
        greetings = {name: one for name, one in greetings.items() if name not in stopping}
        if len(greetings) < Thresholds.of(len(view.config.holders)).votes <= len(greetings) + len(stopping):
            await holders.ask_way(stopping)
        earlier = sorted(
            (*(last.round.terms.holders if last else ()), *holders.last_offers.values()),
            key=lambda one: one.date_s,
        )
        offers = drawing.offers(
            view.config.holders, greetings, earlier, holders.troubles | stopping, time.time()
        )
        used = drawing.still_used(view.config, greetings, last.used_keys if last else ())
        keys = drawing.usable_keys(view.config, greetings, used)
        drawn = self._draw_up(view, offers, keys, greetings.values())
        drawn = replace(drawn, seats=view.config.holders, used_keys=used)
        made = _Terms(drawn, view.round.format, self._services.ledger)
        await self._require_kept(made.round, greetings.keys())
        await self._services.ledger.write(transactions.terms(view, made.name, msgspec.msgpack.encode(drawn)))
        return True

    async def _require_kept(self, round: terms.Round, asked: Collection[str]) -> None:
        """Stored terms can give a receipt at once, so holders first promise to keep the keys that open it."""
        holders, needed = self._services.holders, round.thresholds.votes
        if len(kept := await holders.keep(round, asked, needed)) < needed:
            awaited = listed(round.positions.keys() - kept, holders.troubles)
            raise Awaiting(f"{needed} key holders must promise to keep the round's keys. {awaited}")

    def _draw_up(
        self,
        view: View,
        offers: tuple[Offer, ...],
        keys: dict[str, dict[str, str]],
        greetings: Collection[Greeting],
    ) -> drawing.Drawn:
        return drawing.draw_up(view, self._start, self.policy, self._masks, offers, keys, self._cell_phones())

    def _cell_phones(self) -> dict[str, int]:
        """The room in each split maker's cells. Without a budget, a full cell is a bucket."""
        usual = lengths.fitted(self._masks)[1] - self._masks.least_phones
        return {
            maker: min(usual, max(self._masks.least_phones, one.bucket_phones))
            for maker, one in self._splits.items()
        }

    async def catch_up(self, view: View) -> None:
        if not view.has_terms:
            self._drawn = None
        elif self._drawn is None or self._drawn.name != view.terms:
            if (found := await self._last_terms()) is None or found.name != view.terms:
                raise Unavailable(f"round {self.number} was published while its terms were being read")
            self._drawn, self.format.max_bytes = found, body.most_bytes(found.round)
            for offer in found.round.terms.holders:
                self._services.holders.last_offers.setdefault(offer.holder, offer)
        if self._drawn:
            await self._drawn.later_keys.catch_up(view)

    async def _last_terms(self) -> _Terms | None:
        entry = (await self._services.ledger.read(records.TERMS)).entries.get(records.TERMS)
        drawn = entry and msgspec.msgpack.decode(entry.value, type=drawing.Drawn)
        return _Terms(drawn, self._view.round.format, self._services.ledger) if drawn else None

    def follow(self, view: View) -> None:
        if view.round.phase != self._view.round.phase:
            self._services.holders.flush()
        self._view = view
        self._services.holders.seat(view.config.holders, self._drawn.seats if self._drawn else None)
        if (beat := view.beats.get(view.leader or "")) and beat.round == self.number:
            self.shut_keys = beat.shut_keys
        if (drawn := self._drawn) and self._judged != (now := (drawn, view.revision_of(records.CONFIG))):
            self._judged = now
            drawn.signers.trust(view.config.makers)
            self.is_outdated = drawing.is_outdated(drawn.round.terms, drawn.maker_keys, view.config)

    def lead(self, view: View) -> None:
        if not self._drawn or view.is_ended:
            return
        self._drawn.watch.look(view, self._services.holders)
        self._untold.look(view, self._drawn.round)
        if found := self._drawn.watch.finding:
            is_idle = view.config.paused or view.round_age_s >= self.settings.deadline_s
            self.found_shut = found.shut
            self.is_void = found.is_void or (found.is_behind and (is_idle or self.is_void))
            if is_idle:
                self._drawn.later_keys.look(view, found.usable)

    def warnings(self) -> list[str]:
        drawn = self._drawn.maker_keys if self._drawn else self._view.config.makers
        keys = [(maker, key) for maker, own in sorted(self._view.config.makers.items()) for key in own]
        whys = {
            "too few key holders could now open their buckets. Holders have lost their disks, dropped the "
            "keys or raised `least_phones`": [one for one in keys if one[1] in self.shut_keys],
            "its terms do not have them": [one for one in keys if one[1] not in drawn.get(one[0], ())],
        }
        told = [
            f"Phones of the keys {wording.listed([f'{key} of {maker}' for maker, key in own])} "
            f"sit out this round, as {why}."
            for why, own in whys.items()
            if own
        ]
        for maker in sorted(self._view.config.makers):
            if rounds_out := self.rounds_out(maker):
                told.append(
                    f"Phones of {maker} sit out until round {self.number + rounds_out}, since fewer than "
                    f"{self._masks.least_phones} came to its last rounds, and could not fill a bucket."
                )
            if maker in self._splits:
                remedy = self._remedy(maker)
                told.append(
                    f"A bucket of {maker} was spoiled or far from usual, perhaps by a hostile phone. {remedy}"
                )
        if self._drawn and self._view.round.phase != "sealed":
            margin = restarts.margin(self._drawn.round, self._services.holders.last_greetings)
            told += restarts.warning(margin, self.number)
        return told

    def _remedy(self, maker: str) -> str:
        until = self.number + self._splits[maker].rounds_left
        return f"Its buckets are kept small until round {until}, or later if that happens again."

    def rounds_out(self, maker: str) -> int:
        """A round that cannot close without it takes its phones, or it might never be let back."""
        is_stuck = self._view.round_age_s > 2 * (self.settings.deadline_s + self.settings.quorum_wait_s)
        return 0 if is_stuck else self._rests.get(maker, rests.Rest()).rounds_left

    def end(self, leads: bool) -> None:
        self._untold.end()
        if self._drawn:
            self._drawn.watch.end()
            self._drawn.later_keys.end()
            self._services.holders.leave(self._drawn.round, tells_them=leads)

    async def abandon(self) -> None:
        if self._drawn:
            await self._services.holders.finish(self._drawn.round)

    # Invite

    def can_invite(self, caller: Caller, request: CheckIn) -> bool:
        if not (drawn := self._drawn) or (request.terms_format or 1) != drawn.round.terms.format:
            return False
        return (
            bool(request.masks)
            and not self.rounds_out(caller.maker)
            and caller.key_id not in self.shut_keys
            and caller.key_id in drawn.maker_keys.get(caller.maker, ())
        )

    def is_beyond(self, request: CheckIn) -> bool:
        due = self._drawn.round.terms.format if self._drawn else TERMS_FORMAT
        return not request.masks or (request.terms_format or 1) < due

    def kit(self, view: View) -> Kit | None:
        return self._drawn.kit if self._drawn and self._drawn.round.terms.format > 1 else super().kit(view)

    def most_comparers(self, maker: str, asked: int) -> int:
        expected = comparers.expected_phones(self.learning, maker, self.settings.goal, self._makers)
        return comparers.most_asked(asked, expected, self._masks.least_phones)

    def public_file(self, name: str) -> bytes:
        return (
            self._terms.round.data if self._drawn and self._drawn.name == name else super().public_file(name)
        )

    def closed_layers(self, maker: str) -> Collection[int]:
        return self.policy.closed_layers(maker)

    def invite(self, draft: Invitation, guest: Guest) -> Invitation:
        prices = self.policy.prices(guest.maker, guest.profile, guest.by_layer, guest.short is not None)
        for layer in guest.unfilled:
            prices[layer] = -2 * LATE_DISCOUNT
        closed = set(self.closed_layers(guest.maker)).difference(guest.unfilled)
        within_reach = sum(layer not in closed for layer in range(guest.profile.reach, len(prices)))
        most = min(draft.max_layers, max(1, within_reach)) if closed else draft.max_layers
        usual = self.policy.usual_norms(guest.maker)
        return replace(draft, prices=prices, max_layers=most, usual_norms=usual, terms=self._terms.name)

    # Check and fold

    def check_sent(self, ticket: Ticket, digest: str, data: names.Bytes) -> tuple[Receipt, list[Scaled]]:
        """A sound body is read once for its hash, its checksums and its checks. Any other is hashed first."""
        reading = None
        with contextlib.suppress(Refusal):
            reading = self._read(data) if len(digest) == xxh3.DIGITS else None
        if reading and reading.digest == digest:
            return self.check(ticket, digest, data, reading)
        return super().check_sent(ticket, digest, data)

    def _read(self, data: names.Bytes) -> checks.Reading:
        round = self._terms.round
        return checks.read(data, body.parse(round, data), round.terms.bits)

    def check(
        self, ticket: Ticket, digest: str, data: names.Bytes, reading: checks.Reading | None = None
    ) -> tuple[Receipt, list[Scaled]]:
        drawn, maker, profile = self._terms, ticket.maker, ticket.profile
        reading = reading or self._read(data)
        head, envelope, codes, _ = body.checked(
            reading.upload, maker, ticket.phone, drawn.signers.known, {}, reading.checksums
        )
        if drawn.round.terms.format == 1 and head.device_class != profile.device_class:
            raise Refusal(Reason.BAD_FORMAT, "the envelope's device class is not that of the check-in")
        weights = {
            layer: drawn.round.weight(maker, layer, profile.device_class, head.examples) for layer in codes
        }
        key = drawn.signers.place(maker, head.key_id)
        if head.key_id in self.shut_keys:
            raise Refusal(Reason.UNAVAILABLE, "too few key holders could open this update in this round", 30)
        counted = tuple(
            CountedLayer(
                at,
                0.0,
                weight,
                0.0,
                0,
                cell=drawn.dealer.cell(maker, at, key, head.uses_kit),
                check=reading.checks[at],
            )
            for at, weight in weights.items()
        )
        receipt = Receipt(self.number, maker, ticket.phone, digest, head.examples, profile, counted)
        layers = [Scaled(one, [(codes[one.layer], len(codes[one.layer]), 1.0)], 1) for one in counted]
        return replace(receipt, envelope=bytes(envelope), mark=roster.mark_of(head, key)), layers

    def new_sum(self, layer: int) -> CellSums:
        makers = len(self._terms.round.terms.makers)
        values = self.base.layout.layers[layer].size
        return CellSums(values, self.mask_bits, makers, self.pooled_bytes(layer), len(self.layers))

    @property
    def is_logged(self) -> bool:
        """A log's record is as large as the cell that it changes. Only small cells cost more as blobs."""
        sizes = sorted(self.base.layout.layers[layer].size for layer in self.layers) or [0]
        return arithmetic.code_bytes(sizes[len(sizes) // 2], self.mask_bits) < _LEAST_UNLOGGED_BYTES

    def can_merge(self, updates: Sequence[Scaled]) -> bool:
        return len({one.counted.cell for one in updates}) < len(updates)

    def merge(self, updates: list[Scaled]) -> list[Scaled]:
        return cells.merged(updates, self.mask_bits)

    def phones_in(self, updates: Sequence[Scaled]) -> int:
        return sum(one.peak for one in updates)

    def new_total(self, layer: int) -> CellTotals:
        return CellTotals(self.base.layout.layers[layer].size, self.mask_bits)

    def to_store(self, running: LayerSum, number: int, part: SumPart) -> SumPart:
        assert isinstance(running, CellSums)
        return running.checked(number, part)

    async def sift(self, layer: int, total: CellTotals, compute: Compute) -> bool:
        return not (keys := self._keys_to_open()) or await keys.sift(layer, total, compute)

    def sum_bytes(self, layer: int) -> int:
        return self._makers * arithmetic.code_bytes(self.base.layout.layers[layer].size, self.mask_bits)

    def pooled_bytes(self, layer: int) -> int:
        """By the bits that the operator set. A release that takes more must not need more memory."""
        bits = min(self._least_bits, self.mask_bits)
        return self._makers * arithmetic.code_bytes(self.base.layout.layers[layer].size, bits)

    def committed(self, receipts: Sequence[Receipt]) -> None:
        for receipt in receipts:
            self._services.holders.tell(self._terms.round, receipt.envelope)
        if self._view.round.phase != "open":
            self._services.holders.flush()

    def count(self, commit: Table, counts: Counts) -> None:
        drawn = self._terms
        counts.toward_quorum = drawn.quorums.add(drawn.register.add(commit))
        short = {layer for layer in self.layers if counts.toward_quorum[layer] < self.settings.quorum}
        hopeless = short.intersection(*map(self.closed_layers, counts.by_maker))
        counts.unfilled = drawn.quorums.unfilled(hopeless)

    # Release

    async def finalise(self, sealed: Sealed, compute: Compute) -> Final:
        if self._keys is None and sealed.counts.phones:
            round = self._terms.round
            self._cohort = await compute(lambda: Cohort.of(sealed.receipts.whole(), len(self.base.layers)))
            made = await compute(lambda: self._roster(sealed.receipts.commits))
            self._keys = Keys(round, made, *self._services)
        if keys := self._keys_to_open():
            await keys.certify(sealed.view, self._terms.signers, compute)
        return Final(self.number, sealed.counts, [], "")

    def _roster(self, commits: Sequence[Commit]) -> roster.Roster:
        return self._terms.register.sealed(commits)

    def _keys_to_open(self) -> Keys | None:
        """A round that is being reverted opens nothing, and so needs no holder."""
        return None if revert.pending(self._view) else self._keys

    async def release(
        self, final: Final, layer: int, total: CellTotals, counted: Count, blank: Reduced, compute: Compute
    ) -> Released:
        if not (keys := self._keys_to_open()):
            return Released(blank, None)
        buckets, is_ended, quorum = keys.plan.buckets[layer], self._view.is_ended, self.settings.quorum
        if sum(bucket.size for bucket in buckets if not bucket.flaw) < quorum:
            flawed = unmasking.dropped(opening.Judged(one, one.flaw) for one in buckets if one.flaw)
            return Released(replace(blank, opening=Opening(dropped=flawed)), None)
        if not is_ended and any(total.phones(unmasking.cells_of(one)) != one.size for one in buckets):
            raise Lost(f"a sum of layer {layer} does not hold the phones that its receipts name")
        round, file = self._terms.round, self.base.layers[layer].scales
        gains = (
            await self._services.blobs.get(file.name) if file and round.terms.layers[layer].scales else b""
        )

        async def unmask(shares: opening.Shares) -> unmasking.Unmasked:
            given = (
                round.frame(self.base.layout, layer, gains),
                buckets,
                total,
                self.policy,
                self.base.layout.layers[layer],
            )
            if not total.has_far_parts:
                return await compute(lambda: unmasking.unmask(round, layer, *given, shares))
            steps = unmasking.in_steps(round, layer, *given, shares)
            while not isinstance(step := await compute(steps.__next__), unmasking.Unmasked):
                await total.bring(step, compute)
            return step

        found, mean, total_hash = await keys.open(layer, is_ended, unmask)
        blank = replace(blank, total_hash=total_hash, opening=found)
        if mean is None or found.phones < quorum:
            return Released(blank, None)

        def learn() -> Released:
            self.require_learning()
            cohort = lessons.opened(self._cohort, layer, found)
            believed = norms.for_its_rate(layer, found, buckets, round.terms, self.learning)
            rule = self.policy.rules(lessons.pooled(cohort, self.policy, {layer: believed}))[layer]
            self._rules[layer] = rule
            return Released(replace(blank, opening=replace(found, damping=rule.damping)), mean)

        return await compute(
            lambda: unless_passed("setting the layer's rate", is_ended, learn, Released(blank, mean))
        )

    def step(
        self, final: Final, layer: int, weights: Floats, mean: Floats, state: Mapping[str, Floats]
    ) -> optimiser.Step | None:
        if layer not in self._rules:
            return None
        shape, steps = self.base.layout.layers[layer], self.base.layers[layer].steps
        return optimiser.step(self.settings.learning, shape, weights, mean, state, steps, self._rules[layer])

    # Record

    async def gather_figures(self, compute: Compute) -> None:
        if not (keys := self._keys_to_open()):
            return

        async def gather(slot: int) -> None:
            async def read(shares: opening.Shares) -> list[tuple[str, dict[int, Scores]]]:
                round, buckets = self._terms.round, keys.plan.buckets[slot]
                sound = [one for one in buckets if one.flaw != "too_small"]
                found = await opening.each_of(
                    sound, lambda one: compute(partial(opening.open_scores, round, slot, one, shares))
                )
                return [(one.maker, parts) for one, parts in zip(sound, found, strict=True)]

            self._scores[slot] = await keys.open(slot, self._view.is_ended, read)
            self._has_shut_reports |= not all(found for _, found in self._scores[slot])

        await each([slot for slot in keys.plan.buckets if slot < 0 and slot not in self._scores], gather)

    def has_read_reports(self, view: View) -> bool:
        return bool(self._keys_to_open()) and not self._has_shut_reports

    def figures(
        self, sealed: Sealed, reports: Mapping[str, Sequence[bytes]], trends: Mapping[str, Trend] | None
    ) -> dict[str, list[Figures | None]]:
        def of(maker: str, *parts: int) -> Figures | None:
            own = [found for buckets in self._scores.values() for name, found in buckets if name == maker]
            tokens, words = ([one[part] for one in own if part in one] for part in parts)
            if terms.COMPARED in parts:
                tokens, words = lessons.borne_out(tokens), lessons.borne_out(words)
            return lessons.figures(tokens, words, self.settings.quorum)

        pairs = (terms.TOKENS, terms.WORDS), (terms.COMPARED, terms.COMPARED_WORDS)
        return {maker: [of(maker, *parts) for parts in pairs] for maker in self._cohort.makers}

    def advance(self, receipts: Table) -> LearningState:
        """Nearly all of it waits for the buckets."""
        self.require_learning()
        return self.learning

    def learnt(self, advanced: LearningState, results: Mapping[int, Reduced]) -> LearningState:
        openings = {layer: result.opening for layer, result in results.items() if result.opening}
        doubted, suspects = set[str](), set[str]()

        def learn() -> LearningState:
            found = norms.Believed(openings, doubted)
            if self._keys:
                found = norms.believed(
                    openings, self._keys.plan.buckets, self._terms.round.terms, self.learning
                )
            doubted.update(found.doubted)
            state = self.policy.advance(lessons.pooled(self._cohort, self.policy, found.openings), {})
            if self._view.round.format <= LAST_OLD_FORMAT:  # Release 0.7.0 would forget who is a suspect.
                return state
            spared = turning.spared(self.learning.makers, state.makers, self.policy.suspects)
            suspects.update(spared.keys() & self._cohort.makers)
            return replace(state, makers=state.makers | {maker: spared[maker] for maker in suspects})

        state = unless_passed("advancing the learning state", self._view.is_ended, learn, advanced)
        return super().learnt(
            self._with_splits(self._with_rests(state), results, splits.PARTS, doubted, suspects), results
        )

    def _with_splits(
        self,
        state: LearningState,
        results: Mapping[int, Reduced],
        parts: int,
        doubted: Collection[str] = (),
        suspects: Collection[str] = (),
    ) -> LearningState:
        seen = splits.Seen(
            {
                maker for result in results.values() if result.opening for maker in result.opening.spoiled
            }.union(doubted, suspects),
            dict(
                zip(self._cohort.makers, self._cohort.by_maker_and_layer().astype(int).tolist(), strict=True)
            ),
            len(self._cohort.maker) / self.settings.goal,
            has_waited=not self._view.is_ended,
            suspects=suspects,
        )
        found = splits.after(self.learning.splits, seen, parts, self._masks.least_phones, self.gap)
        return replace(state, splits=found)

    def _phones_by_maker(self) -> Counter[str]:
        return Counter(self._cohort.makers[at] for at in self._cohort.maker.tolist())

    def _with_rests(self, state: LearningState) -> LearningState:
        given = self._rests, self._phones_by_maker(), self.number, self._masks.least_phones
        return replace(state, rests=rests.after(*given, has_waited=not self._view.is_ended))

    def outcome(
        self, final: Final | None, layer: int, honoured: Count, result: Reduced | None, quorum: int
    ) -> LayerOutcome:
        found = (result and result.opening) or Opening()
        outcome = super().outcome(final, layer, honoured, result, quorum)
        outcome = replace(outcome, opened=found.phones, dropped=found.dropped)
        if not outcome.applied or found.phones < quorum:
            return replace(outcome, applied=False)
        return replace(outcome, damping=found.damping)
