"""Holds a rescued ledger's versions against what the storage nodes really have.

Storage nodes keep a marker for each version that they saw published, and outlive a ledger on other machines.
A marker takes them a few seconds. But a manifest is stored before it is published, and only a sealed round
has one, so a manifest with no marker can be taken as published.
"""

import time
from collections.abc import Collection, Mapping
from typing import NamedTuple, Protocol

import msgspec
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.operator.coming_back import Shown
from layerfold.privacy.record import dearest
from layerfold.protocol import model_ids, records, scored
from layerfold.protocol.messages import Manifest, Unhonoured, VersionRef
from layerfold.protocol.names import version_file
from layerfold.protocol.scores import RoundScores
from layerfold.protocol.weights import decode_manifest, first_version, signing_key
from layerfold.storage import garbage, salvage
from layerfold.storage.garbage import number_in
from layerfold.support.tasks import each

_VERSIONS_A_QUESTION = 100


class NothingWhole(LayerfoldError):
    """The ledger and the disks together have no version of the model to go on from."""


class Holdings(salvage.Source, Protocol):
    async def manifests(self) -> set[str]:
        """Published or not, and even if only a piece is left."""

    async def receipts(self, version: int) -> set[str]:
        """The same for one version's lists of receipts."""

    async def whole(self, blobs: Collection[str]) -> set[str]:
        """Those with a copy, or enough pieces."""


class Start(NamedTuple):
    """What the version that a rescue publishes is made of."""

    ref: VersionRef
    weights: Manifest
    """The newest version that is whole, or else the newest. It has its optimiser's state only if that is."""
    known: Manifest
    """The manifest with the highest privacy account."""


class Found(NamedTuple):
    entries: dict[int, records.VersionEntry]
    """Every version of which something is left, with flags that say what."""
    start: Start | None
    """None if no manifest is left."""
    is_whole: bool
    """Some version has all its weights. If none has, entries claim theirs, so that nodes keep the rest."""
    highest: int
    """Of all the numbers that show anywhere."""
    has_newer_key: bool
    """A later version was signed with a key that the ledger does not have."""
    shown: Shown
    """By the declarations, and by the rounds that opened after the ledger's last one."""
    dropped: list[Unhonoured]
    """What earlier rescues listed, under versions that no node had marked yet."""
    ledger_format: int
    """The highest that a manifest states."""


