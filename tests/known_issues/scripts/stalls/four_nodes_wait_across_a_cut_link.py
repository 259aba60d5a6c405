"""Four sound nodes must serve again beside one cut link, since three of them reach each other.

A link is cut, and every node restarts. `--authority` replaces the authority twice instead.
Needs root. `--control` cuts no link.
"""

import asyncio
import itertools
import random
import sys

from tests.known_issues.rigs import hosts


async def case(folder):
    cluster = hosts.Cluster(folder, 4)
    await cluster.up()
    for one, other in random.sample(list(itertools.permutations(cluster.storage, 2)), 6):
        hosts.say(one, other)
        if not hosts.CONTROL:
            one.cut_link(other)
        if "--authority" not in sys.argv:
            await asyncio.gather(*(node.kill() for node in cluster.storage))
            for node in cluster.storage:
                node.start()
        else:
            for pause_s in (1.9, 6):
                cluster.new_authority()
                await asyncio.sleep(pause_s)
        if not await cluster.phone(limit_s=60):
            return f"no receipt for a minute, {one} cut from {other}: {await cluster.states(cluster.storage)}"
        if not hosts.CONTROL:
            one.cut_link(other, False)
        await cluster.wait_ready(cluster.storage)
    return None


hosts.main(case)
