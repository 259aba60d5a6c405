"""Once the first model has a new leader, the closes under way take none of the cluster's room.

Two models of 40M values have a home each. The first is storing its version, slowly, when a third aggregator that
leads the first model is killed. 6 s later the second is due. --control kills nobody.
"""

import asyncio

from tests.known_issues.rigs import overload as rig
from tests.known_issues.rigs.overload import need, now, say

WIDTH, LAYERS = 1000, 40


async def case(folder, control):
    async with rig.Cluster(folder, 4, settings={"memory_gb": 24}) as cluster:
        slow = {"scope": "?", "until": 0}

        def delay_s(names):
            return max(0, slow["until"] - now()) * (
                slow["scope"] in names and "log-" not in names and "sum" not in names
            )

        await rig.slow_blobs(cluster, cluster.aggregators, delay_s)
        await cluster.load(goal=10_000_000, deadline_s=600)
        await asyncio.gather(
            *(cluster.load(name, LAYERS, WIDTH, quorum=1, deadline_s=86_400) for name in "ab")
        )
        homes = [found[0] for found in await asyncio.gather(*(cluster.placed(name) for name in "ab"))]
        need(len(homes[0]) == len(homes[1]) == 1 and homes[0] != homes[1], f"the homes are {homes}")
        homes = dict(zip("ab", (one[0] for one in homes), strict=True))
        for _ in range(5):
            if (keeper := (await cluster.serving(None))[0]) not in homes.values():
                break
            await keeper.stop()
            await keeper.start()
            await asyncio.sleep(3)
        need(keeper not in homes.values(), "a home keeps leading the first model")

        async def upload(name, layers):
            invitation = await cluster.invitation(homes[name].url, name)
            answer = await cluster.put(
                homes[name].url, invitation, rig.update(next(cluster.numbers), layers, width=WIDTH)
            )
            need(answer.status == 200, answer.body)
            return invitation["base"]["model"].partition(".")[2]

        async def phase(name):
            path = f"/v1/admin/status?history=0&model={name}"
            found = (await rig.http(homes[name].url, "GET", path, cluster.operator_token)).json.get(
                "round", {}
            )
            return found.get("number"), found.get("phase")

        async def is_sealed():
            return await phase("a") == (1, "sealed")

        scopes = {
            name: [await upload(name, range(at, at + 8)) for at in range(0, LAYERS, 8)][0] for name in "ab"
        }
        slow |= {"scope": scopes["a"], "until": now() + 40}
        endings = [asyncio.create_task(cluster.command("end-round", "--name=a", "--yes", check=False))]
        need(await rig.within(15, is_sealed), "the first round was not sealed")
        began = now()
        if not control:
            await keeper.kill()
        await asyncio.sleep(6)
        endings.append(asyncio.create_task(cluster.command("end-round", "--name=b", "--yes", check=False)))
        both = None
        while now() < slow["until"] - 1 and not both:
            need(await is_sealed(), "the first version was stored too soon")
            both = (await phase("b") not in ((1, "open"), (None, None))) and now() - began
            await asyncio.sleep(0.3)
        say(await asyncio.wait_for(asyncio.gather(*endings), 80))
        if both:
            return (
                True,
                f"a second close of 40M values began {both:.0f} s into the first, which had stored no layer",
            )
        return False, "the second close waited while the first was storing"


rig.main(case)
