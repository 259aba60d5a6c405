"""Rounds progress with one aggregator and a majority of the storage nodes that all reach each other.

Three sites have a storage node each, and the aggregators are at site A. The link between A and B fails, while
B's node leads etcd. A and C still reach each other. With --control, C's node leads etcd.

Needs root, etcd, unshare, ip, nft and setpriv. Takes about three minutes.
"""

import asyncio

import aiohttp
from tests.known_issues.rigs import core as rig
from tests.known_issues.rigs.core import need, now, say

LIMIT_S = 150


async def leads(node):
    url = f"http://127.0.0.1:{rig.port_of(node.url) + 1}/v3/maintenance/status"
    async with aiohttp.ClientSession() as session, session.post(url, json={}) as answer:
        status = await answer.json()
    return status.get("leader") == status["header"]["member_id"]


async def case(folder, control):
    async with rig.Cluster(folder, holders=0, aggregators=2, storage=3) as cluster:
        await cluster.load(rig.ROUNDS | {"goal": 2, "quorum": 2})
        await cluster.fill("ab", 1, masked=False)
        need(await cluster.published(1, 30), "no first version")
        leader = need([node for node in cluster.storage if await leads(node)], "etcd has no leader")[0]
        near, other = (node for node in cluster.storage if node is not leader)
        site_a, site_b = [near, *cluster.aggregators], [other if control else leader]
        with cluster.cut(site_a, site_b), cluster.cut(site_b, site_a):
            began = now()
            await asyncio.sleep(5)
            receipts = await cluster.fill("ab", 1, LIMIT_S, masked=False)
            is_out = bool(await cluster.published(2, 10)) if receipts else False
            words = f"{len(receipts)} receipts and {int(is_out)} versions in {now() - began:.0f} s"
            say(*await cluster.command("status", check=False))
        return not is_out, f"with {site_b[0].name} cut off from {near.name} and the aggregators: {words}"


rig.main(case, 330, isolated=True)
