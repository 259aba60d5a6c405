"""A folder of one cluster's backups. No file ever changes under its name.

| Name | What it is |
|---|---|
| `files/` | The blobs, which all backups share. |
| `backup-TIME.HASH` | One backup's index. It is written last, so one that was cut short is no backup. |
| `expired/N` | Excuses the absence of round N's receipts, which the cluster's retention had ended. |
| `restored/N` | A restore from here has used the number N. It lists the backups that it heeded. |
| `pruned/backup-TIME.HASH` | That backup was removed on purpose, so a copy of it may go too. |
| `fetching` | A fetch has not ended, so the newest backups may be missing. |
| `models/SCOPE/` | Such a folder for each model beside the first. |
| `lost/` | The newest weights of lost models, laid out as on a node's disk. |
| `id` | Tells this folder from others, for its copy in an object store. |
| `lock` | Held by the one writer. |
"""

import asyncio
import fcntl
import os
import shutil
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType, json
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.operator import backup_safeguards
from layerfold.protocol import formats, names, numbering, records, scored, weights
from layerfold.protocol.channels import Channel
from layerfold.protocol.messages import Manifest
from layerfold.protocol.operator import Evaluation
from layerfold.protocol.scores import Judged
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.shipping import Shipping
from layerfold.storage import ledger_format
from layerfold.storage.garbage import number_in
from layerfold.support import drafts, files
from layerfold.support.tasks import each

BACKUP_FORMAT = 3
_FILES_A_TRIP = 12
_MOST_PRUNED = 10_000


class Part(Struct, frozen=True):
    """The backup of a model beside the first. It is a whole one, in a folder of its own."""

    scope: Annotated[str, Meta(pattern="^[0-9a-f]{16}$")]
    index: Annotated[str, Meta(pattern="^backup-[0-9A-Za-z.]+$")]


class Index(Struct, frozen=True, kw_only=True):
    """The ledger without the open round's work."""

    format: int = BACKUP_FORMAT
    ledger_format: int = 0
    """The format of the records in this backup. Releases up to 0.6.0 do not say."""
    taken_at: float
    sequence: int = 0
    """Above that of every backup that was in the folder before it. 0 up to release 0.3.0."""
    service_age_s: float
    config: records.Config
    secrets: records.Secrets
    release: Shipping | None
    versions: list[records.VersionEntry]
    """Oldest first."""
    evaluations: list[Evaluation]
    files: list[str] = []
    open_settings: RoundSettings | None = None
    """Those of the round that was open. None before release 0.3.0."""
    models: dict[str, Part] = {}
    """By name."""
    channels: dict[str, Channel] = {}
    accounts: records.Models = msgspec.field(default_factory=records.Models)
    """What all models had spent of privacy. Only the first model's index has it."""
    if_lost: dict[str, records.Models] = {}
    """By id: what to add to those for each other model that a restore does not bring back."""
    verdicts: dict[str, list[Judged]] = {}
    """Those of all models, by their keys in the ledger. Only the first model's index has them."""
    deleted: tuple[str, ...] = ()
    """The scopes of the models that were deleted. A restored cluster does not know them."""
    left_out: tuple[str, ...] = ()
    """The models of which storage had lost every manifest."""
    lost_files: tuple[str, ...] = ()
    """Storage had lost these. `versions` says what is whole without them, unless no version's weights are."""
    terms: str | UnsetType = UNSET
    """Of the last masked round. They have the offers that keep the places of key holders that are down."""

    @property
    def newness(self) -> tuple[int, int]:
        """A first model that came back broken keeps an old version, but its floor has jumped."""
        return max(self.versions[-1].ref.version, self.config.release_floor), self.sequence

    @property
    def base(self) -> records.VersionEntry:
        """A restore goes on from its weights."""
        return next((entry for entry in reversed(self.versions) if entry.has_weights), self.versions[-1])


class _Stated(Struct):
    ledger_format: int = 0


class _Lasting(Struct):
    """What every release from 0.8.0 on can read of any index."""

    safeguards: Index
    files: list[str]


