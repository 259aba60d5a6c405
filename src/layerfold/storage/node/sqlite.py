"""The ledger of a single storage node. It has etcd's limits, so that both accept the same calls."""

import sqlite3
import threading
from pathlib import Path

from layerfold.errors import LayerfoldError
from layerfold.storage import gateway
from layerfold.storage.node import page_cache


class SqliteLedger:
    def __init__(self, path: Path) -> None:
        self._lock = threading.Lock()
        try:
            page_cache.drop(path.parent.glob(f"{path.name}*"))
            self._database = sqlite3.connect(path, check_same_thread=False)
            self._database.executescript("""
                PRAGMA journal_mode = WAL;
                PRAGMA synchronous = FULL;
                CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, revision INTEGER, value BLOB);
                CREATE TABLE IF NOT EXISTS clock AS SELECT 1 AS revision;
            """)
        except (OSError, sqlite3.Error) as error:
            raise LayerfoldError(f"cannot open {path}: {error}") from None

    def transact(self, request: gateway.Request) -> gateway.Reply:
        _check_limits(request)
        with self._lock, self._database as database:
            (revision,) = database.execute("SELECT revision FROM clock").fetchone()
            holds = all(self._revision_of(guard.key) == guard.mod_revision for guard in request.compare)
            changes = database.total_changes
            operations = request.success if holds else request.failure
            results = [self._apply(operation, revision + 1) for operation in operations]
            if database.total_changes > changes:
                revision += 1
                database.execute("UPDATE clock SET revision = ?", [revision])
        return gateway.Reply(gateway.Header(revision), holds, results)

    def close(self) -> None:
        with self._lock:
            self._database.close()

    def _revision_of(self, key: bytes) -> int:
        row = self._database.execute("SELECT revision FROM entries WHERE key = ?", [key]).fetchone()
        return row[0] if row else 0

    def _apply(self, operation: gateway.Operation, revision: int) -> gateway.Result:
        execute = self._database.execute
        if put := operation.request_put:
            execute("REPLACE INTO entries VALUES (?, ?, ?)", [put.key, revision, put.value])
        elif span := operation.request_delete_range:
            execute("DELETE FROM entries WHERE key >= ? AND key < ?", _bounds(span))
        elif span := operation.request_range:
            rows = execute(
                "SELECT key, revision, value FROM entries WHERE key >= ? AND key < ? ORDER BY key LIMIT ?",
                [*_bounds(span), span.limit or -1],
            )
            return gateway.Result(gateway.Found([gateway.KeyValue(*row) for row in rows]))
        return gateway.Result()


def _bounds(span: gateway.Range) -> tuple[bytes, bytes]:
    return span.key, span.range_end or span.key + b"\0"


def _check_limits(request: gateway.Request) -> None:
    puts = [operation.request_put for operation in request.success if operation.request_put]
    deleted = [_bounds(span) for operation in request.success if (span := operation.request_delete_range)]
    if max(len(request.compare), len(request.success)) > gateway.MAX_OPERATIONS:
        raise LayerfoldError("too many operations in one transaction")
    if sum(len(put.key) + len(put.value) for put in puts) > gateway.MAX_WRITE_BYTES:
        raise LayerfoldError("the transaction is too large")
    if any(start <= put.key < end for put in puts for start, end in deleted):
        raise LayerfoldError("duplicate key: one transaction both writes and deletes it")
