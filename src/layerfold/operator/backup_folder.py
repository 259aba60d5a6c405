"""A folder of one cluster's backups. Every file but `id` either has its hash in its name, or is empty.

| Name | What it is |
|---|---|
| `files/` | The blobs, which all backups share. |
| `backup-TIME.HASH` | One backup's index. It is written last, so one that was cut short is no backup. |
| `expired/N` | Excuses the absence of round N's receipts, which the cluster's retention had ended. |
| `restored/N` | A restore from here has used the number N. |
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
from msgspec import Meta, Struct, json
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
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

    def damaged_newer(self) -> list[Path]:
        """Only its name says how new an unreadable one is."""
        newest = next(reversed(self.indexes), None)
        return [path for path in self.damaged if newest is None or path.name > newest.name]


class Folder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.files = path / "files"
        self.lost = path / "lost"

    def of_model(self, scope: str) -> "Folder":
        return Folder(self.path / "models" / scope)

    def scopes(self) -> list[str]:
        return sorted(path.name for path in self.path.glob("models/*/"))

    def listing(self) -> Listing:
        found, damaged, dates = {}, {}, dict[int, float]()
        for path in sorted(self.path.glob("backup-*Z.*")):
            try:
                index = read_index(path)
            except LayerfoldError as error:
                damaged[path] = error
            else:
                found[path] = replace(
                    index, versions=index.versions[-1:], evaluations=[], files=[], verdicts={}
                )
                dates = {entry.ref.version: entry.published_at for entry in index.versions} | dates
        ordered = sorted(found.items(), key=lambda one: one[1].newness)
        return Listing(dict(ordered), damaged, dates)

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

    def write_index(self, index: Index) -> Path:
        data = json.encode(index)
        stamp = datetime.fromtimestamp(index.taken_at, UTC).strftime("%Y%m%dT%H%M%S.%fZ")
        files.write(path := self.path / f"backup-{stamp}.{names.digest(data)}", data, secret=True)
        return path

    def numbers_under(self, kind: str) -> set[int]:
        return {int(path.name) for path in self.path.glob(f"{kind}/*") if path.name.isdecimal()}

    def note(self, kind: str, number: int) -> None:
        files.write(self.path / kind / str(number), b"")

    def expire_receipts(self, index: Index, published_at: Mapping[int, float]) -> None:
        """Receipts name phones, so earlier backups lose those that the cluster of `index` has let go."""
        held = os.listdir(self.files)
        manifests, receipts = _by_version(held, "manifest"), _by_version(held, "receipts")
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

    def forget_expired(self, named: Iterable[str]) -> None:
        """Remove the excuses for receipts that are not among the `named` files of any backup."""
        for version in self.numbers_under("expired") - _by_version(named, "receipts").keys():
            (self.path / "expired" / str(version)).unlink()

    def without_expired(self, index: Index) -> Index:
        """An excuse counts only for files that are gone, so a false one hides nothing."""
        receipts, held = _by_version(index.files, "receipts"), set(os.listdir(self.files))
        gone = {version for version, own in receipts.items() if not held.issuperset(own)}
        if unexcused := gone - self.numbers_under("expired"):
            first = self._receipts_from()
            gone -= {version for version in unexcused if version >= first}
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


def _by_version(listed: Iterable[str], kind: str) -> dict[int, list[str]]:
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
