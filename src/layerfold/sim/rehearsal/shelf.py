"""A folder that holds versions' files under their names, as storage nodes would."""

import os
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

import numpy as np

from layerfold.client import Model
from layerfold.models import tensor_files
from layerfold.protocol import names, weights
from layerfold.protocol.messages import FileRef, Manifest
from layerfold.protocol.recipe import Precision
from layerfold.protocol.records import StorageMap
from layerfold.support import files


class Shelf:
    """A folder with as much of `Blobs` as a round's arithmetic needs."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def write(self, blobs: Mapping[str, names.Bytes]) -> None:
        for name, data in blobs.items():
            files.write(self.folder / name, data, synced=False)

    def read(self, name: str) -> memoryview:
        """Mapped, so that all processes share its pages."""
        path = self.folder / name
        return np.memmap(path, mode="r").data if path.stat().st_size else memoryview(b"")

    async def put(self, blobs: Mapping[str, names.Bytes], storage: StorageMap) -> None:
        self.write(blobs)

    async def get(self, name: str) -> names.Bytes:
        return self.read(name)

    def has(self, name: str) -> bool:
        return (self.folder / name).exists()

    def sync(self, wanted: Iterable[str]) -> None:
        for name in wanted:
            with (self.folder / name).open("rb") as file:
                os.fsync(file.fileno())
        files.sync_directory(self.folder)

    def keep_only(self, wanted: set[str]) -> None:
        for path in self.folder.glob("v*-*.*"):
            if path.name not in wanted:
                path.unlink()


class Version(NamedTuple):
    """What a training process needs to load one."""

    shelf: Shelf
    manifest: Manifest
    precision: Precision

    def files(self) -> list[FileRef]:
        manifest = self.manifest
        frozen = [manifest.frozen] if manifest.frozen else []
        return [*frozen, *manifest.assets.values(), *manifest.layer_files(self.precision)]

    def model(self) -> Model:
        manifest = self.manifest
        read = self.shelf.read
        tensors = tensor_files.decode(read(manifest.frozen.name)) if manifest.frozen else {}
        for layer, file in zip(manifest.layout.layers, manifest.layer_files(self.precision), strict=True):
            tensors |= weights.decode_tensors(layer, read(file.name))
        tensors |= {alias: tensors[name] for alias, name in manifest.layout.tied.items()}
        return Model(
            manifest, tensors, {name: bytes(read(one.name)) for name, one in manifest.assets.items()}
        )
