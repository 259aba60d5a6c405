"""Gathers the cluster's status for operators."""

import asyncio
import contextlib
import time
from collections import Counter
from typing import NamedTuple

from msgspec.structs import replace

from layerfold.aggregator import absences
from layerfold.aggregator.admission import limits
from layerfold.aggregator.closing import retention
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.http import diagnosis, forecast, learning_warnings, server_warnings, trust_warnings
from layerfold.aggregator.http.score_reports import ScoreReports
from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.tracker import State, now_s
from layerfold.aggregator.state.view import View
from layerfold.errors import Unavailable
from layerfold.privacy import accounting, worth
from layerfold.privacy.record import unprotected
from layerfold.protocol import records
from layerfold.protocol.messages import RoundRecord
from layerfold.protocol.operator import (
    AggregatorHealth,
    Evaluation,
    LastBackup,
    NodeHealth,
    RoundStatus,
    Status,
    VersionSummary,
)
from layerfold.protocol.privacy import Spending
from layerfold.protocol.settings import Retention
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import outage, paging
from layerfold.storage.garbage import number_in
from layerfold.storage.interfaces import Snapshot, Span, under
from layerfold.support.sharing import Memo

MAX_HISTORY = 500
_WARNING_HISTORY = 20
_READS_AT_ONCE = 16
_RECENT_S = 600


class _Origin(NamedTuple):
    round: RoundRecord | None
    previous: int
    """The number of the version before, or -1."""
    reverted_to: int | None
    new_bytes: int
    first_layer: int


def _members(view: View, date_s: float) -> list[AggregatorHealth]:
    found = []
    for key, member in sorted(view.members.items(), key=lambda item: item[1].name):
        beat, leads = view.beats[key], key == view.leader
        ahead_s = beat.date and beat.date - date_s
        state = beat.open_uploads, beat.trouble, ahead_s, member.address, beat.cut_off_from, beat.failing
        found.append(AggregatorHealth(member.name, key, leads, *state))
    return found


def _with_starts(node: NodeHealth, notes: Snapshot, date_s: float) -> NodeHealth:
    own_date_s = date_s + (node.clock_ahead_s or 0.0)
    starts = notes.decoded(records.STARTS + node.name, list[float]) or ()
    return replace(node, recent_starts=sum(abs(own_date_s - start) < _RECENT_S for start in starts))


def _spending(book: Book) -> Spending | None:
    """In the terms of the open round's budget: at its delta, and with the rounds of its period."""
    spent, private = book.base.privacy, book.private
    if private and (rho := accounting.rho_before(private.budget, spent)):
        restated = accounting.spending(rho, private.budget.delta, spent.private_since if spent else None)
        spent = replace(spent, epsilon=restated.epsilon, delta=restated.delta, rho=rho) if spent else restated
    if spent and private and private.period:
        spent = replace(spent, rounds=private.place)
    return spent and replace(spent, turns=())


