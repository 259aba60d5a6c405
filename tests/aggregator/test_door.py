"""The door with a handler of the test's own, so that the test decides when the event loop is free."""

import asyncio
import contextlib
import socket
import ssl
import struct
import time
from unittest.mock import Mock

import pytest
from aiohttp import web

from layerfold.aggregator.admission.load import Load
from layerfold.aggregator.http import door as doors
from layerfold.aggregator.http.answers import connection_of
from layerfold.aggregator.http.download import Downloads, Found
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.support.tls import Identity
from layerfold.support.wire.lanes import Figures, Lane
from layerfold.trust.authority import Authority
from tests.aggregator.connection import Connection
from tests.kit.door import answer, ask, serving
from tests.kit.ports import free_address


async def test_a_phone_that_stops_reading_is_cut_off_after_the_idle_limit():
    ended = asyncio.Event()

    async def send(request):
        await connection_of(request).send([bytes(1 << 20)] * 180)
        ended.set()
        return web.Response()

    async with serving(send, idle_s=0.2) as address:
        with ask(address, "GET /"):
            await asyncio.wait_for(ended.wait(), 20)


@pytest.mark.parametrize("is_short", [False, True])
async def test_a_reader_that_stalls_on_megabytes_gives_them_back_only_if_others_need_them(
    monkeypatch, is_short
):
    monkeypatch.setattr("layerfold.support.wire.connection._LOOKS", 6000)
    monkeypatch.setattr(Lane, "figures", lambda _: Figures(0.0, 0, 0, is_short * any(looks) * (140 << 20)))
    ended, looks = asyncio.Event(), []

    def is_wanted():
        looks.append(has_read.done())
        return sum(looks) < 20

    async def send(request):
        await connection_of(request).send([bytes(1 << 20)] * 180, is_wanted)
        ended.set()
        return web.Response()

    async with serving(send, idle_s=600, memory_gb=8) as address:
        with ask(address, "GET /") as phone, phone.makefile("rb") as file:
            has_read = asyncio.create_task(asyncio.to_thread(file.read, 16 << 20))
            await has_read
            await asyncio.wait_for(ended.wait(), 60)
    assert (sum(looks) < 20) == is_short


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


@pytest.fixture(params=["plain", "tls", "plain in batches", "tls in batches"])
async def answering(request, tmp_path):
    """Opens a door for a function that answers, and gives the door and a way to connect."""
    ours, is_secure = Authority.open_or_create(tmp_path).issue("node", ["127.0.0.1"]), "tls" in request.param
    tls, trust = Identity(ours.cert, ours.key), ssl.create_default_context(cafile=ours.ca)

    def open_door(welcome, **more):
        async def connect():
            reader, writer = await asyncio.open_connection(*address, ssl=trust if is_secure else None)
            ends.callback(writer.close)
            return reader, writer

        settings = AggregatorSettings(storage=["unused"], tls=tls if is_secure else None, **more)
        door = doors.Door(settings, Load(settings), 1000)
        ends.callback(door.close)
        ends.callback(door.stop_listening)
        address = free_address()
        door.listen(*address, welcome)
        door.batch(0.01 * ("batches" in request.param))
        return door, connect

    with contextlib.ExitStack() as ends:
        yield open_door


async def test_a_connection_gets_its_whole_answer_and_is_heard_again_or_closed(answering):
    def echo(connection):
        data = connection.held
        connection.answer(data * (20 << 20 if len(data) == 1 else 1), keeps_alive=b"." not in data)

    async def talk(number):
        reader, writer = await connect()
        for turn in range(20):
            writer.write(line := b"%d %s\n" % (number, b"a" * 50 * turn))
            assert await reader.readline() == line
        if number == 0:  # More than the socket has room for.
            writer.write(b"!")
            assert await reader.readexactly(20 << 20) == b"!" * (20 << 20)
        writer.write(b"." if number < 2 else b"the end.")
        assert await reader.read() == (b"." * (20 << 20) if number < 2 else b"the end.")

    _, connect = answering(echo)
    await asyncio.gather(*map(talk, range(10)))


async def test_a_connection_that_is_silent_after_its_answer_is_closed(answering):
    door, connect = answering(lambda connection: connection.answer(b"answer", keeps_alive=True), idle_s=3600)
    reader, writer = await connect()
    door.idle_s = 0.2
    writer.write(b"request")
    assert await asyncio.wait_for(reader.read(), 60) == b"answer"


@pytest.mark.parametrize("is_stopped_first", [False, True])
async def test_an_answer_is_sent_though_the_door_stops_listening(answering, is_stopped_first):
    door, connect = answering((welcomed := asyncio.Future()).set_result)
    reader, writer = await connect()
    writer.write(b"request")
    connection = await welcomed
    if is_stopped_first:
        door.stop_listening()
    connection.answer(b"receipt", keeps_alive=False)
    door.stop_listening()
    assert await reader.read() == b"receipt"


async def test_words_go_before_the_next_transfer_and_are_not_counted_in_it(answering):
    _, connect = answering((welcomed := asyncio.Future()).set_result)
    reader, writer = await connect()
    writer.write(b"request")
    (connection := await welcomed).say(b"go on")
    receiving = asyncio.create_task(connection.receive(body := memoryview(bytearray(4)), 0, 3600))
    assert await reader.readexactly(5) == b"go on"
    writer.write(b"body")
    assert (await receiving, body) == (4, b"body")
    connection.say(b"head ")
    await connection.send([body])
    connection.answer(b"", keeps_alive=False)
    assert await reader.read() == b"head body"


async def test_a_whole_body_is_read_though_its_sender_has_reset_and_cannot_be_told_to_go_on(answering):
    _, connect = answering((welcomed := asyncio.Future()).set_result)
    _, writer = await connect()
    writer.write(b"request")
    connection = await welcomed
    writer.write(b"body")
    while not connection.has_unread():
        await asyncio.sleep(0.01)
    writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    writer.transport.abort()
    await writer.wait_closed()
    connection.say(b"go on")
    assert await connection.receive(memoryview(bytearray(4)), 0, 3600) == 4
    connection.answer(b"receipt", keeps_alive=False)


async def test_a_download_of_an_old_file_has_idle_s_before_the_cache_may_end_it():
    async def send(parts, may_go_on):
        answers.append(may_go_on())

    answers, load = [], Load(AggregatorSettings(storage=["unused"]))
    for idle_s in (3600, 0):
        downloads = Downloads(Mock(load=load), Mock(idle_s=idle_s, download_share=int))
        await downloads.send(Found(200, {}, [], 1, lambda: False), Mock(send=send, peer_address=""))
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
