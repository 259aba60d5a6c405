"""Keeps an encrypted copy of a folder of backups in an object store, and fetches that copy.

Each file is one object, in a sealed box for a public key. So whoever sends it cannot read it, and goes by the
objects' names and sizes alone. That is enough, since no file of a folder ever changes under its name.
See journal/backups-in-an-object-store.md.
"""

import asyncio
import contextlib
import itertools
import os
import re
import secrets
from collections.abc import Callable, Collection, Iterable, Mapping
from pathlib import Path, PurePosixPath
from typing import NamedTuple, TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Struct
from nacl.bindings import crypto_box_SEALBYTES
from nacl.exceptions import CryptoError
from nacl.public import SealedBox
from nacl.signing import SigningKey, VerifyKey

from layerfold.errors import LayerfoldError
from layerfold.operator.backup_folder import Folder, by_version, read_checked
from layerfold.operator.object_store import ObjectStore
from layerfold.protocol import names, tokens
from layerfold.support import files
from layerfold.support.tasks import each

T = TypeVar("T")

_OWN = re.compile(
    r"(models/[0-9a-f]{16}/)?(backup-[\w.]+|files/\w[\w.@-]*|(expired|restored)/\d+|receipts-from)"
    r"|lost(/\w[\w.@-]*)+",
    re.ASCII,
)
"""Nothing else is sent, fetched or deleted."""
_MARK = re.compile(r"copy-of-([0-9a-f]{16})-for-([0-9a-f]{16})")
"""An empty object that names the folder and the key."""
_OWN_FOLDER = re.compile(
    r"models|(models/[0-9a-f]{16}/)?(files|expired|restored)|models/[0-9a-f]{16}|lost(/[^/]+){0,4}"
)


class Sent(Struct, frozen=True):
    address: str
    files: int
    size_bytes: int
    removed: int
    trouble: str = ""
    """What is amiss, although the newest backup is whole in the store."""


class _Contents(NamedTuple):
    """What the folder knows of its backups, by the names of their objects."""

    needs: dict[str, set[str]]
    """Of each index that can be read: its files, and the other models' indexes that it names."""
    newest: str | None
    deleted: set[str]
    """The scopes of the models that every backup shows deleted."""


class Recipient:
    def __init__(self, public_hex: str) -> None:
        try:
            self.box = SealedBox(VerifyKey(bytes.fromhex(public_hex)).to_curve25519_public_key())
        except CryptoError:
            raise LayerfoldError(f"{public_hex} is no Ed25519 public key") from None
        self.name = _name_of(public_hex)


def _name_of(public_hex: str) -> str:
    """Whoever has the public key could forge a backup, so the store is shown only a hash of it."""
    return names.digest(public_hex.encode())[:16]


async def send(
    folder: Folder, store: ObjectStore, recipient: Recipient, on_removal: Callable[[str], object] = bool
) -> Sent:
    """Add the folder's backups to the store, and remove there those that were pruned.

    It fails if the newest backup is not whole there. If this is cut short, every index there is still whole.
    """
    sizes, unread = list[int](), dict[str, str]()

    def put(name: str) -> None:
        path = folder.path / name
        try:
            data = read_checked(path) if _has_a_hash(name) else path.read_bytes()
        except LayerfoldError as error:  # It may be of an old backup, and must not keep out the others.
            unread[name] = str(error)
            return
        store.put(name, recipient.box.encrypt(data))
        sizes.append(len(data))

    def is_held(name: str) -> bool:
        if name not in here or name in unread:
            return name in there
        return there.get(name) == here[name] + crypto_box_SEALBYTES

    def lacking(index: str) -> Iterable[str]:
        for name in sorted(contents.needs[index]):
            if not is_held(name) or (_is_index(name) and name not in contents.needs):
                yield name
            elif _is_index(name):
                yield from lacking(name)

    try:
        with folder.writing():
            there = await asyncio.to_thread(store.sizes)
            await asyncio.to_thread(_claim, folder, store, there, recipient)
            here, contents = await asyncio.to_thread(_sizes, folder), await asyncio.to_thread(_read, folder)
            for _, group in itertools.groupby(sorted(here, key=_rank), _rank):
                wanted = [name for name in group if not is_held(name)]
                wanted = [one for one in wanted if one not in contents.needs or not any(lacking(one))]
                await _in_turn(wanted, put)
                there = await asyncio.to_thread(store.sizes) if wanted else there
                if wrong := [name for name in wanted if name not in unread and not is_held(name)]:
                    raise LayerfoldError(f"{store.address} does not list {wrong[0]} as it was sent")
            unwhole = {
                index: unread.get(name, f"neither it nor the folder has {name}")
                for index in filter(_is_index, here)
                if (name := next(iter(lacking(index)), None) if index in contents.needs else index)
            }
            if contents.newest in unwhole:
                raise LayerfoldError(unwhole[contents.newest])
            removed, trouble = await _remove(folder, store, contents, here, there, unwhole, on_removal)
    except OSError as error:
        raise LayerfoldError(f"cannot copy {folder.path} to {store.address}: {error}") from None
    return Sent(store.address, len(sizes), sum(sizes), removed, trouble or next(iter(unread.values()), ""))


