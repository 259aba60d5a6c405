"""Sends bad and odd TLS 1.3 records to a real aggregator and a real storage node.

    odd_records.py SEED STREAMS

Python's OpenSSL only shakes hands. This script seals and opens every record after that, so it also checks the
numbers that the server uses. A sound stream must get its answer, an unsound one must get no receipt, and no
server may die.
"""

import asyncio
import contextlib
import json
import os
import random
import socket
import ssl
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import rig

# isort: split
import xxhash
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

SEED, STREAMS = map(int, sys.argv[1:3])
ALERT, HANDSHAKE, DATA, FULL, WIDTH = 21, 22, 23, 1 << 14, 512
HEALTH = b"GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n"


class Key:
    def __init__(self, secret):
        self.use(secret)

    def derive(self, label, size):
        label, kind = b"tls13 " + label, hashes.SHA256 if len(self.secret) == 32 else hashes.SHA384
        return HKDFExpand(kind(), size, bytes([0, size, len(label)]) + label + b"\0").derive(self.secret)

    def use(self, secret):
        self.secret, self.number = secret, 0
        self.cipher = AESGCM(self.derive(b"key", 16 if len(secret) == 32 else 32))
        self.iv = int.from_bytes(self.derive(b"iv", 12))

    def nonce(self):
        self.number += 1
        return (self.iv ^ self.number - 1).to_bytes(12)

    def update(self):
        self.use(self.derive(b"traffic upd", len(self.secret)))


class Peer:
    """Its Finished is held back, and leaves in one write with the first records."""

    def __init__(self, node, context):
        self.socket = socket.create_connection(("127.0.0.1", rig.port_of(node.url)), 15)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        start = os.path.getsize(context.keylog_filename)
        tls = context.wrap_bio(came := ssl.MemoryBIO(), goes := ssl.MemoryBIO(), server_hostname="127.0.0.1")
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                tls.do_handshake()
                break
            self.socket.sendall(goes.read())
            came.write(rig.need(self.socket.recv(1 << 16), "the handshake was cut"))
        with open(context.keylog_filename) as file:
            file.seek(start)
            secrets = {line.split()[0]: bytes.fromhex(line.split()[2]) for line in file if line[0] != "#"}
        self.own, self.theirs = (Key(secrets[f"{who}_TRAFFIC_SECRET_0"]) for who in ("CLIENT", "SERVER"))
        self.held, self.came, self.plain = goes.read(), bytearray(came.read()), bytearray()
        self.end, self.updates = None, 0

    def seal(self, data, kind=DATA, padding=0):
        inner = data + bytes([kind]) + bytes(padding)
        head = bytes([DATA, 3, 3]) + (len(inner) + 16).to_bytes(2)
        return head + self.own.cipher.encrypt(self.own.nonce(), inner, head)

    def update(self, asks=1, cut=5):
        message = bytes([24, 0, 0, 1, asks])
        sealed = b"".join(self.seal(part, HANDSHAKE) for part in (message[:cut], message[cut:]) if part)
        self.own.update()
        return sealed

    def odd(self, data, rng):
        """Sound records of every shape."""
        records, at = [], 0
        while at < len(data):
            size = rng.choice([1, 17, 1535, 1536, 1537, FULL - 1, FULL, FULL, FULL, rng.randint(1, FULL)])
            part, at = data[at : at + size], at + size
            records.append(self.seal(part, padding=rng.choice([0, 0, 1, FULL]) % (FULL - len(part) + 1)))
            if (luck := rng.random()) < 0.15:
                records.append(self.update(rng.randint(0, 1), rng.randint(1, 5)))
            elif luck < 0.25:
                records.append(self.seal(b"", padding=rng.choice([0, 5, FULL])))
        return records

    def send(self, data, rng=None):
        data, self.held, at = self.held + data, b"", 0
        with contextlib.suppress(ConnectionError):
            while at < len(data):
                size = rng.choice([1, 4, 5, 6, 1400, 16406, 70_000, 300_000]) if rng else len(data)
                self.socket.sendall(data[at : (at := at + size)])
                time.sleep(0.002 * bool(rng and rng.random() < 0.2))

    def take(self):
        """One record. A wrong number or key raises InvalidTag."""
        while len(self.came) < 5 or len(self.came) < 5 + int.from_bytes(self.came[3:5]):
            try:
                more = self.socket.recv(1 << 16)
            except OSError as error:
                more, self.end = b"", type(error).__name__
            if not more:
                self.end = self.end or "closed"
                return
            self.came += more
        size = 5 + int.from_bytes(self.came[3:5])
        assert self.came[:3] == b"\x17\3\3" and size <= 5 + FULL + 17
        inner = self.theirs.cipher.decrypt(
            self.theirs.nonce(), bytes(self.came[5:size]), bytes(self.came[:5])
        )
        del self.came[:size]
        if inner[-1] == DATA:
            self.plain += inner[:-1]
        elif inner[-1] == ALERT:
            self.end = f"alert {inner[1]}"
        elif inner[0] == 24:
            self.theirs.update()
            self.updates += 1

    def answer(self, between=lambda: None):
        while True:
            head, found, body = self.plain.partition(b"\r\n\r\n")
            size = found and int(head.lower().partition(b"content-length:")[2].split()[0])
            if found and len(body) >= size:
                del self.plain[: len(head) + 4 + size]
                return int(head.split()[1]), bytes(body[:size])
            if self.end:
                return self.end, b""
            self.take()
            between()


