"""Ways to receive, hash and store 7.5 MB blobs, in core-seconds per GB: `python blob_transport.py FOLDER`."""

import asyncio
import mmap
import multiprocessing
import os
import socket
import statistics
import sys
import time
from functools import partial

from aiohttp import web
from blake3 import blake3

SIZE, COUNT = 7_499_776, 60
PATH = os.path.join(sys.argv[1], "blob")


def send(port, results):
    data = os.urandom(SIZE)
    with socket.create_connection(("127.0.0.1", port)) as connection:
        began = time.process_time()
        for _ in range(COUNT):
            connection.sendall(b"PUT / HTTP/1.1\r\nHost: x\r\nContent-Length: %05d\r\n\r\n" % SIZE)
            connection.sendall(data)
            connection.recv(1000)
        results.put(time.process_time() - began)


def aligned(size, huge):
    buffer = mmap.mmap(-1, max(size, 4 << 20), mmap.MAP_PRIVATE)
    if huge:
        buffer.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(buffer)[:size]


def finish(descriptor):
    os.fsync(descriptor)
    os.close(descriptor)
    os.unlink(PATH)


def blocking(listener, chunk=4 << 20, direct=True, huge=False, store=True, low_water=0):
    buffer = aligned(chunk, huge)
    with listener.accept()[0] as connection, connection.makefile("rb") as reader:
        connection.settimeout(30)
        for _ in range(COUNT):
            while reader.readline() != b"\r\n":
                pass
            descriptor, hasher = os.open(PATH, os.O_WRONLY | os.O_CREAT | os.O_DIRECT * direct), blake3()
            for offset in range(0, SIZE, chunk):
                view = buffer[: SIZE - offset]
                filled = 0
                while low_water and len(view) - filled > 2 * low_water:
                    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, low_water)
                    filled += reader.readinto1(view[filled:])
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
                reader.readinto(view[filled:])
                if store:
                    hasher.update(view)
                    os.write(descriptor, view)
            finish(descriptor)
            connection.sendall(b"ok")


def with_aiohttp(listener):
    buffer = aligned(SIZE, True)

    async def main():
        left = asyncio.Semaphore(0)

        async def put(request):
            filled = 0
            async for piece, _ in request.content.iter_chunks():
                buffer[filled : filled + len(piece)] = piece
                filled += len(piece)
            blake3(buffer).digest()
            descriptor = os.open(PATH, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
            os.write(descriptor, buffer)
            finish(descriptor)
            left.release()
            return web.Response()

        app = web.Application()
        app.router.add_put("/", put)
        await (runner := web.AppRunner(app)).setup()
        await web.SockSite(runner, listener).start()
        for _ in range(COUNT):
            await left.acquire()
        await runner.cleanup()

    asyncio.run(main())


WAYS = {
    "only receive": partial(blocking, store=False),
    "aiohttp, O_DIRECT": with_aiohttp,
    "page cache": partial(blocking, direct=False),
    "O_DIRECT, 256 KiB": partial(blocking, chunk=256 << 10),
    "O_DIRECT, 1 MiB": partial(blocking, chunk=1 << 20),
    "O_DIRECT, 4 MiB": blocking,
    "O_DIRECT, 1 MiB, huge pages": partial(blocking, chunk=1 << 20, huge=True),
    "O_DIRECT, 4 MiB, huge pages": partial(blocking, huge=True),
    "O_DIRECT, 4 MiB, fewer wakes": partial(blocking, low_water=512 << 10),
}

if __name__ == "__main__":
    costs, results = {name: [] for name in WAYS}, multiprocessing.Queue()
    for _ in range(5):
        for name, receive in WAYS.items():
            with socket.create_server(("127.0.0.1", 0)) as listener:
                sender = multiprocessing.Process(target=send, args=(listener.getsockname()[1], results))
                sender.start()
                began = time.process_time()
                receive(listener)
                costs[name].append((time.process_time() - began, results.get()))
                sender.join()
    for name, runs in costs.items():
        receiver, sender = (
            statistics.median(side) / (SIZE * COUNT / 1e9) for side in zip(*runs, strict=True)
        )
        print(f"{name:30} receiver {receiver:.2f}  sender {sender:.2f}")
