"""Keeps in memory the version files that phones are asking for."""

import asyncio
import contextlib
import math
import weakref
from collections import OrderedDict
from collections.abc import AsyncIterator, Container
from functools import partial
from typing import NamedTuple

from layerfold.aggregator import memory
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.tracker import Tracker
from layerfold.errors import Missing
from layerfold.protocol import channels, names
from layerfold.protocol.messages import Manifest
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.weights import decode_manifest
from layerfold.support.clock import now_s
from layerfold.support.sharing import Memo
from layerfold.support.tasks import each
from layerfold.support.turns import Turns

_FETCHES_AT_ONCE = 4
_MOST_WAITING, _LONGEST_WAIT_S = 256, 2.0
"""For a turn, of files that no current version has. Anyone can make up such names."""
_MOST_OLDER = 64
"""Files, however small. Every fetch looks through those that are kept."""
KEPT_S = 120.0


class File:
    """It stays in memory for as long as the cache or a download refers to it."""

    def __init__(self, data: names.Bytes) -> None:
        self.data = data


def not_found() -> Refusal:
    return Refusal(Reason.NOT_FOUND, "no such file")


def _too_many() -> Refusal:
    return Refusal(Reason.OVERLOADED, "too many files are being fetched")


def bundled(state: State) -> list[str | None]:
    """The manifests whose bundles are served. No other is: each is as large as the model."""
    view = state.view
    compared = list(view.comparison.for_phones().versions) if view.comparison else []
    others = (ref.manifest for ref in view.shipping.shipped() + channels.shipped(view.channels) + compared)
    return [view.round.base.manifest, state.book.base.previous, *others]


def runnables(state: State) -> dict[str, int]:
    """The runnable models that are shipped, with their sizes."""
    shipped = state.view.shipping.shipped() + channels.shipped(state.view.channels)
    return {ref.runnable.name: ref.runnable.size_bytes for ref in shipped if ref.runnable}


def files_of(manifest: Manifest) -> dict[str, int]:
    """With their sizes."""
    weights = (file for layer in manifest.layers for file in layer.weights())
    return {
        file.name: file.size_bytes for file in (*weights, *manifest.assets.values(), manifest.frozen) if file
    }


class Room(NamedTuple):
    training: set[str]
    """The round's own files and bundle, which always have room."""
    others_bytes: float
    """For the other files of the bundled manifests."""


def room(tracker: Tracker) -> Room:
    if not (state := tracker.state):
        return Room(set(), math.inf)
    files = {file.name: file.size_bytes for file in memory.training_files(state.book)}
    if kit := state.book.scheme.kit(state.view):
        files[kit.name] = kit.size_bytes
    bundle = names.Bundle(state.view.round.base.manifest, state.book.settings.recipe.known_precision)
    left_bytes = tracker.memory(state.book).parts.files_bytes - memory.OLDER_FILES_BYTES - sum(files.values())
    return Room({bundle.name, *files}, left_bytes)


