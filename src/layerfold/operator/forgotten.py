"""Finds the versions that were published after the last one that a rescued ledger remembers.

Storage nodes keep a marker for each version that they saw published, and outlive a ledger on other machines.
"""

import time

import msgspec
from msgspec.structs import replace

from layerfold.errors import Missing
from layerfold.protocol import records
from layerfold.protocol.messages import FileRef, Manifest, VersionRef
from layerfold.protocol.weights import decode_manifest, signing_key
from layerfold.storage import garbage, salvage
from layerfold.support.tasks import each


async def versions(
    source: salvage.Source, opened: records.Round, secrets: records.Secrets, insists: bool
) -> list[records.VersionEntry]:
    """Oldest first, up to the newest from which training can go on.

    With `insists`, a missing file of a newer one raises `Missing`, since its nodes may still be starting.
    """
    found, newest = await _successors(source, opened, secrets, insists), list[records.VersionEntry]()
    while found and not newest:
        entry, manifest = found.pop()
        needed = set(garbage.version_files(replace(entry, has_receipts=False), manifest))
        needed -= {garbage.marker(entry.ref)[0]}
        try:
            await each(sorted(needed), lambda name: _read(source, name))
        except Missing:
            if insists:
                raise
        else:
            newest = [replace(await _as_kept(source, entry, manifest), has_state=True)]
    return [await _as_kept(source, *one) for one in found] + newest


async def _successors(
    source: salvage.Source, opened: records.Round, secrets: records.Secrets, insists: bool
) -> list[tuple[records.VersionEntry, Manifest]]:
    """Retention leaves gaps. Where there is none, a version must follow from the one before."""
    last, strays, found = opened.base, set[str | None](), []
    later = (name for name in await source.markers() if garbage.number_in(name) > last.version)
    for name in sorted(later, key=garbage.number_in):
        try:
            ref = msgspec.json.decode(await source.get(name), type=VersionRef)
            manifest = decode_manifest(data := bytes(await source.get(ref.manifest)))
        except Missing:
            if insists:
                raise
            continue
        is_after_gap = ref.version > last.version + 1 and manifest.previous not in strays
        if manifest.previous == last.manifest or is_after_gap:
            # The ledger may also have forgotten a change of keys.
            last = replace(ref, signature=signing_key(secrets).sign(data).hex())
            entry = records.VersionEntry(
                ref=last, published_at=time.time(), service_age_s=opened.service_age_s
            )
            found.append((entry, manifest))
        elif ref.manifest != last.manifest:
            strays.add(ref.manifest)
    return found


async def _read(source: salvage.Source, name: str) -> None:
    await source.get(name)


async def _as_kept(
    source: salvage.Source, entry: records.VersionEntry, manifest: Manifest
) -> records.VersionEntry:
    """Retention takes a version's learning state with its weights, and all of its receipts together."""

    async def has(file: FileRef) -> bool:
        try:
            await source.get(file.name)
        except Missing:
            return False
        return True

    has_receipts = await has(manifest.round.receipts[0]) if manifest.round else False
    return replace(
        entry, has_weights=await has(manifest.learning), has_receipts=has_receipts, has_state=False
    )