def flipped(record, at):
    return record[:at] + bytes([record[at] ^ 1]) + record[at + 1 :]


def swapped(p):
    first, second = p.seal(HEALTH[:9]), p.seal(HEALTH[9:])
    return second + first


def old_key(p):
    return p.seal(bytes([24, 0, 0, 1, 0]), HANDSHAKE) + p.seal(HEALTH)


def reflected(p):
    p.own = Key(p.theirs.secret)
    return p.seal(HEALTH)


CUT_OFF = {"closed", "ConnectionResetError"}
CASES = {
    "with the Finished": (lambda p: p.seal(HEALTH), {200}),
    "a new key with the Finished": (lambda p: p.update() + p.seal(HEALTH), {200}),
    "a byte a record": (lambda p: b"".join(p.seal(bytes([one])) for one in HEALTH), {200}),
    "padded to the limit": (lambda p: p.seal(HEALTH, padding=FULL - len(HEALTH)), {200}),
    "then goodbye": (lambda p: p.seal(HEALTH) + p.seal(b"\1\0", ALERT), {200, "closed"}),
    "user_canceled first": (lambda p: p.seal(b"\1\x5a", ALERT) + p.seal(HEALTH), {200}),
    "padded past the limit": (lambda p: p.seal(HEALTH, padding=FULL - len(HEALTH) + 1), {"alert 22"}),
    "length 65,535": (lambda p: b"\x17\3\3\xff\xff", {"alert 22"}),
    "length 0": (lambda p: b"\x17\3\3\0\0", {"alert 20"}),
    "a tag alone": (lambda p: b"\x17\3\3\0\x10" + bytes(16), {"alert 20"}),
    "all zeros": (lambda p: p.seal(bytes(99), 0), {"alert 10"}),
    "a changed version": (lambda p: flipped(p.seal(HEALTH), 2), {"alert 20"}),
    "a changed byte": (lambda p: flipped(p.seal(HEALTH), 9), {"alert 20"}),
    "a changed tag": (lambda p: flipped(r := p.seal(HEALTH), len(r) - 1), {"alert 20"}),
    "replayed": (lambda p: p.seal(HEALTH[:9]) * 2, {"alert 20"}),
    "swapped": (swapped, {"alert 20"}),
    "under the old key": (old_key, {"alert 20"}),
    "under the server's key": (reflected, {"alert 20"}),
    "in the clear": (lambda p: HEALTH, {"alert 10"}),
    "a goodbye in the clear": (lambda p: b"\x15\3\3\0\2\1\0", {"alert 10"}),
    "a late change of cipher": (lambda p: b"\x14\3\3\0\1\1" + p.seal(HEALTH), {"alert 10"}),
    "a second hello": (lambda p: p.seal(b"\1\0\0\2\3\3", HANDSHAKE), {"alert 10"}),
    "a ticket of 16 MB": (lambda p: p.seal(b"\4\xff\xff\xff", HANDSHAKE), {"alert 10"}),
    "a certificate": (lambda p: p.seal(b"\x0b\0\0\0", HANDSHAKE), {"alert 10"}),
    "a heartbeat": (lambda p: p.seal(b"\1\xff\xff", 24), {"alert 10"}),
    "data in an update": (lambda p: p.seal(b"\x18\0", HANDSHAKE) + p.seal(HEALTH), {"alert 10"}),
    "two updates in a record": (lambda p: p.seal(b"\x18\0\0\1\0" * 2, HANDSHAKE), {"alert 10"}),
    "an update of kind 2": (lambda p: p.update(2), {"alert 47"}),
    "an empty update": (lambda p: p.seal(b"\x18\0\0\0", HANDSHAKE), {"alert 50"}),
    "half an alert": (lambda p: p.seal(b"\1", ALERT), {"alert 50"}),
    "2,000 new keys": (lambda p: b"".join(p.update() for _ in range(2000)) + p.seal(HEALTH), CUT_OFF),
    "9,000 empty records": (lambda p: b"".join(p.seal(b"") for _ in range(9000)) + p.seal(HEALTH), CUT_OFF),
    "900 user_canceled": (lambda p: b"".join(p.seal(b"\1\x5a", ALERT) for _ in range(900)), CUT_OFF),
    "padding alone": (lambda p: b"".join(p.seal(b"", padding=FULL) for _ in range(99)), CUT_OFF),
}
HELLOS = [
    "-ciphersuites TLS_AES_128_GCM_SHA256",
    "-ciphersuites TLS_CHACHA20_POLY1305_SHA256",
    "-maxfraglen 512",
    "-maxfraglen 4096 -ciphersuites TLS_AES_128_GCM_SHA256",
    "-groups ffdhe8192:X25519",
    "-groups X448:P-256",
    "-no_middlebox",
    "-enable_pha",
    "-record_padding 16384",
    "-max_send_frag 512",
    "-tls1_2",
]


