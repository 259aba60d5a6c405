"""Finds the versions that were published after the last one that a rescued ledger remembers.

Storage nodes keep a marker for each version that they saw published, and outlive a ledger on other machines.
A marker takes them a few seconds. But a manifest is stored before it is published, and only a sealed round
has one, so a manifest with no marker can be taken as published.
"""

import time
from collections.abc import Collection
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from layerfold.errors import Missing
from layerfold.protocol import records
from layerfold.protocol.messages import FileRef, Manifest, VersionRef
from layerfold.protocol.weights import decode_manifest, signing_key
from layerfold.storage import garbage, salvage
from layerfold.support.tasks import each

Version = tuple[records.VersionEntry, Manifest]


class Found(NamedTuple):
    entries: list[records.VersionEntry]
    """Oldest first, up to the newest from which training can go on."""
    skip_above: int | None
    """Set if the numbers cannot go on from there, since one up to this may have had another meaning."""


async def versions(
    source: salvage.Source,
    manifests: Collection[str],
    opened: records.Round,
    secrets: records.Secrets,
    insists: bool,
) -> Found:
    """`manifests` names all that storage holds.

    With `insists`, a missing file of a newer version raises `Missing`, since its nodes may still be starting.
    """
    search, markers = _Search(source, opened, secrets, insists), await source.markers()
    found, newest = await search.marked(markers), list[records.VersionEntry]()
    unmarked, has_rival = await search.unmarked(manifests, found[-1][0].ref if found else opened.base)
    found += unmarked
    while found and not newest:
        entry, manifest = found.pop()
        if not manifest.round:  # A rescue's own. Lost rounds would be counted from it, and go unpaid.
            continue
        needed = set(garbage.version_files(replace(entry, has_receipts=False), manifest))
        needed -= {garbage.marker(entry.ref)[0]}
        try:
            await each(sorted(needed), lambda name: _read(source, name))
        except Missing:
            if insists:
                raise
            has_rival = False
        else:
            kept = await _as_kept(source, entry, manifest)
            newest = [replace(kept, has_weights=not has_rival, has_state=not has_rival)]
    last = newest[0].ref if newest else opened.base
    used = set(map(garbage.number_in, manifests))
    if opened.phase == "sealed":  # Its close was cut short, and can be finished with the same receipts.
        used.discard(opened.number)
    highest = max([last.version, *used, *map(garbage.number_in, markers)])
    entries = [await _as_kept(source, *one) for one in found] + newest
    return Found(entries, highest if has_rival or highest > last.version else None)


class _Search(NamedTuple):
    source: salvage.Source
    opened: records.Round
    secrets: records.Secrets
    insists: bool

    async def marked(self, markers: Collection[str]) -> list[Version]:
        """Retention leaves gaps. Where there is none, a version must follow from the one before."""
        last, strays, found = self.opened.base, set[str | None](), []
        for name in _after(last, markers):
            marker = await self._get(name)
            said = msgspec.json.decode(marker, type=VersionRef) if marker else None
            if not (said and (one := await self._version(said.manifest))):
                continue
            ref, previous = one[0].ref, one[1].previous
            if previous == last.manifest or (ref.version > last.version + 1 and previous not in strays):
                last = ref
                found.append(one)
            elif ref.manifest != last.manifest:
                strays.add(ref.manifest)
        return found

    async def unmarked(self, manifests: Collection[str], last: VersionRef) -> tuple[list[Version], bool]:
        """The line from `last` that goes furthest, and whether another ends at the same number.

        A close that is done twice can store two manifests. Only a later one shows which was published,
        and not one that an earlier try of this rescue left.
        """
        lines: dict[str | None, list[Version]] = {last.manifest: []}
        ends = [last.manifest]
        for name in _after(last, manifests):
            if (one := await self._version(name)) and one[1].previous in lines:
                lines[name] = [*lines[one[1].previous], one]
                ends += [name] if one[1].round else []
        numbers = list(map(garbage.number_in, ends))
        return lines[ends[-1]], numbers.count(numbers[-1]) > 1

    async def _version(self, name: str) -> Version | None:
        if (data := await self._get(name)) is None:
            return None
        # The ledger may also have forgotten a change of keys.
        ref = VersionRef(garbage.number_in(name), name, signing_key(self.secrets).sign(data).hex())
        entry = records.VersionEntry(
            ref=ref, published_at=time.time(), service_age_s=self.opened.service_age_s
        )
        return entry, decode_manifest(data)

    async def _get(self, name: str) -> bytes | None:
        try:
            return bytes(await self.source.get(name))
        except Missing:
            if self.insists:
                raise
            return None


def _after(last: VersionRef, names: Collection[str]) -> list[str]:
    later = (name for name in names if garbage.number_in(name) > last.version)
    return sorted(later, key=lambda name: (garbage.number_in(name), name))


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
