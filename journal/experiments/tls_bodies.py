"""A server's processor time for a GB over TLS, received and sent, by what drives OpenSSL. Needs uvloop.

    PYTHONPATH=. python journal/experiments/tls_bodies.py [WAY...]

"socket" is OpenSSL on a blocking socket, with no event loop. "memory" is OpenSSL alone, between two buffers.
"""

import asyncio
import contextlib
import os
import socket
import ssl
import sys
import tempfile
import time
from pathlib import Path

import uvloop
from layerfold.support.sockets import unpace_loopback

from layerfold.support.tls import client_context
from layerfold.trust.authority import Authority
from tests.support.python_tls import server_context

BODY, BODIES = memoryview(bytearray(os.urandom(1 << 20) * 30)), 24
GB = len(BODY) * BODIES / 1e9


class Server(asyncio.BufferedProtocol):
    def __init__(self):
        self.count, self.received, self.writable = 0, asyncio.Event(), asyncio.Event()
        self.resume_writing, self.pause_writing = self.writable.set, self.writable.clear
        self.writable.set()

    def connection_made(self, transport):
        self.transport = transport

    def get_buffer(self, sizehint):
        return BODY[self.count % len(BODY) :]

    def buffer_updated(self, nbytes):
        self.count += nbytes
        if self.count == len(BODY) * BODIES:
            self.received.set()


async def on_a_loop(connection, context, piece_bytes):
    loop = asyncio.get_running_loop()
    server = Server()
    await loop.connect_accepted_socket(lambda: server, connection, ssl=context)
    transport = server.transport
    await server.received.wait()
    middle_s = time.process_time()
    for start in list(range(0, len(BODY), piece_bytes)) * BODIES:
        transport.write(BODY[start : start + piece_bytes])
        await server.writable.wait()
    transport.close()
    await asyncio.sleep(0.2)
    return middle_s


def receive(connection):
    for _ in range(BODIES):
        count = 0
        while count < len(BODY):
            count += connection.recv_into(BODY[count:]) or sys.exit("cut")


def send(connection):
    for _ in range(BODIES):
        connection.sendall(BODY)


def on_a_socket(connection, context):
    connection = context.wrap_socket(connection, server_side=True) if context else connection
    receive(connection)
    middle_s = time.process_time()
    send(connection)
    return middle_s


def in_memory(server, client):
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    phone, aggregator = client.wrap_bio(down, up, False, "127.0.0.1"), server.wrap_bio(up, down, True)
    for end in (phone, aggregator) * 2:
        with contextlib.suppress(ssl.SSLWantReadError):
            end.do_handshake()
    reading_s = writing_s = 0.0
    for start in list(range(0, len(BODY), 1 << 14)) * BODIES:
        record, before_s = BODY[start : start + (1 << 14)], time.perf_counter()
        phone.write(record)
        middle_s = time.perf_counter()
        aggregator.read(len(record), record)
        reading_s, writing_s = reading_s + time.perf_counter() - middle_s, writing_s + middle_s - before_s
    return reading_s, writing_s


def measure(way, server, client):
    name, _, kib = way.partition(":")
    if name == "memory":
        return in_memory(server, client)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        phone = socket.create_connection(listener.getsockname())
        connection, _ = listener.accept()
    for end in phone, connection:
        unpace_loopback(end, "127.0.0.1")
    if not (child := os.fork()):
        phone = phone if name == "plain" else client.wrap_socket(phone, server_hostname="127.0.0.1")
        send(phone)
        receive(phone)
        os._exit(0)
    phone.close()
    before_s = time.process_time()
    if name in ("socket", "plain"):
        middle_s = on_a_socket(connection, server if name == "socket" else None)
    else:
        run = {"asyncio": asyncio.run, "uvloop": uvloop.run}[name]
        middle_s = run(on_a_loop(connection, server, int(kib or 256) << 10))
    after_s = time.process_time()
    os.waitpid(child, 0)
    return middle_s - before_s, after_s - middle_s


with tempfile.TemporaryDirectory() as folder:
    identity = Authority.open_or_create(Path(folder)).issue("a", ["127.0.0.1"])
    contexts = server_context(identity), client_context(identity)
for way in sys.argv[1:] or ["plain", "memory", "socket", "asyncio", "asyncio:64", "asyncio:1024", "uvloop"]:
    costs = [measure(way, *contexts) for _ in range(3)]
    received, sent = (
        ", ".join(f"{seconds / GB:.2f}" for seconds in side) for side in zip(*costs, strict=True)
    )
    print(f"{way}: core-s a GB received {received}; sent {sent}", flush=True)
