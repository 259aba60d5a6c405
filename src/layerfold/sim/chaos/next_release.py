"""A made-up next release, to upgrade to. It is this one, but for a format that this one would misread.

Its rounds and configs keep Q in a new field, and 1 in the old one. So a program that passed over that field
would step layers below their quorum. Its list of nodes has a new field too, which nobody may drop.
"""

import dataclasses
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any
from unittest.mock import patch

from msgspec import json

from layerfold.protocol import records
from layerfold.storage import ledger_format
from layerfold.storage.interfaces import Ledger, Snapshot, Span, Transaction
from layerfold.support import release

FORMAT = records.LEDGER_FORMAT + 1
RELEASE = "99.0.0"
QUORUM_FIELD, NODES_FIELD = "least_trainers", "racks"


class _Translated:
    def __init__(self, ledger: Ledger, is_early: Callable[[], object]) -> None:
        self._ledger = ledger
        self._is_early = is_early
        self._allowed = 0

    async def read(self, *keys: str | Span, after: Transaction | None = None) -> Snapshot:
        seen = await self._ledger.read(*keys, after=after and self._as_stored(after))
        self._allowed = max(self._allowed, ledger_format.stated(seen))
        for key, entry in seen.entries.items():
            if key.endswith((records.ROUND, records.CONFIG)):
                record = json.decode(entry.value)
                if QUORUM_FIELD in record:
                    record["settings"]["quorum"] = record.pop(QUORUM_FIELD)
                    seen.entries[key] = entry._replace(value=json.encode(record))
        return seen

    async def write(self, transaction: Transaction) -> int | None:
        return await self._ledger.write(self._as_stored(transaction))

    def _as_stored(self, transaction: Transaction) -> Transaction:
        puts = dict(transaction.puts)
        for key in (key for key in puts if key.endswith((records.ROUND, records.CONFIG, records.STORAGE))):
            record = json.decode(puts[key])
            if record.get("format", self._allowed) == FORMAT or self._is_early():
                if key == records.STORAGE:
                    record[NODES_FIELD] = list(record["nodes"])
                else:
                    record[QUORUM_FIELD] = record["settings"]["quorum"]
                    record["settings"]["quorum"] = 1
                puts[key] = json.encode(record)
        return dataclasses.replace(transaction, puts=puts)


@contextmanager
def running(is_early: Callable[[], object] = bool) -> Iterator[None]:
    """Make this process one of that release. While `is_early`, a bug has it use its format at once."""
    real_init = ledger_format.CheckedLedger.__init__

    def init(self: ledger_format.CheckedLedger, ledger: Ledger, *more: Any) -> None:
        real_init(self, _Translated(ledger, is_early), *more)

    with (
        patch.object(records, "LEDGER_FORMAT", FORMAT),
        patch.object(release, "own", lambda: RELEASE),
        patch.object(ledger_format.CheckedLedger, "__init__", init),
    ):
        yield
