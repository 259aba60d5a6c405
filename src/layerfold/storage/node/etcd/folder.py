"""etcd's folder, and the one that it replaced. Every call here may wait for the disk."""

import contextlib
import itertools
import logging
import os
import secrets
import shutil
import tempfile
import time
from collections.abc import Collection
from pathlib import Path

from layerfold.errors import Unavailable
from layerfold.storage.etcd_releases import Release
from layerfold.storage.messages import Position, Roll
from layerfold.storage.node import page_cache
from layerfold.storage.node.datadir import DataDir
from layerfold.storage.node.etcd import database, roll, wal
from layerfold.storage.node.etcd.child import Written
from layerfold.support import files, logs

log = logging.getLogger(__name__)

COPIED = -1
"""As `Memory.database_id`. A later database could have an earlier one's inode."""
_LOG_FILE_BYTES = 64 << 20
_SLACK_BYTES = 12 << 20
_GROWTH_BYTES = 4 << 20
_CHUNK_BYTES = 1 << 20
_APPLIED_AHEAD_S = 1.0


def make_room(data: DataDir) -> int:
    """Return what a stopped member needs to start. It sets aside a file for its log, and one for the next."""
    for unused in data.etcd.glob("member/wal/*.tmp"):
        unused.unlink()
    return _SLACK_BYTES + _LOG_FILE_BYTES * (1 if wal.log_files(data.etcd) else 2)


def restart_bytes(data: DataDir) -> int:
    """What must be free beside a member that runs. The file that it keeps for its next log is given back."""
    has_spare = any(data.etcd.glob("member/wal/*.tmp"))
    return _SLACK_BYTES + _GROWTH_BYTES + (0 if has_spare else _LOG_FILE_BYTES)


def require_writable(data: DataDir) -> None:
    with tempfile.TemporaryFile(dir=data.path, buffering=0) as file:
        file.write(b"\0")
        os.fsync(file.fileno())


def read(data: DataDir) -> Position | None:
    """Where a stopped member's log ends on the disk. None if it has none, and `OSError` if that is unknown.

    A folder that was set aside comes back if its successor never got a log.
    """
    position = _position(data.etcd)
    if not position and data.memory.formed and not data.memory.learner:
        with contextlib.suppress(OSError):  # It was given up for that.
            position = _position(data.etcd_set_aside)
        if position:
            _delete(data.etcd)
            _rename(data.etcd_set_aside, data.etcd)
    return position


def read_roll(data: DataDir) -> Roll | None:
    """None also if that is unknown. The start-up rule then takes every node for a voter."""
    try:
        return roll.read(data.etcd)
    except (OSError, LookupError, ValueError) as error:
        logs.event(log, "voters_unread", logging.WARNING, reason=repr(error))
        return None


def sync_renames(data: DataDir) -> None:
    """etcd 3.5.30 renames a new database into place, and leaves the folder for the kernel to write."""
    files.sync_directory(database_of(data).parent)


def set_aside(data: DataDir) -> None:
    """The folder that is already there stays, unless this one has a log."""
    try:
        is_worth_keeping = bool(wal.last_position(data.etcd)) or not data.etcd_set_aside.exists()
    except OSError:
        is_worth_keeping = True
    if is_worth_keeping:
        _delete(data.etcd_set_aside)
        _rename(data.etcd, data.etcd_set_aside)
    else:
        _delete(data.etcd)


def take_the_copy(data: DataDir) -> None:
    _rename(data.etcd_arriving, data.etcd)
    data.remember(learner=False, may_vote=False, database_id=COPIED)


def keep_as_lost(data: DataDir) -> None:
    """Under its usual name, the folder that was set aside would be put back if the next start failed."""
    _rename(data.etcd_set_aside, data.path / f"etcd.lost-{secrets.token_hex(4)}")


def delete_set_aside(data: DataDir) -> None:
    shutil.rmtree(data.etcd_set_aside, ignore_errors=True)


def delete_both(data: DataDir) -> None:
    shutil.rmtree(data.etcd, ignore_errors=True)
    delete_set_aside(data)


def cluster_id(data: DataDir) -> int:
    try:
        return wal.identity_in(data.etcd).cluster
    except (OSError, LookupError, ValueError) as error:
        raise Unavailable(f"its log does not name its etcd cluster: {error}") from None


def fence(data: DataDir, barrier: Position) -> None:
    wal.fence(data.etcd, barrier)


def commit_all(data: DataDir, began_from: Position) -> None:
    wal.commit_all(data.etcd, began_from)


