"""Writes a published version as a folder that loads the way the imported model did."""

import asyncio
import json
import math
import os
import shutil
from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Literal, NamedTuple

import msgspec
import numpy as np

from layerfold.errors import LayerfoldError
from layerfold.models import assets, tensor_files
from layerfold.models.checkpoint import all_specs
from layerfold.models.sources import ADAPTER, INDEX, WEIGHTS, config_of
from layerfold.models.tensor_files import Tensor
from layerfold.privacy.across_models import parts_of
from layerfold.privacy.record import unprotected
from layerfold.protocol import names
from layerfold.protocol.layout import Layer, Layout
from layerfold.protocol.messages import FileRef, Manifest
from layerfold.protocol.names import Bytes
from layerfold.protocol.weights import decode_tensors, identities
from layerfold.support import drafts, files
from layerfold.support.tasks import each

Fetch = Callable[[str], Awaitable[Bytes]]
"""Gives a file's bytes, checked against its name."""
Precision = Literal["exact", "original", "int8"]
"""`int8` gives, in float32, the weights that phones decode from a release in 8 bits."""

RUNNABLE = "model.onnx"
SHARD_BYTES = 1 << 29
_TYPE_KEYS = ("dtype", "torch_dtype")


class _Piece(NamedTuple):
    file: FileRef
    layer: Layer | None
    """None for the frozen tensors."""
    int8: FileRef | None = None


class Exported(msgspec.Struct):
    version: int
    directory: str
    size_bytes: int
    widened: bool
    """The model came, or loaded, in 16 bits. It leaves in float32 because training gave it more precision."""
    rounded: bool
    """Trained weights were rounded to 16 bits, as asked, or will be as they load."""
    released_version: int | None = None
    """The version that phones use. None if there is no release, or if the ledger was not read."""
    released_in_8_bits: bool = False
    has_runnable: bool = False


async def export(
    manifest: Manifest,
    fetch: Fetch,
    directory: Path,
    precision: Precision = "exact",
    runnable: Bytes | None = None,
) -> Exported:
    """The folder appears whole or not at all, and is on the disk once this returns."""
    # Releases up to 0.3.0 let `--file` take the untrained weights along, and a loader would prefer those.
    travelling = {name: file for name, file in manifest.assets.items() if not assets.is_weights(name)}
    others = {name: bytes(await fetch(file.name)) for name, file in travelling.items()}
    is_transformers, trained = bool(config_of(others).model_type), _trained_layers(manifest)
    if precision == "int8":
        trained = list(manifest.layout.layers)
    types = {spec.dtype for layer in trained for spec in layer.tensors}
    if trained and is_transformers:
        types |= _loaded_types(manifest.layout, others[assets.CONFIG])
    outgrown = bool(types - {"F32"})
    widen = outgrown and precision != "original"
    if widen and assets.CONFIG in others:
        others[assets.CONFIG] = _as_float32(others[assets.CONFIG], is_transformers)
    if config_of(others).transformers_weights:  # An export's weights have the usual names.
        config = json.loads(others[assets.CONFIG])
        del config["transformers_weights"]
        others[assets.CONFIG] = json.dumps(config, indent=2).encode()
    try:
        with _draft_of(directory) as draft:
            await _write_weights(manifest, fetch, draft, widen, others, precision == "int8")
            for name, data in others.items():
                assets.write(draft, name, data)
            if runnable is not None:
                files.write(draft / RUNNABLE, runnable)
            size_bytes = sum(path.stat().st_size for path in draft.rglob("*") if path.is_file())
    except OSError as error:
        raise LayerfoldError(f"cannot write {directory}: {error}") from None
    done = Exported(manifest.version, str(directory), size_bytes, widen, outgrown and not widen)
    return msgspec.structs.replace(done, has_runnable=runnable is not None)


def _check_empty(directory: Path) -> None:
    """A new file system has a `lost+found`, and another export may have its draft there."""
    inside = [path.name for path in directory.iterdir()] if directory.is_dir() else None
    if inside is None or any(name != "lost+found" and not drafts.is_draft(name) for name in inside):
        raise LayerfoldError(f"{directory} exists and is not an empty folder")


@contextmanager
def _draft_of(directory: Path) -> Iterator[Path]:
    """A folder to write in, which then takes the place of `directory` in one step.

    One that cannot be replaced, or not unnoticed, is filled instead. The file that a loader opens comes last.
    """
    place, is_filled = directory.resolve(), False
    if exists := place.exists():
        drafts.clear(place)
        _check_empty(directory)
        owners = place.stat().st_uid, place.stat().st_gid
        is_ours = owners == (os.geteuid(), os.getegid()) and os.access(place.parent, os.W_OK)
        is_filled = not is_ours or place.is_mount() or place.samefile(".") or any(place.iterdir())
    files.make_directory(home := place if is_filled else place.parent)
    with drafts.folder(home) as scratch:
        files.make_directory(draft := scratch / "model")
        if exists and not is_filled:
            shutil.copystat(place, draft)
        yield draft
        if is_filled:
            _check_empty(directory)
            for path in sorted(draft.iterdir(), key=lambda path: path.name in (WEIGHTS, INDEX, ADAPTER)):
                files.sync_directory(place)
                path.rename(place / path.name)
        else:
            draft.replace(place)
    files.sync_directory(home)


