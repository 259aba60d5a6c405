"""Ties a new model's weights to those of models that release 0.6.0 loaded, which list no hashes of tensors.

A verdict knows such weights only by their files. So `init` works out which files the new weights would have
in each of those layouts, and so does `release` for weights that are as old.
See journal/verdicts-by-content.md.
"""

import asyncio
import contextlib
from collections.abc import Iterable

from msgspec.structs import replace

from layerfold.errors import Missing, Unavailable
from layerfold.models import Checkpoint, tensor_files
from layerfold.models.checkpoint import all_specs
from layerfold.operator.client import OperatorClient
from layerfold.operator.initialise import frozen_arrays
from layerfold.protocol import names, records, weights
from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import LayerFiles, Manifest
from layerfold.protocol.reasons import Refusal
from layerfold.storage import every_model, scopes
from layerfold.storage.interfaces import Blobs, Ledger


async def identities(ledger: Ledger, blobs: Blobs, checkpoint: Checkpoint) -> list[str]:
    """The checkpoint's `weights.identity` in each such layout of the cluster that has the same tensors."""
    every = await every_model.read(ledger, records.ROUND)
    found = list[Manifest]()
    for scope, seen in every.having(records.ROUND).items():
        with contextlib.suppress(Missing):
            name = every_model.open_round(seen).base.manifest
            found.append(weights.decode_manifest(await scopes.of(ledger, blobs, scope)[1].get(name)))
    return [
        await asyncio.to_thread(_identity_in, old, checkpoint) for old in _rivals(checkpoint.layout, found)
    ]


async def of_version(client: OperatorClient, version: int) -> list[str]:
    """The same for a version of the client's model. It is downloaded only if that can find one."""
    try:
        own = await client.manifest(version)
    except (Refusal, Unavailable):  # The release itself says what is wrong with that version.
        return []
    if all(file.tensors for file in (own.frozen, *own.layer_files("average")) if file):
        return []
    others = list[Manifest]()
    for its in (await client.model_ids()).values():
        with contextlib.suppress(Refusal, Unavailable):  # A broken model holds up no other's release.
            others.append(await client.of_model(its).manifest())
    if not (rivals := _rivals(own.layout, others)):
        return []
    tensors = dict[str, tensor_files.Tensor]()
    if own.frozen:
        tensors |= tensor_files.decode(await client.file(own.frozen.name, own.model or ""))
    for layer, file in zip(own.layout.layers, own.layer_files("average"), strict=True):
        tensors |= weights.decode_tensors(layer, await client.file(file.name, own.model or ""))
    return [await asyncio.to_thread(_identity_in, old, Checkpoint(own.layout, tensors)) for old in rivals]


def _rivals(layout: Layout, manifests: Iterable[Manifest]) -> list[Manifest]:
    """One for each other layout of the same tensors that release 0.6.0 may have loaded."""
    found = list[Manifest]()
    for old in manifests:
        is_new = old.layout not in (layout, *(one.layout for one in found))
        if is_new and not _began_with_hashes(old) and _shapes(old.layout) == _shapes(layout):
            found.append(old)
    return found


def _began_with_hashes(manifest: Manifest) -> bool:
    """Only a frozen file shows it, since training replaces the others while older versions stay."""
    return bool(manifest.frozen and manifest.frozen.tensors)


def _shapes(layout: Layout) -> dict[str, tuple[int, ...]]:
    return {spec.name: spec.shape for spec in all_specs(layout)}


def _identity_in(old: Manifest, checkpoint: Checkpoint) -> str:
    layers = list[LayerFiles]()
    frozen = None
    for layer in old.layout.layers:
        data = weights.encode_file(weights.split(layer, weights.join(layer, checkpoint.tensors)))
        layers.append(LayerFiles(file := names.version_file(0, "weights", data), file))
    if old.frozen:
        frozen = names.version_file(0, "weights", tensor_files.encode(frozen_arrays(old.layout, checkpoint)))
    return weights.identity(replace(old, layers=tuple(layers), frozen=frozen))