def note_as_committed(data: DataDir, entry: int) -> None:
    wal.note_as_committed(data.etcd, entry)


def note_the_last_change(data: DataDir) -> None:
    if entry := roll.replay(data.etcd).last_change:
        wal.note_as_committed(data.etcd, entry)


def database_of(data: DataDir) -> Path:
    return data.etcd / "member/snap/db"


def database_id(data: DataDir) -> int:
    """Changes when etcd takes another member's database for its own, and when it is rewritten. 0 if none."""
    try:
        return database_of(data).stat().st_ino
    except (FileNotFoundError, NotADirectoryError):
        return 0


def has_damaged_database(data: DataDir) -> bool:
    """Or it names a later etcd than any that has run on it."""
    if database.is_damaged(path := database_of(data)):
        return True
    try:
        stored, line = database.cluster_version(path), data.memory.etcd_line
        return bool(stored and line and Release.of(stored)[:2] > line)
    except ValueError:
        return True


def can_stand_alone(data: DataDir) -> bool:
    """Whether the database is sound, and the log holds all that it has applied. Either may be copied."""
    applied = database.applied_entry(database_of(data))
    position = wal.last_position(data.etcd)
    return applied is not None and position is not None and applied <= position.entry


def has_all(data: DataDir, written: Written) -> bool:
    """Whether a stopped member's disk has what it wrote. Files may have been put back while it ran."""
    path = data.etcd / "member/wal" / written.path.name
    if not (path.exists() and os.path.samestat(path.stat(), written.inode)):
        return False
    page_cache.drop([path])
    return wal.whole_bytes(path) >= written.size_bytes > 0 and can_stand_alone(data)


def has_damaged_log(data: DataDir) -> bool:
    """Of a member that runs: it could not start again. Its database may be ahead of its log for a moment."""
    applied, bad_snapshot = database.applied_entry(database_of(data)), _bad_snapshot(data)
    time.sleep(_APPLIED_AHEAD_S)
    if bad_snapshot and bad_snapshot == _bad_snapshot(data):  # It was not being written.
        return True
    page_cache.drop(wal.log_files(data.etcd))
    return bool(applied and applied > (wal.sound_position(data.etcd) or Position(0, 0)).entry)


def _bad_snapshot(data: DataDir) -> bytes:
    """The file from which the log is replayed, if its checksum fails."""
    stored = (path for _, path in wal.loadable_snapshots(data.etcd) if path.exists())
    page_cache.drop(newest := list(itertools.islice(stored, 1)))
    content = b"".join(map(Path.read_bytes, newest))
    return content if content and not wal.is_sound_snapshot(content) else b""


def mentioned(data: DataDir, texts: Collection[str], is_running: bool) -> set[str]:
    """The texts that may be in a record of the member's log or database. Both keep a record's bytes whole."""
    absent, overlap_bytes = set(texts), max(len(text.encode()) for text in texts)
    try:
        for path in [*wal.log_files(data.etcd), *_databases(data, is_running)]:
            with path.open("rb") as file:
                window = b""
                while absent and (chunk := file.read(_CHUNK_BYTES)):
                    window = window[-overlap_bytes:] + chunk
                    absent = {text for text in absent if text.encode() not in window}
    except OSError:
        return set(texts)
    return set(texts) - absent


def _databases(data: DataDir, is_running: bool) -> list[Path]:
    """With any that a leader has sent. A member that has stopped takes one only with its snapshot."""
    found = list(data.etcd.glob("member/snap/*db"))
    if is_running or found == [database_of(data)]:
        return found
    taken = {f"{position.entry:016x}.snap.db" for position, _ in wal.loadable_snapshots(data.etcd)}
    return [path for path in found if path.name in taken or path == database_of(data)]


def last_change_ns(data: DataDir) -> int:
    """Of the database, or of one that is arriving."""
    return max((path.stat().st_mtime_ns for path in data.etcd.glob("member/snap/*")), default=0)


def _position(folder: Path) -> Position | None:
    page_cache.drop(path for path in folder.glob("member/*/*") if path.is_file())
    return wal.last_position(folder)


def _delete(folder: Path) -> None:
    shutil.rmtree(folder, ignore_errors=True)
    if os.path.lexists(folder):  # A bad inode cannot be deleted, and must not keep the name.
        folder.rename(folder.with_name(f"etcd.bad-{secrets.token_hex(4)}"))


def _rename(old: Path, new: Path) -> None:
    old.rename(new)
    files.sync_directory(new.parent)