class FileCache:
    def __init__(self, tracker: Tracker) -> None:
        self._tracker = tracker
        self._alive = weakref.WeakValueDictionary[str, File]()
        self._recent: OrderedDict[str, tuple[list[File], float]] = OrderedDict()
        self._gather, self._fetch = Memo(self._gather_once, 0), Memo(self._fetch_once, 0)
        self._current_turns = asyncio.Semaphore(_FETCHES_AT_ONCE)
        self._callers_turns = Turns(_FETCHES_AT_ONCE, 2 * _MOST_WAITING, _LONGEST_WAIT_S, _too_many)
        self._other_turns = Turns(_FETCHES_AT_ONCE, _MOST_WAITING, _LONGEST_WAIT_S, _too_many)
        self._listed: dict[str, dict[str, int]] = {}
        """A bundled manifest -> its files. It is read only once a file of another version is wanted."""
        self._coming: dict[str, list[str]] = {}
        """The files of each name that is being fetched."""

    async def get(self, name: str, caller: str = "") -> list[File]:
        """A file, or the files of a bundle."""
        bundle, state = names.parse_bundle(name), self._tracker.state
        parsed = names.parse(bundle.manifest if bundle else name)
        if not (isinstance(parsed, names.VersionFileName) and parsed.kind in names.PUBLIC_KINDS):
            raise not_found()
        # A refusal is final, and a CDN may keep it, so a server that may be behind asks the ledger first.
        is_known = bundle is None or (state and bundle.manifest in bundled(state))
        if bundle and not is_known and bundle.manifest not in bundled(await self._tracker.fresh_soon()):
            raise not_found()
        if state and self._tracker.is_visiting and parsed.version > state.book.base.version:
            await self._tracker.fresh_soon()  # Or the round's own files would get only the older ones' room.
        gather = partial(self._gather_once, caller=caller)
        files = self._recent[name][0] if name in self._recent else await self._gather(name, gather)
        self._keep(name, files)
        return files

    def may_stay(self, name: str) -> bool:
        """Whether a slow download may go on holding its files."""
        if self._is_current(name, self._current()):
            return name in room(self._tracker).training or not self._is_crowded()
        return not self._is_over_budget()

    def _keep(self, name: str, files: list[File]) -> None:
        self._recent[name] = files, now_s()
        self._recent.move_to_end(name)
        self.forget_the_unasked()

    def forget_the_unasked(self) -> None:
        while self._recent and now_s() - next(iter(self._recent.values()))[1] > KEPT_S:
            self._recent.popitem(last=False)

    def _current(self) -> dict[str, int]:
        """The bundled manifests, which count as empty, and their files as far as those are known."""
        if (state := self._tracker.state) is None:
            return {}
        current = dict.fromkeys(filter(None, [*bundled(state), state.view.terms]), 0)
        for manifest in list(current):
            current |= self._listed.get(manifest, {})
        if kit := state.book.scheme.kit(state.view):
            current[kit.name] = kit.size_bytes
        return current | runnables(state) | files_of(state.book.base)

    def _is_current(self, name: str, current: Container[str]) -> bool:
        bundle = names.parse_bundle(name)
        return self._tracker.state is None or (bundle.manifest if bundle else name) in current

    def _others_sizes(self, training: set[str]) -> list[int]:
        current, held = self._current(), set(self._alive).union(*self._coming.values())
        return [current.get(name, 0) for name in held - training]

    def _is_crowded(self) -> bool:
        """By current files alone. One that could never fit their room may use that of the older files too."""
        training, most_bytes = room(self._tracker)
        sizes = self._others_sizes(training)
        return sum(sizes) > most_bytes + memory.OLDER_FILES_BYTES * (max(sizes, default=0) > most_bytes)

    def _is_over_budget(self) -> bool:
        """Older files have a little room of their own, and whatever the current ones leave."""
        (training, most_bytes), current = room(self._tracker), self._current()
        older_bytes = sum(len(file.data) for name, file in self._alive.items() if name not in current)
        return older_bytes > max(0, memory.OLDER_FILES_BYTES + most_bytes - sum(self._others_sizes(training)))

    async def _list_the_bundled(self) -> None:
        manifests = list(filter(None, bundled(state))) if (state := self._tracker.state) else []
        self._listed = {name: files for name, files in self._listed.items() if name in manifests}
        for name in manifests:
            if name not in self._listed:
                try:
                    files = files_of(decode_manifest((await self._fetch(name)).data))
                except Missing:  # As the version before a restore.
                    files = {}
                self._listed[name] = files

    @contextlib.asynccontextmanager
    async def _turn(self, name: str, caller: str) -> AsyncIterator[None]:
        """The current versions' files never wait behind others, nor those behind many of one caller."""
        if "-manifest." not in name and name not in self._current():
            await self._list_the_bundled()
        if names.parse_bundle(name) or name in self._current():
            async with self._current_turns:
                yield
        else:
            async with self._callers_turns.of(caller), self._other_turns.of("anyone"):
                yield

    async def _gather_once(self, name: str, caller: str = "") -> list[File]:
        has_model = self._tracker.state is not None
        try:
            async with self._turn(name, caller):
                parts = [name]
                if bundle := names.parse_bundle(name):
                    manifest = decode_manifest((await self._fetch(bundle.manifest)).data)
                    parts = [file.name for file in manifest.layer_files(bundle.precision)]
                if "-manifest." not in parts[0] and {*parts, *self._alive} - self._current().keys():
                    await self._list_the_bundled()
                self._coming[name] = parts
                self._make_room(name)
                files = await each(parts, self._fetch, _FETCHES_AT_ONCE)
        except Missing:
            if not has_model:  # A restore may be about to bring the file.
                raise Refusal(
                    Reason.UNAVAILABLE, "this server has not seen the cluster's model yet"
                ) from None
            raise not_found() from None
        finally:
            self._coming.pop(name, None)
        self._keep(name, files)  # for those who were told to ask again meanwhile
        return files

    def _make_room(self, name: str) -> None:
        (training, most_bytes), current = room(self._tracker), self._current()
        size_bytes = sum(current.get(part, 0) for part in set(self._coming[name]) - training)
        if size_bytes > most_bytes and names.parse_bundle(name):
            raise not_found()  # Phones then ask for each layer.
        older = [one for one in self._recent if not self._is_current(one, current)]
        for count, old in zip(range(len(older), 0, -1), older, strict=True):
            if count < _MOST_OLDER and not self._is_over_budget():
                break
            del self._recent[old]
        for other in [one for one in self._recent if one not in training]:
            if not self._is_crowded():
                break
            del self._recent[other]
        if (size_bytes or not self._is_current(name, current)) and not self.may_stay(name):
            raise Refusal(Reason.OVERLOADED, "this server has no room for that file now", 5)

    async def _fetch_once(self, name: str) -> File:
        if (file := self._alive.get(name)) is None:
            file = self._alive[name] = File(await self._read(name))
        return file

    async def _read(self, name: str) -> names.Bytes:
        if "-terms." in name:
            return (await self._tracker.fresh_soon()).book.scheme.public_file(name)
        return await self._tracker.blobs.get(name, may_not_exist=not self._is_current(name, self._current()))
