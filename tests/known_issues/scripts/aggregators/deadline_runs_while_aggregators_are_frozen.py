"""Deadlines stand still with no aggregator.

Both aggregators freeze for 50 s early in a round of 45 s, which has Q phones and ten more at work. --control
kills them for as long.
"""

import asyncio

from tests.known_issues.rigs import history as rig
from tests.known_issues.rigs.history import LayerfoldError, Profile, need


async def case(folder, control):
    async with rig.Cluster(folder, holders=0, aggregators=2, storage=1) as cluster:
        await cluster.load(rig.ROUNDS | {"goal": 40, "quorum": 2, "deadline_s": 45, "phone_s": 20})
        need(len(await cluster.fill("ab", 1, masked=False)) == 2, "no quorum")
        clients = [cluster.phone("ab"[at % 2], masked=False) for at in range(10)]
        invitations = await asyncio.gather(*(one.invitation(Profile(budget=1)) for one in clients))
        need((left_s := min(one.deadline_s for one in invitations)) > 25, "the phones came too late")
        for node in cluster.aggregators:
            await node.kill() if control else node.pause()
        await asyncio.sleep(50)
        for node in cluster.aggregators:
            await node.start() if control else node.resume()
        await asyncio.sleep(12)

        async def is_counted(client, invitation):
            async with client:
                try:
                    return bool(await client.submit(invitation, {0: rig.delta(1, 0)}, 50))
                except LayerfoldError as error:
                    need("sealed without" in str(error), error)
                    return False

        counted = sum(await asyncio.gather(*map(is_counted, clients, invitations)))
        words = (
            f"the round had {left_s:.0f} s left, and 12 s after the outage it counted {counted} of 10 phones"
        )
        return counted < 10, words


rig.main(case)
