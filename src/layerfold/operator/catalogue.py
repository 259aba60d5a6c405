"""What operators do straight on the ledger, with no aggregator between."""

from typing import TypeVar

from msgspec import json
from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import records
from layerfold.protocol.messages import Release, VersionRef
from layerfold.storage.interfaces import Ledger, Snapshot, Span, Transaction

T = TypeVar("T")

_PAGE = 500
_ATTEMPTS = 10


def current_round(snapshot: Snapshot) -> records.Round:
    if records.ROUND not in snapshot.entries:
        raise LayerfoldError("the cluster has no model yet: run `layerfold init`")
    return records.decode_round(snapshot.entries[records.ROUND].value)


async def by_version(ledger: Ledger, prefix: str, kind: type[T], newest: int) -> list[T]:
    """Every record under `prefix` up to version `newest`, oldest first."""
    found, start, end = [], prefix, records.version_key(newest + 1, prefix)
    while page := sorted((await ledger.read(Span(start, end, _PAGE))).entries.items()):
        found += [json.decode(entry.value, type=kind) for _, entry in page]
        start = page[-1][0] + "!"
    return found


async def find_version(ledger: Ledger, version: int | None, released: bool = False) -> VersionRef:
    """The released version, or `version`, or else the latest."""
    key = records.version_key(version or 0)
    snapshot = await ledger.read(records.ROUND, records.RELEASE, key)
    latest = current_round(snapshot).base
    if released:
        if release := snapshot.decoded(records.RELEASE, Release):
            return release.target
        raise LayerfoldError("no version has been released yet")
    if version is None:
        return latest
    entry = snapshot.decoded(key, records.VersionEntry)
    if entry is None or not entry.has_weights:
        why = "has not been published" if version > latest.version else "is not kept"
        raise LayerfoldError(f"version {version} {why}: the latest is {latest.version}")
    return entry.ref


async def set_operators(ledger: Ledger, operators: dict[str, str]) -> None:
    for _ in range(_ATTEMPTS):
        snapshot = await ledger.read(records.ROUND, records.CONFIG)
        current_round(snapshot)
        config = json.decode(snapshot.entries[records.CONFIG].value, type=records.Config)
        if config.operators == operators:
            return
        guards = {records.CONFIG: snapshot.revision_of(records.CONFIG)}
        puts = {records.CONFIG: json.encode(replace(config, operators=operators))}
        await ledger.write(Transaction("operators", guards, puts))
    raise Unavailable("the cluster's settings kept changing: try again")
