"""Rounds progress once a majority of the storage nodes reach each other.

Every packet to or from the nodes' blob and peer ports is dropped for 110 s. --control cuts it for 10 s.

Needs root, etcd, unshare, ip, nft and setpriv. Takes about four minutes.
"""

import asyncio
import subprocess

from tests.known_issues.rigs import core as rig
from tests.known_issues.rigs.core import need, now, say

LIMIT_S = 40


async def case(folder, control):
    async with rig.Cluster(folder, holders=0, aggregators=1, storage=3) as cluster:
        await cluster.load(rig.ROUNDS | {"goal": 2, "quorum": 2})
        await cluster.fill("ab", 1, masked=False)
        need(await cluster.published(1, 30), "no first version")
        ports = ",".join(str(rig.port_of(node.url) + more) for node in cluster.storage for more in (0, 2))
        # On the way in, so that a sender notices as little as on a real network.
        rules = f"type filter hook input priority 0; tcp dport {{{ports}}} drop; tcp sport {{{ports}}} drop;"
        subprocess.run(["nft", f"table ip cut {{ chain c {{ {rules} }}; }}"], check=True)
        await asyncio.sleep(10 if control else 110)
        subprocess.run(["nft", "delete table ip cut"], check=True)
        healed = now()
        say("healed")
        if not (receipt := await cluster.visit("a", 20, masked=False)):
            sockets = subprocess.run(["ss", "-tnop"], capture_output=True, text=True).stdout.splitlines()
            say("waiting to send again:", *(line for line in sockets if "timer:(on" in line))
            receipt = await cluster.visit("a", 150, masked=False)
        words = (
            f"{'the first' if receipt else 'no'} receipt came {now() - healed:.0f} s after the network healed"
        )
        return now() - healed > LIMIT_S, words


rig.main(case, 400, isolated=True)
