"""A body that waits in a real socket for memory is counted, though the round closes meanwhile."""

import asyncio
import contextlib
import fcntl
import itertools
import socket
import struct
import termios
import time

import numpy as np
import pytest
from aiohttp import web

from layerfold.aggregator.admission.load import Load
from layerfold.aggregator.http.door import Door
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.local import LocalCluster
from layerfold.models import Checkpoint
from layerfold.support.wire import lanes
from layerfold.support.wire._wire import Link
from layerfold.support.wire.connection import Connection
from tests.aggregator.conftest import AGGREGATOR, LAYOUT, SETTINGS
from tests.aggregator.connection import begun, connect
from tests.aggregator.phones import Phones, until
from tests.kit.door import ask
from tests.kit.ports import free_address

ROOM_FOR_ONE = AGGREGATOR | {"memory_mb": 2, "idle_s": 60}


async def close_over_a_waiting_body(phones):
    """False if the machine was so slow that the wait for memory ran out while the round was still open."""
    hog, waiting, small = await phones.cohort((0,), (0,), (1,))
    async with begun(phones, hog, len(hog.body) - 1), connect(phones) as connection:
        await connection.head("PUT", waiting.path, waiting.ticket, {"Content-Length": len(waiting.body)})
        connection.writer.write(waiting.body)
        answering = asyncio.create_task(connection.answer())

        async def is_let_in():
            return answering.done() or await phones.metric("layerfold_open_uploads") == 2

        await until(is_let_in)
        closing = await phones.deliver(small)
        answer = await answering
        # The stalled upload is still open, and does not hold the close.
        await phones.published((closing if closing.status == 200 else answer).receipt.round)
    return answer.reason != "overloaded" and (answer, [(answer, waiting), (closing, small)])


async def test_a_body_that_waits_for_memory_is_in_time(tmp_path):
    tensors = {s.name: np.zeros(s.shape, np.float32) for layer in LAYOUT.layers for s in layer.tensors}
    options = {"ledger": "sqlite", "aggregator_settings": ROOM_FOR_ONE, "tls": True}
    async with LocalCluster(tmp_path, 1, 1, **options) as cluster:
        await cluster.init(Checkpoint(LAYOUT, tensors), SETTINGS)
        phones = Phones(cluster, LAYOUT)
        answer, sent = await until(lambda: close_over_a_waiting_body(phones))
        counted = [(one.receipt, upload.deltas) for one, upload in sent if one.status == 200]
        await phones.check_version(answer.receipt.round, counted)


async def test_a_body_that_a_thread_has_read_is_unread_until_the_next_batch_tells_of_it():
    door = Door(settings := AggregatorSettings(storage=["unused"]), Load(settings), 1000)
    door.batch(1e12)
    phone, own = socket.socketpair()
    own.setblocking(False)
    with phone, contextlib.closing(door):
        connection = Connection(Link(own.detach(), 0, True), b"", door)
        connection.take_over()
        receiving = asyncio.create_task(connection.receive(memoryview(bytearray(4)), 0, 3600))
        await asyncio.sleep(0)
        assert not connection.has_unread()
        phone.sendall(b"body")

        async def is_read():
            return door.uploads.figures().moved_bytes == 4

        await until(is_read)
        assert not receiving.done() and connection.has_unread()
        assert await receiving == 4 and not connection.has_unread()
        connection.close()


async def test_the_door_can_hand_over_every_upload_before_its_batch_is_due():
    async def note(request):
        heard.append(request.path)
        return web.Response()

    door = Door(settings := AggregatorSettings(storage=["unused"]), Load(settings), 1000)
    heard, server = [], web.Server(note)
    address = free_address()
    door.listen(*address, lambda connection: connection.attach(server()))
    door.batch(1e12)
    phones = [ask(address, f"PUT /v1/updates/{number}") for number in range(40)]

    async def have_spoken():
        return door.greetings.figures().moved_bytes >= sum(
            len(f"PUT /v1/updates/{n} HTTP/1.1\r\nHost: a\r\n\r\n") for n in range(40)
        )

    try:
        await until(have_spoken)
        assert not heard
        await door.hear_uploads()
        assert len(heard) == 40
    finally:
        for phone in phones:
            phone.close()
        door.stop_listening()
        await server.shutdown(0.1)
        door.close()


async def test_it_hands_over_an_upload_that_came_during_the_handshake_threads_nap(monkeypatch):
    monkeypatch.setattr(lanes, "_LONGEST_NAP_S", 3600)
    door = Door(settings := AggregatorSettings(storage=["unused"]), Load(settings), 1000)
    heard, address, naps = [], free_address(), 0
    door.listen(*address, heard.append)
    door.batch(1e12)
    with contextlib.ExitStack() as ends:
        ends.callback(door.close)
        ends.callback(door.stop_listening)
        ends.callback(lambda: [connection.close() for connection in heard])
        async with asyncio.timeout(120):
            while naps < 5:
                ends.enter_context(ask(address, "GET /v1/info"))
                await asyncio.sleep(0.005)
                napped_s = door.greetings.native.napped_s()
                phone = ends.enter_context(ask(address, f"PUT /v1/updates/{(mark := time.monotonic_ns())}"))
                has_arrived = not any(fcntl.ioctl(phone, termios.TIOCOUTQ, bytes(4)))
                if has_arrived and napped_s and door.greetings.native.napped_s() == napped_s:
                    await door.hear_uploads()
                    assert any(b"/%d " % mark in connection.held for connection in heard)
                    naps += 1


