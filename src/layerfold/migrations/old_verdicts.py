"""Release 0.3.0 remembered only its last comparison. The leader finds the others in their rounds' scores."""

import logging

import msgspec

from layerfold.errors import Missing, Unavailable
from layerfold.protocol import records, scored
from layerfold.protocol.scores import Comparison, RoundScores
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import paging, transactions
from layerfold.storage.interfaces import Blobs, Ledger
from layerfold.support import logs
from layerfold.support.tasks import each

logger = logging.getLogger(__name__)

_VERSIONS_A_STEP = 500


async def file_all(ledger: Ledger, blobs: Blobs) -> None:
    """It notes how far it got, so each old version is read about once."""
    first = (await ledger.read(records.SEARCHED)).decoded(records.SEARCHED, int) or 0
    async for page in paging.pages(ledger, first=first, size=_VERSIONS_A_STEP):
        entries = [records.decode_entry(entry.value) for entry in page.values()]
        if not (old := [entry for entry in entries if entry.first_version is None]):
            return
        for asked in filter(None, await each(old, lambda entry: _made_in(blobs, entry), at_once=8)):
            await _file(ledger, asked)
        await ledger.write(transactions.searched(max(entry.ref.version for entry in old) + 1))


async def _made_in(blobs: Blobs, entry: records.VersionEntry) -> Comparison | None:
    try:
        record = decode_manifest(await blobs.get(entry.ref.manifest)).round
        if not (entry.has_scores and record and record.scores):
            return None
        result = msgspec.json.decode(await blobs.get(record.scores.name), type=RoundScores).compared
    except Missing as error:
        logs.event(logger, "old_scores_missing", logging.WARNING, why=str(error))
        return None
    return result.comparison if result else None


async def _file(ledger: Ledger, asked: Comparison) -> None:
    key = records.version_key(asked.candidate.version)
    seen = await ledger.read(key, records.CONFIG, records.ROUND)
    if (entry := seen.decoded(key, records.VersionEntry)) and asked not in entry.comparisons:
        config, guards = seen.required(records.CONFIG, records.Config), transactions.unchanged(seen, key)
        if not await ledger.write(transactions.compare(seen, guards, config, scored.filed(entry, asked))):
            raise Unavailable(f"version {entry.ref.version} or the settings changed meanwhile")