async def versions(
    source: Holdings,
    listed: Mapping[int, records.VersionEntry],
    opened: records.Round,
    secrets: records.Secrets,
) -> Found:
    """`listed` has the ledger's entries, and `opened` is its open round."""
    named, markers, last = await source.manifests(), await source.markers(), opened.base
    readable = await source.whole(named | {name for name in markers if number_in(name) > last.version})
    data = dict(await each(sorted(readable), lambda name: _read(source, name), at_once=8))
    manifests = {name: decode_manifest(data[name]) for name in sorted(named & readable)}
    said = {msgspec.json.decode(data[name], type=VersionRef) for name in markers & readable}
    marked = _marked({ref.manifest for ref in said}, manifests, last)
    unmarked, has_rival = _unmarked(manifests, marked[-1] if marked else last.manifest)

    def entry_for(name: str) -> records.VersionEntry:
        # The ledger may also have forgotten a change of keys.
        signature = signing_key(secrets).sign(data[name]).hex()
        ref = VersionRef(number_in(name), name, signature, manifests[name].model or "")
        return records.VersionEntry(
            ref=ref,
            published_at=time.time(),
            service_age_s=opened.service_age_s,
            first_version=first_version(manifests[name]),
            taken_from=manifests[name].taken_from,
        )

    old = [e for e in listed.values() if e.ref.version <= last.version and e.ref.manifest in manifests]
    old = [replace(entry, has_weights=True, kit=None) for entry in old]  # What the disks hold decides.
    new = [await _with_unhonoured(source, entry_for(name), manifests[name]) for name in marked + unmarked]
    kept = await _as_kept(source, [*old, *new], manifests)
    if not (base := next((entry for entry in reversed(kept) if entry.has_weights), None)):
        pruned = {version for version, entry in listed.items() if not entry.has_weights}
        kept = [replace(entry, has_weights=entry.ref.version not in pruned) for entry in kept]
    if has_rival:  # Either may be the one that phones have.
        kept[-1] = replace(kept[-1], has_weights=False, has_state=False)
    # A manifest with no round and no marker is of an earlier try at this rescue.
    ours = {entry.ref.manifest for entry in kept}
    real = {name: manifest for name, manifest in manifests.items() if manifest.round or name in ours}
    tries = {one.version for one in manifests.values() if one.version > opened.number}
    lists = [await source.receipts(number) for number in sorted(tries - set(map(number_in, real)))]
    dropped = [await source.get(name) for name in sorted(await source.whole(set[str]().union(*lists)))]
    entries = scored.listed(await _with_comparisons(source, kept, manifests, last.version), None)
    start = None
    if base:
        weights = await _checked(source, base, manifests[base.ref.manifest])
        start = Start(base.ref, weights, dearest(real.values()))
    elif real:
        newest = replace(entry_for(_after(-1, real)[-1]), has_state=False)
        start = Start(newest.ref, to_go_on_from(newest, real[newest.ref.manifest]), dearest(real.values()))
    later = [one for one in real.values() if _is_later(one, opened.number)]
    return Found(
        entries if base else {**listed, **entries},
        start,
        base is not None,
        max([opened.number, *map(number_in, named | markers)]),
        any(entry_for(name).ref not in said for name in marked),
        Shown.by(later, await salvage.declared_rho(source)),
        [
            one
            for data in dropped
            if data[:1] == b"["
            for one in msgspec.json.decode(data, type=list[Unhonoured])
        ],
        max((one.ledger_format or 0 for one in manifests.values()), default=0),
    )


def _is_later(manifest: Manifest, open_round: int) -> bool:
    """A rescue's version only copies the period of an earlier one."""
    period = manifest.privacy.period if manifest.privacy else None
    return (manifest.version if manifest.round else period.first_version if period else 0) > open_round


async def remains(source: Holdings, scope: str) -> tuple[dict[int, records.VersionEntry], list[Manifest]]:
    """Of a lost model: its marked versions, and all of its own manifests, oldest first."""
    named, markers = await source.manifests(), await source.markers()
    readable = await source.whole(named | markers)
    data = dict(await each(sorted(readable), lambda name: _read(source, name), at_once=8))
    manifests = {name: decode_manifest(data[name]) for name in _after(-1, named & readable)}
    refs = (msgspec.json.decode(data[name], type=VersionRef) for name in _after(-1, markers & readable))
    entries = [records.VersionEntry(ref=ref, published_at=0.0) for ref in refs if ref.manifest in manifests]
    own = [one for one in manifests.values() if model_ids.scope_of(one.model or "") == scope]
    return await _with_comparisons(source, await _as_kept(source, entries, manifests), manifests, -1), own


async def _read(source: Holdings, name: str) -> tuple[str, bytes]:
    return name, bytes(await source.get(name))


async def _with_unhonoured(
    source: Holdings, entry: records.VersionEntry, manifest: Manifest
) -> records.VersionEntry:
    """Only the ledger named the list of what an earlier rescue dropped. No other list has that number."""
    if manifest.round or manifest.reverted_to is not None:
        return entry
    if not (whole := await source.whole(await source.receipts(manifest.version))):
        return entry
    return replace(entry, unhonoured=version_file(manifest.version, "receipts", await source.get(min(whole))))


def _after(version: int, names: Collection[str]) -> list[str]:
    return sorted((name for name in names if number_in(name) > version), key=lambda n: (number_in(n), n))


def _marked(published: Collection[str], manifests: Mapping[str, Manifest], base: VersionRef) -> list[str]:
    """Retention leaves gaps. Where there is none, a version must follow from the one before."""
    line, strays = [base.manifest], set[str | None]()
    for name in _after(base.version, manifests.keys() & published):
        previous = manifests[name].previous
        if previous == line[-1] or (number_in(name) > number_in(line[-1]) + 1 and previous not in strays):
            line.append(name)
        else:
            strays.add(name)
    return line[1:]