@pytest.mark.parametrize("is_whole", [True, False])
@pytest.mark.parametrize("tls", [True, False])
async def test_a_close_waits_for_a_whole_body_behind_its_phones_unfinished_one(tmp_path, tls, is_whole):
    """And not for a part of one. The close's patience is longer than the test's."""
    tensors = {s.name: np.zeros(s.shape, np.float32) for layer in LAYOUT.layers for s in layer.tensors}
    settings = AGGREGATOR | {"flush_s": 600, "idle_s": 600}
    async with LocalCluster(
        tmp_path, 1, 1, ledger="sqlite", aggregator_settings=settings, tls=tls
    ) as cluster:
        await cluster.init(Checkpoint(LAYOUT, tensors), SETTINGS)
        phones = Phones(cluster, LAYOUT)
        twice, last = await phones.cohort((0,), (1,))

        async def send_behind_a_moving_upload():
            """False if the machine was so slow that the first one fell silent, and made way."""
            async with begun(phones, twice, 1000) as first, connect(phones) as second:
                await second.head("PUT", twice.path, twice.ticket, {"Content-Length": len(twice.body)})
                await second.send(twice.body[:1000])
                answering = asyncio.create_task(second.answer())
                with contextlib.suppress(ConnectionError):
                    while not (await asyncio.wait([answering], timeout=0.05))[0]:
                        await first.send(b"\0")
                if not answering.done():
                    return not answering.cancel()
                await second.send(twice.body[1000 : None if is_whole else len(twice.body) // 2])
                await second.is_closed_by_the_server()
                return answering.result().reason

        assert await until(send_behind_a_moving_upload) == "in_progress"
        counted = await phones.count([last])
        if is_whole:

            async def is_closing():
                return (await phones.check_in(phones.token("new"))).json.get("reason") == "round_closing" or (
                    await phones.look_up(twice)
                ).reason == "stale"

            await until(is_closing)
            await asyncio.sleep(1)
            counted += await phones.count([twice])
        await phones.check_version(1, counted)


@pytest.mark.asyncio(loop_scope="module")
async def test_a_whole_body_is_counted_though_its_sender_hangs_up_while_it_waits(phones):
    """HTTP/1.0 goes to aiohttp. The request waits a second for its phone's silent upload to make way."""

    async def send_and_hang_up():
        """False if the machine was so slow that the request was never taken up."""
        [upload] = await phones.cohort((1,), prefix=f"hangs-up-{next(tries)}-")
        head = f"PUT {upload.path} HTTP/1.0\r\nAuthorization: Bearer {upload.ticket}\r\n"
        async with begun(phones, upload, 10), connect(phones) as connection:
            await connection.send(f"{head}Content-Length: {len(upload.body)}\r\n\r\n".encode() + upload.body)
            await asyncio.sleep(0.5)
            connection.writer.write_eof()
            with contextlib.suppress(asyncio.IncompleteReadError):
                return (answer := await connection.answer()).status == 200 and (upload, answer)

    tries = itertools.count()
    await phones.check_alone_in_its_round(*await until(send_and_hang_up))


async def test_a_connection_that_was_reset_still_tells_how_much_had_come():
    door = Door(settings := AggregatorSettings(storage=["unused"]), Load(settings), 1000)
    with contextlib.closing(door), socket.create_server(("127.0.0.1", 0)) as listener:
        with socket.create_connection(listener.getsockname()) as phone:
            (own := listener.accept()[0]).setblocking(False)
            phone.sendall(bytes(1000))
            phone.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection, told = Connection(Link(own.detach(), 0, True), b"", door), asyncio.Future()
        connection.on_drained = told.set_result
        connection.abort()
        assert told.done() and told.result() in (1000, 1001)


@pytest.mark.asyncio(loop_scope="module")
async def test_a_whole_body_is_counted_though_its_sender_had_gone_before_its_handler_began(phones):
    [upload], [server] = await phones.cohort((1,), prefix="gone-"), phones.cluster.aggregators
    head = f"PUT {upload.path} HTTP/1.0\r\nAuthorization: Bearer {upload.ticket}\r\n"
    server.pause()
    try:
        async with connect(phones) as connection:
            await connection.send(f"{head}Content-Length: {len(upload.body)}\r\n\r\n".encode() + upload.body)
        await connection.writer.wait_closed()
    finally:
        server.resume()

    async def has_its_receipt():
        return (answer := await phones.look_up(upload)).status == 200 and answer

    await phones.check_alone_in_its_round(upload, await until(has_its_receipt))
