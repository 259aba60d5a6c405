"""How fast the load generator can send: python benchmarks/generator_ceiling.py [PROCESSES]

Each process makes, hashes and uploads Tallow updates with the real client, to threads that discard them.
"""

import asyncio
import json
import random
import re
import socket
import socketserver
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.client import Client
from layerfold.protocol import receipts, tokens
from layerfold.protocol.messages import Profile, Receipt
from layerfold.sim import shapes
from layerfold.sim.phones.connector import open_session
from layerfold.sim.phones.line import Dialler
from layerfold.sim.phones.links import Transmission
from layerfold.sim.phones.payloads import open_pool, write_pool
from layerfold.sim.phones.population import Population, skewed_layers

SECONDS, SENDERS = 5, 8
NOWHERE = bytearray(8 << 20)
KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))


class Sink(socketserver.BaseRequestHandler):
    def handle(self):
        head = self.request.recv(8192).decode()
        self.request.sendall(b"HTTP/1.1 100 Continue\r\n\r\n")
        left = int(re.search(r"Content-Length: (\d+)", head)[1])
        while left and (got := self.request.recv_into(NOWHERE, min(left, len(NOWHERE)), socket.MSG_TRUNC)):
            left -= got
        digest = head.split()[1].rpartition("/")[2]
        receipt = msgspec.json.encode(receipts.sign(Receipt(1, "", "", digest, 1, Profile(1), ()), KEY))
        self.request.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n" + receipt)


async def send(pool, url):
    rng, started, started_cpu = random.Random(), time.monotonic(), time.process_time()

    async def sender():
        sent_bytes = 0
        while time.monotonic() < started + SECONDS:
            phone = Population().phone(rng.randrange(2_000_000))
            parts = source.assemble(phone.name, skewed_layers(phone.profile, 24, rng), phone.examples).parts
            body = await asyncio.to_thread(Transmission, parts)
            await client.upload("ticket", body)
            sent_bytes += body.size_bytes
        return sent_bytes

    with open_pool(Path(pool)) as source:
        async with (
            open_session(Dialler(None)) as session,
            Client(url, "token", manifest_key=tokens.public_hex(KEY), session=session) as client,
        ):
            gb = sum(await asyncio.gather(*(sender() for _ in range(SENDERS)))) / 1e9
    print(gb, time.monotonic() - started, time.process_time() - started_cpu)


def main(processes):
    socketserver.TCPServer.request_queue_size = 1024
    with (
        tempfile.TemporaryDirectory() as pool,
        socketserver.ThreadingTCPServer(("127.0.0.1", 0), Sink) as sink,
    ):
        write_pool(Path(pool), shapes.layout(), "float32", seed=0)
        threading.Thread(target=sink.serve_forever, daemon=True).start()
        command = [sys.executable, *sys.argv, "--send", pool, f"http://127.0.0.1:{sink.server_address[1]}"]
        senders = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(processes)]
        gb, seconds, core_s = zip(*(map(float, one.communicate()[0].split()) for one in senders), strict=True)
        sink.shutdown()
    figures = {"gb_per_second": sum(gb) / max(seconds), "core_seconds_per_gb": sum(core_s) / sum(gb)}
    print(json.dumps({"processes": processes} | {name: round(value, 2) for name, value in figures.items()}))


if __name__ == "__main__":
    if "--send" in sys.argv:
        asyncio.run(send(*sys.argv[-2:]))
    else:
        main(next((int(word) for word in sys.argv[1:] if word.isdecimal()), 4))
