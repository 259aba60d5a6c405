"""Which blobs the ledger needs, and which it can never need again. No I/O."""

import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping

import msgspec

from layerfold.errors import LayerfoldError
from layerfold.protocol import names, records
from layerfold.protocol.messages import MANIFEST_FORMAT, Manifest, VersionRef
from layerfold.storage.interfaces import Snapshot, under

SUM_KEYS = (records.ROUND, under(records.MEMBER), under(records.SEQUENCE), under(records.SUMS))


def live_sums(snapshot: Snapshot) -> set[str]:
    return {
        part.name
        for key, entry in snapshot.entries.items()
        if key.startswith(records.SUMS)
        for part in msgspec.json.decode(entry.value, type=list[records.Part])
    }


class _RoundNumber(msgspec.Struct):
    """Only this much, so that new settings in a round never stop an older storage node."""

    base: VersionRef


def garbage_sums(held: Iterable[str], snapshot: Snapshot) -> list[str]:
    """List `held` before reading `snapshot`, or an incarnation that has just joined would seem fenced."""
    entries = snapshot.entries
    if records.ROUND not in entries:
        return []
    published = msgspec.json.decode(entries[records.ROUND].value, type=_RoundNumber).base.version
    live = live_sums(snapshot)

    def is_garbage(name: str) -> bool:
        commit = names.parse(name)
        if not isinstance(commit, names.SumName) or commit.round > published + 1 or name in live:
            return False
        if commit.round <= published or records.MEMBER + commit.incarnation not in entries:
            return True
        last = entries.get(records.SEQUENCE + commit.incarnation)
        return last is not None and int(last.value) >= commit.sequence

    return list(filter(is_garbage, held))


def marker(ref: VersionRef) -> tuple[str, bytes]:
    """The name and bytes of the blob which tells, without the ledger, that this manifest was published."""
    data = msgspec.json.encode(ref)
    return names.version_file(ref.version, "published", data).name, data


def version_files(entry: records.VersionEntry, manifest: Manifest) -> Iterator[str]:
    yield entry.ref.manifest
    yield marker(entry.ref)[0]
    if entry.has_weights:
        layers = (file for layer in manifest.layers for file in (layer.float32, layer.bfloat16, layer.state))
        files = (*layers, manifest.frozen, manifest.learning, *manifest.assets.values())
        yield from (file.name for file in files if file)
    if entry.has_receipts and manifest.round:
        yield from (file.name for file in manifest.round.receipts)


def number_in(name: str) -> int:
    return int(name[1 : name.index("-")])


class Catalogue:
    """The files of the kept versions, by the number in their names.

    It may lag the ledger. That is safe, because retention only ever takes needs away, and a new version names
    only its own files and those of the version before it.
    """

    def __init__(self) -> None:
        self.entries: dict[int, records.VersionEntry] = {}
        self.latest = -1
        self.unread: set[int] = set()
        """Versions whose manifest must be given to `read`."""
        self.changed: set[int] = set()
        """Numbers whose files may have to be fetched or swept. The caller clears them."""
        self._files: dict[int, tuple[str, ...]] = {}
        self._users: defaultdict[int, Counter[str]] = defaultdict(Counter)

    def update(self, entries: Mapping[int, records.VersionEntry], complete: bool) -> None:
        """Take every entry above `latest`, or if `complete` every entry that there is."""
        for version in self.entries.keys() - entries.keys() if complete else ():
            del self.entries[version]
            self.unread.discard(version)
            self._set_files(version, ())
        for version, entry in entries.items():
            if self.entries.get(version) != entry:
                self.entries[version] = entry
                self.unread.add(version)
        self.latest = max([self.latest, *entries])

    def read(self, version: int, manifest: Manifest) -> None:
        if manifest.format != MANIFEST_FORMAT:
            raise LayerfoldError(f"version {version} has a manifest of the unknown format {manifest.format}")
        self._set_files(version, tuple(map(sys.intern, version_files(self.entries[version], manifest))))
        self.unread.discard(version)

    def files_of(self, version: int) -> tuple[str, ...]:
        return self._files.get(version, ())

    def needed(self, number: int) -> set[str]:
        return set(self._users.get(number, ()))

    def can_sweep(self, number: int) -> bool:
        """A higher number may be about to be published, and an unread manifest may name anything."""
        return number <= self.latest and not self.unread

    def _set_files(self, version: int, files: tuple[str, ...]) -> None:
        old, new = set(self._files.pop(version, ())), set(files)
        if files:
            self._files[version] = files
        for name in old ^ new:
            users = self._users[number := number_in(name)]
            users[name] += 1 if name in new else -1
            if users[name] == (name in new):
                self.changed.add(number)
            if not users[name]:
                del users[name]
            if not users:
                del self._users[number]
