"""Gathers the cluster's status for operators."""

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import Awaitable
from typing import NamedTuple

from msgspec.structs import replace

from layerfold.aggregator import absences
from layerfold.aggregator.admission import limits
from layerfold.aggregator.closing import retention
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.reports import (
    diagnosis,
    evaluations,
    forecast,
    learning_warnings,
    mask_reports,
    model_state,
    server_warnings,
    trust_warnings,
)
from layerfold.aggregator.reports.score_reports import ScoreReports
from layerfold.aggregator.state.reads import State
from layerfold.errors import Missing, Unavailable
from layerfold.privacy import choice, worth
from layerfold.privacy.record import unprotected
from layerfold.protocol import model_ids, records, shipping_report, upgrades, wording
from layerfold.protocol.messages import Manifest, Origin, RoundRecord
from layerfold.protocol.operator import (
    Absence,
    AggregatorHealth,
    Evaluation,
    LastBackup,
    NodeHealth,
    RoundStatus,
    Status,
    VersionSummary,
)
from layerfold.protocol.settings import Retention
from layerfold.protocol.turn_reports import Day, Turns, since_yesterday
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import ledger_format, outage, paging
from layerfold.storage.garbage import number_in
from layerfold.storage.interfaces import Snapshot, Span, under
from layerfold.support.clock import now_s
from layerfold.support.sharing import Memo

MAX_HISTORY = 500
_WARNING_HISTORY = 20
_READS_AT_ONCE = 16
_RECENT_S = 600
_FILES_S, _FILES_IN_OUTAGE_S = 6.0, 0.5
_NOTES = (
    records.FORMAT,
    absences.KEYS,
    under(records.STARTS),
    records.BACKUP,
    records.WATCH,
    under(records.TURNS),
)
_INCOMPLETE = "Storage has not given every recent version's record, so the history is incomplete."


class Servers(NamedTuple):
    footing: model_state.Footing
    holders: mask_reports.Heard


class _Origin(NamedTuple):
    round: RoundRecord | None
    reverted_to: int | None
    new_bytes: int
    record_bytes: int
    new_files: int
    first_layer: int
    taken_from: Origin | None
    recovered_from: int | None


def _gone(members: list[AggregatorHealth], missed: Snapshot, beats: Snapshot) -> dict[str, Absence]:
    """Those that have not beaten here since another model missed them."""
    return {
        name: absence
        for name, absence in missed.decoded_under(records.ABSENT, Absence).items()
        if (own := [beats.revision_of(records.BEAT + m.incarnation) for m in members if m.name == name])
        and max(own) < missed.revision_of(records.ABSENT + name)
    }


def _with_starts(node: NodeHealth, notes: Snapshot, date_s: float) -> NodeHealth:
    own_date_s = date_s + (node.clock_ahead_s or 0.0)
    starts = notes.decoded(records.STARTS + node.name, list[float]) or ()
    return replace(node, recent_starts=sum(abs(own_date_s - start) < _RECENT_S for start in starts))


def _first_layer(manifest: Manifest) -> int:
    """The lowest that its period of privacy trains."""
    return manifest.privacy.period.first_layer if manifest.privacy and manifest.privacy.period else 0


def recovered_from(manifest: Manifest) -> int | None:
    return number_in(manifest.previous) if manifest.previous and not manifest.round else None


def _last_turns(notes: Snapshot, date_s: float) -> dict[str, list[Turns]]:
    noted = notes.decoded_under(records.TURNS, list[Day])
    return {maker: rows for maker, days in noted.items() if (rows := since_yesterday(days, date_s))}


def _kit_warnings(config: records.Config) -> list[str]:
    if (kit := config.kit) and kit.window < config.settings.recipe.window:
        return [f"The kit reads {kit.window} tokens, which is under recipe.window: run `layerfold kit`."]
    return []


