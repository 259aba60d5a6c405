"""Sends a file, or a range of it."""

import functools

from aiohttp import web

from layerfold.aggregator.http.answers import connection_of, problem_answer, promptly
from layerfold.aggregator.http.door import Door
from layerfold.aggregator.http.file_cache import FileCache
from layerfold.aggregator.load import Load
from layerfold.aggregator.state.tracker import now_s
from layerfold.protocol.names import CDN_SUFFIX
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support.wire.connection import after
from layerfold.support.wire.lanes import Parts

_SMALL_BYTES = 128 << 10
"""A file as small as a manifest is sent from the loop, however many downloads there are."""


def _name(request: web.Request) -> str:
    return request.match_info["name"].removesuffix(CDN_SUFFIX)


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


class Downloads:
    def __init__(self, files: FileCache, door: Door, load: Load) -> None:
        self._files, self._door, self._load = files, door, load
        self._fetch = promptly(lambda request: files.get(_name(request)), Reason.OVERLOADED)

    async def get(self, request: web.Request) -> web.StreamResponse:
        name, files = _name(request), await self._fetch(request)
        parts: Parts = [file.data for file in files]
        size_bytes, tag = sum(map(len, parts)), f'"{name}"'
        headers = {
            "ETag": tag,
            "Cache-Control": "public, max-age=31536000, immutable",
            "Accept-Ranges": "bytes",
            "Content-Type": "application/octet-stream",
        }
        if any(known.value in (name, "*") for known in request.if_none_match or ()):
            return web.Response(status=304, headers=headers)
        if (span := _wanted(request, size_bytes, tag)) is not None:
            if not span:
                answer = problem_answer(
                    request, Refusal(Reason.BAD_RANGE, f"the file has {size_bytes} bytes")
                )
                answer.headers["Content-Range"] = f"bytes */{size_bytes}"
                return answer
            headers["Content-Range"] = f"bytes {span.start}-{span.stop - 1}/{size_bytes}"
            parts, size_bytes = _cut(parts, span), len(span)
        status = 206 if span else 200
        if size_bytes <= _SMALL_BYTES:
            return web.Response(body=b"".join(parts), status=status, headers=headers)
        if not self._load.has_room_for_download(now_s(), self._door.download_share() >= 1):
            raise Refusal(Reason.OVERLOADED, "this server is finishing the downloads that it has begun", 2)
        response = web.StreamResponse(status=status, headers=headers)
        response.content_length = size_bytes
        if request.method == "GET" and (connection := connection_of(request)):
            try:
                with self._load.downloads.carrying(size_bytes):
                    await response.prepare(request)
                    await connection.send(parts, functools.partial(self._files.may_stay, name))
            except ConnectionError:
                connection.abort()
        return response
