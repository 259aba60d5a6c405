"""Sends bodies on open connections all through the moment of a close, and notes when each last byte left.

    last_bytes.py ROUNDS

A storm notes only when a request was begun. Here none that had left 0.1 s before the log's `closing` may be
refused for that close.
"""

import asyncio
import json
import random
import sys
import time
from datetime import datetime

import rig

# isort: split
import xxhash

SETTINGS = rig.ROUNDS | {"goal": 4, "quorum": 2, "deadline_s": 600, "return_rate": 0.1, "max_maker_share": 1}
SETTINGS |= {"recipe.wire": "float32"}
MODELS, rng = ("first", "de", "fr"), random.Random(1)


async def case(folder, control):
    own, sent = {"commit_interval_s": 0.5}, []
    async with rig.Cluster(folder, 0, 3, 3, ("a",), tls=True, aggregator_settings=own) as cluster:
        for name in MODELS:
            await cluster.load(SETTINGS, name)

        async def prepared(model):
            async with cluster.phone("a", masked=False, ca=cluster.identity.ca) as client:
                invitation = await client.check_in(rig.Profile(budget=1), [model])
                if not isinstance(invitation, rig.Invitation):
                    return None
                body = bytes(await client.encode(invitation, {0: rig.delta(rng.getrandbits(30), 0)}, 50))
            port = rig.port_of(rng.choice(cluster.urls))
            reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=cluster.ssl_context)
            writer.write(b"GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n")
            said = (await reader.readuntil(b"\r\n\r\n")).lower()
            await reader.readexactly(int(said.partition(b"content-length:")[2].split()[0]))
            head = f"PUT /v1/updates/{xxhash.xxh3_128_hexdigest(body)} HTTP/1.1\r\nHost: x\r\n"
            head += f"Authorization: Bearer {invitation.ticket}\r\nContent-Length: {len(body)}\r\n"
            return invitation.round, reader, writer, f"{head}Connection: close\r\n\r\n".encode() + body

        async def send(model, number, reader, writer, request):
            await asyncio.sleep(rng.uniform(0, 1.2))
            writer.write(request)
            left_s = time.time()
            answer = json.loads((await reader.read()).rpartition(b"\r\n\r\n")[2])
            sent.append((model, number, left_s, answer.get("reason", "receipt")))
            writer.close()

        async def play(model):
            for _ in range(int(sys.argv[1])):
                ready = list(filter(None, await asyncio.gather(*(prepared(model) for _ in range(14)))))
                await asyncio.gather(*(send(model, *one) for one in ready))
                await asyncio.sleep(0.7)

        await asyncio.gather(*map(play, MODELS))
        closings = {}
        for node in cluster.aggregators:
            for said in map(json.loads, node.log_path.read_text().splitlines()):
                if said["event"] == "closing":
                    name, at = (
                        (said.get("model", "first"), said["round"]),
                        datetime.fromisoformat(said["time"]),
                    )
                    closings[name] = min(closings.get(name, 9e9), at.timestamp())
    early = [(closings[model, n] - at, got) for model, n, at, got in sent if (model, n) in closings]
    refused = sorted(round(s, 3) for s, got in early if got in ("round_closing", "stale") and s > 0)
    counted = sum(got == "receipt" and 0 < s < 0.3 for s, got in early)
    words = f"{len(sent)} bodies in {len(closings)} rounds, and {counted} counted from the last 0.3 s"
    return max(refused, default=0) > 0.1, f"{words}. Refused, by how long before `closing`: {refused[-12:]}"


rig.main(case, 400)