class Summary(Struct, frozen=True):
    index: str
    version: int
    versions_with_weights: int
    files: int
    size_bytes: int
    other_models: tuple[str, ...] = ()
    left_out: tuple[str, ...] = ()
    lost_files: tuple[str, ...] = ()
    lacks_state: bool = False
    """Rounds kept overtaking the copy of some model's optimiser state."""
    lost_kits: tuple[str, ...] = ()
    """The models whose kit storage had lost."""
    lost_models: tuple[str, ...] = ()
    """A rescue left them with no records, so a backup has only their newest whole weights."""
    removed: int = 0
    """How many older backups were removed from the folder."""
    spared: tuple[str, ...] = ()
    """The older ones that stay beyond the limits, since no later one has all that they have."""


def summary(path: Path, index: Index, size_bytes: int) -> Summary:
    with_weights = sum(entry.has_weights for entry in index.versions)
    return Summary(
        str(path),
        index.base.ref.version,
        with_weights,
        len(index.files),
        size_bytes,
        tuple(index.models),
        index.left_out,
        index.lost_files,
    )


class Listing(NamedTuple):
    indexes: dict[Path, Index]
    """Oldest first, by what they hold and not by their dates. Each has only its latest version."""
    damaged: dict[Path, LayerfoldError]
    published_at: dict[int, float]
    """By version."""
    later: dict[Path, Index]
    """The safeguards of those of a later format."""
    stubs: dict[Path, Index]
    """The files that have safeguards alone."""

    @property
    def evidence(self) -> dict[Path, Index]:
        """All that can be read, oldest first, and each backup once."""
        whole = self.indexes | self.later
        dates = {index.taken_at for index in whole.values()}
        return _oldest_first(whole | {p: one for p, one in self.stubs.items() if one.taken_at not in dates})

    def damaged_newer(self) -> list[Path]:
        """Only its name says how new an unreadable one is."""
        newest = next(reversed(self.indexes), None)
        return [path for path in self.damaged if newest is None or path.name > newest.name]


def _oldest_first(indexes: Mapping[Path, Index]) -> dict[Path, Index]:
    return dict(sorted(indexes.items(), key=lambda one: (one[1].newness, one[0])))


