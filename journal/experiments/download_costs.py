"""A download lane's core-s a GB, with readers at phones' speeds in another process.

python journal/experiments/download_costs.py [--seconds 8] [--small-pages] [--threads 16]
"""

import argparse
import asyncio
import multiprocessing
import random
import socket
import tempfile
import time
from pathlib import Path

from layerfold.sim.phones.line import Dialler
from layerfold.sim.phones.links import Throttle
from layerfold.support.pages import huge_buffer
from layerfold.support.tls import Identity
from layerfold.support.wire._wire import Link
from layerfold.support.wire.credentials import Credentials
from layerfold.support.wire.hearing import Hearing
from layerfold.support.wire.lanes import Job, Lane
from layerfold.trust.authority import Authority

LAYER_BYTES, LAYERS, PHONES_PER_S, WARM_UP_S = 1_560_000, 24, 7, 4


def phones(port, ca):
    async def download(bytes_s):
        throttle = Throttle(bytes_s, asyncio.Event())
        with await dialler.dial(f"https://127.0.0.1:{port}") as line:
            await line.send(b"x")
            while count := await line.receive(sink):
                await throttle.take(count)

    async def arrive():
        rng = random.Random(0)
        async with asyncio.TaskGroup() as group:
            while True:
                group.create_task(download(8.75e6 * rng.lognormvariate(0, 0.6)))
                await asyncio.sleep(1 / PHONES_PER_S)

    dialler, sink = Dialler(Path(ca)), memoryview(bytearray(256 << 10))
    asyncio.run(arrive())


async def serve(listener, identity, options):
    loop, own = asyncio.get_running_loop(), Credentials.server(Identity(identity.cert, identity.key))
    lane, layer = Lane(Hearing(), "downloads", options.threads, 6), random.randbytes(LAYER_BYTES)
    model = [
        bytearray(LAYER_BYTES) if options.small_pages else huge_buffer(LAYER_BYTES) for _ in range(LAYERS)
    ]
    for part in model:
        part[:] = layer

    def accept():
        phone = listener.accept()[0]
        phone.setblocking(False)
        link = Link(phone.fileno(), own.context(), True)
        send = lambda _: lane.start(link, Job.SEND, model, loop.time(), 99, lambda _: phone.close())  # noqa: E731
        lane.start(link, Job.RECEIVE, [bytearray(1)], 0, 9, send)

    def read():
        return time.process_time() - time.thread_time(), lane.figures().moved_bytes

    loop.add_reader(listener, accept)
    await asyncio.sleep(WARM_UP_S)
    before = read()
    await asyncio.sleep(options.seconds)
    seconds, size_bytes = (now - then for now, then in zip(read(), before, strict=True))
    print(f"{1e9 * seconds / size_bytes:.3f} core-s a GB at {size_bytes / options.seconds / 1e6:.0f} MB/s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--threads", type=int, default=16)
    parser.add_argument("--small-pages", action="store_true")
    with tempfile.TemporaryDirectory() as folder, socket.create_server(("127.0.0.1", 0)) as listening:
        listening.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        ours = Authority.open_or_create(Path(folder)).issue("node", ["127.0.0.1"])
        multiprocessing.Process(
            target=phones, args=[listening.getsockname()[1], ours.ca], daemon=True
        ).start()
        asyncio.run(serve(listening, ours, parser.parse_args()))
