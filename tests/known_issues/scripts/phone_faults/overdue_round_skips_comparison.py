"""A round is past its deadline, and waits for a phone. That phone needs 6 s to score a version. It must score
both versions of the comparison. `--control` gives the round its usual deadline.
"""

from tests.known_issues.rigs.clients import *

from layerfold.client.comparing import compare
from layerfold.protocol.scores import Score


async def case(folder):
    async with Rig(folder) as rig:
        await rig.add(None, "goal=4", f"deadline_s={600 if CONTROL else 1}")
        await rig.command("compare", await rig.round(), "--against", 0)
        await rig.until_compared()
        await asyncio.sleep(3)
        async with rig.client("phone") as client:
            invitation = await client.invitation(Profile(2))
            require(invitation.compare, "no comparison was asked for")
            scores = await compare(client, invitation, lambda model: time.sleep(6) or Score(3.0, 0.1, 0.2))
            await client.submit(invitation, await some_deltas(client, invitation), 4, scores)
        told = f"the phone was counted, and scored {sum(map(bool, scores.values()))} of 2 versions"
        if not all(scores.values()):
            raise Bug(told)
        return told


run(case)
