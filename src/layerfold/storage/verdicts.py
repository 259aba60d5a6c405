"""Copies the results of a model's comparisons to where the cluster keeps them, by the weights that lost.

Whatever reads them, or deletes what they are made from, first has this catch up.
See journal/verdicts-by-content.md.
"""

import logging
from collections.abc import Awaitable, Callable, Mapping

from msgspec import json

from layerfold.errors import Missing, Unavailable
from layerfold.protocol import foreign_verdicts, records, scored
from layerfold.protocol.messages import VersionRef
from layerfold.protocol.names import Bytes
from layerfold.protocol.scores import GUEST, Comparison, ComparisonResult, Judged, RoundScores
from layerfold.protocol.weights import decode_manifest, identities
from layerfold.storage import every_model, paging, scopes, transactions
from layerfold.storage.interfaces import Blobs, Ledger, Snapshot
from layerfold.support import logs

logger = logging.getLogger(__name__)

Get = Callable[[str], Awaitable[Bytes]]
_ATTEMPTS = 10
_KEYS = records.ROUND, records.CONFIG, records.JUDGED


def due(config: records.Config, latest: int) -> int:
    """No published round after this has a comparison. After a jump, the config may not name the last."""
    return min(latest, max(config.comparison.round if config.comparison else 0, config.release_floor))


async def against(ledger: Ledger, weights: str) -> list[Judged]:
    lists = await paging.values_under(ledger, records.verdict_key(weights))
    return [one for data in lists for one in json.decode(data, type=list[Judged])]


async def every(ledger: Ledger) -> dict[str, list[Judged]]:
    """By key."""
    found = await paging.by_key(ledger, records.VERDICTS)
    return {key: json.decode(data, type=list[Judged]) for key, data in found.items()}


async def catch_up_all(ledger: Ledger, blobs: Blobs) -> None:
    for scope, seen in (await every_model.read(ledger, *_KEYS)).seen.items():
        await catch_up(*scopes.of(ledger, blobs, scope), seen)


async def catch_up(ledger: Ledger, blobs: Blobs, seen: Snapshot | None = None) -> None:
    seen = seen or await ledger.read(*_KEYS)
    if records.ROUND in seen.entries:
        config, latest = (
            seen.required(records.CONFIG, records.Config),
            every_model.open_round(seen).base.version,
        )
        if (done := seen.decoded(records.JUDGED, int) or 0) < due(config, latest):
            entries = await paging.version_entries(ledger)
            await keep(ledger, blobs.get, entries, config.comparison, range(done + 1, latest + 1))


async def keep(
    ledger: Ledger,
    get: Get,
    entries: Mapping[int, records.VersionEntry],
    last: Comparison | None,
    rounds: range,
) -> None:
    """`last` is the config's, and `rounds` ends with the latest version."""
    for asked in sorted(scored.every(entries, last), key=lambda one: one.round):
        if asked.round in rounds:
            one, other = [await _identities(get, asked, side.ref) for side in asked.sides]
            result = await _result(get, asked, entries.get(asked.round))
            await _note(
                ledger, rounds[-1], asked.round, Judged(result, (one[0], other[0]), (one[1:], other[1:]))
            )
    await _note(ledger, rounds[-1], rounds[-1], None)


async def _note(ledger: Ledger, latest: int, through: int, new: Judged | None) -> None:
    listed = records.version_key(latest)
    keys = dict[str, str]()
    if new:
        either = sorted(new.identities(0) | new.identities(1))
        keys = {records.verdict_key(its, new.result.comparison.made_in): its for its in either}
    for _ in range(_ATTEMPTS):
        seen = await ledger.read(records.JUDGED, listed, *keys)
        # Whoever deleted that entry had caught up.
        if listed not in seen.entries or (seen.decoded(records.JUDGED, int) or 0) >= through:
            return
        lists = {
            key: foreign_verdicts.with_result(seen.decoded(key, list[Judged]) or (), new, its)
            for key, its in keys.items()
            if new
        }
        if await ledger.write(transactions.judged(seen, listed, through, lists)):
            return
    raise Unavailable("the verdicts kept changing: try again")


async def scores_in(get: Get, manifest: str) -> RoundScores:
    if (record := decode_manifest(await get(manifest)).round) and record.scores:
        return json.decode(await get(record.scores.name), type=RoundScores)
    return RoundScores()


async def _result(get: Get, asked: Comparison, entry: records.VersionEntry | None) -> ComparisonResult:
    try:
        return scored.result(asked, await scores_in(get, entry.ref.manifest) if entry else RoundScores())
    except Missing:
        return scored.result(asked, None)


async def _identities(get: Get, asked: Comparison, side: VersionRef) -> tuple[str, ...]:
    """One empty one if nothing says which weights that side had."""
    if side.model == GUEST:
        return asked.guest_weights, *asked.guest_aliases
    try:
        return identities(decode_manifest(await get(side.manifest)))
    except Missing as error:
        logs.event(logger, "old_manifest_missing", logging.WARNING, why=str(error))
        return ("",)
