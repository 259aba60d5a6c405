"""Gives a running cluster its kit, or another one."""

import secrets
from pathlib import Path

import msgspec
from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.models import tensor_files
from layerfold.operator.catalogue import round_to_configure
from layerfold.protocol import names, records
from layerfold.protocol.messages import Manifest
from layerfold.storage import transactions
from layerfold.storage.interfaces import Blobs, Ledger, Snapshot

_ATTEMPTS = 20


def _mark(manifest: Manifest) -> str:
    """The same for all versions and models that one kit serves."""
    assets = sorted((name, file.name.rpartition(".")[2]) for name, file in manifest.assets.items())
    return names.digest(msgspec.json.encode([manifest.layout, assets], order="sorted"))


def noted(data: bytes, window: int, manifest: Manifest) -> bytes:
    """With the notes by which `read` checks it, on a machine that cannot run a kit."""
    notes = {"kit_of": _mark(manifest), "kit_window": str(window), "kit_digest": names.digest(data)}
    return b"".join(tensor_files.parts(tensor_files.decode(data), notes))


def read(path: Path, manifest: Manifest) -> tuple[bytes, int]:
    """What `noted` gave, and the window that it was given."""
    try:
        notes, tensors = tensor_files.with_notes(data := path.read_bytes())
        window = int(notes.get("kit_window", 0))
    except (OSError, ValueError, LayerfoldError) as error:
        raise LayerfoldError(f"cannot read a kit from {path}: {error}") from None
    if notes.get("kit_digest") != names.digest(tensor_files.encode(tensors)):
        raise LayerfoldError(f"{path} is damaged, or is not from this release's `layerfold kit --out FILE`")
    if notes.get("kit_of") != _mark(manifest):
        raise LayerfoldError(f"{path} is the kit of another model")
    return data, window


def _is_since(kit: records.Kit, mark: int, seen: Snapshot) -> bool:
    """One that came with a backup follows a revision of another ledger."""
    return mark <= kit.follows < seen.revision_of(records.CONFIG)


async def publish(
    ledger: Ledger, blobs: Blobs, data: bytes, window: int, mark: int | None = None
) -> records.Kit:
    """It is named as a file of the open round, so no node sweeps it before that round's entry lists it.

    `mark` is the ledger's revision when the command began.
    """
    own = secrets.token_hex(8)
    for _ in range(_ATTEMPTS):
        seen = await ledger.read(records.ROUND, records.CONFIG, records.STORAGE, records.RESCUE)
        if records.is_being_rescued(seen.decoded(records.RESCUE, records.Rescue)):
            raise LayerfoldError(records.UNFINISHED_RESCUE)
        name = names.version_file(round_to_configure(seen).number, "kit", data).name
        config = seen.required(records.CONFIG, records.Config)
        if mark and config.kit and config.kit.stamp != own and _is_since(config.kit, mark, seen):
            raise LayerfoldError("another kit was stored since this command began, so nothing was changed")
        if config.kit and names.matches(config.kit.name, data):
            name = config.kit.name  # Phones need not fetch it again.
        blobs.use(storage := seen.required(records.STORAGE, records.StorageMap))
        await blobs.put({name: data}, storage)
        kit, still = (
            records.Kit(name, len(data), window, own, seen.revision),
            transactions.unchanged(seen, records.ROUND, records.STORAGE),
        )
        if await ledger.write(transactions.configure(seen, replace(config, kit=kit), still)):
            return kit
    raise Unavailable("rounds keep ending before the kit is stored: `layerfold pause`, and try again")