def _unmarked(manifests: Mapping[str, Manifest], last: str) -> tuple[list[str], bool]:
    """The line from `last` that goes furthest, and whether another ends at the same number.

    A close that is done twice can store two manifests. Only a later one shows which was published,
    and not one that an earlier try of this rescue left.
    """
    lines: dict[str | None, list[str]] = {last: []}
    ends = [last]
    for name in _after(number_in(last), manifests):
        if (manifest := manifests[name]).previous in lines:
            lines[name] = [*lines[manifest.previous], name]
            ends += [name] if manifest.round else []
    numbers = list(map(number_in, ends))
    return lines[ends[-1]], numbers.count(numbers[-1]) > 1


def _files(entry: records.VersionEntry, manifest: Manifest, *flags: str) -> set[str]:
    """Those that these flags add to what every listed version has."""
    bare = replace(entry, has_weights=False, has_receipts=False, has_state=False, has_scores=False)
    flagged = replace(bare, **dict.fromkeys(flags, True))
    return set(garbage.version_files(flagged, manifest)).difference(garbage.version_files(bare, manifest))


async def _as_kept(
    source: Holdings, entries: list[records.VersionEntry], manifests: Mapping[str, Manifest]
) -> list[records.VersionEntry]:
    """The ledger may have forgotten what retention deleted, and the lost disks may have had more."""
    kept = []
    for start in range(0, len(entries), _VERSIONS_A_QUESTION):
        some = [(entry, manifests[entry.ref.manifest]) for entry in entries[start:][:_VERSIONS_A_QUESTION]]
        whole = await source.whole({name for one in some for name in garbage.version_files(*one)})
        kept += [as_whole(entry, manifest, whole) for entry, manifest in some]
    return kept


def as_whole(entry: records.VersionEntry, manifest: Manifest, whole: set[str]) -> records.VersionEntry:
    if entry.runnable and entry.runnable.name not in whole:
        entry = replace(entry, runnable=msgspec.UNSET)
    return replace(
        entry,
        has_weights=entry.has_weights and _files(entry, manifest, "has_weights") <= whole,
        has_state=entry.has_state and _files(entry, manifest, "has_weights", "has_state") <= whole,
        has_receipts=entry.has_receipts and _files(entry, manifest, "has_receipts") <= whole,
        has_scores=entry.has_scores and _files(entry, manifest, "has_scores") <= whole,
    )


def to_go_on_from(entry: records.VersionEntry, manifest: Manifest) -> Manifest:
    if entry.has_state:
        return manifest
    return replace(manifest, layers=tuple(layer.without_state() for layer in manifest.layers))


async def _with_comparisons(
    source: Holdings, kept: list[records.VersionEntry], manifests: Mapping[str, Manifest], known: int
) -> dict[int, records.VersionEntry]:
    """The ledger has forgotten those after version `known`, and its config alone may name an earlier one."""
    entries = {entry.ref.version: entry for entry in kept}
    unsure = (e for e in kept if e.ref.version > known or not (e.has_weights or e.has_receipts))
    rounds = (manifests[entry.ref.manifest].round for entry in unsure)
    files = await source.whole({record.scores.name for record in rounds if record and record.scores})
    for _, data in await each(sorted(files), lambda name: _read(source, name), at_once=8):
        result = msgspec.json.decode(data, type=RoundScores).compared
        if result and (candidate := result.comparison.filed_under) in entries:
            entries[candidate] = scored.filed(entries[candidate], result.comparison)
    return entries


async def _checked(source: Holdings, entry: records.VersionEntry, manifest: Manifest) -> Manifest:
    """Read it all. A node sets aside what proves damaged, so the next search takes an older version."""

    async def check(name: str) -> None:
        await source.get(name)

    await each(sorted(_files(entry, manifest, "has_weights", *["has_state"] * entry.has_state)), check)
    return to_go_on_from(entry, manifest)