class Reporter:
    def __init__(self, aggregator: Aggregator) -> None:
        self._aggregator, self._tracker = aggregator, aggregator.tracker
        self._origin = Memo(self._load_origin, MAX_HISTORY)
        self._scores = ScoreReports(self._tracker)
        self._kept = Memo(self._count_kept, 1)
        self._turns = asyncio.Semaphore(_READS_AT_ONCE)

    async def status(self, state: State, history_length: int) -> Status:
        view, book = state = await self._tracker.with_every_beat(state)
        history_length, date_s = min(history_length, MAX_HISTORY), time.time()
        notes = await self._tracker.ledger.read(absences.KEYS, under(records.STARTS), records.BACKUP)
        members, absent = _members(view, date_s), absences.current(notes, view, date_s)
        history, storage = await asyncio.gather(
            self._history(book.number, max(history_length, _WARNING_HISTORY)), self._tracker.blobs.health()
        )
        storage = [_with_starts(node, notes, date_s) for node in storage]
        invited, me = self._aggregator.admission.invited(view, book, now_s()), self._aggregator.me
        layers = [layer.name for layer in book.base.layout.layers]
        refusals = Counter(self._aggregator.refusals)
        for incarnation, beat in view.beats.items():
            if me is None or incarnation != me.id:
                refusals.update(beat.refusals)
        rule, shown = view.config.retention, history[max(0, len(history) - history_length) :]
        kept = await self._kept((rule, book.number)) if rule.versions else 0
        full_in_s = forecast.full_in_s(history, storage, rule, kept)
        certificates = trust_warnings.certificates(self._aggregator.settings, storage)
        distrust = trust_warnings.warnings(view, self._aggregator.settings, certificates, date_s)
        alerts, comparison, curves = await asyncio.gather(
            self._scores.alerts(state),
            self._scores.comparison(state),
            self._scores.curves([each.version for each in shown]),
        )
        useless = worth.objection(view.config.settings, book.base.privacy, book.base.layout)
        name = self._aggregator.settings.name
        is_cut_off = diagnosis.is_cut_off(name, members, storage)
        obstacle = None if is_cut_off else outage.cannot_store(storage) or diagnosis.none_ready(members)
        return Status(
            version=book.base.version,
            layers=layers,
            round=RoundStatus(
                number=book.number,
                phase=view.round.phase,
                elapsed_s=book.elapsed_s(now_s()),
                invited=invited,
                counted=book.counted,
                by_layer=book.by_layer,
                by_maker=dict(book.by_maker),
                settings=book.settings,
                first_layer=book.open_layers.start,
            ),
            waiting_for=obstacle or diagnosis.waiting_for(view, book, invited, now_s()),
            stalled=bool(obstacle) or diagnosis.is_stalled(view, book, now_s()),
            warnings=server_warnings.warnings(members, absent, storage, name if is_cut_off else None)
            + distrust
            + ([useless] if useless else [])
            + diagnosis.warnings(layers, history[-_WARNING_HISTORY:])
            + alerts.warnings
            + limits.warnings(view)
            + learning_warnings.warnings(book.policy.concerns(), layers)
            + forecast.warnings(full_in_s),
            paused=view.config.paused,
            next_settings=view.config.settings,
            retention=view.config.retention,
            release=view.release,
            shipping=view.shipping,
            disks_full_in_s=full_in_s,
            makers={maker: sorted(keys) for maker, keys in view.config.makers.items()},
            history=shown,
            scores=curves,
            baseline=await self._scores.baseline(state) if shown else None,
            rises=alerts.rises,
            comparison=comparison,
            privacy=_spending(book),
            unprotected=unprotected(book.base),
            unsettled=view.config.loss is not None,
            refusals=dict(refusals),
            aggregators=members,
            absent=absent,
            storage=storage,
            backup=notes.decoded(records.BACKUP, LastBackup),
            date=date_s,
            certificates=certificates,
            answered_by=name,
        )

    async def _count_kept(self, key: tuple[Retention, int]) -> int:
        """The key also has the round's number, so that this is counted once a round."""
        entries = await paging.version_entries(self._tracker.ledger)
        return sum(entries[version].has_weights for version in retention.within(list(entries), key[0]))

    async def _history(self, end: int, length: int) -> list[VersionSummary]:
        """The last `length` versions below `end`. A restore's manifest says where its number jumped from."""
        history: list[VersionSummary] = []
        while end and len(history) < length and (run := await self._run(end, length - len(history))):
            history = [summary for summary, _ in run] + history
            end = run[0][1].previous + 1
        return history

    async def _run(self, end: int, length: int) -> list[tuple[VersionSummary, _Origin]]:
        spans = [
            Span(records.version_key(max(0, end - length), prefix), records.version_key(end, prefix))
            for prefix in (records.VERSION, records.EVALUATION)
        ]
        snapshot = await self._tracker.ledger.read(*spans)
        scores = snapshot.decoded_under(records.EVALUATION, Evaluation)
        entries = sorted(snapshot.decoded_under(records.VERSION, records.VersionEntry).items())
        summaries = await asyncio.gather(*(self._summary(entry, scores.get(key)) for key, entry in entries))
        return [summary for summary in summaries if summary]

    async def _summary(
        self, entry: records.VersionEntry, evaluation: Evaluation | None
    ) -> tuple[VersionSummary, _Origin] | None:
        """None if its manifest cannot be read now: the rest of the status matters most when that is so."""
        with contextlib.suppress(Unavailable):
            origin = await self._origin(entry.ref.manifest)
            record = origin.round
            summary = VersionSummary(
                version=entry.ref.version,
                published_at=entry.published_at,
                close_s=entry.close_s,
                phones=record.phones if record else 0,
                quorum=record.quorum if record else 0,
                by_layer=[outcome.phones for outcome in record.layers] if record else [],
                first_layer=origin.first_layer,
                evaluation=evaluation,
                rates=[outcome.rate for outcome in record.layers] if record else [],
                reverted_to=origin.reverted_to,
                new_bytes=origin.new_bytes,
            )
            return summary, origin
        return None

    async def _load_origin(self, name: str) -> _Origin:
        async with self._turns:
            manifest = decode_manifest(await self._tracker.blobs.get(name))
        previous = number_in(manifest.previous) if manifest.previous else -1
        period = manifest.privacy.period if manifest.privacy and manifest.is_private else None
        new_bytes, first_layer = forecast.new_bytes(manifest), period.first_layer if period else 0
        return _Origin(manifest.round, previous, manifest.reverted_to, new_bytes, first_layer)
