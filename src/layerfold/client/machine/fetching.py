"""Downloads files that verify themselves, and keeps them in a cache folder if there is one."""

import logging
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager
from functools import partial
from typing import Literal, NamedTuple
from urllib.parse import urljoin

from cryptography.hazmat.primitives.ciphers import CipherContext

from layerfold.client.machine.asking import Aggregators, Named, read_problem, silence
from layerfold.client.machine.world import Answer, Broken, Limits, Request, Store, World
from layerfold.client.retry import PROGRESS_BYTES, Setback, judge
from layerfold.errors import LayerfoldError
from layerfold.protocol import model_ids, names, sealed_files
from layerfold.protocol.messages import FileRef, Invitation, Release, ServerInfo
from layerfold.support.pages import uncleared_buffer

logger = logging.getLogger(__name__)

_STEP_BYTES = 256 << 10
"""The most of each file that a killed app fetches again."""
_BRISK_BYTES = 128 << 10
"""In place of `PROGRESS_BYTES`, while there is another place to go to."""
_LEAST_PART_BYTES = 1024
_OWN_URL = "v1/files/"
_FRESH_STARTS = 3
"""After this many, going over the same bytes again no longer counts as getting further."""


class SealedPlace:
    """Anyone on the way can forge its answers, so none is acted on. After one failure it is left alone."""

    def __init__(self, url: str) -> None:
        self._url, self.has_failed = url, False

    def address(self, name: str, part: range | None = None) -> str:
        return self._url + names.part_of(sealed_files.hidden(name), part) + names.CDN_SUFFIX

    @contextmanager
    def trying(self) -> Iterator[None]:
        try:
            yield
        except (Setback, LayerfoldError) as error:
            logger.info("going on without sealed files: %s", error)
            self.has_failed = True


class Detour:
    """A slow CDN is left for the servers. If they do no better, the phone goes back to it for good."""

    def __init__(self) -> None:
        self.stage: Literal["untried", "taken", "over"] = "untried"
        self.failures = 0


def named_in(answer: object) -> Named:
    """Only an invitation names servers."""
    return (answer.servers or ()) if isinstance(answer, Invitation) else ()


class Source(NamedTuple):
    """Where files come from: a CDN, or a path on whichever server answers."""

    url: str
    suffix: str
    sealed: SealedPlace | None = None
    """Tried first."""
    part_bytes: int = 0
    own_url: str = _OWN_URL
    """Where the servers themselves have this model's files."""
    detour: Detour | None = None
    """Only a CDN has one."""
    named: Named = ()
    """The servers to ask first."""

    @classmethod
    def own(cls, model_id: str, named: Named = ()) -> "Source":
        return cls(url := _OWN_URL + model_ids.folder_of(model_id), "", own_url=url, named=named)

    @classmethod
    def of(cls, answer: Invitation | Release | ServerInfo, model_id: str) -> "Source":
        own_url = cls.own(model_id).url
        url = (answer.files_url or own_url).rstrip("/") + "/"
        # A server does not know the path under which a front end shows it.
        url = own_url if url == "/" + own_url else url
        sealed = SealedPlace(answer.sealed_url) if answer.sealed_url else None
        detour = None if url == own_url else Detour()
        return cls(url, answer.files_suffix, sealed, answer.part_bytes, own_url, detour, named_in(answer))

    @property
    def at_the_servers(self) -> "Source":
        return Source(self.own_url, "", own_url=self.own_url, named=self.named)

    def address(self, name: str, part: range | None = None) -> str:
        return self.url + names.part_of(name, part) + self.suffix

    def splits(self, size_bytes: int) -> bool:
        return _LEAST_PART_BYTES <= self.part_bytes < size_bytes

    @property
    def usable_sealed(self) -> SealedPlace | None:
        return None if self.sealed is None or self.sealed.has_failed else self.sealed


SERVERS_OWN = Source.own("")


class Begun(NamedTuple):
    """Room for a whole file, whose start is filled but not checked. The cache has that start too."""

    buffer: memoryview
    held_bytes: int


class _Saver:
    """Keeps a file in the cache as it arrives, since the system may kill an app without a word."""

    def __init__(self, world: World, cache: Store | None, name: str, saved_bytes: int = 0) -> None:
        self._cache = cache if isinstance(names.parse(name), names.VersionFileName) else None
        self._world, self._name, self._saved_bytes = world, name, saved_bytes
        self._has_a_false_end = False

    def rewind(self, to_bytes: int) -> None:
        if to_bytes < self._saved_bytes:
            self._saved_bytes, self._has_a_false_end = to_bytes, True

    async def keep_up(self, held: memoryview) -> None:
        if len(held) >= self._saved_bytes + _STEP_BYTES:
            await self.save(held)

    async def save(self, held: memoryview) -> None:
        self.rewind(len(held))
        if not self._cache or (len(held) == self._saved_bytes and not self._has_a_false_end):
            return
        if await self._world.aside(self._cache.write, self._name, held, self._saved_bytes):
            self._saved_bytes, self._has_a_false_end = len(held), False
        else:
            self._cache = None


