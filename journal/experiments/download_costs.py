"""A download lane's core-s a GB, with readers at phones' speeds in another process.

python journal/experiments/download_costs.py [--seconds 8] [--small-pages] [--threads 16] [--kernel-mb 144]

`--floor` measures the two parts that no sender can do without: one pass of the cipher from the model into a
warm buffer, and one plain send from a warm buffer.
"""

import argparse
import asyncio
import multiprocessing
import random
import socket
import tempfile
import time
from pathlib import Path

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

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
WARM_BYTES = 128 << 10


def phones(url, ca):
    async def download(bytes_s):
        throttle = Throttle(bytes_s, asyncio.Event())
        with await dialler.dial(url) as line:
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


def cipher_s_a_gb(model):
    cipher, sealed, began_s = AESGCM(bytes(16)), bytearray(WARM_BYTES + 16), time.thread_time()
    pieces = [part[at : at + WARM_BYTES] for part in model for at in range(0, 11 * WARM_BYTES, WARM_BYTES)]
    for piece in 50 * pieces:
        cipher.encrypt_into(bytes(12), piece, None, sealed)
    return 1e9 * (time.thread_time() - began_s) / (50 * len(pieces) * WARM_BYTES)


async def serve(listener, identity, options):
    loop, own = asyncio.get_running_loop(), Credentials.server(Identity(identity.cert, identity.key))
    lane = Lane(Hearing(), "downloads", options.threads, 6, gathering_bytes=options.kernel_mb << 20)
    layer = random.randbytes(LAYER_BYTES)
    model = [
        bytearray(LAYER_BYTES) if options.small_pages else huge_buffer(LAYER_BYTES) for _ in range(LAYERS)
    ]
    for part in model:
        part[:] = layer
    if options.floor:
        print(f"{cipher_s_a_gb(model):.3f} core-s a GB for the cipher, and for the send:")
        model = [model[0][:WARM_BYTES]] * (LAYERS * LAYER_BYTES // WARM_BYTES)

    def accept():
        phone = listener.accept()[0]
        phone.setblocking(False)
        link = Link(phone.fileno(), 0 if options.floor else own.context(), True)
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
    parser.add_argument("--kernel-mb", type=int, default=144)
    parser.add_argument("--small-pages", action="store_true")
    parser.add_argument("--floor", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, socket.create_server(("127.0.0.1", 0)) as listening:
        listening.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        ours = Authority.open_or_create(Path(folder)).issue("node", ["127.0.0.1"])
        address = f"{'http' if options.floor else 'https'}://127.0.0.1:{listening.getsockname()[1]}"
        multiprocessing.Process(target=phones, args=[address, ours.ca], daemon=True).start()
        asyncio.run(serve(listening, ours, options))