async def _remove(
    folder: Folder,
    store: ObjectStore,
    contents: _Contents,
    here: Collection[str],
    there: Collection[str],
    unwhole: Mapping[str, str],
    on_removal: Callable[[str], object],
) -> tuple[int, str]:
    """Returns how many objects went, and why others stay.

    A prune goes by the backups that the folder has. So its word holds for the store only if those are whole
    there, and the store has no others, which may need any file, and which the sender cannot read.
    """
    absent, pruned = {name for name in there if _OWN.fullmatch(name) and name not in here}, folder.pruned()
    gone, removed, trouble = _expired(absent, here), list[str](), ""
    if unknown := sorted(one for one in absent if _is_index(one) and PurePosixPath(one).name not in pruned):
        trouble = (
            f"no backup is removed there, since it has some that the folder lacks, such as {unknown[0]}. "
            f"Fetch them with `layerfold restore {folder.path} --from {store.address} --key KEY --check`"
        )
    elif unwhole:
        trouble = f"no backup is removed there, since {min(unwhole)} is not whole: {unwhole[min(unwhole)]}"
    elif pruned:
        gone |= _unneeded(absent, contents)

    def delete(name: str) -> None:
        store.delete(name)
        removed.append(name)
        if name.startswith("backup-"):
            on_removal(name)

    try:
        await _in_turn(gone, delete, indexes_first=True)
    except LayerfoldError as error:
        trouble = f"older backups and expired receipts stay there: {error}"
    return len(removed), trouble


def _excuse_of(name: str) -> str | None:
    """The name of the note that would excuse the absence of these receipts."""
    path = PurePosixPath(name)
    versions = by_version([path.name], "receipts") if path.parent.name == "files" else ()
    return next((str(path.parent.parent / "expired" / str(version)) for version in versions), None)


def _expired(absent: Iterable[str], here: Collection[str]) -> set[str]:
    return {name for name in absent if _excuse_of(name) in here}


def _unneeded(absent: Collection[str], contents: _Contents) -> set[str]:
    """The store may have the last copy of a file that the folder's disk has lost."""
    needed = set[str]().union(*contents.needs.values())
    needed.update(filter(None, map(_excuse_of, needed.copy())))

    def may_go(name: str) -> bool:
        path = PurePosixPath(name)
        if name.startswith("lost/"):
            return path.parent.name.rpartition("_")[2] in contents.deleted
        is_of_a_gone_model = name.startswith("models/") and path.parts[1] in contents.deleted
        return is_of_a_gone_model or _is_index(name) or path.parent.name in ("files", "expired")

    return set(filter(may_go, absent)) - needed


async def fetch(store: ObjectStore, folder: Folder, key: Ed25519PrivateKey) -> None:
    """Add to the folder whatever it lacks, or has damaged. It can be run again."""
    box = SealedBox(SigningKey(key.private_bytes_raw()).to_curve25519_private_key())

    def get(name: str) -> None:
        path = folder.path / name
        if _is_index(name):  # The next prune decides anew, with all that the store has.
            folder.unnote_pruned(path.name)
        if path.exists() and (not _has_a_hash(name) or names.matches(path.name, path.read_bytes())):
            return
        try:
            data = box.decrypt(store.get(name))
        except CryptoError:
            damaged.append(name)
            return
        if _has_a_hash(name) and not names.matches(path.name, data):
            damaged.append(name)
            return
        path.unlink(missing_ok=True)
        files.write(path, data, secret=True)

    there = await asyncio.to_thread(store.sizes)
    damaged = list[str]()
    if not (mark := _mark_in(store, there)):
        raise LayerfoldError(f"{store.address} holds no copy of any backups")
    if mark[2] != _name_of(tokens.public_hex(key)):
        raise LayerfoldError(f"the backups in {store.address} are encrypted to another key")
    try:
        with folder.writing():
            if _id_of(folder, "" if _sizes(folder) else mark[1]) != mark[1]:
                raise LayerfoldError(
                    f"{folder.path} holds other backups than {store.address}: give a new folder"
                )
            files.write(folder.fetching, b"")
            await _in_turn(filter(_OWN.fullmatch, there), get)
            folder.fetching.unlink()
    except OSError as error:
        raise LayerfoldError(f"cannot write in {folder.path}: {error}") from None
    if damaged:
        raise LayerfoldError(
            f"fetched all but {len(damaged):,} damaged objects of {store.address}, such as {min(damaged)}. "
            "A backup that needs none of them is still whole: run this again without --from and --key"
        )