class Folder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.files = path / "files"
        self.lost = path / "lost"
        self.id = path / "id"
        self.fetching = path / "fetching"

    def of_model(self, scope: str) -> "Folder":
        return Folder(self.path / "models" / scope)

    def scopes(self) -> list[str]:
        return sorted(path.name for path in self.path.glob("models/*/"))

    def index_paths(self) -> set[Path]:
        return set(self.path.glob("backup-*Z.*"))

    def listing(self) -> Listing:
        found = Listing({}, {}, {}, {}, {})
        for path in sorted(self.index_paths()):
            try:
                index = read_index(path)
                kind = found.stubs if index.files == backup_safeguards.NO_FILES else found.indexes
            except LayerfoldError as error:
                if not (lasting := _lasting(path)):
                    found.damaged[path] = error
                    continue
                index, kind = lasting.safeguards, found.later
            kind[path] = replace(
                index, versions=index.versions[-1:], evaluations=[], files=[], verdicts={}, terms=UNSET
            )
            for entry in index.versions:
                found.published_at.setdefault(entry.ref.version, entry.published_at)
        return found._replace(indexes=_oldest_first(found.indexes))

    def read(self, name: str) -> bytes:
        return read_checked(self.files / name)

    async def sound_sizes(self, listed: Sequence[str]) -> dict[str, int]:
        """Of those files that `read` gives. Going to a thread takes longer than reading a small one."""

        def read_some(start: int) -> dict[str, int]:
            found = {}
            for name in listed[start : start + _FILES_A_TRIP]:
                with suppress(LayerfoldError):
                    found[name] = len(self.read(name))
            return found

        starts = range(0, len(listed), _FILES_A_TRIP)
        found = await each(starts, lambda start: asyncio.to_thread(read_some, start), at_once=8)
        return {name: size for some in found for name, size in some.items()}

    def manifest(self, index: Index) -> Manifest:
        return weights.decode_manifest(self.read(index.versions[-1].ref.manifest))

    @contextmanager
    def writing(self) -> Iterator[None]:
        for folder in (self.path, self.files):
            files.make_directory(folder, 0o700)
        with (self.path / "lock").open("ab") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise LayerfoldError(f"another backup is being written to {self.path}") from None
            for draft in self.files.glob("tmp*"):  # of a killed backup of release 0.6.0
                shutil.rmtree(draft)
            drafts.clear(self.files)
            yield

    def spent_rho(self, index: Index) -> float:
        """What its last manifest states, if that can be read."""
        with suppress(LayerfoldError):
            return spent.rho if (spent := self.manifest(index).privacy) else 0.0
        return 0.0

    def write_index(self, index: Index) -> Path:
        return self._write(
            index.taken_at, msgspec.to_builtins(index) | {"safeguards": self._safeguards(index)}
        )

    def write_stub(self, index: Index) -> None:
        """It is dated just before its backup, so that release 0.7.0 never takes it for the newest."""
        with suppress(FileExistsError):
            self._write(index.taken_at - 0.001, self._safeguards(index))

    def _safeguards(self, index: Index) -> dict[str, object]:
        """With its account, since an earlier release may not read its manifest."""
        config = replace(index.config, declared_rho=max(index.config.declared_rho, self.spent_rho(index)))
        short = replace(index, config=config, versions=index.versions[-1:], evaluations=[], files=[])
        return backup_safeguards.of(json.decode(json.encode(short)))

    def _write(self, date_s: float, index: Mapping[str, object]) -> Path:
        data = json.encode(index)
        stamp = datetime.fromtimestamp(date_s, UTC).strftime("%Y%m%dT%H%M%S.%fZ")
        files.write(path := self.path / f"backup-{stamp}.{names.digest(data)}", data, secret=True)
        return path

    def numbers_under(self, kind: str) -> set[int]:
        return {int(path.name) for path in self.path.glob(f"{kind}/*") if path.name.isdecimal()}

    def note(self, kind: str, number: int, words: Iterable[str] = ()) -> None:
        files.write(self.path / kind / str(number), "\n".join(words).encode())

    def heeded(self) -> dict[int, set[str]]:
        """By each restore's number: the names of the backups whose safeguards it took in."""
        found = {}
        for number in self.numbers_under("restored"):
            with suppress(OSError, ValueError):  # Without it, the stricter wins.
                found[number] = set((self.path / "restored" / str(number)).read_text().split())
        return found

    def pruned(self) -> set[str]:
        """The names of the indexes, of any model, that were removed on purpose."""
        return {path.name for path in self.path.glob("pruned/*")}

    def note_pruned(self, indexes: Collection[Path]) -> None:
        """Only a folder that has a copy needs it. An old note goes, and a copy then keeps that backup."""
        if indexes and self.id.exists():
            for name in sorted(self.pruned())[:-_MOST_PRUNED]:
                self.unnote_pruned(name)
            for path in indexes:
                files.write(self.path / "pruned" / path.name, b"", syncs_name=False)
            files.sync_directory(self.path / "pruned")

    def unnote_pruned(self, name: str) -> None:
        (self.path / "pruned" / name).unlink(missing_ok=True)

    def needs(self, path: Path) -> list[str]:
        """The files of that index, whatever its format, but for receipts that have expired."""
        listed = named_files(path)
        receipts, held = by_version(listed, "receipts"), {one.name for one in self.files.glob("*-receipts.*")}
        dropped = {name for version in self._excused(receipts, held) for name in receipts[version]}
        return [name for name in listed if name not in dropped]

    def expire_receipts(self, index: Index, published_at: Mapping[int, float]) -> None:
        """Receipts name phones, so earlier backups lose those that the cluster of `index` has let go."""
        held = os.listdir(self.files)
        manifests, receipts = by_version(held, "manifest"), by_version(held, "receipts")
        listed = {entry.ref.version for entry in index.versions}
        first = min((e.ref.version for e in index.versions if e.has_receipts), default=max(listed) + 1)

        def parent(version: int) -> int | None:
            previous = weights.decode_manifest(self.read(manifests[version][0])).previous
            return number_in(previous) if previous else None

        # Before a rescue, the cluster may lack receipts because lost disks took them.
        rescued = max((last for _, last in index.secrets.lost_rounds), default=0)
        due_at = index.taken_at - index.config.retention.receipt_days * 86_400
        for version in _line_of(listed, manifests.keys(), parent) & receipts.keys():
            if version < first and (version >= rescued or published_at.get(version, 0.0) <= due_at):
                self.note("expired", version)
                for name in receipts[version]:
                    (self.files / name).unlink()

    def verify_lost(self) -> None:
        for path in self.lost.glob("*/*/v*.*"):
            read_checked(path)

    def forget_expired(self, named: Iterable[str]) -> None:
        """Remove the excuses for receipts that are not among the `named` files of any backup."""
        for version in self.numbers_under("expired") - by_version(named, "receipts").keys():
            (self.path / "expired" / str(version)).unlink()

    def _excused(self, receipts: Mapping[int, list[str]], held: set[str]) -> set[int]:
        """An excuse counts only for files that are gone, so a false one hides nothing."""
        gone = {version for version, own in receipts.items() if not held.issuperset(own)}
        if unexcused := gone - self.numbers_under("expired"):
            first = self._receipts_from()
            gone -= {version for version in unexcused if version >= first}
        return gone

    def without_expired(self, index: Index) -> Index:
        receipts = by_version(index.files, "receipts")
        gone = self._excused(receipts, set(os.listdir(self.files)))
        versions = (replace(e, has_receipts=False) if e.ref.version in gone else e for e in index.versions)
        dropped = {name for version in gone for name in receipts[version]}
        return replace(
            index,
            versions=list(
                scored.listed({e.ref.version: e for e in versions}, index.config.comparison).values()
            ),
            files=[name for name in index.files if name not in dropped],
        )

    def _receipts_from(self) -> int:
        """Release 0.3.0 excused all receipts below one number."""
        try:
            return int((path := self.path / "receipts-from").read_text())
        except FileNotFoundError:
            return 0
        except (OSError, ValueError) as error:
            raise LayerfoldError(f"cannot read {path}: {error}") from None


