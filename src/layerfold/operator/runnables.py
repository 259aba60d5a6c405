"""Stores a version's runnable model, and reads what its file says of itself. It needs no PyTorch."""

import contextlib
from pathlib import Path

from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Missing, Unavailable
from layerfold.operator.catalogue import find_version, round_to_configure
from layerfold.protocol import names, records, weights
from layerfold.protocol.messages import Manifest
from layerfold.storage import transactions
from layerfold.storage.interfaces import Blobs, Ledger

_ATTEMPTS = 20
_NOTE_KEY = b"layerfold.check"
_NOTE_BYTES, _DIGEST_BYTES = 104, 64
_NOTE_START = bytes(
    [0x72, 4 + len(_NOTE_KEY) + _NOTE_BYTES, 0x0A, len(_NOTE_KEY), *_NOTE_KEY, 0x12, _NOTE_BYTES]
)
"""One more entry of an ONNX model's metadata, in protocol buffers. It ends the file, so needs no parser."""


def _mark(manifest: Manifest) -> str:
    """The same for all versions that ship these weights with these other files."""
    assets = sorted(file.name.rpartition(".")[2] for file in manifest.assets.values())
    return names.digest(" ".join([weights.identity(manifest), *assets]).encode())[:32]


def noted(data: bytes, agreement: float, manifest: Manifest) -> bytes:
    """With the note by which `read` checks it, on a machine that cannot run it."""
    data += _NOTE_START + f"{_mark(manifest)} {agreement:.4f} ".encode()
    return data + names.digest(data).encode()


def is_for(data: names.Bytes, manifest: Manifest) -> bool:
    return bytes(data[-_NOTE_BYTES:]).startswith(_mark(manifest).encode())


def read(path: Path, manifest: Manifest) -> bytes:
    """What `noted` gave for these weights."""
    try:
        data = path.read_bytes()
    except OSError as error:
        raise LayerfoldError(f"cannot read a runnable model from {path}: {error}") from None
    if data[-_DIGEST_BYTES:] != names.digest(memoryview(data)[:-_DIGEST_BYTES]).encode():
        raise LayerfoldError(f"{path} is damaged, or is not from `layerfold runnable VERSION --out FILE`")
    if not is_for(data, manifest):
        raise LayerfoldError(f"{path} was made from other weights than those of version {manifest.version}")
    return data


def agreement_of(data: bytes) -> float:
    return float(data[-_NOTE_BYTES:].split()[1])


def described(version: int, data: bytes) -> str:
    return (
        f"Version {version}'s runnable model has {len(data) / 1e6:,.1f} MB, and {agreement_of(data):.1%} "
        "of its first choices are those of the weights."
    )


async def stored(ledger: Ledger, blobs: Blobs, version: int) -> names.Bytes | None:
    """None if the version has none, or if storage has lost it."""
    entry = (await ledger.read(key := records.version_key(version))).decoded(key, records.VersionEntry)
    with contextlib.suppress(Missing):
        return await blobs.get(entry.runnable.name) if entry and entry.runnable else None
    return None


async def publish(ledger: Ledger, blobs: Blobs, manifest: Manifest, data: bytes) -> names.Bytes:
    """Gives the one that the version then has: it keeps its first for as long as storage does.

    It is named as a file of the open round, so no node sweeps it before the version's entry lists it.
    """
    key = records.version_key(version := manifest.version)
    for _ in range(_ATTEMPTS):
        seen = await ledger.read(records.ROUND, records.STORAGE, records.RESCUE, key)
        if records.is_being_rescued(seen.decoded(records.RESCUE, records.Rescue)):
            raise LayerfoldError(records.UNFINISHED_RESCUE)
        await find_version(ledger, version)
        entry = seen.required(key, records.VersionEntry)
        blobs.use(storage := seen.required(records.STORAGE, records.StorageMap))
        if entry.runnable and (earlier := await stored(ledger, blobs, version)) is not None:
            return earlier
        file = names.version_file(round_to_configure(seen).number, "runnable", data)
        await blobs.put({file.name: data}, storage)
        if await ledger.write(transactions.add_runnable(seen, replace(entry, runnable=file))):
            return data
    raise Unavailable(
        "rounds keep ending before the runnable model is stored: `layerfold pause`, and try again"
    )