@asynccontextmanager
async def _ask(
    servers: Aggregators, address: str, headers: dict[str, str], is_sealed: bool, is_brisk: bool
) -> AsyncIterator[Answer]:
    """A sealed place must answer promptly and with the file. Nothing else that it says is read."""
    answer_s, idle_s = servers.limit_s(servers.timeouts.answer_s), servers.limit_s(servers.timeouts.idle_s)
    limits = Limits(head_s=answer_s + idle_s, connect_s=answer_s, idle_s=idle_s)
    request = Request("GET", address, headers, limits, follows_redirects=not is_sealed)
    async with servers.exchange(request) as answer:
        if is_sealed and answer.status not in (200, 206):
            raise Setback(f"HTTP status {answer.status}")
        step = (_BRISK_BYTES, idle_s) if is_sealed or is_brisk else (PROGRESS_BYTES, servers.timeouts.idle_s)
        yield answer._replace(chunks=_brisk(servers.world, answer.chunks, *step))


async def _brisk(
    world: World, chunks: AsyncIterator[bytes], step_bytes: int, step_s: float
) -> AsyncIterator[bytes]:
    """A trickle counts as silence, or it would hold the phone for good. One late chunk may be the last."""
    since_s, count, is_late = world.now_s(), 0, False
    async for chunk in chunks:
        if (count := count + len(chunk)) >= step_bytes:
            since_s, count, is_late = world.now_s(), 0, False
        elif is_late:
            raise silence()
        else:
            is_late = world.now_s() > since_s + step_s
        yield chunk


