"""Links between a phone and a real aggregator, which misbehave."""

import asyncio
import random
import re
from collections import Counter
from contextlib import asynccontextmanager, closing, suppress
from urllib.parse import urlsplit

from aiohttp import web

from layerfold.operator.client import OperatorClient
from layerfold.protocol import tokens
from tests.trust.callers import published

FAULTS = ("drop", "lose", "cut", "repeat", "redirect", "spoil", "replay", "spoil request")
FAULTY_SHARE = 0.3


@asynccontextmanager
async def bad_link(url, events):
    """Spoils one download, cuts one upload part of the way, and loses one receipt."""

    def first(event):
        return event not in events and not events.append(event)

    async def relay(reader, writer, upward):
        sent = 0
        with suppress(ConnectionError):
            while data := await reader.read(65_536):
                sent += len(data)
                if upward and b"PATCH /v1/updates/" in data:
                    first("resumed")
                if upward and sent > 300_000 and first("cut"):
                    break
                if not upward and b'"multiplier"' in data and first("lost receipt"):
                    break
                if not upward and sent > 200_000 and first("spoilt"):
                    data = data[:-1] + bytes([data[-1] ^ 1])
                writer.write(data)
                await writer.drain()
        writer.close()

    async def connect(phone_reader, phone_writer):
        reader, writer = await asyncio.open_connection("127.0.0.1", urlsplit(url).port)
        await asyncio.gather(relay(phone_reader, writer, True), relay(reader, phone_writer, False))

    async with await asyncio.start_server(connect, "127.0.0.1") as server:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"


@asynccontextmanager
async def watched_link(url, watch):
    """`await watch(data, writer)` sees what the phone sends before the server does, and may cut the link."""

    async def relay(reader, writer, back=None):
        with suppress(ConnectionError):
            while (data := await reader.read(65_536)) and not (back and await watch(data, back) == "cut"):
                writer.write(data)
                await writer.drain()
        writer.close()

    async def connect(phone_reader, phone_writer):
        with suppress(ConnectionError), closing(phone_writer):
            reader, writer = await asyncio.open_connection("127.0.0.1", urlsplit(url).port)
            await asyncio.gather(relay(phone_reader, writer, phone_writer), relay(reader, phone_writer))

    async with await asyncio.start_server(connect, "127.0.0.1") as server:
        yield f"{urlsplit(url).scheme}://127.0.0.1:{server.sockets[0].getsockname()[1]}"


def request_in(data):
    """Its method, its route and any `Upload-Offset`."""
    if line := re.match(rb"([A-Z]+) /v1/([a-z-]+)\S* HTTP/1.1\r\n", data):
        return b" ".join([*line.groups(), *re.findall(rb"\r\nUpload-Offset: (\d+)", data)]).decode()
    return None


class Mischief:
    """Each request has one fault at most, and the next of its kind has none.

    A phone that hears one lie twice running has nothing to tell it from the truth.
    """

    def __init__(self, elsewhere):
        self._rng, self._elsewhere = random.Random(0), elsewhere
        self._earlier, self._was_spoiled, self.done = {}, set(), Counter()

    def has_passed(self, ticket):
        return any(ticket.encode() in body for body in self._earlier["/v1/check"])

    def _spoiled(self, data):
        places = [at for at, byte in enumerate(data) if chr(byte).isdigit()] or [0]
        at = self._rng.choice(places)
        return data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :] if data else data

    async def __call__(self, request, forward):
        credential = request.headers.get("Authorization", "")
        fault = self._rng.choice(FAULTS) if self._rng.random() < FAULTY_SHARE else None
        if credential in self._was_spoiled:
            self._was_spoiled.remove(credential)
            fault = None
        self.done[fault] += 1
        await request.read()
        if fault == "redirect":
            return web.Response(status=307, headers={"Location": self._elsewhere + request.path_qs})
        if fault == "spoil request" and request.path.startswith("/v1/updates/"):
            self._was_spoiled.add(credential)
            if self._rng.random() < 0.5:
                return await forward(Authorization=self._spoiled(credential.encode()).decode())
            return await forward("/v1/updates/" + self._spoiled(request.path[12:].encode()).decode())
        if fault == "repeat":
            await forward()
        answer = web.Response() if fault == "drop" else await forward()
        if answer.status == 200 and answer.body and not request.path.startswith("/v1/files/"):
            earlier = self._earlier.setdefault(request.path[:9], [])
            earlier.append(answer.body)
            # Another phone's invitation is a sound one, whose ticket this phone cannot tell from its own.
            if fault == "replay" and request.path != "/v1/check-in":
                answer.body = self._rng.choice(earlier)
        if fault == "spoil":
            answer.body = self._spoiled(answer.body)
        if fault == "cut":
            start = web.StreamResponse(status=answer.status, headers=answer.headers)
            start.content_length = len(answer.body)
            await start.prepare(request)
            await start.write(answer.body[: len(answer.body) // 2])
        if fault in ("drop", "lose", "cut") and request.transport:
            request.transport.abort()
        return start if fault == "cut" else answer


async def counted(cluster):
    """By the maker's lists, once the open round is published."""
    last = (await cluster.operator.version()).version + 1
    await cluster.operator.end_round(last)
    await published(cluster.operator, last)
    maker = OperatorClient(cluster.urls, tokens.sign(cluster.maker_keys["maker-0"], "maker", maker="maker-0"))
    lists = [await maker.receipts(number) for number in range(1, last + 1)]
    return {(each.round, each.phone): each for receipts in lists for each in receipts}