def held_by(node):
    resident = int(Path(f"/proc/{node.pid}/statm").read_text().split()[1]) * 4096 >> 20
    return f"{len(os.listdir(f'/proc/{node.pid}/fd'))} descriptors and {resident} MB"


async def case(folder, control):
    rng, wrong, counts = random.Random(SEED), [], Counter()
    async with rig.Cluster(
        folder, 0, 1, 1, tls=True, aggregator_settings={"commit_interval_s": 0.1}
    ) as cluster:
        rig.write_model(path := folder / "model.safetensors", 1, WIDTH)
        settings = rig.ROUNDS | {"goal": 5000, "deadline_s": 3000, "recipe.wire": "float32"}
        await cluster.command("init", path, "--yes", *(f"--set={k}={v}" for k, v in settings.items()))
        await cluster.ready()
        context, identity = ssl.create_default_context(cafile=cluster.identity.ca), cluster.identity
        context.load_cert_chain(identity.cert, identity.key)
        context.keylog_filename = str(folder / "keys")
        nodes = front, _ = cluster.aggregators[0], cluster.storage[0]
        rig.need(all("libippcp" in Path(f"/proc/{n.pid}/maps").read_text() for n in nodes), "own records")

        def must(holds, *words):
            if not holds:
                wrong.append(words)
                rig.say("WRONG", *words)

        for node in nodes:
            for name, (make, due) in CASES.items():
                for is_later in False, True:
                    peer = Peer(node, context)
                    if is_later:
                        peer.send(peer.seal(HEALTH))
                        must(peer.answer()[0] == 200, node.name, "a first request")
                    peer.send(make(peer))
                    must((got := peer.answer()[0]) in due, node.name, name, is_later, got)
                    counts["named cases"] += 1
                    peer.socket.close()

        name = (await cluster.operator.manifest(0)).layers[0].float32.name
        file, get = await cluster.operator.file(name), f"GET /v1/files/{name} HTTP/1.1\r\nHost: x\r\n"
        for options in HELLOS:
            words = f"openssl s_client -quiet -connect 127.0.0.1:{rig.port_of(front.url)} {options}".split()
            request = f"{get}Connection: close\r\n\r\n".encode()
            got = subprocess.run(words, input=request, capture_output=True, timeout=20)
            must(got.stdout.endswith(file), options, got.stderr[-200:])
            counts["kinds of hello"] += 1

        for _ in range(40):
            peer = Peer(front, context)
            peer.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, rng.choice([70_000, 1 << 20]))
            for _ in range(3):
                peer.send(b"".join(peer.odd(f"{get}\r\n".encode(), rng)), rng)
                got = peer.answer(lambda p=peer: rng.random() < 0.05 and p.send(p.update()))
                must(got == (200, file), "a download beside new keys", got[0])
                counts["downloads"] += 1
            counts["keys that the server replaced"] += peer.updates
            peer.socket.close()

        for seed in range(120):
            async with cluster.phone("a", masked=False, ca=identity.ca) as client:
                invitation = await client.invitation(rig.Profile(budget=1))
                body = bytes(await client.encode(invitation, {0: rig.delta(seed, 0, WIDTH**2)}, 50))
            line = f" /v1/updates/{xxhash.xxh3_128_hexdigest(body)} HTTP/1.1\r\nHost: x\r\n"
            line += f"Authorization: Bearer {invitation.ticket}\r\n"
            put = f"PUT{line}Content-Length: {len(body)}\r\n\r\n".encode() + body
            if how := rng.choice([None, "flip", "drop", "twice", "goodbye", "fatal"]):
                records = (peer := Peer(front, context)).odd(put[:-9], rng)
                if how in ("goodbye", "fatal"):
                    records.append(peer.seal(b"\1\0" if how == "goodbye" else b"\2\x50", ALERT))
                records.append(peer.seal(put[-9:]))
                one = records[at := rng.randrange(len(records) - 1)]
                changed = {"flip": flipped(one, rng.randrange(5, len(one))), "drop": b"", "twice": one * 2}
                records[at] = changed.get(how, one)
                peer.send(b"".join(records), rng)
                must((got := peer.answer()[0]) != 200 and got != "TimeoutError", "an upload with", how, got)
                counts["broken uploads"] += 1
                peer.socket.close()
                (peer := Peer(front, context)).send(peer.seal(f"GET{line}\r\n".encode()))
                while b"\r\n\r\n" not in peer.plain:
                    peer.take()
                kept = int((peer.plain.lower().partition(b"upload-offset:")[2].split() or [0])[0])
                must(peer.answer()[0] != 200, "a broken upload was counted", how)
                peer.socket.close()
                if kept:
                    put = f"PATCH{line}Upload-Offset: {kept}\r\nContent-Length: {len(body) - kept}\r\n\r\n"
                    put = put.encode() + body[kept:]
                    counts["resumed from what was kept"] += 1
            (peer := Peer(front, context)).send(b"".join(peer.odd(put, rng)), rng)
            status, text = peer.answer()
            must(status == 200 and json.loads(text)["examples"] == 50, "an odd upload", how, status, text)
            counts["receipts"] += status == 200
            peer.socket.close()

        for node in nodes:
            before, ends = held_by(node), Counter()
            for _ in range(STREAMS):
                peer, stream = Peer(node, context), b""
                for _ in range(rng.randint(1, 6)):
                    text = rng.choice([HEALTH, HEALTH[: rng.randrange(30)], b"\x18\0\0\1\1", b"\1\0", b""])
                    text = rng.choice([text, text, rng.randbytes(rng.choice([3, 900, FULL, FULL + 1]))])
                    kind = rng.choice([DATA, DATA, DATA, ALERT, HANDSHAKE, rng.randrange(256)])
                    one = peer.update() if rng.random() < 0.2 else peer.seal(text, kind, rng.choice([0, 99]))
                    stream += flipped(one, rng.randrange(len(one))) if rng.random() < 0.1 else one
                peer.send(stream[: rng.choice([None, None, rng.randrange(len(stream))])])
                with contextlib.suppress(OSError):
                    peer.socket.shutdown(socket.SHUT_WR)
                while not peer.end:
                    peer.take()
                ends[peer.end] += 1
                peer.socket.close()
            await asyncio.sleep(3)
            rig.say(node.name, "held", before, "and then", held_by(node), dict(ends))
            must(node.running and "TimeoutError" not in ends, node.name, "died or hung")
            lines = node.log_path.read_text().splitlines()
            rig.say("lines about bad HTTP:", sum("aiohttp.server" in one for one in lines))
            lines = [one for one in lines if "aiohttp.server" not in one]
            must(not (bad := [one for one in lines if '"error"' in one or one[:1] != "{"]), bad[:3])
            counts["random streams"] += STREAMS
    return bool(wrong), f"{dict(counts)} {wrong[:3]}"


rig.main(case, 900)
