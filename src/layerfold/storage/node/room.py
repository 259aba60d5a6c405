"""Tells a node's `Earmarks` what the ledger and the disk hold, and writes only what they admit."""

import contextlib
import os
from functools import partial

import msgspec

from layerfold.errors import LayerfoldError
from layerfold.protocol import names
from layerfold.protocol.messages import Manifest, VersionRef
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import garbage
from layerfold.storage.coding import pieces
from layerfold.storage.interfaces import Entry
from layerfold.storage.node.close_size import most_written
from layerfold.storage.node.disk import Disk, Fill, Folder
from layerfold.storage.node.earmarks import Earmarks, Refused, Room, Sizes
from layerfold.storage.node.state import NodeState


def write(
    state: NodeState, sizes: Sizes, fill: Fill, are_checked: bool = False, is_repair: bool = False
) -> None:
    """As `Disk.write`. Before it refuses, it frees what it can and makes sure that it is up to date."""
    disk, files = state.disk, [name for name, _ in sizes]
    try:
        disk.write(sizes, fill, are_checked, partial(state.earmarks.admit, is_repair=is_repair))
    except Refused:
        disk.drop_spares()
        if state.earmarks.may_be_behind(files):
            state.read_rounds()
        is_repeated = all(os.path.exists(disk.path_of(name)) for name in files)  # It adds nothing.
        disk.write(
            sizes, fill, are_checked, partial(state.earmarks.admit, is_repair=is_repair or is_repeated)
        )
    state.earmarks.note_stored(sizes)


class _Learning(msgspec.Struct, frozen=True):
    optimiser: str = "muon"


class _Settings(msgspec.Struct, frozen=True):
    learning: _Learning = _Learning()


class _Round(msgspec.Struct):
    """Only this much, and of any format."""

    base: VersionRef
    phase: str = "open"
    settings: _Settings = _Settings()


class Rounds:
    """What is known of each model's next close. It begins with what the disk says."""

    def __init__(self, disk: Disk) -> None:
        self._disk, self.earmarks = disk, Earmarks(disk.room_of_sums)
        self._optimisers: dict[str, str] = {}
        self._closes: dict[str, dict[str, Room]] = {}
        """By scope and optimiser."""

    def recall(self) -> None:
        """A node takes writes before it has read the ledger's versions."""
        for name in self._disk.index_sums():
            if isinstance(commit := pieces.parse_blob(name), names.SumName) and commit.sequence:
                self.earmarks.note_commit(names.unscoped(name)[1], commit.round)
        for folder in reversed(self._disk.folders()):
            if folder.scope not in self._closes:
                with contextlib.suppress(OSError, LayerfoldError, msgspec.DecodeError):
                    self._recall_version(folder)

    def _recall_version(self, folder: Folder) -> None:
        for marker in (name for name in self._disk.names(folder) if "-published" in name):
            ref = msgspec.json.decode(self._disk.load(marker), type=VersionRef)
            manifest = decode_manifest(self._disk.load(names.scoped(ref.manifest, folder.scope)))
            self._note_base(folder.scope, manifest)

    def note_round(self, scope: str, record: Entry | None) -> None:
        """The model's shelf reports a record that cannot be read."""
        with contextlib.suppress(msgspec.DecodeError):
            if record:
                found = msgspec.json.decode(record.value, type=_Round)
                optimiser = found.settings.learning.optimiser
                self.earmarks.note_round(scope, found.base.version, record.revision, found.phase == "sealed")
                if optimiser != self._optimisers.get(scope):
                    self._optimisers[scope] = optimiser
                    self._size_close(scope)

    def note_latest(self, scope: str, manifest: Manifest) -> None:
        self._note_base(scope, manifest)
        new = {
            names.scoped(file.name, scope): file.size_bytes
            for layer in manifest.layers
            for file in layer.stored()
            if garbage.number_in(file.name) == manifest.version
        }
        self.earmarks.note_owed(scope, new)
        self.earmarks.note_stored([(name, 0) for name in self._disk.names(Folder(manifest.version, scope))])

    def keep_only(self, scopes: set[str]) -> None:
        self.earmarks.keep_only(scopes)
        self._closes = {scope: sizes for scope, sizes in self._closes.items() if scope in scopes}

    def _note_base(self, scope: str, manifest: Manifest) -> None:
        self._closes[scope] = most_written(manifest)
        self.earmarks.note_round(scope, manifest.version)
        self._size_close(scope)

    def _size_close(self, scope: str) -> None:
        if sizes := self._closes.get(scope):
            self.earmarks.note_close(scope, sizes.get(self._optimisers.get(scope, "")) or max(sizes.values()))
