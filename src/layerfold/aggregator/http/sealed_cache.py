"""Keeps the sealed form of the current versions' files, and finds one by its hidden name."""

import asyncio
from typing import get_args

from layerfold.aggregator import memory
from layerfold.aggregator.http.file_cache import (
    KEPT_S,
    FileCache,
    bundled,
    files_of,
    not_found,
    room,
    runnables,
)
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.tracker import Tracker
from layerfold.protocol import names, sealed_files
from layerfold.protocol.messages import Precision
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.weights import decode_manifest
from layerfold.support.clock import now_s
from layerfold.support.pages import HUGE_PAGE_BYTES, file_buffer
from layerfold.support.sharing import Memo
from layerfold.support.tasks import each

_SEALED_AT_ONCE = 4


def _sealed(name: str, data: names.Bytes) -> memoryview:
    is_large = len(data) >= HUGE_PAGE_BYTES // 2
    into = file_buffer(len(data)) if is_large else memoryview(bytearray(len(data)))
    sealed_files.cipher(name).update_into(data, into)
    return into


class SealedCache:
    """A hidden name cannot be read back, so no file of another version is found. Phones then use its name."""

    def __init__(self, tracker: Tracker, files: FileCache) -> None:
        self._tracker, self._files = tracker, files
        self._list, self._seal = Memo(self._list_once, 0), Memo(self._seal_once, 0)
        self._manifests: tuple[str, ...] = ()
        self._parts: dict[str, list[str]] = {}
        """A hidden name of those manifests -> the one file that it stands for, or a bundle's."""
        self._sealed: dict[str, memoryview] = {}
        self._asked_s = 0.0

    def forget_the_unasked(self) -> None:
        if now_s() - self._asked_s > KEPT_S:
            self._sealed = {}

    async def get(self, hidden: str) -> list[memoryview]:
        self._asked_s = now_s()
        if state := self._tracker.state:
            await self._follow(state)
        if hidden not in self._parts:  # A CDN may keep a refusal, so a server that may be behind asks first.
            await self._follow(await self._tracker.fresh_soon())
        if not (parts := self._parts.get(hidden)):
            raise not_found()
        if all(name in self._sealed for name in parts):
            return [self._sealed[name] for name in parts]
        return await each(parts, self._seal, _SEALED_AT_ONCE)

    def may_stay(self, hidden: str) -> bool:
        self._asked_s = now_s()
        return all(name in self._sealed for name in self._parts.get(hidden, [""]))

    def _make_room(self, name: str, size_bytes: int) -> None:
        """Only the round's own files push others out. Phones get the rest unsealed if there is no room."""
        training, most_bytes = room(self._tracker)
        others = {other: len(data) for other, data in self._sealed.items() if other not in training}
        if (
            name not in training
            and name not in self._manifests
            and sum(others.values()) + size_bytes > most_bytes
        ):
            raise Refusal(Reason.OVERLOADED, "this server has no room for that file now", 5)
        while sum(others.values()) > most_bytes + memory.OLDER_FILES_BYTES:
            del self._sealed[others.popitem()[0]]

    async def _follow(self, state: State) -> None:
        if (manifests := _manifests(state)) != self._manifests:
            await self._list(manifests)

    async def _list_once(self, manifests: tuple[str, ...]) -> None:
        parts: dict[str, list[str]] = {}
        for name in manifests:
            if "-manifest." not in name:
                parts[name] = [name]
                continue
            try:
                (file,) = await self._files.get(name)
            except Refusal as refusal:
                if refusal.reason is not Reason.NOT_FOUND:  # As the version before a restore.
                    raise
                continue
            manifest = decode_manifest(file.data)
            parts |= {one: [one] for one in (name, *files_of(manifest))}
            for precision in get_args(Precision):
                bundle = names.Bundle(name, precision).name
                parts[bundle] = [layer.name for layer in manifest.layer_files(precision)]
        if (state := self._tracker.state) and _manifests(state) != manifests:
            raise Refusal(Reason.BEHIND, "this server is taking up a new version", 0)
        self._manifests = manifests
        self._parts = {sealed_files.hidden(name): its for name, its in parts.items()}
        self._sealed = {name: data for name, data in self._sealed.items() if name in parts}

    async def _seal_once(self, name: str) -> memoryview:
        if (data := self._sealed.get(name)) is None:
            (file,) = await self._files.get(name)
            self._make_room(name, len(file.data))
            data = await asyncio.to_thread(_sealed, name, file.data)
            if sealed_files.hidden(name) in self._parts:
                self._sealed[name] = data
        return data


def _manifests(state: State) -> tuple[str, ...]:
    """And a masked round's terms, and the runnable models."""
    return tuple(filter(None, [*bundled(state), state.view.terms, *runnables(state)]))
