"""What each part of a ledger call costs five etcd members and its caller, at five calls a second."""

import asyncio
import os
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

from layerfold.local import LocalCluster
from layerfold.storage import connect
from layerfold.storage.interfaces import Transaction, under

CALLS, TURNS, GAP_S = 15, 4, 0.2


def puts(count: int, size_bytes: int, guarded: bool = False) -> Transaction:
    keys = [f"x/{os.urandom(12).hex()}" for _ in range(count)]
    return Transaction("", dict.fromkeys(keys if guarded else (), 0), dict.fromkeys(keys, b"x" * size_bytes))


async def main(folder: str) -> None:
    async with (
        LocalCluster(folder, 5, 0, ledger="etcd", tls=True) as cluster,
        connect(cluster.storage_urls, cluster.identity) as (ledger, _, _),
    ):
        await ledger.write(Transaction("", {}, {f"y/{i}": b"x" * 400 for i in range(15)}))
        members = [one.pid for one in psutil.Process().children(True) if one.name() == "etcd"]
        nothing = Transaction("", {}, {}, ["none"])

        def etcd_s() -> float:
            files = (file for pid in members for file in Path(f"/proc/{pid}/task").glob("*/schedstat"))
            return sum(int(file.read_text().split()[0]) for file in files) / 1e9

        kinds = {
            "idle": lambda: asyncio.sleep(0),
            "read 1 key": lambda: ledger.read("y/0"),
            "read 1 key through the log": lambda: ledger.read("y/0", after=nothing),
            "put 1": lambda: ledger.write(puts(1, 600)),
            "put 1, read 15": lambda: ledger.read(under("y/"), after=puts(1, 600)),
            "8 claims": lambda: ledger.write(puts(8, 20, True)),
            "put 8 of 300 B": lambda: ledger.write(puts(8, 300)),
            "put 1 of 6 kB": lambda: ledger.write(puts(1, 6000)),
        }
        etcd, caller = Counter(), Counter()
        for _ in range(TURNS):
            for name, call in kinds.items():
                etcd[name] -= etcd_s()
                caller[name] -= time.process_time()
                for _ in range(CALLS):
                    await asyncio.gather(call(), asyncio.sleep(GAP_S))
                caller[name] += time.process_time()
                etcd[name] += etcd_s()
        for name in kinds:
            ms = [1000 * (spent[name] - spent["idle"]) / CALLS / TURNS for spent in (etcd, caller)]
            print(f"{name:28} etcd {ms[0]:5.2f} ms, caller {ms[1]:5.2f} ms")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(main(scratch))
