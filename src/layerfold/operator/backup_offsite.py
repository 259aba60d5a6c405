"""Keeps an encrypted copy of a folder of backups in an object store, and fetches that copy.

Each file is one object, in a sealed box for a public key. So whoever sends it cannot read it, and goes by the
objects' names and sizes alone. That is enough, since no file of a folder ever changes under its name.
See journal/backups-in-an-object-store.md.
"""

import asyncio
import itertools
import os
import re
import secrets
from collections.abc import Callable, Collection, Iterable
from pathlib import Path, PurePosixPath
from typing import TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Struct
from nacl.bindings import crypto_box_SEALBYTES
from nacl.exceptions import CryptoError
from nacl.public import SealedBox
from nacl.signing import SigningKey, VerifyKey

from layerfold.errors import LayerfoldError
from layerfold.operator.backup_folder import Folder, read_checked, read_index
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
_ID_FILE = "id"


class Sent(Struct, frozen=True):
    address: str
    files: int
    size_bytes: int
    removed: int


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


async def send(folder: Folder, store: ObjectStore, recipient: Recipient) -> Sent:
    """Make the store hold what the folder does. If this is cut short, every index there is still whole."""

    def put(name: str) -> int:
        path = folder.path / name
        data = read_checked(path) if _has_a_hash(name) else path.read_bytes()
        store.put(name, recipient.box.encrypt(data))
        return len(data)

    try:
        with folder.writing():
            there = await asyncio.to_thread(store.sizes)
            await asyncio.to_thread(_claim, folder, store, there, recipient)
            here = await asyncio.to_thread(_sizes, folder)
            wanted = [name for name, size in here.items() if there.get(name) != size + crypto_box_SEALBYTES]
            sizes = await _in_turn(wanted, put)
            gone = set(filter(_OWN.fullmatch, there)) - here.keys()
            gone -= await asyncio.to_thread(_still_needed, folder, gone)
            await _in_turn(gone, store.delete, indexes_first=True)
    except OSError as error:
        raise LayerfoldError(f"cannot copy {folder.path} to {store.address}: {error}") from None
    return Sent(store.address, len(sizes), sum(sizes), len(gone))


async def fetch(store: ObjectStore, folder: Folder, key: Ed25519PrivateKey) -> None:
    """Add to the folder whatever it lacks, or has damaged. It can be run again."""
    box = SealedBox(SigningKey(key.private_bytes_raw()).to_curve25519_private_key())

    def get(name: str) -> None:
        path = folder.path / name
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
            await _in_turn(filter(_OWN.fullmatch, there), get)
    except OSError as error:
        raise LayerfoldError(f"cannot write in {folder.path}: {error}") from None
    if damaged:
        raise LayerfoldError(
            f"fetched all but {len(damaged):,} damaged objects of {store.address}, such as {min(damaged)}. "
            "A backup that needs none of them is still whole: run this again without --from and --key"
        )


def _claim(folder: Folder, store: ObjectStore, there: Collection[str], recipient: Recipient) -> None:
    """A new folder, as after the loss of its disk, would otherwise have all the older backups deleted."""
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
    if not (path := folder.path / _ID_FILE).exists():
        files.write(path, (if_new or secrets.token_hex(8)).encode())
    return path.read_text(errors="replace").strip()


def _sizes(folder: Folder) -> dict[str, int]:
    def fail(error: OSError) -> None:
        if not error.filename.endswith("lost+found"):  # What cannot be listed must not seem deleted.
            raise error

    paths = (Path(place, name) for place, _, held in os.walk(folder.path, onerror=fail) for name in held)
    named = {path.relative_to(folder.path).as_posix(): path for path in paths}
    return {name: path.stat().st_size for name, path in named.items() if _OWN.fullmatch(name)}


def _still_needed(folder: Folder, gone: Collection[str]) -> set[str]:
    """The store may have the last copy of a file that the folder's disk has lost."""
    needed = set[str]()
    for part in (folder, *map(folder.of_model, folder.scopes())) if gone else ():
        within = part.files.relative_to(folder.path).as_posix()
        listing = part.listing()
        if listing.damaged:
            needed.update(name for name in gone if name.startswith(f"{within}/"))
        for path in listing.indexes:
            needed.update(f"{within}/{name}" for name in part.without_expired(read_index(path)).files)
    return needed


def _has_a_hash(name: str) -> bool:
    return "." in PurePosixPath(name).name


async def _in_turn(listed: Iterable[str], act: Callable[[str], T], indexes_first: bool = False) -> list[T]:
    """Files, then the other models' indexes, then the indexes that name those. Or the other way round."""

    def rank(name: str) -> int:
        return name.startswith("backup-") + PurePosixPath(name).name.startswith("backup-")

    results = []
    for _, group in itertools.groupby(sorted(listed, key=rank, reverse=indexes_first), rank):
        results += await each(list(group), lambda name: asyncio.to_thread(act, name))
    return results