def _trained_layers(manifest: Manifest) -> list[Layer]:
    """A file's name says which version made it. `steps` would not do, as a revert sets it to 0."""
    first = names.VersionFileName(0, "weights")
    shipped = zip(manifest.layout.layers, manifest.layer_files("average"), strict=True)
    source, ancestors = manifest.taken_from, len(manifest.inherited or ())
    began_trained = ancestors and not (ancestors == 1 and source and source.version == 0)
    return [layer for layer, file in shipped if began_trained or names.parse(file.name) != first]


def _loaded_types(layout: Layout, config: bytes) -> set[str]:
    """What transformers may load every weight as: a type that the config names, or else any tensor's."""
    named: list[object] = []

    def noted(table: dict[str, Any]) -> dict[str, Any]:
        named.extend(table[key] for key in _TYPE_KEYS if table.get(key))
        return table

    whole = json.loads(config, object_hook=noted)
    types = {"F32" if each == "float32" else str(each) for each in named}
    if not any(map(whole.get, _TYPE_KEYS)):
        types |= {spec.dtype for spec in all_specs(layout) if spec.dtype in tensor_files.TRAINABLE}
    return types


async def _write_weights(
    manifest: Manifest, fetch: Fetch, folder: Path, widen: bool, others: Mapping[str, bytes], is_8_bit: bool
) -> None:
    layout, is_adapter = manifest.layout, assets.ADAPTER_CONFIG in others
    # Only transformers reads shards.
    shards = _plan_shards(
        manifest, SHARD_BYTES if config_of(others).model_type and not is_adapter else math.inf
    )
    # `safetensors.torch.save_model` notes the names that it leaves out in this way.
    metadata = {alias: layout.tied[alias] for alias in layout.unwritten}
    metadata |= {"format": "pt", tensor_files.VERSION_NOTE: str(manifest.version)}
    metadata[tensor_files.UNPROTECTED_NOTE] = str(int(bool(unprotected(manifest))))
    metadata[tensor_files.WEIGHTS_NOTE] = " ".join(identities(manifest))
    if manifest.privacy:
        metadata[tensor_files.RHO_NOTE] = repr(manifest.privacy.rho)
        metadata[tensor_files.PARTS_NOTE] = json.dumps(parts_of(manifest))
    copies = {alias: name for alias, name in layout.tied.items() if alias not in layout.unwritten}
    weight_map: dict[str, str] = {}

    async def read(piece: _Piece) -> dict[str, Tensor]:
        if is_8_bit and piece.layer and piece.int8:
            data = await fetch(piece.int8.name)
            arrays: dict[str, Tensor] = dict(await asyncio.to_thread(decode_tensors, piece.layer, data))
        else:
            arrays = tensor_files.decode(await fetch(piece.file.name))
        if piece.layer and not widen:
            arrays = await asyncio.to_thread(_narrowed, piece.layer, arrays)
        return arrays | {alias: arrays[name] for alias, name in copies.items() if name in arrays}

    async def write(index: int) -> int:
        single = ADAPTER if is_adapter else WEIGHTS
        file = f"model-{index + 1:05}-of-{len(shards):05}.safetensors" if shards[1:] else single
        arrays = {name: array for group in await each(shards[index], read) for name, array in group.items()}
        await asyncio.to_thread(files.write, folder / file, tensor_files.parts(arrays, metadata))
        weight_map.update(dict.fromkeys(arrays, file))
        return sum(array.nbytes for array in arrays.values())

    sizes = await each(range(len(shards)), write, at_once=2)
    if shards[1:]:
        listing = {"metadata": {"total_size": sum(sizes)}, "weight_map": weight_map}
        files.write(folder / INDEX, json.dumps(listing, indent=2, sort_keys=True).encode())


def _plan_shards(manifest: Manifest, shard_bytes: float) -> list[list[_Piece]]:
    pieces = [_Piece(manifest.frozen, None)] if manifest.frozen else []
    pieces += map(
        _Piece, manifest.layer_files("average"), manifest.layout.layers, manifest.layer_files("int8")
    )
    shards: list[list[_Piece]] = [[]]
    for piece in pieces:
        if sum(earlier.file.size_bytes for earlier in shards[-1]) >= shard_bytes:
            shards.append([])
        shards[-1].append(piece)
    return shards


def _narrowed(layer: Layer, arrays: Mapping[str, Tensor]) -> dict[str, Tensor]:
    result = {}
    for spec in layer.tensors:
        try:
            with np.errstate(over="raise"):
                result[spec.name] = arrays[spec.name].astype(tensor_files.DTYPES[spec.dtype], copy=False)
        except FloatingPointError:
            raise LayerfoldError(f"{spec.name} has outgrown {spec.dtype}: export it exactly") from None
    return result


def _as_float32(config: bytes, is_transformers: bool) -> bytes:
    """transformers loads weights in the type that the config names, and would round them again.

    Of a config of the user's own, only a 16-bit type at the top is likely to be the weights'.
    """

    def widened(table: dict[str, Any]) -> dict[str, Any]:
        return table | {key: "float32" for key in _TYPE_KEYS if table.get(key) in ("bfloat16", "float16")}

    if is_transformers:
        return json.dumps(json.loads(config, object_hook=widened) | {"dtype": "float32"}, indent=2).encode()
    own = json.loads(config)
    return config if widened(own) == own else json.dumps(widened(own), indent=2).encode()
