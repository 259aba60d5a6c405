"""Sends a file, or a range of it."""

import functools
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from aiohttp import web

from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.http.answers import Patience, connection_of, problem_answer
from layerfold.aggregator.http.door import Door
from layerfold.aggregator.http.file_cache import File, FileCache
from layerfold.protocol.names import CDN_SUFFIX
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support.clock import now_s
from layerfold.support.wire.connection import Connection, after
from layerfold.support.wire.lanes import Parts

_SMALL_BYTES = 128 << 10
"""A file as small as a manifest is sent from the loop, however many downloads there are."""


def _wanted(request: web.Request, size_bytes: int, tag: str) -> range | None:
    """The range asked for, or None for the whole file. A Range header that we cannot read is ignored."""
    if "Range" not in request.headers or request.headers.get("If-Range", tag) != tag:
        return None
    try:
        return range(size_bytes)[request.http_range]
    except ValueError:
        return None


def _cut(parts: Parts, span: range) -> Parts:
    pieces, left_bytes = [], len(span)
    for part in after(parts, span.start):
        pieces.append(memoryview(part)[:left_bytes])
        left_bytes -= len(pieces[-1])
    return pieces


def headers_of(name: str) -> dict[str, str]:
    return {
        "ETag": f'"{name}"',
        "Cache-Control": "public, max-age=31536000, immutable",
        "Accept-Ranges": "bytes",
        "Content-Type": "application/octet-stream",
    }


class Found(NamedTuple):
    name: str
    parts: Parts
    size_bytes: int
    files: list[File]
    """The cache counts them for as long as they are referred to."""

    @property
    def is_small(self) -> bool:
        return self.size_bytes <= _SMALL_BYTES


class Downloads:
    def __init__(self, aggregator: Aggregator, door: Door) -> None:
        self._aggregator, self._door, self._load = aggregator, door, aggregator.load
        self._files, self._patience = FileCache(aggregator.tracker), Patience(Reason.OVERLOADED)

    async def find(self, name: str) -> Found:
        name = name.removesuffix(CDN_SUFFIX)
        files = await self._patience.run(self._aggregator, functools.partial(self._files.get, name))
        parts = [file.data for file in files]
        return Found(name, parts, sum(map(len, parts)), files)

    async def send(self, file: Found, connection: Connection, begin: Callable[[], Awaitable[object]]) -> None:
        """For one that is not small. `begin` writes the answer's head, once nothing can refuse it."""

        def may_go_on() -> bool:
            return now_s() < grace_ends_s or self._files.may_stay(file.name)

        self._require_room()
        grace_ends_s = now_s() + self._door.idle_s
        try:
            with self._load.downloads.carrying(file.size_bytes) as transfer:
                await begin()
                await connection.send(file.parts, may_go_on)
                transfer.has_finished = not connection.is_closing()
        except ConnectionError:
            connection.abort()

    def _require_room(self) -> None:
        if not self._load.has_room_for_download(now_s(), self._door.download_share() >= 1):
            raise Refusal(Reason.OVERLOADED, "this server is finishing the downloads that it has begun", 2)

    async def get(self, request: web.Request) -> web.StreamResponse:
        file = await self.find(request.match_info["name"])
        headers, size_bytes = headers_of(file.name), file.size_bytes
        if any(known.value in (file.name, "*") for known in request.if_none_match or ()):
            return web.Response(status=304, headers=headers)
        if (span := _wanted(request, size_bytes, headers["ETag"])) is not None:
            if not span:
                answer = problem_answer(
                    request, Refusal(Reason.BAD_RANGE, f"the file has {size_bytes} bytes")
                )
                answer.headers["Content-Range"] = f"bytes */{size_bytes}"
                return answer
            headers["Content-Range"] = f"bytes {span.start}-{span.stop - 1}/{size_bytes}"
            file = file._replace(parts=_cut(file.parts, span), size_bytes=len(span))
        status = 206 if span else 200
        if file.is_small:
            return web.Response(body=b"".join(file.parts), status=status, headers=headers)
        response = web.StreamResponse(status=status, headers=headers)
        response.content_length = file.size_bytes
        if request.method == "GET" and (connection := connection_of(request)):
            await self.send(file, connection, functools.partial(response.prepare, request))
        else:
            self._require_room()
        return response