class Reporter:
    def __init__(self, aggregator: Aggregator) -> None:
        self._aggregator, self._tracker = aggregator, aggregator.tracker
        self._origin = Memo(self._load_origin, MAX_HISTORY)
        self._scores = ScoreReports(self._tracker)
        self._kept = Memo(self._count_kept, 1)
        self._turns = asyncio.Semaphore(_READS_AT_ONCE)
        self.servers: Servers | None = None
        """As the last status found them."""

    async def status(
        self,
        state: State,
        history_length: int,
        until_s: float = math.inf,
        beside: Servers | None = None,
        missed: Snapshot | None = None,
        looking: Awaitable[model_state.Footing] | None = None,
    ) -> Status:
        """It does without the files that storage has not given by `until_s`.

        `beside` is from another model's status, and saves asking the nodes and the key holders again.
        `missed` has the first model's absences and members, since an idle model is slow to notice one.
        `looking` is a look at the servers that is under way for the whole cluster.
        """
        invited = self._aggregator.admission.invited(*state, now_s())  # Before the round can end.
        view, book = state = await self._tracker.with_every_beat(state)
        history_length, date_s = min(history_length, MAX_HISTORY), time.time()
        notes = await self._tracker.ledger.read(*_NOTES)
        members = model_state.members_of(view, date_s)
        absent = absences.current(notes, view, date_s)
        if missed and missed.decoded_under(records.ABSENT, Absence):
            beats = await self._tracker.ledger.read(under(records.BEAT))
            gone = _gone(members, missed, beats)
            members = [one for one in members if one.name not in gone]
            serving = {one.name for one in members}
            gone |= {
                one.name: one for one in absences.of_the_cluster(missed, date_s) if one.name not in serving
            }
            absent = list((gone | {one.name: one for one in absent}).values())
        footing, heard = self.servers = beside or Servers(
            *await asyncio.gather(
                looking or model_state.look(self._aggregator), mask_reports.ask(self._tracker.holders, view)
            )
        )
        holders, of_holders = mask_reports.survey(heard, view, date_s)
        storage = [_with_starts(node, notes, date_s) for node in footing.nodes]
        until_s = min(until_s, now_s() + (_FILES_S if outage.reaches_most(storage) else _FILES_IN_OUTAGE_S))
        history, is_whole = await self._history(book.number, max(history_length, _WARNING_HISTORY), until_s)
        me = self._aggregator.me
        layers = [layer.name for layer in book.base.layout.layers]
        refusals = Counter(self._aggregator.refusals)
        for incarnation, told in view.traffic.items():
            if me is None or incarnation != me.id:
                refusals.update(told.refusals)
        rule, shown = view.config.retention, history[max(0, len(history) - history_length) :]
        sums_bytes = sum(map(book.scheme.sum_bytes, book.open_layers))
        working_bytes = forecast.working_bytes(book.base, sums_bytes, len(members), len(view.storage.nodes))
        full_in_s = forecast.full_in_s(
            history, storage, rule, *await self._kept((rule, book.number)), working_bytes
        )
        certificates = trust_warnings.certificates(self._aggregator.settings, storage, holders)
        renewals = trust_warnings.renewals(self._aggregator.settings, storage, holders)
        distrust = trust_warnings.warnings(view, self._aggregator.settings, renewals, date_s)
        scores = self._scores.until(until_s)
        alerts, comparison, (curves, baseline) = await asyncio.gather(
            scores.alerts(state),
            scores.comparison(state),
            scores.from_baseline(state, [each.version for each in shown]),
        )
        evaluated_rises = evaluations.rises(notes, view)
        useless = worth.objection(view.config.settings, book.base.privacy, book.base.layout)
        name, revert = self._aggregator.settings.name, view.config.revert
        standing = model_state.of_served(state, footing, now_s(), members)
        held = {maker: one.own for maker, one in sorted(view.channels.items()) if one.is_held}
        stated_format = ledger_format.stated(notes)
        servers = upgrades.answering(storage, footing.members, holders)
        return Status(
            model=model_ids.name_of(view.model),
            version=book.base.version,
            layers=layers,
            round=RoundStatus(
                number=book.number,
                phase=view.round.phase,
                elapsed_s=book.elapsed_s(now_s()),
                invited=invited,
                counted=book.counted,
                by_layer=book.toward_quorum,
                by_maker=dict(book.by_maker),
                settings=book.settings,
                quorum=book.quorum,
                first_layer=_first_layer(book.base) if book.is_spent else book.open_layers.start,
                mask_bits=book.scheme.mask_bits,
                is_short=not book.applies_all,
                format=view.round.format,
            ),
            waiting_for=standing.obstacle or diagnosis.waiting_for(view, book, invited, now_s()),
            state=standing.state,
            stalled=standing.needs_an_operator,
            warnings=server_warnings.warnings(members, absent, storage, name if footing.is_cut_off else None)
            + server_warnings.shared(absences.shared_names(view))
            + distrust
            + of_holders
            + book.scheme.warnings()
            + mask_reports.warnings(history)
            + [mask_reports.OUTDATED] * book.scheme.is_outdated
            + ([useless] if useless else [])
            + diagnosis.warnings(layers, history[-_WARNING_HISTORY:])
            + evaluations.warnings(evaluated_rises)
            + evaluations.unwatched(history)
            + alerts.warnings
            + limits.warnings(view)
            + _kit_warnings(view.config)
            + learning_warnings.warnings(book.scheme.policy.concerns(), layers)
            + forecast.warnings(full_in_s)
            + ([] if is_whole else [_INCOMPLETE]),
            paused=view.config.paused,
            next_settings=view.config.settings,
            retention=view.config.retention,
            release=view.release,
            shipping=view.shipping,
            held=held,
            on_trial=shipping_report.on_trial(view.shipping, held, view.config.makers),
            shipping_lines=shipping_report.every_channel(view.shipping, held, view.config.makers),
            dropped_lines=wording.dropped_lines({one.version: one.dropped_layers for one in shown}, layers),
            reverts=[each for each in (revert.last if revert else ()) if each.version < book.number],
            disks_full_in_s=full_in_s,
            makers={maker: sorted(keys) for maker, keys in view.config.makers.items()},
            history=shown,
            scores=curves,
            baseline=baseline if shown else None,
            rises=alerts.rises,
            evaluated_rises=evaluated_rises,
            comparison=comparison,
            privacy=(spent := book.scheme.spent()) and replace(spent, turns=()),
            unprotected=unprotected(book.base),
            unsettled=bool(view.config.loss and not choice.is_about_choice(view.config.loss)),
            refusals=dict(refusals),
            last_turns=_last_turns(notes, date_s),
            kit=view.config.kit.name if view.config.kit else None,
            aggregators=members,
            absent=absent,
            storage=storage,
            holders=holders,
            ledger_format=stated_format,
            upgrade=upgrades.in_words(servers, stated_format, view.round.format),
            backup=notes.decoded(records.BACKUP, LastBackup),
            date=date_s,
            certificates=certificates,
            renewals=renewals,
            answered_by=name,
        )

    async def _count_kept(self, key: tuple[Retention, int]) -> tuple[int, int]:
        """Those with weights, and with receipts. The round's number in the key renews the count."""
        entries = await paging.version_entries(self._tracker.ledger)
        kept = sum(entries[version].has_weights for version in retention.within(list(entries), key[0]))
        return kept, sum(entry.has_receipts for entry in entries.values())

    async def _history(self, end: int, length: int, until_s: float) -> tuple[list[VersionSummary], bool]:
        """Those that can be read of the last `length` versions below `end`, and whether that is all."""
        try:
            async with asyncio.timeout_at(until_s):
                entries = await self._aggregator.archive.last_entries(end, length)
        except (Unavailable, TimeoutError):
            return [], False
        first = entries[0].ref.version if entries else end
        span = Span(
            records.version_key(first, records.EVALUATION), records.version_key(end, records.EVALUATION)
        )
        scores = (await self._tracker.ledger.read(span)).decoded_under(records.EVALUATION, Evaluation)
        by_version = {each.version: each for each in scores.values()}
        found = await asyncio.gather(
            *(self._summary(entry, by_version.get(entry.ref.version), until_s) for entry in entries)
        )
        return [summary for summary in found if summary], all(found)

    async def _summary(
        self, entry: records.VersionEntry, evaluation: Evaluation | None, until_s: float
    ) -> VersionSummary | None:
        """None if its manifest cannot be read now: the rest of the status matters most when that is so."""
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout_at(until_s):
                origin = await self._origin(entry.ref.manifest)
            record = origin.round
            return VersionSummary(
                version=entry.ref.version,
                published_at=entry.published_at,
                close_s=entry.close_s,
                phones=record.phones if record else 0,
                quorum=record.quorum if record else 0,
                by_layer=[outcome.toward_quorum for outcome in record.layers] if record else [],
                dropped=mask_reports.dropped(record) if record else {},
                first_layer=origin.first_layer,
                evaluation=evaluation,
                rates=[outcome.rate for outcome in record.layers] if record else [],
                reverted_to=origin.reverted_to,
                taken_from=origin.taken_from,
                recovered_from=origin.recovered_from,
                dropped_layers=mask_reports.dropped_layers(record),
                new_bytes=origin.new_bytes,
                record_bytes=origin.record_bytes,
                new_files=origin.new_files,
            )
        return None

    async def _load_origin(self, name: str) -> _Origin:
        async with self._turns:
            manifest = decode_manifest(data := await self._tracker.blobs.get(name))
        sizes = forecast.new_bytes(manifest), forecast.record_bytes(manifest, len(data))
        first_layer = _first_layer(manifest) if manifest.is_private else 0
        if manifest.is_private and manifest.round and not manifest.round.phones and manifest.previous:
            with contextlib.suppress(Missing):  # A round with no budget left has no period of its own.
                first_layer = first_layer or (await self._origin(manifest.previous)).first_layer
        return _Origin(
            manifest.round,
            manifest.reverted_to,
            *sizes,
            forecast.new_files(manifest),
            first_layer,
            manifest.taken_from or None,
            recovered_from(manifest),
        )
