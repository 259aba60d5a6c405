"""Writes a published version as a Hugging Face folder."""

import asyncio
import json
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from pathlib import Path
from typing import Any, Literal

import msgspec
import numpy as np
import safetensors.numpy

from layerfold.errors import LayerfoldError
from layerfold.models import tensors
from layerfold.models.sources import INDEX, WEIGHTS
from layerfold.models.tensors import Tensor
from layerfold.protocol.layout import Layer
from layerfold.protocol.messages import Manifest
from layerfold.protocol.names import Bytes
from layerfold.protocol.tensors import view

Fetch = Callable[[str], Awaitable[Bytes]]
"""Gives a file's bytes, checked against its name."""
Precision = Literal["exact", "original"]

SHARD_BYTES = 1 << 30


class Exported(msgspec.Struct):
    version: int
    directory: str
    size_bytes: int
    widened: bool
    """The model came in 16 bits, and leaves in float32 because training gave it more precision."""
    rounded: bool
    """Trained weights were rounded to 16 bits, as asked."""


async def export(
    manifest: Manifest, fetch: Fetch, directory: Path, precision: Precision = "exact"
) -> Exported:
    """The folder appears whole or not at all."""
    if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        raise LayerfoldError(f"{directory} exists and is not an empty folder")
    outgrown = any(
        files.steps and spec.dtype != "F32"
        for layer, files in zip(manifest.layout.layers, manifest.layers, strict=True)
        for spec in layer.tensors
    )
    widen = outgrown and precision == "exact"
    try:
        directory.resolve().parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(prefix=".export-", dir=directory.resolve().parent) as scratch:
            draft = Path(scratch, "model")
            draft.mkdir()
            await _write_weights(_read(manifest, fetch, widen), manifest, draft)
            for name, file in manifest.assets.items():
                data = bytes(await fetch(file.name))
                if Path(name).name != name or (draft / name).exists():
                    raise LayerfoldError(f"the manifest has an asset with the unusable name {name!r}")
                (draft / name).write_bytes(_as_float32(data) if widen and name == "config.json" else data)
            size_bytes = sum(path.stat().st_size for path in draft.iterdir())
            draft.replace(directory.resolve())
    except (OSError, safetensors.SafetensorError) as error:
        raise LayerfoldError(f"cannot write {directory}: {error}") from None
    return Exported(manifest.version, str(directory), size_bytes, widen, outgrown and not widen)


async def _read(manifest: Manifest, fetch: Fetch, widen: bool) -> AsyncIterator[dict[str, Tensor]]:
    if manifest.frozen:
        yield tensors.decode(await fetch(manifest.frozen.name))
    for layer, files in zip(manifest.layout.layers, manifest.layers, strict=True):
        arrays = {
            name: tensor.array() for name, tensor in view(await fetch(files.float32.name)).tensors.items()
        }
        yield arrays if widen else _narrowed(layer, arrays)


def _narrowed(layer: Layer, arrays: Mapping[str, Tensor]) -> dict[str, Tensor]:
    result = {}
    for spec in layer.tensors:
        try:
            with np.errstate(over="raise"):
                result[spec.name] = arrays[spec.name].astype(tensors.DTYPES[spec.dtype], copy=False)
        except FloatingPointError:
            raise LayerfoldError(f"{spec.name} has outgrown {spec.dtype}: export it exactly") from None
    return result


async def _write_weights(groups: AsyncIterator[dict[str, Tensor]], manifest: Manifest, folder: Path) -> None:
    shards: list[list[str]] = []
    pending: dict[str, Tensor] = {}
    metadata = {"format": "pt", "layerfold_version": str(manifest.version)}
    total_bytes = 0

    async def flush() -> None:
        await asyncio.to_thread(safetensors.numpy.save_file, pending, folder / str(len(shards)), metadata)
        shards.append(list(pending))
        pending.clear()

    async for group in groups:
        if sum(tensor.nbytes for tensor in pending.values()) >= SHARD_BYTES:
            await flush()
        group |= {alias: group[name] for alias, name in manifest.layout.tied.items() if name in group}
        total_bytes += sum(tensor.nbytes for tensor in group.values())
        pending |= group
    await flush()
    weight_map: dict[str, str] = {}
    for index, names in enumerate(shards):
        file = WEIGHTS if len(shards) == 1 else f"model-{index + 1:05}-of-{len(shards):05}.safetensors"
        (folder / str(index)).rename(folder / file).chmod(folder.stat().st_mode & 0o666)
        weight_map |= dict.fromkeys(names, file)
    if len(shards) > 1:
        index_file = {"metadata": {"total_size": total_bytes}, "weight_map": weight_map}
        (folder / INDEX).write_text(json.dumps(index_file, indent=2))


def _as_float32(config: bytes) -> bytes:
    """transformers loads weights in the type that the config names, and would round them again."""

    def widened(table: dict[str, Any]) -> dict[str, Any]:
        return table | {key: "float32" for key in ("dtype", "torch_dtype") if key in table}

    return json.dumps(json.loads(config, object_hook=widened) | {"dtype": "float32"}, indent=2).encode()