def _line_of(listed: Collection[int], held: Collection[int], parent: Callable[[int], int | None]) -> set[int]:
    """The `listed` versions, and those `held` that they descend from. A restore leaves other lines behind."""
    line, above = set(listed), None
    for version in sorted({*listed, *held}, reverse=True):
        if version in line or (above is not None and not numbering.may_have_jumped(version, above)):
            line.add(above := version)
            if version in held and version - 1 not in held and (before := parent(version)) is not None:
                line.add(before)
    return line


def by_version(listed: Iterable[str], kind: str) -> dict[int, list[str]]:
    found = defaultdict(list)
    for name in listed:
        if isinstance(file := names.parse(name), names.VersionFileName) and file.kind == kind:
            found[file.version].append(name)
    return dict(found)


def read_index(path: Path) -> Index:
    try:
        data = read_checked(path)
        ledger_format.require_known(json.decode(data, type=_Stated).ledger_format, f"the ledger in {path}")
        return formats.decode(data, Index, BACKUP_FORMAT, str(path))
    except msgspec.DecodeError as error:
        raise LayerfoldError(f"{path} is not a backup's index: {error}") from None


def _lasting(path: Path) -> _Lasting | None:
    with suppress(LayerfoldError, msgspec.DecodeError):
        return json.decode(read_checked(path), type=_Lasting)
    return None


def readable_part(path: Path) -> Index:
    """The whole index, or the safeguards of one of a later format."""
    try:
        return read_index(path)
    except LayerfoldError:
        if lasting := _lasting(path):
            return lasting.safeguards
        raise


def named_files(path: Path) -> list[str]:
    listed = (_lasting(path) or read_index(path)).files
    return [] if listed == backup_safeguards.NO_FILES else listed


def read_checked(path: Path) -> bytes:
    try:
        with path.open("rb") as file:
            # After a failed write, the cache shows bytes that the disk lacks.
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            data = file.read()
    except OSError as error:
        raise LayerfoldError(f"cannot read {path}: {error.strerror}") from None
    if not names.matches(path.name, data):
        raise LayerfoldError(f"{path} is damaged: its bytes do not have the hash in its name")
    return data
