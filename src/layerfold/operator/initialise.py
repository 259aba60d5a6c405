"""Gives an empty cluster its model, as version 0."""

import asyncio
import os
from collections.abc import Iterable, Mapping, Sequence

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.learning.state import initial_state
from layerfold.models import Checkpoint, tensor_files
from layerfold.operator.first_round import FirstRound
from layerfold.privacy import accounting
from layerfold.privacy.blinding import new_salt
from layerfold.protocol import names, records, weights
from layerfold.protocol.layout import Layer, Layout
from layerfold.protocol.maker_keys import with_maker_key
from layerfold.protocol.messages import FileRef, LayerFiles, Manifest, VersionRef
from layerfold.protocol.privacy import DEFAULT_DELTA, Spending
from layerfold.protocol.settings import RoundSettings
from layerfold.storage.interfaces import Blobs, Ledger
from layerfold.support.tasks import each
from layerfold.trust.keys import check_name, trusted


def first_config(
    settings: RoundSettings,
    operator_key: Ed25519PrivateKey,
    maker_keys: Mapping[str, Ed25519PrivateKey],
    public_keys: Iterable[tuple[str, str]] = (),
) -> records.Config:
    makers = {check_name("a maker", maker): trusted(key) for maker, key in maker_keys.items()}
    config = records.Config(settings=settings, makers=makers, operators=trusted(operator_key))
    for maker, public in public_keys:
        config = with_maker_key(config, maker, public)
    return config


def first_spending(checkpoint: Checkpoint) -> Spending | None:
    """An export and a new cluster must not be a way to a fresh budget."""
    return accounting.spending(checkpoint.spent_rho, DEFAULT_DELTA, None) if checkpoint.spent_rho else None


async def initialise(
    ledger: Ledger,
    blobs: Blobs,
    checkpoint: Checkpoint,
    config: records.Config,
    *,
    patience_s: float = 10.0,
    model: str = "",
    rooms: Sequence[records.Room] = (),
) -> VersionRef:
    """Publish version 0 and open round 1, or refuse if the cluster has a model. Safe to run again."""
    await asyncio.to_thread(checkpoint.check, config.settings.max_layers)
    secrets = records.Secrets(os.urandom(32), os.urandom(32), salt=new_salt())

    async def write_files(storage: records.StorageMap) -> VersionRef:
        manifest = await write_version_0(blobs, storage, checkpoint)
        ref, data = weights.sign_manifest(
            msgspec.structs.replace(manifest, salt=secrets.salt, model=model or msgspec.UNSET), secrets
        )
        await blobs.put({ref.manifest: data}, storage)
        return ref

    return await FirstRound(config, secrets, write_files, rooms=rooms).open(ledger, blobs, patience_s)


def frozen_arrays(layout: Layout, checkpoint: Checkpoint) -> dict[str, tensor_files.Tensor]:
    """The checkpoint's tensors that this layout freezes, as their file holds them."""
    return {
        spec.name: checkpoint.tensors[spec.name].astype(tensor_files.DTYPES[spec.dtype], copy=False)
        for spec in layout.frozen
    }


async def write_version_0(blobs: Blobs, storage: records.StorageMap, checkpoint: Checkpoint) -> Manifest:
    layout = checkpoint.layout

    async def write(kind: names.Kind, data: bytes) -> FileRef:
        file = names.version_file(0, kind, data)
        await blobs.put({file.name: data}, storage)
        return file

    async def write_layer(layer: Layer) -> LayerFiles:
        files, data = await asyncio.to_thread(
            lambda: weights.encode_layer(0, layer, weights.join(layer, checkpoint.tensors))
        )
        await blobs.put(data, storage)
        return files

    async def write_frozen() -> FileRef:
        def encode() -> tuple[bytes, str]:
            arrays = frozen_arrays(layout, checkpoint)
            return tensor_files.encode(arrays), weights.hashes_of(arrays.values())

        data, hashes = await asyncio.to_thread(encode)
        return msgspec.structs.replace(await write("weights", data), tensors=hashes)

    tokenizer = await asyncio.to_thread(lambda: checkpoint.tokenizer)
    written = Manifest(
        version=0,
        previous=None,
        layout=layout,
        layers=tuple(await each(layout.layers, write_layer)),
        frozen=await write_frozen() if layout.frozen else None,
        assets={name: await write("asset", data) for name, data in sorted(checkpoint.assets.items())},
        tokenizer=tokenizer or msgspec.UNSET,
        learning=await write("learning", msgspec.json.encode(initial_state(layout))),
        round=None,
        privacy=first_spending(checkpoint),
        began_unprotected=checkpoint.is_unprotected,
    )
    return weights.loaded_from(written, checkpoint.identities)