class _Download:
    def __init__(
        self,
        servers: Aggregators,
        source: Source,
        name: str,
        begun: Begun,
        cache: Store | None = None,
        is_size_known: bool = False,
    ) -> None:
        self._servers, self._source, self._name = servers, source, name
        self.buffer, self.held_bytes = begun
        self.saver = _Saver(servers.world, cache, name, self.held_bytes)
        self._furthest_bytes, self._fresh_starts = 0, 0
        self._refused_ranges = 0
        self._is_size_known, self._is_brisk = is_size_known, False

    @property
    def held(self) -> memoryview:
        return self.buffer[: self.held_bytes]

    async def is_whole(self) -> bool:
        return await self._servers.world.aside(names.matches, self._name, self.held)

    async def attempt_either(self, other: "_Download", url: str) -> None:
        """The CDN, briefly, and then the server, apart: what the CDN sent may be an error page."""
        try:
            async with self._servers.briefly(self._servers.timeouts.first_s):
                return await self.attempt(url)
        except (Setback, LayerfoldError) as of_cdn:
            try:
                await other.attempt(url)
            except Setback as own:  # A front end may pass no files.
                raise (of_cdn if own.hopeless else own) from None
            self.buffer, self.held_bytes = other.buffer, other.held_bytes
            self.saver.rewind(0)

    async def attempt_with(self, detour: Detour, url: str) -> None:
        """Each place goes on from the byte that the last has reached."""
        self._is_brisk, had_bytes = True, self.held_bytes
        if detour.stage == "untried":
            try:
                return await self.attempt(url)
            except Setback as setback:
                if not (setback.silent and self.held_bytes > had_bytes):
                    raise
            if detour.stage == "untried":  # Another file may have got further meanwhile.
                detour.stage = "taken"
        if detour.stage == "taken":
            had_bytes = self.held_bytes
            try:
                return await self.attempt(url, self._source.at_the_servers)
            except (Setback, LayerfoldError) as error:
                detour.failures += 1
                is_untested = isinstance(error, Setback) and self.held_bytes <= had_bytes
                if is_untested and detour.failures < len(self._servers.failover(self._source.named)):
                    raise
                logger.info("going back to the slow CDN: %s", error)
                detour.stage = "over"
        self._is_brisk = False
        await self.attempt(url)

    async def try_sealed(self, place: SealedPlace, patience_s: float | None) -> bool:
        """What a cut attempt brought is kept. If it was forged, `attempt` sees that and starts afresh."""
        if self.held_bytes == len(self.buffer):
            self.held_bytes = 0
        spared_bytes = self.held_bytes * self._is_size_known
        with place.trying():
            async with self._servers.briefly(patience_s):
                await self._get_the_rest(partial(place.address, self._name), is_sealed=True)
            if await self.is_whole():
                return True
            self.held_bytes = 0
            raise Setback(f"the bytes of {self._name} do not match its hash")
        self.held_bytes = max(self.held_bytes, spared_bytes)
        return False

    async def attempt(self, url: str, elsewhere: Source | None = None) -> None:
        if self.held_bytes == len(self.buffer):
            self.held_bytes = 0
        if self.held_bytes < self._furthest_bytes and self._fresh_starts < _FRESH_STARTS:
            self._furthest_bytes, self._fresh_starts = 0, self._fresh_starts + 1
        self._furthest_bytes = max(self._furthest_bytes, self.held_bytes)
        has_ended_a_pass = False
        try:
            is_to_the_end = await self._get_the_rest(
                lambda part: urljoin(url + "/", (elsewhere or self._source).address(self._name, part))
            )
            if await self.is_whole():
                return
            if not is_to_the_end and self.held_bytes < len(self.buffer):
                raise Setback(f"{self._name} was cut after {self.held_bytes} bytes")
            self.held_bytes, has_ended_a_pass = (
                0,
                self._fresh_starts < _FRESH_STARTS and self._furthest_bytes > 0,
            )
            raise Setback(f"the bytes of {self._name} do not match its hash", hopeless=True)
        except Setback as setback:
            setback.progressed = has_ended_a_pass or self.held_bytes >= self._furthest_bytes + PROGRESS_BYTES
            raise

    async def _get_the_rest(self, address: Callable[[range | None], str], is_sealed: bool = False) -> bool:
        """Whether the answer said that it reached the file's end. One with no length looks whole when cut."""
        whole, step = range(len(self.buffer)), self._source.part_bytes
        if not self._source.splits(len(whole)):
            return await self._get(address(None), whole, is_sealed)
        for start in whole[self.held_bytes // step * step :: step]:
            has_ended = await self._get(address(part := whole[start : start + step]), part, is_sealed)
            if self.held_bytes < part.stop:
                return has_ended
        return True

    async def _get(self, address: str, span: range, is_sealed: bool) -> bool:
        offset = self.held_bytes - span.start
        headers = {"Range": f"bytes={offset}-"} if offset else {}
        async with _ask(self._servers, address, headers, is_sealed, self._is_brisk) as answer:
            if answer.status == 416:
                self.held_bytes, self._refused_ranges = 0, self._refused_ranges + 1
                is_again = self._refused_ranges > _FRESH_STARTS
                raise Setback(f"the range of {self._name} was refused", hopeless=is_again)
            if answer.status not in (200, 206):
                raise judge(answer.status, await read_problem(answer.chunks))
            if headers and _is_compressed(answer):
                self.held_bytes = 0
                raise Setback("a file that is kept compressed cannot be resumed", stay=True)
            if self._is_size_known and _has_another_size(answer, len(span)):
                raise Setback(f"{self._name} came with another size", hopeless=True)
            start, size_bytes = _place(answer, offset)
            if (start := span.start + start) > self.held_bytes:
                self.held_bytes = 0
                raise Setback("a range that leaves a gap", hopeless=True)
            may_rewind = not self._is_size_known or (size_bytes is not None and not is_sealed)
            repeated_bytes = 0 if may_rewind else self.held_bytes - start
            self.held_bytes = start = start + repeated_bytes
            self.saver.rewind(start)
            opener = sealed_files.cipher(self._name, start) if is_sealed else None
            async for given in answer.chunks:
                chunk, repeated_bytes = given[repeated_bytes:], max(0, repeated_bytes - len(given))
                end = self.held_bytes + len(chunk)
                if end > span.stop:
                    self.held_bytes = 0
                    raise Setback(f"{self._name} is over {span.stop} bytes", hopeless=True)
                _put(chunk, self.buffer[self.held_bytes : end], opener)
                self.held_bytes = end
                await self.saver.keep_up(self.held)
            return size_bytes is not None and self.held_bytes >= span.start + size_bytes


def _put(chunk: names.Bytes, into: memoryview, opener: CipherContext | None) -> None:
    if opener:
        opener.update_into(chunk, into)
    else:
        into[:] = chunk


def _place(answer: Answer, asked_from: int) -> tuple[int, int | None]:
    """Where an answer starts, and the file's size if it says. A cache may give another range than asked."""
    if answer.status == 200:
        length = answer.headers.get("Content-Length", "")
        return 0, int(length) if length.isdecimal() else None
    found = re.fullmatch(r"bytes (\d{1,18})-\d+/(?:(\d{1,18})|\*)", answer.headers.get("Content-Range", ""))
    return (int(found[1]), int(found[2]) if found[2] else None) if found else (asked_from, None)


def _is_compressed(answer: Answer) -> bool:
    return answer.headers.get("Content-Encoding", "identity") != "identity"


def _has_another_size(answer: Answer, size_bytes: int) -> bool:
    """Such as a portal's page."""
    return not _is_compressed(answer) and _place(answer, 0)[1] not in (None, size_bytes)


async def fetch(
    servers: Aggregators,
    cache: Store | None,
    source: Source,
    name: str,
    most_bytes: int,
    begun: Begun | None = None,
    *,
    may_fall_back: bool = False,
) -> memoryview:
    if not isinstance(names.parse(name), names.VersionFileName):
        raise LayerfoldError(f"{name!r} is not the name of a version's file")
    if not begun:
        buffer = uncleared_buffer(most_bytes)
        begun = Begun(buffer, await servers.world.aside(cache.read_into, name, buffer) if cache else 0)
    if may_fall_back:  # A manifest, whose size is not known.
        source = source._replace(part_bytes=0)
    download = _Download(servers, source, name, begun, cache, is_size_known=not may_fall_back)
    try:
        is_whole = bool(cache or begun.held_bytes or not most_bytes) and await download.is_whole()
        if not is_whole and (sealed := source.usable_sealed):
            is_whole = await download.try_sealed(sealed, servers.timeouts.first_s if may_fall_back else None)
        if not is_whole:
            attempt: Callable[[str], Awaitable[None]] = download.attempt
            if may_fall_back and source.url != source.own_url:
                own = _Download(servers, source.at_the_servers, name, Begun(uncleared_buffer(most_bytes), 0))
                attempt = partial(download.attempt_either, own)
            elif source.detour:
                attempt = partial(download.attempt_with, source.detour)
            await servers.persist(attempt, servers.timeouts.transfer_patience_s, source.named)
    finally:
        await download.saver.save(download.held)
    return download.held


async def begin_all(
    servers: Aggregators,
    cache: Store | None,
    source: Source,
    bundle: names.Bundle,
    parts: Sequence[FileRef],
    on_begun: Callable[[FileRef, Begun], None],
) -> None:
    """Read a bundle for as long as all goes well. `fetch` checks each part, and gets whatever is missing."""
    failures, size_bytes = 0, sum(part.size_bytes for part in parts)
    stage = source.detour.stage if source.detour else "over"

    async def attempt(url: str) -> None:
        nonlocal failures
        try:
            await read(urljoin(url + "/", source.address(bundle.name)), is_sealed=False)
        except Broken:  # A proxy may drop what is this large, and pass the parts.
            failures += 1
            if failures < len(servers.failover(source.named)):
                raise

    async def read(address: str, is_sealed: bool) -> None:
        async with _ask(servers, address, {}, is_sealed, stage == "untried") as answer:
            if answer.status != 200:
                problem = await read_problem(answer.chunks)
                if problem and problem.retry_after_s is not None:
                    raise judge(answer.status, problem)
                return
            if _has_another_size(answer, size_bytes):
                return
            chunk, chunks = memoryview(b""), answer.chunks
            for part in parts:
                buffer, held_bytes, saver = (
                    uncleared_buffer(part.size_bytes),
                    0,
                    _Saver(servers.world, cache, part.name),
                )
                opener = sealed_files.cipher(part.name) if is_sealed else None
                try:
                    while held_bytes < len(buffer) and (
                        chunk := chunk or memoryview(await anext(chunks, b""))
                    ):
                        count = min(len(chunk), len(buffer) - held_bytes)
                        _put(chunk[:count], buffer[held_bytes : held_bytes + count], opener)
                        chunk, held_bytes = chunk[count:], held_bytes + count
                        await saver.keep_up(buffer[:held_bytes])
                except Broken:
                    pass  # `fetch` gets the rest.
                finally:
                    await saver.save(buffer[:held_bytes])
                on_begun(part, Begun(buffer, held_bytes))
                if held_bytes < len(buffer):
                    return

    if source.splits(size_bytes) or stage == "taken":
        return
    if sealed := source.usable_sealed:
        with sealed.trying():
            return await read(sealed.address(bundle.name), is_sealed=True)
    await servers.persist(attempt, servers.timeouts.transfer_patience_s, source.named)
