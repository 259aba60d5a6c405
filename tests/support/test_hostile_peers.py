"""Peers that try to keep a loop or a thread, or the kernel's memory. Every server here would wait an hour."""

import asyncio
import contextlib
import fcntl
import os
import socket
import ssl
import struct
import subprocess
import sys
import termios
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from aiohttp import web

from layerfold.aggregator.http.answers import connection_of
from layerfold.support import tls
from layerfold.support.wire import stream as streams
from layerfold.support.wire._wire import Link
from layerfold.support.wire.credentials import Credentials
from layerfold.support.wire.hearing import Hearing
from layerfold.support.wire.lanes import Job, Lane
from layerfold.support.wire.stream import Stream
from layerfold.trust.authority import Authority
from tests.aggregator.phones import until
from tests.kit.door import serving
from tests.kit.wire import share_held_by_stalled_readers
from tests.support.by_hand import ByHand

JUNK = {
    "key updates": lambda peer: [peer.key_update() for _ in range(2000)],
    "requests for key updates": lambda peer: [peer.key_update(True) for _ in range(2000)],
    "empty records": lambda peer: [peer.record(b"") for _ in range(20_000)],
    "empty records, and a byte": lambda peer: [peer.record(b"a" * (i % 20 == 19)) for i in range(20_000)],
    "records of one byte": lambda peer: [peer.record(b"a") for _ in range(5000)],
    "padding": lambda peer: [peer.record(b"a", padding_bytes=16_000) for _ in range(100)],
}
BODY_BYTES = 4 << 20
SIOCOUTQNSD = 0x894B


@pytest.fixture(scope="module")
def identity(tmp_path_factory):
    return Authority.open_or_create(tmp_path_factory.mktemp("certificates")).issue("node", ["localhost"])


def send_until_cut_off(address, opening, junk):
    """Returns only if the server ends the connection."""
    peer = ByHand(address)
    with peer.socket, contextlib.suppress(ConnectionError, ssl.SSLError):
        peer.socket.sendall(b"".join([peer.record(opening) if opening else b"", *JUNK[junk](peer)]))
        while peer.read():
            pass


@pytest.mark.parametrize("junk", JUNK)
@pytest.mark.parametrize(
    "opening",
    [b"", b"GET /", b"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n" % BODY_BYTES],
    ids=["in a handshake thread", "on the loop", "in an upload thread"],
)
async def test_the_door_cuts_off_a_peer_whose_records_bring_no_data(identity, opening, junk):
    async def take(request):
        if connection := connection_of(request):
            connection.take_over()
            while not connection.has_ended:
                await connection.receive(memoryview(bytearray(BODY_BYTES)), 0, 0.1)
            connection.close()
        return web.Response()

    own = tls.Identity(identity.cert, identity.key)
    async with serving(take, tls=own, threads=1, idle_s=3600) as address:
        await asyncio.to_thread(send_until_cut_off, address, opening, junk)


@contextlib.contextmanager
def filling(identity, size_bytes):
    """A thread that reads as a storage node's does. Gives its address, and a future of the bytes."""

    def serve():
        with Stream(listener.accept()[0], Credentials.server(identity, require_peer=False)) as stream:
            stream.settimeout(3600)
            stream.fill(view := memoryview(bytearray(size_bytes)))
            return view.obj

    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as thread:
        yield listener.getsockname(), thread.submit(serve)


@pytest.mark.parametrize("junk", JUNK)
def test_a_stream_does_so_too(identity, junk):
    with filling(tls.Identity(identity.cert, identity.key), BODY_BYTES) as (address, filled):
        send_until_cut_off(address, b"", junk)
    assert isinstance(filled.exception(), ssl.SSLError)


def test_small_records_and_frequent_key_updates_are_served(identity):
    with filling(tls.Identity(identity.cert, identity.key), 30_000 * 64) as (address, filled):
        peer = ByHand(address)
        with peer.socket:
            records = (
                peer.record(b"a" * 64) + (peer.key_update() if i % 200 == 0 else b"") for i in range(30_000)
            )
            peer.socket.sendall(b"".join(records))
            assert filled.result() == b"a" * 64 * 30_000


