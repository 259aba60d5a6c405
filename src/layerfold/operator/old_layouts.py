"""Ties a new model's weights to those of models that release 0.6.0 loaded, which list no hashes of tensors.

A verdict knows such weights only by their files. So `init` works out which files the new weights would have
in each of those layouts. See journal/verdicts-by-content.md.
"""

import asyncio
import contextlib

from msgspec.structs import replace

from layerfold.errors import Missing
from layerfold.models import Checkpoint, tensor_files
from layerfold.models.checkpoint import all_specs
from layerfold.operator.initialise import frozen_arrays
from layerfold.protocol import names, records, weights
from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import LayerFiles, Manifest
from layerfold.storage import every_model, scopes
from layerfold.storage.interfaces import Blobs, Ledger


async def identities(ledger: Ledger, blobs: Blobs, checkpoint: Checkpoint) -> list[str]:
    """The checkpoint's `weights.identity` in each such layout of the cluster that has the same tensors."""
    every = await every_model.read(ledger, records.ROUND)
    found = list[Manifest]()
    for scope, seen in every.having(records.ROUND).items():
        with contextlib.suppress(Missing):
            name = every_model.open_round(seen).base.manifest
            old = weights.decode_manifest(await scopes.of(ledger, blobs, scope)[1].get(name))
            is_new = old.layout not in (checkpoint.layout, *(one.layout for one in found))
            if is_new and not _began_with_hashes(old) and _shapes(old.layout) == _shapes(checkpoint.layout):
                found.append(old)
    return [await asyncio.to_thread(_identity_in, old, checkpoint) for old in found]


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
