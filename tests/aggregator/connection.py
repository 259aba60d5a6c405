"""One HTTP request on a bare socket, so that a test decides when each byte goes."""

import asyncio
import contextlib
import socket

from multidict import CIMultiDict
from yarl import URL

from layerfold.support.wire._wire import Link
from tests.aggregator.phones import PATIENCE_S, Answer


class Connection:
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer

    async def send(self, data):
        self.writer.write(data)
        await self.writer.drain()

    async def head(self, method, path, bearer, headers):
        lines = [f"{method} {path} HTTP/1.1", "Host: localhost", f"Authorization: Bearer {bearer}"]
        lines += [f"{name}: {value}" for name, value in headers.items()]
        await self.send("\r\n".join([*lines, "", ""]).encode())

    async def answer(self):
        async with asyncio.timeout(PATIENCE_S):
            status, *lines = (await self.reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
            headers = CIMultiDict(line.split(": ", 1) for line in lines)
            body = await self.reader.readexactly(int(headers.get("Content-Length", 0)))
        return Answer(int(status.split()[1]), headers, body)

    async def is_closed_by_the_server(self, within_s=PATIENCE_S):
        with contextlib.suppress(ConnectionError):
            async with asyncio.timeout(within_s):
                await self.reader.read()
        return True


@contextlib.asynccontextmanager
async def connect(phones, server=0):
    url = URL(phones.cluster.urls[server])
    reader, writer = await asyncio.open_connection(url.host, url.port, ssl=phones.cluster.ssl_context)
    try:
        yield Connection(reader, writer)
    finally:
        writer.close()


@contextlib.asynccontextmanager
async def begun(phones, upload, sent_bytes=0, offset_bytes=0):
    """An upload that the server has said it wants, sent up to `sent_bytes`."""
    headers = {"Content-Length": len(upload.body) - offset_bytes, "Expect": "100-continue"}
    headers |= {"Upload-Offset": offset_bytes} if offset_bytes else {}
    async with connect(phones) as connection:
        await connection.head("PATCH" if offset_bytes else "PUT", upload.path, upload.ticket, headers)
        answer = await connection.answer()
        assert answer.status == 100, answer
        await connection.send(upload.body[offset_bytes:sent_bytes])
        yield connection


def linked():
    links = []
    for one in socket.socketpair():
        one.setblocking(False)
        one.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 8192)
        links.append(Link(one.detach(), 0, False))
    return links
