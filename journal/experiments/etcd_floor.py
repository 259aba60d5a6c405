"""What five bare etcd members cost with no call at all, and then for each kind of call, side by side.

python etcd_floor.py SECONDS KIND,KIND... NAME[,flag=VALUE or ENV=VALUE...] ...

A kind is `write`, `read` or `local` (a serializable read), and may end in `-grpc` or `-leader`. Each reads
twelve records. SLACK is the timer slack in ms, PLAIN=1 leaves TLS out, and MEMBERS counts them.
It needs grpcio.
"""

import asyncio
import base64
import ctypes
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import aiohttp
import grpc

from layerfold.local.ports import Ports
from layerfold.storage.node.etcd import child
from layerfold.storage.settings import StorageSettings
from layerfold.support.tls import client_context
from layerfold.trust.authority import Authority

CALLS_PER_S = 4


def field(number, data):
    size, head = len(data), [number << 3 | 2]
    while size > 127:
        head.append(size & 127 | 128)
        size >>= 7
    return bytes([*head, size]) + data


def text(data):
    return base64.b64encode(data).decode()


def request(kind, key=b"a0"):
    value, is_local = os.urandom(300), kind.startswith("local")
    if "grpc" in kind:
        put = field(2, field(2, field(1, key) + field(2, value)))
        return put * kind.startswith("write") + field(
            2, field(1, field(1, b"a") + field(2, b"b") + b"8\1" * is_local)
        )
    put = [{"request_put": {"key": text(key), "value": text(value)}}] * kind.startswith("write")
    return {
        "success": [*put, {"request_range": {"key": "YQ==", "range_end": "Yg==", "serializable": is_local}}]
    }


async def arm(words, seconds, kinds, folder, ports, together):
    changes = words.split(",")[1:]
    env = (
        os.environ
        | {"GOMAXPROCS": "1"}
        | dict(c.replace("+", ",").split("=", 1) for c in changes if c[0].isupper())
    )
    identity = (
        None if "PLAIN" in env else Authority.open_or_create(folder / "ca").issue("node", ["127.0.0.1"])
    )
    scheme = "https" if identity else "http"
    nodes = {f"n{i}": f"{scheme}://127.0.0.1:{ports.reserve()}" for i in range(int(env.get("MEMBERS", 5)))}
    every = [StorageSettings(name=name, data_dir="", nodes=nodes, cluster_tls=identity) for name in nodes]
    peers = {one.name: one.etcd_peer_url for one in every}
    members = [
        subprocess.Popen(
            child.command(one, folder / one.name, peers, "x") + [f"--{c}" for c in changes if c[0].islower()],
            env=env,
            stderr=subprocess.DEVNULL,
            preexec_fn=lambda: ctypes.CDLL(None).prctl(
                29, ctypes.c_ulong(int(float(env.get("SLACK", 50)) * 1e6))
            ),
        )
        for one in every
    ]

    def used():
        tasks = (task for one in members for task in Path(f"/proc/{one.pid}/task").iterdir())
        turns = sum(int((task / "schedstat").read_text().split()[2]) for task in tasks)
        return complex(sum(time.clock_gettime(~one.pid << 3 | 2) for one in members), turns)

    async def post(one, path, body):
        async with session.post(
            one.etcd_client_url + path, json=body, ssl=context, raise_for_status=True
        ) as reply:
            return await reply.json()

    def by_grpc(one):
        at = one.etcd_client_url.partition("//")[2]
        files = identity and (Path(path).read_bytes() for path in (identity.ca, identity.key, identity.cert))
        line = (
            grpc.aio.secure_channel(at, grpc.ssl_channel_credentials(*files))
            if files
            else grpc.aio.insecure_channel(at)
        )
        return line.unary_unary("/etcdserverpb.KV/Txn")

    try:
        await asyncio.sleep(12)
        async with aiohttp.ClientSession() as session:
            context = client_context(identity) if identity else False
            for i in range(12):
                await post(every[0], "/v3/kv/txn", request("write", b"a%d" % i))
            found = [await post(one, "/v3/maintenance/status", {}) for one in every]
            leader = next(
                i for i, status in enumerate(found) if status["leader"] == status["header"]["member_id"]
            )
            await together.wait()
            before = used()
            await asyncio.sleep(seconds)
            idle = (used() - before) / seconds
            line = f"{idle.real * 600:5.1f} core-s idle in ten minutes, {idle.imag:3.0f} wakes/s"
            for kind in kinds:
                one, before, began_s = every[leader - ("leader" not in kind)], used(), time.monotonic()
                call = by_grpc(one) if "grpc" in kind else lambda body, one=one: post(one, "/v3/kv/txn", body)
                for _ in range(seconds * CALLS_PER_S):
                    await asyncio.gather(call(request(kind)), asyncio.sleep(1 / CALLS_PER_S))
                each = (used() - before - idle * (time.monotonic() - began_s)) / seconds / CALLS_PER_S
                line += f" | {kind} {1000 * each.real:4.2f} ms, {each.imag:2.0f}"
        print(f"{line}: {words}")
    finally:
        for one in members:
            one.kill()
            one.wait()


async def main(seconds, kinds, *arms):
    with tempfile.TemporaryDirectory() as folder:
        ports, together, kinds = (
            Ports(),
            asyncio.Barrier(len(arms)),
            [kind for kind in kinds.split(",") if kind],
        )
        runs = (
            arm(one, int(seconds), kinds, Path(folder, str(i)), ports, together) for i, one in enumerate(arms)
        )
        await asyncio.gather(*runs)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
