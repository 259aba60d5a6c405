"""A lane's microseconds for a connection that shakes hands, asks, is answered and ends. Callers run apart.

python journal/experiments/handshake_costs.py [--group X25519] [--rate 20] [--seconds 5]

`--floor` times the two parts that no server can do without: the key exchange and the signature.
"""

import argparse
import asyncio
import multiprocessing
import random
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cryptography.hazmat.bindings.openssl.binding import Binding
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, x25519
from OpenSSL import SSL

from layerfold.support.tls import Identity
from layerfold.support.wire import openssl
from layerfold.support.wire._wire import Link
from layerfold.support.wire.credentials import Credentials
from layerfold.support.wire.hearing import Hearing
from layerfold.support.wire.lanes import Lane
from layerfold.trust.authority import Authority


def phones(address, options):
    context = SSL.Context(SSL.TLS_CLIENT_METHOD)
    context.set_tls13_ciphersuites(b"TLS_AES_128_GCM_SHA256")
    assert Binding.lib.SSL_CTX_set1_curves_list(context._context, options.group.encode())

    def call():
        with socket.create_connection(address) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.setblocking(False)
            link = Link(connection.fileno(), openssl.address_of(context), False)
            link.send([b"a" * 700], 9)
            link.receive([bytearray(999)], 999, 9)

    rng, threads, due_s = random.Random(), ThreadPoolExecutor(64), time.monotonic()
    while options.rate:
        threads.submit(call)
        due_s += rng.expovariate(options.rate / 2)
        time.sleep(max(0, due_s - time.monotonic()))
    while True:
        call()


def floor():
    def timed_us(work):
        began_s = time.thread_time()
        for _ in range(2000):
            work()
        return 500 * (time.thread_time() - began_s)

    key, other = ec.generate_private_key(ec.SECP256R1()), x25519.X25519PrivateKey.generate().public_key()
    public = key.public_key()
    print(f"P-256 {timed_us(lambda: ec.generate_private_key(key.curve).exchange(ec.ECDH(), public)):.0f} us")
    print(f"X25519 {timed_us(lambda: x25519.X25519PrivateKey.generate().exchange(other)):.0f} us")
    print(f"A signature {timed_us(lambda: key.sign(bytes(130), ec.ECDSA(hashes.SHA256()))):.0f} us")


async def serve(listener, identity, options):
    answered = 0

    def answer():
        nonlocal answered
        while greeted := lane.native.take_greeted(0):
            lane.native.answer(greeted[0], b"b" * 300, 9, True, False)
            answered += 1

    own, lane = (
        Credentials.server(Identity(identity.cert, identity.key)),
        Lane(Hearing(), "handshakes", 1, 0, answer),
    )
    lane.native.expect({}, 4096, b"", 9, 999)
    lane.native.use_context(own.context())
    if options.nap:
        lane.native.nap_after_work(True)
    lane.native.listen(listener, False)
    await asyncio.sleep(1)
    before_s, before = time.process_time() - time.thread_time(), answered
    await asyncio.sleep(options.seconds)
    spent_s, count = time.process_time() - time.thread_time() - before_s, answered - before
    print(f"{1e6 * spent_s / count:.0f} us each, at {count / options.seconds:.0f} a second")


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--group", default="P-256")
    parser.add_argument("--rate", type=float, default=0, help="a second; 0 is flat out")
    parser.add_argument("--seconds", type=float, default=4)
    parser.add_argument("--nap", action="store_true")
    parser.add_argument("--floor", action="store_true")
    options = parser.parse_args()
    if options.floor:
        floor()
    with tempfile.TemporaryDirectory() as folder, socket.create_server(("127.0.0.1", 0)) as listening:
        listening.setblocking(False)
        listening.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        listening.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)
        for _ in range(2):
            multiprocessing.Process(
                target=phones, args=[listening.getsockname(), options], daemon=True
            ).start()
        asyncio.run(
            serve(listening, Authority.open_or_create(Path(folder)).issue("node", ["127.0.0.1"]), options)
        )
