"""Sends a cached file, or a range of it."""

import asyncio
import os

from aiohttp import web

from layerfold import descriptors
from layerfold.aggregator.answers import problem_answer
from layerfold.aggregator.files import CachedFile
from layerfold.protocol.reasons import Reason, Refusal

_CHUNK_BYTES = 256 << 10
_SLOWEST_BYTES_S = 4096
"""A download that is slower than this, and silent for longer than the idle limit, is cut off."""


def _wanted(request: web.Request, size_bytes: int, tag: str) -> range | None:
    """The range asked for, or None for the whole file. A Range header that we cannot read is ignored."""
    if "Range" not in request.headers or request.headers.get("If-Range", tag) != tag:
        return None
    try:
        return range(size_bytes)[request.http_range]
    except ValueError:
        return None


async def send(request: web.Request, name: str, cached: CachedFile, idle_s: float) -> web.StreamResponse:
    tag = f'"{name}"'
    headers = {"ETag": tag, "Cache-Control": "public, max-age=31536000, immutable", "Accept-Ranges": "bytes"}
    if any(known.value in (name, "*") for known in request.if_none_match or ()):
        return web.Response(status=304, headers=headers)
    part = _wanted(request, cached.size_bytes, tag)
    if part is not None and not part:
        answer = problem_answer(request, Refusal(Reason.BAD_RANGE, f"the file has {cached.size_bytes} bytes"))
        answer.headers["Content-Range"] = f"bytes */{cached.size_bytes}"
        return answer
    if part:
        headers["Content-Range"] = f"bytes {part.start}-{part.stop - 1}/{cached.size_bytes}"
    span = part or range(cached.size_bytes)
    response = web.StreamResponse(status=206 if part else 200, headers=headers)
    response.content_type, response.content_length = "application/octet-stream", len(span)
    transport = request.transport
    try:
        await response.prepare(request)
        if request.method == "GET" and transport and span:
            async with asyncio.timeout(idle_s + len(span) / _SLOWEST_BYTES_S):
                await _copy(request, response, transport, cached, span)
    except (OSError, RuntimeError):  # the phone has gone or stalled, and the answer has begun
        if transport:
            transport.abort()
    return response


async def _copy(
    request: web.Request,
    response: web.StreamResponse,
    transport: asyncio.Transport,
    cached: CachedFile,
    span: range,
) -> None:
    if not request.secure:
        with descriptors.duplicate(transport.get_extra_info("socket").fileno()) as descriptor:
            if descriptor is not None:
                return await _sendfile(transport, descriptor, cached, span)
    for start in span[::_CHUNK_BYTES]:
        await response.write(os.pread(cached.file.fileno(), min(_CHUNK_BYTES, span.stop - start), start))


async def _sendfile(transport: asyncio.Transport, descriptor: int, cached: CachedFile, span: range) -> None:
    """`loop.sendfile` sets itself up again at every wake-up, and a phone's link causes many."""
    loop, position = asyncio.get_running_loop(), span.start
    sent: asyncio.Future[None] = loop.create_future()

    def send_more() -> None:
        nonlocal position
        if sent.done() or transport.get_write_buffer_size():  # the headers go first
            return
        try:
            position += os.sendfile(descriptor, cached.file.fileno(), position, span.stop - position)
        except BlockingIOError:
            return
        except OSError as error:
            return sent.set_exception(error)
        if position == span.stop:
            sent.set_result(None)

    loop.add_writer(descriptor, send_more)
    try:
        await sent
    finally:
        loop.remove_writer(descriptor)
