"""Large bodies over TLS on five nodes. A node fails as each round closes, and two disks go as it is published.

    copied_versions.py SEED ROUNDS

A restarted aggregator, with no cache, must then serve every file, and each total must be that of the receipts.
"""

# ruff: noqa: E501, RUF005

import asyncio
import contextlib
import json
import random
import shutil
import ssl
import sys
from collections import Counter

import rig

# isort: split
import aiohttp
import numpy as np
import xxhash
from blake3 import blake3

SEED, ROUNDS, WIDTH, LAYERS = int(sys.argv[1]), int(sys.argv[2]), 1000, 4
SETTINGS = rig.ROUNDS | {
    "goal": 3,
    "quorum": 2,
    "deadline_s": 900,
    "recipe.wire": "float32",
    "max_maker_share": 1,
}


async def case(folder, control):
    rng, wrong, counts = random.Random(SEED), [], Counter()
    async with rig.Cluster(folder, 0, 2, 5, ("a",), tls=True) as cluster:
        rig.write_model(path := folder / "model.safetensors", LAYERS, WIDTH)
        await cluster.command("init", path, "--yes", *(f"--set={k}={v}" for k, v in SETTINGS.items()))
        await cluster.ready()

        def context():
            own = ssl.create_default_context(cafile=cluster.identity.ca)
            own.maximum_version = rng.choice([ssl.TLSVersion.TLSv1_3] * 3 + [ssl.TLSVersion.TLSv1_2])
            return own

        async def call(method, url, token="", data=None, **headers):
            headers = {k.replace("_", "-"): str(v) for k, v in headers.items()} | {
                "Authorization": f"Bearer {token}"
            }
            async with (
                aiohttp.ClientSession() as own,
                own.request(method, url, data=data, headers=headers, ssl=context()) as got,
            ):
                parts = []
                while part := await got.content.read(rng.choice([7, 5000, 1 << 16, 1 << 20, 1 << 20])):
                    parts.append(part)
                    await asyncio.sleep(0.2 * (rng.random() < 0.01))
                return got.status, b"".join(parts)

        async def uneven(body):
            at = 0
            while at < len(body):
                yield body[at : (at := at + rng.choice([1, 17, 16383, 16384, 16385, 70_001, 900_000]))]
                await asyncio.sleep(0.001 + 0.3 * (rng.random() < 0.01))

        async def upload():
            async with cluster.phone("a", masked=False, ca=cluster.identity.ca) as client:
                while not isinstance(
                    got := await client.check_in(rig.Profile(budget=LAYERS)), rig.Invitation
                ):
                    await asyncio.sleep(0.5)
                deltas = {at: rig.delta(next(cluster._numbers), at, WIDTH**2) for at in range(LAYERS)}
                body = await client.encode(got, deltas, 50)
            for _ in range(30):
                url = f"{rng.choice(cluster.urls)}/v1/updates/{xxhash.xxh3_128_hexdigest(body)}"
                status, text = await call("PUT", url, got.ticket, uneven(body), Content_Length=len(body))
                if status == 200:
                    counts["receipts"] += 1
                    return deltas, json.loads(text)
                counts[json.loads(text)["reason"]] += 1
                await asyncio.sleep(1)

        async def event(word, limit_s):
            end = rig.now() + limit_s
            with contextlib.ExitStack() as stack:
                logs = [stack.enter_context(node.log_path.open("rb")) for node in cluster.aggregators]
                [log.seek(0, 2) for log in logs]
                while rig.now() < end:
                    if any(b'"event": "%s"' % word in log.read() for log in logs):
                        return True
                    await asyncio.sleep(0.003)

        for number in range(1, ROUNDS + 1):
            sealed, published = (
                asyncio.create_task(event(b"sealed", 90)),
                asyncio.create_task(event(b"published", 150)),
            )
            await asyncio.sleep(0)
            given = await asyncio.gather(*(upload() for _ in range(3)))
            await sealed
            began, node = rig.now(), rng.choice(cluster.storage)
            what, others = (
                rng.choice(["kill", "freeze", "cut_nodes", "cut_all_nodes", "empty", "none"]),
                [one for one in cluster.storage if one is not node],
            )
            await asyncio.sleep(rng.uniform(0, 0.4))
            with contextlib.ExitStack() as stack:
                if what in ("kill", "empty"):
                    await node.kill()
                if what == "empty":
                    shutil.rmtree(node.data_dir), node.data_dir.mkdir()
                    await node.start(wait=False)
                if what == "freeze":
                    node.pause()
                if what == "cut_nodes":
                    (
                        stack.enter_context(cluster.cut([node], others)),
                        stack.enter_context(cluster.cut(others, [node])),
                    )
                if what == "cut_all_nodes":  # Only the blobs' port, so the ledger goes on.
                    stack.enter_context(cluster.cut(cluster.storage, cluster.storage, offsets=(0,)))
                rig.need(
                    await published,
                    f"version {number} was not published after {what}: {await cluster.words()}"
                    if published.done() and not published.result()
                    else "",
                )
                took_s = rig.now() - began
                lost = rng.sample(others, 1) + [node] if what == "empty" else rng.sample(cluster.storage, 2)
                await asyncio.gather(*(one.kill() for one in lost + cluster.aggregators))
            node.resume() if node.running else None
            for one in lost:
                shutil.rmtree(one.data_dir), one.data_dir.mkdir()
            await asyncio.gather(*(one.start(wait=False) for one in cluster.nodes))
            await asyncio.gather(*(one.start() for one in cluster.aggregators))
            manifest = rig.need(await cluster.published(number, 90), "it is gone")
            for at, layer in enumerate(manifest.layers):
                url = f"{rng.choice(cluster.urls)}/v1/files/{layer.float32.name}"
                status, data = await call("GET", url)
                first = rng.randrange(len(data))
                last = rng.randrange(first, len(data))
                if (
                    not layer.float32.name.endswith(blake3(data).hexdigest())
                    or (await call("GET", url, Range=f"bytes={first}-{last}"))[1] != data[first : last + 1]
                ):
                    wrong.append((number, at, status, data[:200]))
                parts = [(deltas[at], receipt["layers"][at]) for deltas, receipt in given]
                total = sum(
                    np.rint(d * np.float32(p["multiplier"])).astype("<i8") << p["shift"] for d, p in parts
                )
                wrong += [(number, at, "total")] * (
                    blake3(total.tobytes()).hexdigest() != manifest.round.layers[at].total_hash
                )
            began = rig.now()
            await cluster.ready()
            counts["faults"] += 1 + (what != "none")
            rig.say(
                number,
                what,
                node.name,
                f"published in {took_s:.1f} s; lost",
                [one.name[-1] for one in lost],
                f"ready in {rig.now() - began:.0f} s",
                wrong,
            )
    return bool(wrong), f"{dict(counts)} {wrong}"


rig.main(case, 900, isolated=True)
