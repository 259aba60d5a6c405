"""Keeps in memory the version files that phones are asking for."""

import asyncio
import weakref
from collections import OrderedDict

from layerfold.aggregator.state.tracker import State, Tracker
from layerfold.errors import Missing
from layerfold.protocol import names
from layerfold.protocol.messages import FileRef, Manifest
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.weights import decode_manifest
from layerfold.support.clock import now_s
from layerfold.support.pages import HUGE_PAGE_BYTES, huge_buffer
from layerfold.support.sharing import Memo
from layerfold.support.tasks import each

_FETCHES_AT_ONCE = 4
_MAX_FETCHING = 1024
_KEPT_S = 120.0
_VERSIONS = 3
"""The budget has room for this many in every precision: the latest, the release, and a trial."""
_SPARE_BYTES = 64 << 20


class File:
    """It stays in memory for as long as the cache or a download refers to it."""

    def __init__(self, data: names.Bytes) -> None:
        if len(data) >= HUGE_PAGE_BYTES // 2:  # It is read thousands of times, and from these more cheaply.
            pages = huge_buffer(len(data))
            pages[:], data = data, pages
        self.data = data


def not_found() -> Refusal:
    return Refusal(Reason.NOT_FOUND, "no such file")


def bundled(state: State) -> list[str | None]:
    """The manifests whose bundles are served. No other is: each is as large as the model."""
    view = state.view
    compared = [view.comparison.candidate, view.comparison.against] if view.comparison else []
    others = (ref.manifest for ref in view.shipping.shipped() + compared)
    return [view.round.base.manifest, state.book.base.previous, *others]


def _beside_layers(manifest: Manifest) -> list[FileRef]:
    return [*manifest.assets.values(), *filter(None, [manifest.frozen])]


def files_of(manifest: Manifest) -> set[str]:
    weights = [file for layer in manifest.layers for file in layer.weights()]
    return {file.name for file in weights + _beside_layers(manifest)}


class FileCache:
    def __init__(self, tracker: Tracker) -> None:
        self._tracker = tracker
        self._alive = weakref.WeakValueDictionary[str, File]()
        self._recent: OrderedDict[str, tuple[list[File], float]] = OrderedDict()
        self._gather, self._fetch = Memo(self._gather_once, 0), Memo(self._fetch_once, 0)
        self._turns = asyncio.Semaphore(_FETCHES_AT_ONCE)
        self._fetching = 0
        self._listed: dict[str, set[str]] = {}
        """A bundled manifest -> its files. It is read only once room is short."""

    async def get(self, name: str) -> list[File]:
        """A file, or the files of a bundle."""
        bundle, state = names.parse_bundle(name), self._tracker.state
        parsed = names.parse(bundle.manifest if bundle else name)
        if not (isinstance(parsed, names.VersionFileName) and parsed.kind in names.PUBLIC_KINDS):
            raise not_found()
        # A refusal is final, and a CDN may keep it, so a server that may be behind asks the ledger first.
        is_known = bundle is None or (state and bundle.manifest in bundled(state))
        if bundle and not is_known and bundle.manifest not in bundled(await self._tracker.fresh_soon()):
            raise not_found()
        files = self._recent[name][0] if name in self._recent else await self._gather(name)
        self._keep(name, files)
        return files

    def may_stay(self, name: str) -> bool:
        """Whether a slow download may go on holding its files."""
        return self._is_current(name) or not self._is_over_budget()

    def _keep(self, name: str, files: list[File]) -> None:
        self._recent[name] = files, now_s()
        self._recent.move_to_end(name)
        while now_s() - next(iter(self._recent.values()))[1] > _KEPT_S:
            self._recent.popitem(last=False)

    def _current(self) -> set[str]:
        """The bundled manifests, and their files as far as those are known."""
        if (state := self._tracker.state) is None:
            return set()
        manifests = set(filter(None, [*bundled(state), state.view.terms]))
        return manifests.union(files_of(state.book.base), *(self._listed.get(one, ()) for one in manifests))

    def _is_current(self, name: str) -> bool:
        bundle = names.parse_bundle(name)
        return self._tracker.state is None or (bundle.manifest if bundle else name) in self._current()

    def _is_over_budget(self) -> bool:
        """Current files are never refused, so they alone must not leave the others without room."""
        budget_bytes, current = _SPARE_BYTES, self._current()
        if state := self._tracker.state:
            base = state.book.base
            budget_bytes += _VERSIONS * sum(file.size_bytes for one in base.layers for file in one.weights())
            budget_bytes += sum(file.size_bytes for file in _beside_layers(base))
        sizes = {name: len(file.data) for name, file in self._alive.items()}
        older_bytes = sum(size for name, size in sizes.items() if name not in current)
        return sum(sizes.values()) > budget_bytes and older_bytes > _SPARE_BYTES

    async def _list_the_bundled(self) -> None:
        manifests = list(filter(None, bundled(state))) if (state := self._tracker.state) else []
        self._listed = {name: files for name, files in self._listed.items() if name in manifests}
        for name in manifests:
            if name not in self._listed:
                try:
                    files = files_of(decode_manifest((await self._fetch(name)).data))
                except Missing:  # As the version before a restore.
                    files = set()
                self._listed[name] = files

    async def _gather_once(self, name: str) -> list[File]:
        if self._fetching >= _MAX_FETCHING:
            raise Refusal(Reason.OVERLOADED, "too many files are being fetched")
        self._fetching, has_model = self._fetching + 1, self._tracker.state is not None
        try:
            async with self._turns:
                if self._is_over_budget():
                    await self._list_the_bundled()
                self._make_room(name)
                parts = [name]
                if bundle := names.parse_bundle(name):
                    manifest = decode_manifest((await self._fetch(bundle.manifest)).data)
                    parts = [file.name for file in manifest.layer_files(bundle.precision)]
                files = await each(parts, self._fetch)
        except Missing:
            if not has_model:  # A restore may be about to bring the file.
                raise Refusal(
                    Reason.UNAVAILABLE, "this server has not seen the cluster's model yet"
                ) from None
            raise not_found() from None
        finally:
            self._fetching -= 1
        self._keep(name, files)  # for those who were told to ask again meanwhile
        return files

    def _make_room(self, name: str) -> None:
        for old in list(self._recent):
            if not self._is_over_budget():
                return
            if not self._is_current(old):
                del self._recent[old]
        if not self.may_stay(name):
            raise Refusal(Reason.OVERLOADED, "this server has no room for a file of an older version", 5)

    async def _fetch_once(self, name: str) -> File:
        if (file := self._alive.get(name)) is None:
            file = self._alive[name] = File(await self._read(name))
        return file

    async def _read(self, name: str) -> names.Bytes:
        if "-terms." in name:
            return (await self._tracker.fresh_soon()).book.scheme.public_file(name)
        return await self._tracker.blobs.get(name)
