"""Lets old weights and receipts go. The leader only marks them; storage nodes delete the files."""

from collections.abc import Collection, Iterator, Mapping
from itertools import islice

import msgspec

from layerfold.aggregator.closing import revert
from layerfold.aggregator.state.reads import State
from layerfold.protocol import channels, records, scored
from layerfold.protocol.settings import Retention
from layerfold.storage import paging, transactions, verdicts
from layerfold.storage.interfaces import Blobs, Ledger

_ENTRIES_A_WRITE = 40
_VERSIONS_WITH_STATE = 2
"""Only the latest version's optimiser state is ever stepped from. A backup may still be copying the last."""


def within(versions: list[int], retention: Retention) -> set[int]:
    """Which of these versions, in rising order, the retention keeps.

    Thinning keeps the newest N multiples of 1, of 2, of 4 and so on. That needs no clock, never wants back a
    version that it let go, and is not upset by the jump in numbers at a restore.
    """
    if retention.versions is None:
        return set(versions)
    kept, step = set(versions[-retention.versions :]), 1
    while retention.thin and len(versions) > retention.versions:
        step *= 2
        versions = [version for version in versions if version % step == 0]
        kept.update(versions[-retention.versions :])
    return kept


def expired(
    entries: Mapping[int, records.VersionEntry],
    retention: Retention,
    protected: Collection[int],
    date_s: float,
    age_s: float,
) -> Iterator[tuple[int, records.VersionEntry]]:
    """The entries that change, as they become. `entries` is in rising order, and ends with the latest."""
    kept, newest = within(list(entries), retention), list(entries)[-_VERSIONS_WITH_STATE:]
    for version, entry in entries.items():
        # The date can jump, and the service's age falls behind while it is down. Both must agree.
        receipts_age_s = min(date_s - entry.published_at, age_s - entry.service_age_s)
        weights = entry.has_weights and (version in kept or version in protected)
        receipts = entry.has_receipts and receipts_age_s < retention.receipt_days * 86_400
        state = entry.has_state and version in newest
        if (weights, receipts, state) != (entry.has_weights, entry.has_receipts, entry.has_state):
            flags = {"has_weights": weights, "has_receipts": receipts, "has_state": state}
            yield version, msgspec.structs.replace(entry, **flags)


def given(config: records.Config, retention: Retention, named: Collection[str]) -> records.Config:
    """Naming `versions` lets go of what a rescue kept."""
    kept_through = -1 if "versions" in named else config.kept_through
    return msgspec.structs.replace(config, retention=retention, kept_through=kept_through)


def due(
    entries: Mapping[int, records.VersionEntry],
    state: State,
    config: records.Config,
    protected: set[int],
    date_s: float,
    now_s: float,
) -> dict[int, records.VersionEntry]:
    """What `expired` gives in this state of the cluster."""
    view, book = state
    protected = protected | {version for version in entries if version <= config.kept_through}
    protected |= channels.protected(view.channels)
    if target := revert.pending(view):
        protected = protected | {target.version}
    if (asked := view.config.comparison) and asked.round >= view.round.number:
        protected = protected | {asked.candidate.version, asked.against.version}
    age_s = view.round.service_age_s + book.served.elapsed_s(now_s)
    known = {version: entry for version, entry in entries.items() if version < view.round.number}
    return dict(expired(known, config.retention, protected, date_s, age_s))


def _settled(entries: Mapping[int, records.VersionEntry], retention: Retention) -> list[int]:
    """Those that stay as they are under this retention, and that keep no other listed."""
    if retention.versions is not None or not all(entry.has_weights for entry in entries.values()):
        return []
    older = list(entries.items())[:-_VERSIONS_WITH_STATE]
    return [version for version, entry in older if not (entry.has_receipts or entry.has_state)]


class Pruner:
    def __init__(self, ledger: Ledger, blobs: Blobs) -> None:
        self._ledger, self._blobs, self._judged = ledger, blobs, 0
        self._entries: dict[int, records.VersionEntry] = {}
        self._revisions: dict[int, int] = {}
        self._config_revision = 0

    async def prune(self, state: State, date_s: float, now_s: float) -> None:
        view = state.view
        if (last := verdicts.due(view.config, view.round.base.version)) > self._judged:
            await verdicts.catch_up(self._ledger, self._blobs)
            self._judged = last
        if view.config.loss:  # The retention may be an old one too.
            return
        if view.revision_of(records.CONFIG) != self._config_revision:  # `compare` writes to an entry.
            self._entries, self._revisions, self._config_revision = {}, {}, view.revision_of(records.CONFIG)
        await self._read_up_to(view.round.base.version)
        changed = due(self._entries, state, view.config, view.shipping.protected(), date_s, now_s)
        gone = self._entries.keys() - scored.listed(self._entries | changed, view.config.comparison).keys()
        # In rising order, so that a version has gone before those that hold its scores.
        changes = iter(sorted(changed.keys() | gone))
        while versions := list(islice(changes, _ENTRIES_A_WRITE)):
            batch = {version: None if version in gone else changed[version] for version in versions}
            revision = await self._ledger.write(transactions.prune(view, self._revisions, batch))
            if revision is None:
                self._entries, self._revisions = {}, {}
                return
            for version, entry in batch.items():
                if entry:
                    self._entries[version], self._revisions[version] = entry, revision
                else:
                    del self._entries[version], self._revisions[version]
        for version in _settled(self._entries, view.config.retention):  # A new config has them read again.
            del self._entries[version], self._revisions[version]

    async def _read_up_to(self, latest: int) -> None:
        if (first := next(reversed(self._entries), -1) + 1) <= latest:
            for version, entry in (await paging.by_version(self._ledger, first=first)).items():
                self._entries[version] = records.decode_entry(entry.value)
                self._revisions[version] = entry.revision