def _claim(folder: Folder, store: ObjectStore, there: Collection[str], recipient: Recipient) -> None:
    """A prefix takes one folder, so that one prune can see all of its backups."""
    own_id = _id_of(folder)
    if not (mark := _mark_in(store, there)):
        if any(map(_OWN.fullmatch, there)):
            raise LayerfoldError(f"{store.address} holds files of unknown origin: give a new prefix")
        store.put(f"copy-of-{own_id}-for-{recipient.name}", b"")
    elif mark[1] != own_id:
        raise LayerfoldError(
            f"{store.address} holds the copy of another folder. Give a new prefix, or first fetch that copy "
            "into an empty folder with the options --from, --key and --check of `restore`"
        )
    elif mark[2] != recipient.name:
        raise LayerfoldError(f"{store.address} is encrypted to another key: give the new key a new prefix")


def _mark_in(store: ObjectStore, there: Collection[str]) -> re.Match[str] | None:
    if len(marks := list(filter(None, map(_MARK.fullmatch, there)))) > 1:
        raise LayerfoldError(f"two folders were copied to {store.address} at once: give each its own prefix")
    return marks[0] if marks else None


def _id_of(folder: Folder, if_new: str = "") -> str:
    if not (path := folder.id).exists():
        files.write(path, (if_new or secrets.token_hex(8)).encode())
    return path.read_text(errors="replace").strip()


def _sizes(folder: Folder) -> dict[str, int]:
    """It follows links, as all that reads a backup does."""

    def fail(error: OSError) -> None:
        raise error

    found = {}
    for place, inner, held in os.walk(folder.path, onerror=fail, followlinks=True):
        within = Path(place).relative_to(folder.path)
        inner[:] = [
            one for one in inner if _OWN_FOLDER.fullmatch((within / one).as_posix()) and "+" not in one
        ]
        for name in filter(_OWN.fullmatch, ((within / one).as_posix() for one in held)):
            with contextlib.suppress(FileNotFoundError):  # a link to nothing
                found[name] = (folder.path / name).stat().st_size
    return found


def _read(folder: Folder) -> _Contents:
    def name_of(path: Path) -> str:
        return path.relative_to(folder.path).as_posix()

    first, needs = folder.listing(), dict[str, set[str]]()
    for part in (folder, *map(folder.of_model, folder.scopes())):
        listing, within = first if part is folder else part.listing(), name_of(part.files)
        needs |= {name_of(path): set() for path in listing.stubs}
        for path, index in (listing.indexes | listing.later).items():
            others = (folder.of_model(one.scope).path / one.index for one in index.models.values())
            needs[name_of(path)] = {*(f"{within}/{name}" for name in part.needs(path)), *map(name_of, others)}
    deleted = [set(index.deleted) for index in first.indexes.values()] or [set()]
    newest = max(first.indexes, key=lambda path: first.indexes[path].sequence, default=None)
    return _Contents(needs, newest.name if newest else None, set.intersection(*deleted))


def _is_index(name: str) -> bool:
    return PurePosixPath(name).name.startswith("backup-")


def _rank(name: str) -> int:
    """Files, then the other models' indexes, then the indexes that name those."""
    return name.startswith("backup-") + _is_index(name)


def _has_a_hash(name: str) -> bool:
    return "." in PurePosixPath(name).name


async def _in_turn(listed: Iterable[str], act: Callable[[str], T], indexes_first: bool = False) -> list[T]:
    results = []
    for _, group in itertools.groupby(sorted(listed, key=_rank, reverse=indexes_first), _rank):
        results += await each(list(group), lambda name: asyncio.to_thread(act, name))
    return results
