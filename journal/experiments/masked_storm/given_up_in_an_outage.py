"""Storage is away as the deadline passes, and a server tells a whole body to try again. The close must wait.

The phone sends again 5 s after storage is back. This also runs under release 0.6.0.
"""

import asyncio
import json

import rig

# isort: split
import aiohttp
import xxhash

SETTINGS = rig.ROUNDS | {"goal": 9, "quorum": 2, "deadline_s": 40, "max_maker_share": 1}
MODELS = ["first", *(f"m{at}" for at in range(5))]


async def case(folder, control):
    session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(force_close=True))
    async with rig.Cluster(folder, 0, 3, 1, ("a",)) as cluster, session:

        async def prepared(model):
            async with cluster.phone("a", masked=False) as client:
                while not isinstance(
                    got := await client.check_in(rig.Profile(budget=1), [model]), rig.Invitation
                ):
                    await asyncio.sleep(0.3)
                return got.ticket, await client.encode(got, {0: rig.delta(next(cluster._numbers), 0)}, 50)

        async def put(node, upload):
            url = f"{node.url}/v1/updates/{xxhash.xxh3_128_hexdigest(upload[1])}"
            headers = {"Authorization": f"Bearer {upload[0]}", "Prefer": "wait=4"}
            async with session.put(url, data=upload[1], headers=headers) as got:
                said = json.loads(await got.read())
                return "receipt" if got.ok else f"{said['reason']} ({said['message'][:45]})"

        await cluster.load(SETTINGS, "first")
        await cluster.operator.pause()
        for name in MODELS[1:]:
            await cluster.load(SETTINGS, name)
            await cluster.operator_of(name).pause()
        await asyncio.sleep(15)
        phones = []
        for at, name in enumerate(MODELS):
            await cluster.operator_of(name).resume()
            home, *uploads = await cluster.leader(name), *[await prepared(name) for _ in range(3)]
            for upload in uploads[:2]:
                await put(home, upload)
            members = {one.name for one in (await cluster.operator_of(name).status()).aggregators}
            node = min(cluster.aggregators, key=lambda one: one.name in members) if at > 3 else home
            phones.append((name, "home" if node.name in members else "visitor", node, uploads[2]))
        await asyncio.sleep(20)
        await cluster.storage[0].kill()
        await asyncio.sleep(22)
        first = await asyncio.gather(*(put(node, upload) for *_, node, upload in phones))
        await cluster.storage[0].start()
        await asyncio.sleep(5)
        second = await asyncio.gather(*(put(node, upload) for *_, node, upload in phones))
        for (name, role, *_), *told in zip(phones, first, second, strict=True):
            rig.say(name, "at its", role, told)
    lost = sum(one.startswith("stale") for one in second)
    return bool(lost), f"{lost} of {len(phones)} were stale"


rig.main(case, 200)