@contextlib.contextmanager
def greeted(identity):
    """A server's link that has read one byte, its peer, and a thread."""
    credentials = Credentials.server(tls.Identity(identity.cert, identity.key), require_peer=False)

    def greet():
        (peer := ByHand(listener.getsockname())).socket.sendall(peer.record(b"a"))
        return peer

    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as pool:
        greeting, own = pool.submit(greet), listener.accept()[0]
        own.setblocking(False)
        link = Link(own.fileno(), credentials.context(), True)
        assert link.receive([bytearray(1)], 1, 60) == 1
        with own, (peer := greeting.result()).socket:
            yield link, peer, pool


def test_a_peer_may_ask_for_new_keys_while_records_wait_for_the_socket(identity):
    piece, inbox, sent_bytes = b"p" * 1000, bytearray(1), 0

    def read_all():
        got = bytearray()
        while len(got) < sent_bytes + len(piece) and (more := peer.read()):
            got += more
        return got

    with greeted(identity) as (link, peer, pool):
        while link.send([piece], 0):
            sent_bytes += len(piece)
        peer.socket.sendall(b"".join(peer.key_update(True) + peer.record(b"b") for _ in range(3)))
        assert [link.receive([inbox], 1, 60) for _ in range(3)] == [1, 1, 1] and not link.error
        reading = pool.submit(read_all)
        assert link.send([piece], 60) == len(piece)
        assert reading.result() == b"p" * (sent_bytes + len(piece))


def test_bytes_that_came_before_a_reset_are_read_though_no_answer_can_go_back(identity):
    with greeted(identity) as (link, peer, _):
        peer.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        peer.socket.sendall(b"".join(peer.key_update(True) + peer.record(b"b") for _ in range(4)))
        peer.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        peer.socket.close()
        assert [link.receive([bytearray(1)], 1, 60) for _ in range(5)] == [1, 1, 1, 1, 0] and link.has_ended
        assert not link.send([b"p"], 60) and link.error


@pytest.mark.parametrize("ending", ["the reader resets", "the server gives up"])
async def test_a_download_that_has_filled_its_socket_ends_with_its_connection(identity, ending):
    sent, lane = asyncio.Future(), Lane(Hearing(), "downloads", 1, 0)
    with greeted(identity) as (link, peer, _), contextlib.closing(lane):

        async def is_full():
            return int.from_bytes(fcntl.ioctl(link.fd, SIOCOUTQNSD, bytes(4)), sys.byteorder) >= 32 << 10

        lane.start(link, Job.SEND, [bytes(32 << 20)], 0, 3600, sent.set_result)
        await until(is_full)
        if ending == "the reader resets":
            peer.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            peer.socket.close()
        else:
            with socket.socket(fileno=os.dup(link.fd)) as own:
                own.shutdown(socket.SHUT_RDWR)
        assert await asyncio.wait_for(sent, 60) < 32 << 20 and link.error


def test_a_trickle_without_a_certificate_does_not_keep_a_thread(identity, monkeypatch):
    monkeypatch.setattr(streams, "STRANGER_S", 0.3)
    with filling(identity, BODY_BYTES) as (address, filled):
        peer = ByHand(address)
        with peer.socket, contextlib.suppress(ConnectionError):
            while not filled.done():
                peer.socket.sendall(peer.record(b"a" * 100))
                threading.Event().wait(0.02)
    assert isinstance(filled.exception(), TimeoutError)


