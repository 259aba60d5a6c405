"""A node's index of the files that one model's kept versions need."""

import sqlite3
from collections.abc import Mapping
from pathlib import Path

import msgspec

from layerfold.protocol import names, records
from layerfold.protocol.messages import Manifest
from layerfold.storage.garbage import number_in, version_files


class Catalogue:
    """The files of the kept versions, by the number in their names.

    It may lag the ledger. That is safe, because retention only ever takes needs away, and a new version names
    only its own files and those of the version before it. A revert names an older version's too, but
    retention spares that one until the revert is published, and entries are read in rising order.
    """

    def __init__(self, scratch: Path, scope: str = names.FIRST_SCOPE) -> None:
        """It gives every name as the nodes know it."""
        self._scope, self.latest = scope, -1
        self.unread: set[int] = set()
        """Versions whose manifest must be given to `read`."""
        self.changed: set[int] = set()
        """Numbers whose files may have to be fetched or swept. The caller clears them."""
        # On disk, because a year of versions has millions of names. It is rebuilt at every start.
        scratch.unlink(missing_ok=True)
        self._database = sqlite3.connect(scratch, isolation_level=None, check_same_thread=False)
        self._database.executescript("""
            PRAGMA journal_mode = OFF;
            PRAGMA synchronous = OFF;
            CREATE TABLE entries (version INTEGER PRIMARY KEY, entry BLOB);
            CREATE TABLE needs (name TEXT, version INTEGER, PRIMARY KEY (name, version)) WITHOUT ROWID;
            CREATE INDEX by_version ON needs (version);
            BEGIN;
        """)
        scratch.unlink()

    def update(self, entries: Mapping[int, records.VersionEntry], first: int, last: int) -> None:
        """Take these as all that the ledger has from version `first` to `last`."""
        execute = self._database.execute
        known = execute("SELECT version FROM entries WHERE version BETWEEN ? AND ?", [first, last])
        for version in [version for (version,) in known if version not in entries]:
            execute("DELETE FROM entries WHERE version = ?", [version])
            self.unread.discard(version)
            self._set_files(version, set())
        for version, entry in entries.items():
            if self.entry(version) != entry:
                execute("REPLACE INTO entries VALUES (?, ?)", [version, msgspec.json.encode(entry)])
                self.unread.add(version)
        self.latest = max([self.latest, *entries])

    def entry(self, version: int) -> records.VersionEntry | None:
        row = self._database.execute("SELECT entry FROM entries WHERE version = ?", [version]).fetchone()
        return records.decode_entry(row[0]) if row else None

    def unread_manifests(self) -> list[str]:
        """Their names, newest first."""
        entries = map(self.entry, sorted(self.unread, reverse=True))
        return [names.scoped(entry.ref.manifest, self._scope) for entry in entries if entry]

    def read(self, version: int, manifest: Manifest) -> None:
        if entry := self.entry(version):
            self._set_files(
                version, {names.scoped(name, self._scope) for name in version_files(entry, manifest)}
            )
            self.unread.discard(version)

    def files_of(self, version: int) -> set[str]:
        return {
            name for (name,) in self._database.execute("SELECT name FROM needs WHERE version = ?", [version])
        }

    def needed(self, number: int) -> set[str]:
        query = "SELECT DISTINCT name FROM needs WHERE name > ? AND name < ?"
        return {name for (name,) in self._database.execute(query, [f"v{number}-", f"v{number}."])}

    def numbers(self) -> set[int]:
        """Of every folder that should hold something."""
        query = "SELECT DISTINCT substr(name, 2, instr(name, '-') - 2) FROM needs"
        return {int(number) for (number,) in self._database.execute(query)}

    def can_sweep(self, number: int) -> bool:
        """A higher number may be about to be published, and an unread manifest may name anything."""
        return number <= self.latest and not self.unread

    def _set_files(self, version: int, files: set[str]) -> None:
        execute, old = self._database.execute, self.files_of(version)
        for name in old - files:
            execute("DELETE FROM needs WHERE name = ? AND version = ?", [name, version])
        for name in old ^ files:
            if not execute("SELECT 1 FROM needs WHERE name = ?", [name]).fetchone():
                self.changed.add(number_in(name))
        self._database.executemany(
            "INSERT INTO needs VALUES (?, ?)", [(name, version) for name in files - old]
        )
