"""A holder's box keys and votes. They share a file, so that no slip keeps a key and loses its votes.

Votes are never deleted. A holder that let one lapse would vote again, while another still had its key.
"""

import sqlite3
from pathlib import Path
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.support import files

FILE_NAME = "holder.sqlite"
_FORMAT = 3
_PROMISES_A_MODEL = 16
"""One round is open, but leaders that race or wake late also ask for terms that are never stored."""


class Replaced(LayerfoldError):
    """Something else has changed the file. Only a new start can go on from what is there."""


class BoxKey(NamedTuple):
    private: X25519PrivateKey
    made_s: float
    label: str
    number: int = 0


class Disk:
    """Call it on one thread at a time."""

    def __init__(self, folder: Path, holder: str) -> None:
        self._path = path = folder / FILE_NAME
        try:
            files.make_directory(folder, 0o700)
            path.touch(0o600)
            files.sync_directory(folder)
            self._database = sqlite3.connect(path, timeout=0, check_same_thread=False)
        except (OSError, sqlite3.Error) as error:
            raise LayerfoldError(f"cannot open {path}: {error}") from None
        try:
            self._prepare(holder)
        except BaseException:
            self.close()
            raise
        self._last_stamp = self._stamp()

    def _require_known_format(self) -> None:
        """Before any table is touched, since a later release may have other ones."""
        execute = self._database.execute
        if execute("SELECT 1 FROM sqlite_master WHERE name = 'own'").fetchone():
            for (found,) in execute("SELECT format FROM own WHERE format > ?", (_FORMAT,)).fetchall():
                raise LayerfoldError(
                    f"{self._path} has format {found}, and this release reads only up to {_FORMAT}: "
                    "keep the file, and use the newer release"
                )

    def _prepare(self, holder: str) -> None:
        try:
            self._require_known_format()
            self._database.executescript("""
                PRAGMA locking_mode = EXCLUSIVE;
                PRAGMA journal_mode = TRUNCATE;
                PRAGMA synchronous = EXTRA;
                PRAGMA secure_delete = ON;
                BEGIN EXCLUSIVE;
                CREATE TABLE IF NOT EXISTS own (format INTEGER, holder TEXT, probes INTEGER);
                CREATE TABLE IF NOT EXISTS keys (number INTEGER PRIMARY KEY, private, made_s, label);
                CREATE TABLE IF NOT EXISTS votes (terms BLOB PRIMARY KEY, plan BLOB) WITHOUT ROWID;
                CREATE TABLE IF NOT EXISTS promises (terms BLOB UNIQUE, model TEXT, round INTEGER, key);
                -- Format 2 had one row for each model.
                CREATE TABLE IF NOT EXISTS open_rounds (model, terms, key);
                INSERT INTO promises SELECT terms, model, 0, key FROM open_rounds;
                DROP TABLE open_rounds;
            """)
            with self._database as database:
                database.execute("UPDATE own SET format = max(format, ?) WHERE holder = ?", (_FORMAT, holder))
                if (own := database.execute("SELECT format, holder FROM own").fetchone()) is None:
                    database.execute("INSERT INTO own VALUES (?, ?, 0)", own := (_FORMAT, holder))
            if (verdict := self._database.execute("PRAGMA integrity_check(1)").fetchone()[0]) != "ok":
                raise sqlite3.DatabaseError(verdict)
        except sqlite3.OperationalError as error:
            raise LayerfoldError(
                f"cannot use {self._path}, which another holder may have open: {error}"
            ) from None
        except sqlite3.Error as error:
            raise LayerfoldError(
                f"{self._path} is damaged ({error}). Delete it: the other holders' shares open the open round"
            ) from None
        if own != (_FORMAT, holder):
            raise LayerfoldError(
                f"{self._path} is of the holder {own[1]}, in format {own[0]}, and this is {holder}"
            )

    def _write(self, *statements: tuple[str, tuple[object, ...]]) -> list[tuple[bytes, ...]]:
        """Its keys are in memory. Were the file emptied under it, it would have them without their votes."""
        if self._stamp() != self._last_stamp:
            raise Replaced(f"{self._path} was deleted or replaced while the holder ran")
        try:
            with self._database as database:
                return [database.execute(*statement).fetchall() for statement in statements][-1]
        except sqlite3.Error as error:
            raise Unavailable(f"cannot write {self._path}: {error}") from None
        finally:
            self._last_stamp = self._stamp() or self._last_stamp

    def _stamp(self) -> tuple[int, int, int] | None:
        try:
            found = self._path.stat()
        except FileNotFoundError:
            return None
        return found.st_ino, found.st_size, found.st_mtime_ns

    def first_plan(self, terms: bytes, plan: bytes) -> bytes:
        return self._write(
            ("INSERT OR IGNORE INTO votes VALUES (?, ?)", (terms, plan)),
            ("SELECT plan FROM votes WHERE terms = ?", (terms,)),
        )[0][0]

    def keys(self) -> list[BoxKey]:
        """Oldest first."""
        rows = self._database.execute("SELECT private, made_s, label, number FROM keys ORDER BY number")
        return [BoxKey(X25519PrivateKey.from_private_bytes(private), *rest) for private, *rest in rows]

    def add_key(self, date_s: float, label: str, keep: int, more_if_open: int = 0) -> None:
        """Old keys go by count and not by date, so that a clock's jump deletes at most one."""
        private = X25519PrivateKey.generate().private_bytes_raw()
        newest, in_use = "(SELECT max(number) FROM keys)", "(SELECT key FROM promises)"
        self._write(
            ("INSERT INTO keys VALUES (NULL, ?, ?, ?)", (private, date_s, label)),
            (f"DELETE FROM promises WHERE key <= {newest} - ?", (keep + more_if_open,)),
            (f"DELETE FROM keys WHERE number <= {newest} - ? AND number NOT IN {in_use}", (keep,)),
        )

    def note_open(self, model: str, round: int, terms: bytes, key: int) -> None:
        """Promises to keep that key until the round is finished."""
        latest = "SELECT rowid FROM promises WHERE model = ?1 ORDER BY rowid DESC LIMIT ?2"
        self._write(
            ("INSERT OR REPLACE INTO promises VALUES (?, ?, ?, ?)", (terms, model, round, key)),
            (
                f"DELETE FROM promises WHERE model = ?1 AND rowid NOT IN ({latest})",
                (model, _PROMISES_A_MODEL),
            ),
        )

    def earlier(self, model: str, round: int) -> list[bytes]:
        """The terms of that model's earlier rounds, of which it was not told that they had finished."""
        rows = self._database.execute(
            "SELECT terms FROM promises WHERE model = ? AND round < ?", (model, round)
        )
        return [terms for (terms,) in rows]

    def note_finished(self, terms: bytes) -> None:
        """Ends the promises for that round and for its model's earlier ones, under any terms."""
        later = "SELECT 1 FROM promises AS done WHERE terms = ? AND model = old.model AND round >= old.round"
        self._write((f"DELETE FROM promises AS old WHERE EXISTS ({later})", (terms,)))

    def probe(self) -> None:
        self._write(("UPDATE own SET probes = probes + 1", ()))

    def close(self) -> None:
        self._database.close()
