"""The door with a handler of the test's own, so that the test decides when the event loop is free."""

import asyncio
import contextlib
import socket
import ssl
import time
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web

from layerfold.aggregator.admission.load import Load
from layerfold.aggregator.http import door as doors
from layerfold.aggregator.http.answers import connection_of
from layerfold.aggregator.http.download import Downloads, Found
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.support.tls import Identity
from layerfold.trust.authority import Authority
from tests.aggregator.connection import Connection


@contextlib.asynccontextmanager
async def serving(handler, load=None, **settings):
    door, server = (
        doors.Door(own := AggregatorSettings(storage=["unused"], **settings), load or Load(own), 1000),
        web.Server(handler),
    )
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = free.getsockname()
    door.listen(*address, server)
    watching = asyncio.create_task(door.watch() if load else asyncio.sleep(0))
    await asyncio.sleep(0)
    try:
        yield address
    finally:
        watching.cancel()
        door.stop_listening()
        await server.shutdown(0.1)
        door.close()


def ask(address, opening):
    """This blocks the loop, as a busy server's own work would."""
    phone = socket.create_connection(address, 30)
    phone.sendall(f"{opening} HTTP/1.1\r\nHost: a\r\n\r\n".encode())
    return phone


async def answer(phone):
    reader, writer = await asyncio.open_connection(sock=phone)
    with contextlib.closing(writer):
        return await Connection(reader, writer).answer()


async def test_a_phone_that_stops_reading_is_cut_off_after_the_idle_limit():
    ended = asyncio.Event()

    async def send(request):
        await connection_of(request).send([bytes(1 << 20)] * 180)
        ended.set()
        return web.Response()

    async with serving(send, idle_s=0.2) as address:
        with ask(address, "GET /"):
            await asyncio.wait_for(ended.wait(), 20)


@pytest.mark.parametrize("size_bytes", [1_500_000, 2_600_000])
async def test_a_phone_that_reads_slowly_is_not_cut_off_while_the_kernel_takes_nothing_new(size_bytes):
    ended, got = asyncio.Event(), bytearray()

    def read_a_little():
        """Called once in each idle limit."""
        wanted_bytes = len(got) + 100_000
        with contextlib.suppress(TimeoutError):
            while len(got) < wanted_bytes:
                got.extend(phone.recv(wanted_bytes - len(got)))
        return True

    async def send(request):
        await (connection := connection_of(request)).send([bytes(size_bytes)], read_a_little)
        connection.close()
        ended.set()
        return web.Response()

    async with serving(send, idle_s=0.1) as address:
        with socket.socket() as phone:
            phone.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
            phone.settimeout(1)
            phone.connect(address)
            phone.sendall(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n")
            await asyncio.wait_for(ended.wait(), 60)
            phone.settimeout(30)
            while more := phone.recv(1 << 20):
                got.extend(more)
    assert len(got) == size_bytes


async def test_a_long_answer_arrives_whole_and_the_connection_goes_on():
    async def talk(request):
        return web.Response(body=request.path.encode() * 4_000_000)

    async with serving(talk) as address:
        connection = Connection(*await asyncio.open_connection(*address))
        for path in ("/a", "/b"):
            await connection.head("GET", path, "", {})
        assert [(await connection.answer()).body for _ in "ab"] == [b"/a" * 4_000_000, b"/b" * 4_000_000]
        connection.writer.close()


async def test_a_flood_of_one_kind_is_refused_without_the_loop_and_delays_no_other(monkeypatch):
    monkeypatch.setattr(doors, "QUEUE_LIMIT", 40)
    served = []

    async def note(request):
        served.append(request.path)
        return web.Response()

    load = Load(AggregatorSettings(storage=["unused"]))
    async with serving(note, load, threads=1) as address:
        flood = [ask(address, "POST /v1/check-in") for _ in range(100)]
        upload, last = ask(address, "PUT /v1/updates/0"), ask(address, "POST /v1/check-in")
        assert last.recv(12, socket.MSG_PEEK) == b"HTTP/1.1 503"
        assert not served
        answers = await asyncio.gather(*map(answer, [*flood, last, upload]))
        async with asyncio.timeout(30):
            while load.refusals["overloaded"] != 61:
                await asyncio.sleep(0.1)
    assert [one.status for one in answers].count(200) == 41 == len(served)
    assert {one.reason for one in answers if one.status != 200} == {"overloaded"}
    assert served.index("/v1/updates/0") < 20


async def test_the_request_of_a_phone_that_left_while_it_waited_is_not_read():
    served = []

    async def note(request):
        served.append(request.path)
        return web.Response()

    async with serving(note, threads=1) as address:
        ask(address, "GET /gone").close()
        time.sleep(0.5)
        assert (await answer(ask(address, "GET /here"))).status == 200
    assert served == ["/here"]


@pytest.mark.parametrize("is_secure", [False, True])
async def test_a_connection_that_is_given_back_gets_its_answer_and_is_heard_again(tmp_path, is_secure):
    given_back = []

    class Echo(asyncio.Protocol):
        def connection_made(self, transport):
            self.connection = transport

        def data_received(self, data):
            given_back.append(self.connection.answer_and_give_back(data * (64 << 20 if data == b"!" else 1)))

    ours = Authority.open_or_create(tmp_path).issue("node", ["127.0.0.1"])
    settings = AggregatorSettings(
        storage=["unused"], tls=Identity(ours.cert, ours.key) if is_secure else None
    )
    door, trust = doors.Door(settings, Load(settings), 1000), ssl.create_default_context(cafile=ours.ca)
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = free.getsockname()
    door.listen(*address, Echo)

    async def talk(number):
        reader, writer = await asyncio.open_connection(*address, ssl=trust if is_secure else None)
        with contextlib.closing(writer):
            for turn in range(20):
                writer.write(line := b"%d %s\n" % (number, b"a" * 50 * turn))
                assert await reader.readline() == line
            if number == 0:  # An answer that the socket has no room for ends the connection.
                writer.write(b"!")
                assert len(await reader.read()) < 64 << 20

    try:
        await asyncio.gather(*map(talk, range(10)))
    finally:
        door.stop_listening()
        door.close()
    assert given_back == [True] * 201


async def test_a_download_of_an_old_file_has_idle_s_before_the_cache_may_end_it():
    async def send(parts, may_go_on):
        answers.append(may_go_on())

    answers, load = [], Load(AggregatorSettings(storage=["unused"]))
    for idle_s in (3600, 0):
        downloads = Downloads(Mock(load=load), Mock(idle_s=idle_s, download_share=int))
        await downloads.send(Found(200, {}, [], 1, lambda: False), Mock(send=send), AsyncMock())
    assert answers == [True, False]


async def test_an_upload_that_waited_at_the_door_is_heard_though_its_phone_has_gone():
    async def note(request):
        heard.set()
        return web.Response()

    heard = asyncio.Event()
    async with serving(note) as address:
        ask(address, "PUT /v1/updates/a").close()
        time.sleep(0.5)
        await asyncio.wait_for(heard.wait(), 30)
