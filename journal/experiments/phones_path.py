"""What a phone costs an aggregator in mid-round: python phones_path.py PHONES_PER_S [MODELS [SECONDS]]

The phones are bare sockets with TLS, so two builds can run side by side on a few cores. Half of the check-ins
are turned away, and a third offer two models. Receipts are counted, and no round is closed.
"""

import asyncio
import json
import os
import random
import re
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil
import xxhash

from layerfold.local import LocalCluster
from layerfold.protocol import tokens
from layerfold.sim import shapes
from layerfold.sim.bench import local, several
from layerfold.sim.phones.line import Dialler
from layerfold.sim.phones.payloads import open_pool, write_pool

RATE, MODELS, SECONDS = [*map(int, sys.argv[1:]), *(200, 32, 20)[len(sys.argv) - 1 :]]
WARM_UP_S, INBOX = 14, memoryview(bytearray(1 << 16))
seen, waits = Counter(), []


async def answer(line):
    data = b""
    while count := await line.receive(INBOX):
        head, found, body = (data := data + INBOX[:count]).partition(b"\r\n\r\n")
        length = re.search(rb"Length: (\d+)", head)
        if found and len(body) >= int(length[1] if length else 0):
            return int(head[9:12]), body
    return 0, b""


def head(first, token, size_bytes, more=""):
    lines = f"Host: a\r\nAuthorization: Bearer {token}\r\n{more}Content-Length: {size_bytes}"
    return f"{first} HTTP/1.1\r\n{lines}\r\n\r\n".encode()


async def phone(name, token, offered, bodies, dialler, url):
    asked = json.dumps({"profile": {"budget": 4}, "masks": False, "models": [{"model": m} for m in offered]})
    with await dialler.dial(url) as line:
        await line.send(head("POST /v1/check-in", token, len(asked)) + asked.encode())
        status, said = await answer(line)
        seen["check-ins"] += 1
        if status != 200 or "ticket" not in (invitation := json.loads(said)):
            return
        await asyncio.sleep(random.uniform(1, 3))
        model = invitation["base"].get("model", "default").partition("@")[0]
        body = random.choice(bodies[re.match(r"m\d+|default|", model)[0] or "default"])
        path = f"PUT /v1/updates/{xxhash.xxh3_128_hexdigest(body)}"
        await line.send(head(path, invitation["ticket"], len(body), "Expect: 100-continue\r\n"))
        if (status := (await answer(line))[0]) == 100:
            await asyncio.sleep(random.uniform(0, 0.5))
            await line.send(body)
            sent_s, status = time.monotonic(), (await answer(line))[0]
            waits.append(time.monotonic() - sent_s)
        seen["phones" if status == 200 else status] += 1


def used_ms(cluster):
    used, pid = Counter(seen), cluster.aggregators[0].pid
    for thread in os.listdir(f"/proc/{pid}/task"):
        name = "loop" if int(thread) == pid else Path(f"/proc/{pid}/task/{thread}/comm").read_text().strip()
        ran_ms = int(Path(f"/proc/{pid}/task/{thread}/schedstat").read_text().split()[0]) / 1e6
        used[name if name in ("loop", "handshakes") else "other threads"] += ran_ms
    used["servers"], used["rig"] = 1000 * cluster.core_seconds(), 1000 * sum(psutil.Process().cpu_times()[:2])
    return used


async def main(folder):
    models, bodies, starts = several.plan(MODELS, int(RATE * 360 * 0.85), 43), {}, {}
    async with LocalCluster(folder / "cluster", 3, 1, ledger="etcd", tls=True) as cluster:
        for model in models:
            layout, settings = model.layout("small"), local.round_settings(model.phones, 1, {})
            write_pool(pool := folder / model.name, layout, "int4", 1)
            with open_pool(pool) as source:
                chosen = (sorted(random.sample(range(24), random.randint(2, 6))) for _ in range(20))
                parts = [source.assemble("a", layers, 20).parts for layers in chosen]
                bodies[model.name] = [b"".join(part.data for part in some) for some in parts]
            starts[model.name] = shapes.filled(layout, 1), settings
        await cluster.init(*starts.pop(models[0].name))
        await several._list(cluster, list(starts))
        await asyncio.gather(*(cluster.add_model(name, *start) for name, start in starts.items()))
        makers, names = list(cluster.maker_keys.items()), [one.name for one in models]
        signed = []
        for number in range(2 * RATE * (WARM_UP_S + SECONDS)):
            maker, key = random.choice(makers)
            signed.append(tokens.sign(key, "phone", maker=maker, subject=f"p{number}"))
        dialler, weights = Dialler(Path(cluster.identity.ca)), [one.phones for one in models]
        began_s, before, tasks = time.monotonic(), None, set()
        for number, token in enumerate(signed):
            await asyncio.sleep(began_s + number / (2 * RATE) - time.monotonic())
            offered = dict.fromkeys(random.choices(names, weights, k=1 + (number % 3 == 0)))
            task = asyncio.create_task(
                phone(number, token, offered, bodies, dialler, cluster.aggregators[0].url)
            )
            tasks.add(task), task.add_done_callback(tasks.discard)
            if number == 2 * RATE * WARM_UP_S:
                before = used_ms(cluster)
                waits.clear()
                Path(os.environ.get("MARKS", folder), "on").touch()
        used = used_ms(cluster) - before
        Path(os.environ.get("MARKS", folder), "on").unlink()
        await asyncio.sleep(0.5)
        for task in tasks:
            task.cancel()
        waits.sort()
        each = {name: round(amount / used["phones"], 2) for name, amount in used.items() if name != "phones"}
        print(
            used["phones"] // SECONDS,
            "a second",
            each,
            [round(waits[int(at * len(waits))], 2) for at in (0.5, 0.99)],
        )
        await asyncio.gather(*(node.kill() for node in cluster.aggregators))


with tempfile.TemporaryDirectory() as scratch:
    asyncio.run(main(Path(scratch)))
