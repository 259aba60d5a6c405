"""A server's processor time for one small request, by HTTP layer and event loop. Needs httptools and uvloop.

    python http_servers.py [LAYER+LOOP ...]

Every server only reads a check-in and answers "come back". "Paced" is 160 requests a second,
as in the ten-minute round, and "flat out" keeps 32 requests open.
"""

import asyncio
import gc
import socket
import subprocess
import sys
import time
from pathlib import Path

import httptools
import msgspec
import uvloop
from aiohttp import web

BODY = b'{"profile":{"budget":4,"reach":0,"device_class":2},"seen_version":6}'
REQUEST = (
    b"POST /v1/check-in HTTP/1.1\r\nHost: layerfold\r\nAuthorization: Bearer %s\r\nAccept: */*\r\n"
    b"User-Agent: phone\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
) % (b"t" * 260, len(BODY), BODY)
HEADERS = {"Content-Type": "application/json", "Cache-Control": "no-store"}


def decide(token, body):
    msgspec.json.decode(body)
    return msgspec.json.encode({"status": "come_back", "reason": "not_sampled", "after_s": len(token)})


async def handle(request):
    return web.Response(body=decide(request.headers["Authorization"], await request.read()), headers=HEADERS)


async def application():
    app = web.Application()
    app.router.add_post("/v1/check-in", handle)
    runner = web.AppRunner(app, access_log=None, keepalive_timeout=30)
    await runner.setup()
    return runner.server


async def low_level():
    return web.Server(handle, access_log=None, keepalive_timeout=30, tcp_keepalive=False)


class Thin(asyncio.Protocol):
    """The least that a server of our own could do: no limits, time-outs, pipelining or flow control."""

    def connection_made(self, transport):
        self.transport, self.parser = transport, httptools.HttpRequestParser(self)

    def connection_lost(self, exc):
        self.parser = None

    def data_received(self, data):
        self.parser.feed_data(data)

    def on_url(self, url):
        self.url, self.headers, self.body = url, {}, b""

    def on_header(self, name, value):
        self.headers[name.lower()] = value

    def on_body(self, body):
        self.body += body

    def on_message_complete(self):
        self.task = asyncio.create_task(self.answer())

    async def answer(self):
        body = decide(self.headers[b"authorization"], self.body)
        head = b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n" % len(body)
        self.transport.write(head + body)


async def thin():
    return Thin


async def serve(layer, descriptor):
    factory = await {"application": application, "low-level": low_level, "thin": thin}[layer]()
    gc.freeze()
    await asyncio.get_running_loop().create_server(factory, sock=socket.socket(fileno=descriptor))
    await asyncio.Event().wait()


def core_us(pid, address, paced, reconnect):
    def spent_ns():
        return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0])

    links = [None] * (1 if paced else 32)
    count, before_ns, ends_s = 0, spent_ns(), time.monotonic() + (2.5 if paced else 1)
    while time.monotonic() < ends_s:
        for i, link in enumerate(links):
            links[i] = link or socket.create_connection(address)
            links[i].sendall(REQUEST)
        for i, link in enumerate(links):
            assert link.recv(4096).endswith(b"}")
            if reconnect:
                links[i] = link.close()
        count += len(links)
        time.sleep(paced / 160)
    return round((spent_ns() - before_ns) / count / 1000)


def measure(way):
    listener = socket.create_server(("127.0.0.1", 0))
    if "defer" in way:
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)
    descriptor, address = listener.fileno(), listener.getsockname()
    server = subprocess.Popen(
        [sys.executable, __file__, "serve", way, str(descriptor)], pass_fds=[descriptor]
    )
    try:
        core_us(server.pid, address, False, False)
        costs = [core_us(server.pid, address, paced, anew) for paced in (0, 1) for anew in (0, 1)]
    finally:
        server.kill()
        server.wait()
    print("{}: flat out {} us kept alive, {} anew; paced {} and {}".format(way, *costs), flush=True)


if sys.argv[1:2] == ["serve"]:
    layer, loop, *_ = sys.argv[2].split("+")
    {"asyncio": asyncio, "uvloop": uvloop}[loop].run(serve(layer, int(sys.argv[3])))
else:
    every = [f"{a}+{b}" for a in ("application", "low-level", "thin") for b in ("asyncio", "uvloop")]
    for way in sys.argv[1:] or every:
        measure(way)
