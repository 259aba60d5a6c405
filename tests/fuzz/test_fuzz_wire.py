"""Seeded streams of odd records, sound or spoilt, through the door's three lanes and its loop."""

import asyncio
import contextlib
import hashlib
import os
import random
import socket
import ssl
import struct
from unittest.mock import Mock

from aiohttp import web

from layerfold.aggregator.bodies.reader import BodyReader
from layerfold.aggregator.http.answers import connection_of
from layerfold.aggregator.http.full_routes import start_of_body
from layerfold.protocol.reasons import Refusal
from layerfold.support.tls import Identity
from layerfold.trust.authority import Authority
from tests.kit.door import serving
from tests.support.by_hand import ByHand

RUNS = int(os.environ.get("LAYERFOLD_FUZZ_RUNS", 40))
FAULTS = ["none", "none", "cut", "reset", "flip", "noise", "deaf"]


def records_of(peer, request, rng):
    most, at, stream = (
        rng.choice([1500, 16_384, 16_384] if len(request) > 3000 else [40, 16_384]),
        0,
        bytearray(),
    )
    while at < len(request):
        size = rng.choice([most, rng.randint(1, most)])
        stream += peer.record(request[at : at + size], padding_bytes=rng.randint(0, min(size, 16_384 - size)))
        at += size
        if rng.random() < 0.02:
            stream += rng.choice([peer.key_update, lambda: peer.key_update(True), lambda: peer.record(b"")])()
    return stream


def play(address, seed):
    """The server echoes a body. Returns its hash if the server must have it, and otherwise None."""
    rng = random.Random(seed)
    size = rng.choice([1, 16_384, 20_480, 40_961, 262_144, rng.randrange(1, 700_000)]) + rng.randrange(3)
    body, fault, peer = rng.randbytes(size), rng.choice(FAULTS), ByHand(address)
    head = b"PUT /%d HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n" % (seed, size)
    stream = records_of(peer, head + body[:-1], rng) + peer.record(body[-1:])
    if fault in ("cut", "reset"):
        del stream[rng.choice([len(stream) - rng.randint(1, 23), rng.randrange(len(stream))]) :]
    elif fault == "flip":
        stream[rng.randrange(len(stream))] ^= 1 << rng.randrange(8)
    elif fault == "noise":
        stream[rng.randrange(len(stream) - 8) :] = rng.randbytes(rng.randrange(1, 50_000))
    answer = b""
    with peer.socket as plain, contextlib.suppress(OSError, ssl.SSLError):
        while stream:
            plain.sendall(stream[: (count := rng.choice([7, 5000, 300_000]))])
            del stream[:count]
        if fault in ("reset", "deaf"):
            if fault == "deaf":  # Answers to key updates come earlier, and a reset drops what is unsent.
                peer.read()
            plain.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        else:
            if fault != "none":
                plain.shutdown(socket.SHUT_WR)
            while piece := peer.read():
                answer += piece
    assert fault != "none" or answer == body * 3, seed
    return hashlib.sha256(body).digest() if fault in ("none", "deaf") else None


async def test_exactly_the_sound_bodies_arrive(tmp_path):
    identity, arrived = Authority.open_or_create(tmp_path).issue("node", ["localhost"]), {}

    async def echo(request):
        with contextlib.suppress(Refusal):
            if connection := connection_of(request):
                early, body = start_of_body(request), bytearray(request.content_length)
                reader = BodyReader(Mock(idle_s=60), connection, len(body), early, False)
                reader.receive(Mock(key=()), Mock())
                space = memoryview(body)
                while space := space[await reader.read_into(space) :]:
                    pass
                arrived[int(request.path[1:])] = hashlib.sha256(body).digest()
                await connection.send([body, b"", body, body])
        if connection:
            connection.close()
        return web.Response()

    async with serving(echo, tls=Identity(identity.cert, identity.key), threads=3) as address:
        hashes = await asyncio.gather(*(asyncio.to_thread(play, address, seed) for seed in range(RUNS)))
    assert arrived == {seed: digest for seed, digest in enumerate(hashes) if digest}
    assert 0 < len(arrived) < RUNS
