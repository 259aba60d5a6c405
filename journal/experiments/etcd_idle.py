"""What five etcd members cost with mutual TLS, idle and at a few writes a second. Arms run side by side.

python etcd_idle.py SECONDS WRITES_A_SECOND ETCD[,FLAG=VALUE or ENV=VALUE...] ...
"""

import asyncio
import ctypes
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import aiohttp
import psutil

from layerfold.local.ports import Ports
from layerfold.storage.node.etcd import child
from layerfold.storage.settings import StorageSettings
from layerfold.support.tls import client_context
from layerfold.trust.authority import Authority


async def arm(text, seconds, per_s, folder, ports):
    program, *changes = text.split(",")
    identity = Authority.open_or_create(folder / "ca").issue("node", ["127.0.0.1"])
    nodes = {f"n{i}": f"https://127.0.0.1:{ports.reserve()}" for i in range(5)}
    every = [StorageSettings(name=name, data_dir="", nodes=nodes, cluster_tls=identity) for name in nodes]
    peers = {one.name: one.etcd_peer_url for one in every}
    env = os.environ | {"GOMAXPROCS": "1"} | dict(c.split("=", 1) for c in changes if c[0].isupper())
    members = [
        psutil.Popen(
            [program, *child.command(one, folder / one.name, peers, "x")[1:]]
            + [f"--{change}" for change in changes if change[0].islower()],
            env=env,
            stderr=subprocess.DEVNULL,
            preexec_fn=lambda: ctypes.CDLL(None).prctl(29, ctypes.c_ulong(int(env.get("SLACK", 2e6)))),
        )
        for one in every
    ]

    def used_s():
        tasks = (task for one in members for task in Path(f"/proc/{one.pid}/task").iterdir())
        return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9

    try:
        await asyncio.sleep(8)
        marks = [used_s()]
        await asyncio.sleep(seconds)
        marks.append(used_s())
        put = {"success": [{"request_put": {"key": "YQ==", "value": "YWFh" * 100}}]}
        async with aiohttp.ClientSession() as session:
            url, context = every[0].etcd_client_url + "/v3/kv/txn", client_context(identity)

            async def write():
                async with session.post(url, json=put, ssl=context, raise_for_status=True) as reply:
                    await reply.read()

            for _ in range(seconds * per_s):
                await asyncio.gather(write(), asyncio.sleep(1 / per_s))
        idle, busy = marks[1] - marks[0], used_s() - marks[1]
        each_ms = 1000 * (busy - idle) / seconds / per_s
        print(f"{idle * 600 / seconds:5.1f} core-s idle in ten minutes, {each_ms:4.1f} ms a write: {text}")
    finally:
        for one in members:
            one.kill()


async def main(seconds, per_s, *arms):
    with tempfile.TemporaryDirectory() as folder:
        ports = Ports()
        runs = (
            arm(text, int(seconds), int(per_s), Path(folder, str(i)), ports) for i, text in enumerate(arms)
        )
        await asyncio.gather(*runs)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
