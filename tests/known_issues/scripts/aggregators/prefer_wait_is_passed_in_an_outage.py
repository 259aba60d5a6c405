"""W5: with `Prefer: wait=4`, an upload is answered within 4 s of its last byte.

Two of three storage nodes freeze for 30 s, and a phone uploads. --control freezes only one.
"""

import asyncio

import aiohttp
from tests.known_issues.rigs import history as rig
import xxhash
from tests.known_issues.rigs.history import need, now


async def case(folder, control):
    async with rig.Cluster(folder, holders=0, aggregators=1, storage=3) as cluster:
        await cluster.load(rig.ROUNDS | {"goal": 200, "quorum": 2, "deadline_s": 600, "phone_s": 180})
        need(await cluster.visit("a", masked=False), "no first receipt")
        invitation = need(await cluster.invites(masked=False), "no invitation")
        async with cluster.phone("a", masked=False) as client:
            body = await client.encode(invitation, {0: rig.delta(0, 0)}, 50)
        for node in cluster.storage[2 if control else 1 :]:
            node.pause()
            asyncio.get_running_loop().call_later(30, node.resume)
        await asyncio.sleep(1)
        url, began = f"{cluster.urls[0]}/v1/updates/{xxhash.xxh3_128_hexdigest(body)}", now()
        headers = {"Authorization": f"Bearer {invitation.ticket}", "Prefer": "wait=4"}
        async with aiohttp.ClientSession() as session, session.put(url, data=body, headers=headers) as answer:
            said = (await answer.json()).get("reason", "a receipt")
        return now() - began > 6, f"with wait=4, the answer ({said}) took {now() - began:.1f} s"


rig.main(case)