async def test_slow_uploads_share_a_fixed_amount_of_the_kernels_memory():
    budget_bytes, piece, count = 4 << 20, bytes(60_000), 200
    lane, sink, pairs = (
        Lane(Hearing(), "uploads", 2, 0, gathering_bytes=budget_bytes),
        bytearray(BODY_BYTES),
        [],
    )
    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as stack:
        for _ in range(count):
            phone = stack.enter_context(socket.create_connection(listener.getsockname()))
            pairs.append((phone, own := stack.enter_context(listener.accept()[0])))
            own.setblocking(False)
            lane.start(Link(own.fileno(), 0, True), Job.RECEIVE, [sink], 0, 3600, lambda _: None)
        stack.callback(lane.close)

        async def is_within_the_budget():
            held = (fcntl.ioctl(own, termios.FIONREAD, bytes(4)) for _, own in pairs)
            return sum(int.from_bytes(size, sys.byteorder) for size in held) <= budget_bytes

        for _ in range(5):
            for phone, _ in pairs:
                phone.sendall(piece)
            await until(is_within_the_budget)
        assert budget_bytes // 2 < lane.figures().gathering_bytes <= budget_bytes


@pytest.mark.parametrize("size_bytes", [1 << 20, 32 << 20])
async def test_downloads_that_nobody_reads_share_a_fixed_amount_of_the_kernels_memory(size_bytes):
    budget_bytes, file, count, sent = 16 << 20, bytes(size_bytes), 100, []
    lane, pairs = Lane(Hearing(), "downloads", 2, 0, gathering_bytes=budget_bytes), []
    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as stack:
        for _ in range(count):
            phone = stack.enter_context(socket.create_connection(listener.getsockname()))
            pairs.append((phone, own := stack.enter_context(listener.accept()[0])))
            own.setblocking(False)
            lane.start(Link(own.fileno(), 0, True), Job.SEND, [file], 0, 3600, sent.append)
        stack.callback(lane.close)

        def unsent_bytes():
            return [
                int.from_bytes(fcntl.ioctl(own, SIOCOUTQNSD, bytes(4)), sys.byteorder) for _, own in pairs
            ]

        async def have_all_stalled():
            return all(unsent_bytes()) and not lane.figures().lag_s

        await until(have_all_stalled)
        assert sum(unsent_bytes()) <= budget_bytes + count * (128 << 10)
        assert 0 < lane.figures().gathering_bytes <= budget_bytes and not sent
        last, got_bytes = pairs[-1][0], 0
        while got_bytes < size_bytes:
            got_bytes += len(last.recv(1 << 20))


async def test_a_reader_gets_no_more_of_the_kernels_budget_than_it_has_earned():
    assert await share_held_by_stalled_readers(reading_bytes=1) < 0.2
    assert await share_held_by_stalled_readers(reading_bytes=1 << 20) < 0.5


def test_threads_work_where_the_default_stack_is_as_small_as_musls(identity):
    program = f"""
import asyncio, ctypes, socket, threading
from layerfold.support.tls import Identity
from layerfold.support.wire._wire import Link
from layerfold.support.wire.credentials import Credentials
from layerfold.support.wire.hearing import Hearing
from layerfold.support.wire.lanes import Job, Lane
from layerfold.support.wire.stream import Stream

async def main(identity):
    libc, attributes = ctypes.CDLL(None), ctypes.create_string_buffer(128)
    libc.pthread_attr_init(attributes), libc.pthread_attr_setstacksize(attributes, ctypes.c_size_t(128 << 10))
    libc.pthread_setattr_default_np(attributes)
    near, far = socket.socketpair()
    near.setblocking(False)
    caller = Stream(far, Credentials.client(identity), "localhost")
    threading.Thread(target=caller.sendall, args=[bytes(1 << 20)]).start()
    own, done, lane = Credentials.server(identity), asyncio.Future(), Lane(Hearing(), "uploads", 1, 0)
    link = Link(near.fileno(), own.context(), True)
    lane.start(link, Job.RECEIVE, [bytearray(1 << 20)], 0, 60, done.set_result)
    assert await done == 1 << 20

asyncio.run(main({identity!r}))
"""
    subprocess.run([sys.executable, "-c", program], check=True)
