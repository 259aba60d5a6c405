"""Sends a file, or a range of it."""

import re
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from layerfold.aggregator import metrics
from layerfold.aggregator.admission import callers
from layerfold.aggregator.admission.load import Load
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.http.answers import WithHeaders, as_refusal
from layerfold.aggregator.http.door import Door
from layerfold.aggregator.http.file_cache import File, FileCache, not_found
from layerfold.aggregator.http.sealed_cache import SealedCache
from layerfold.errors import Unavailable
from layerfold.protocol import names
from layerfold.protocol.names import CDN_SUFFIX
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support.clock import now_s
from layerfold.support.wire.connection import Connection, after
from layerfold.support.wire.lanes import Parts

_SMALL_BYTES = 128 << 10
"""A file as small as a manifest is sent from the loop, however many downloads there are."""
_RANGE = re.compile(rb"bytes=([0-9]{0,30})-([0-9]{0,30})", re.IGNORECASE)


def _wanted(headers: Mapping[bytes, bytes], size_bytes: int, tag: bytes) -> range | None:
    """The range asked for, or None for the whole file. A Range header that we cannot read is ignored."""
    if not (asked := _RANGE.fullmatch(headers.get(b"range", b""))) or headers.get(b"if-range", tag) != tag:
        return None
    first, last = (int(end) if end else None for end in asked.groups())
    if first is None:
        return None if last is None else range(size_bytes)[max(0, size_bytes - last) :]
    return (
        None
        if last is not None and last < first
        else range(size_bytes)[first : None if last is None else last + 1]
    )


def _cut(parts: Parts, span: range) -> Parts:
    pieces, left_bytes = [], len(span)
    for part in after(parts, span.start):
        pieces.append(memoryview(part)[:left_bytes])
        left_bytes -= len(pieces[-1])
    return pieces


def _headers_of(name: str) -> dict[str, str]:
    return {
        "ETag": f'"{name}"',
        "Cache-Control": "public, max-age=31536000, immutable",
        "Accept-Ranges": "bytes",
        "Content-Type": "application/octet-stream",
    }


def caller_of(connection: Connection | None, headers: Mapping[bytes, bytes]) -> str:
    return callers.named(connection.peer_address if connection else "", headers.get(b"x-forwarded-for", b""))


class Found(NamedTuple):
    """The answer to a request for a file."""

    status: int
    headers: dict[str, str]
    parts: Parts
    size_bytes: int
    may_stay: Callable[[], bool] = lambda: True
    """Whether a slow download may go on holding these bytes."""
    files: Sequence[File] = ()
    """The cache counts them for as long as they are referred to."""
    load: Load | None = None
    """Its model's."""
    asked: Mapping[bytes, bytes] = {}
    """The request's headers."""

    @property
    def is_small(self) -> bool:
        return self.size_bytes <= _SMALL_BYTES


def _answer(name: str, parts: Parts, asked: Mapping[bytes, bytes]) -> Found:
    if (part := names.parse_part(name)[1]) is not None:
        if not part or part.stop > sum(map(len, parts)):
            raise not_found()
        parts = _cut(parts, part)
    headers = _headers_of(name)
    size_bytes, tag = sum(map(len, parts)), headers["ETag"].encode()
    if (known := asked.get(b"if-none-match")) and (known == b"*" or tag in known):
        return Found(304, headers, [], 0)
    # An empty file has no range to give, and a CDN may ask for every file in ranges.
    if not size_bytes or (span := _wanted(asked, size_bytes, tag)) is None:
        return Found(200, headers, parts, size_bytes)
    if not span:
        whole = {"Content-Range": f"bytes */{size_bytes}"}
        raise WithHeaders(Reason.BAD_RANGE, f"the file has {size_bytes} bytes", whole)
    headers["Content-Range"] = f"bytes {span.start}-{span.stop - 1}/{size_bytes}"
    return Found(206, headers, _cut(parts, span), len(span))


class Downloads:
    def __init__(self, aggregator: Aggregator, door: Door) -> None:
        self._door, self._load, self._part_bytes = door, aggregator.load, aggregator.settings.part_bytes
        self._files, self._patience = FileCache(aggregator.tracker), aggregator.patience(Reason.OVERLOADED)
        self._sealed = (
            SealedCache(aggregator.tracker, self._files) if aggregator.settings.sealed_url else None
        )

    async def find(self, name: str, asked: Mapping[bytes, bytes], caller: str) -> Found:
        """`asked` has the request's headers."""
        name = name.removesuffix(CDN_SUFFIX)
        files = await self._patience.run(self._files.get, whole := names.parse_part(name)[0], caller)
        if names.parse_bundle(name) and 0 < self._part_bytes < sum(len(file.data) for file in files):
            raise not_found()  # The CDN would not cache it. Phones of any release then ask for each layer.
        found = _answer(name, [file.data for file in files], asked)
        return found._replace(
            may_stay=partial(self._files.may_stay, whole), files=files, load=self._load, asked=asked
        )

    async def find_sealed(self, hidden: str, asked: Mapping[bytes, bytes]) -> Found:
        if not self._sealed:
            raise Refusal(Reason.NOT_FOUND, "this server has no sealed_url")
        hidden = hidden.removesuffix(CDN_SUFFIX)
        try:
            parts = await self._patience.run(self._sealed.get, whole := names.parse_part(hidden)[0])
        except (Refusal, Unavailable) as error:  # Its words may hold a file's name, which is that file's key.
            problem = as_refusal(error).problem
            raise Refusal(
                Reason(problem.reason), "it cannot be served sealed", problem.retry_after_s or 0
            ) from None
        found = _answer(hidden, parts, asked)
        metrics.sealed_bytes.inc(found.size_bytes)
        return found._replace(may_stay=partial(self._sealed.may_stay, whole), load=self._load, asked=asked)

    async def send(self, file: Found, connection: Connection) -> None:
        """For one that is not small, after `require_room` and the answer's head."""
        grace_ends_s, load = now_s() + self._door.idle_s, file.load or self._load
        with load.downloads.carrying(file.size_bytes, load, caller_of(connection, file.asked)) as transfer:
            await connection.send(file.parts, lambda: now_s() < grace_ends_s or file.may_stay())
            transfer.has_finished = not connection.is_closing()

    def require_room(self, file: Found, connection: Connection | None) -> None:
        if not (caller := caller_of(connection, file.asked)):
            raise Refusal(Reason.SHORT_BODY, "the connection has ended")
        if not (file.load or self._load).has_room_for_download(
            now_s(), self._door.download_share() >= 1, caller
        ):
            raise Refusal(Reason.OVERLOADED, "this server is finishing the downloads that it has begun", 2)

    def forget_the_unasked(self) -> None:
        self._files.forget_the_unasked()
        if self._sealed:
            self._sealed.forget_the_unasked()
