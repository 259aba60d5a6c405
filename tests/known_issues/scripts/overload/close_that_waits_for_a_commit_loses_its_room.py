"""A large close that is waiting for storage lets a second large close begin after 10 s.

Two models of 40M values, and one aggregator. The first's last two commits take 9 s each, after it has begun to close.
--control has them take 3 s each.
"""

import asyncio

from tests.known_issues.rigs import overload as rig
from tests.known_issues.rigs.overload import need, now, say

WIDTH, LAYERS = 1000, 40


async def case(folder, control):
    async with rig.Cluster(folder, 1, settings={"memory_gb": 24}) as cluster:
        url, slow = cluster.urls[0], {"s": 0}

        def delay_s(names):
            return slow["s"] * (slow.get("scope", "?") in names and not slow.get("is_over"))

        await rig.slow_blobs(cluster, cluster.aggregators, delay_s)
        await cluster.load()
        for name in "ab":
            await cluster.load(name, LAYERS, WIDTH, quorum=1, goal=20)

        async def upload(name, invitation=None):
            invitation = invitation or await cluster.invitation(url, name)
            return await cluster.put(url, invitation, rig.update(next(cluster.numbers), width=WIDTH))

        for name in "ab":
            need((await upload(name)).status == 200, "no receipt")
        late = [await cluster.invitation(url, "a") for _ in range(2)]
        slow |= {"s": 3 if control else 9, "scope": late[0]["base"]["model"].partition(".")[2]}
        uploads = [asyncio.create_task(upload("a", late[0]))]
        await asyncio.sleep(2.5)
        uploads.append(asyncio.create_task(upload("a", late[1])))
        await asyncio.sleep(0.2)
        rounds = {name: (await cluster.operator_of(name).status()).round for name in "ab"}
        ending = asyncio.create_task(cluster.command("end-round", "--name=a", "--yes"))
        began, both, ended, last = now(), None, None, None
        while now() < began + 50:
            rounds = {name: (await cluster.operator_of(name).status()).round for name in "ab"}
            if (phases := {name: (one.number, one.phase) for name, one in rounds.items()}) != last:
                say(last := phases)
            if phases["a"] != (1, "open") and not ended:
                closing, ended = now(), asyncio.create_task(cluster.command("end-round", "--name=b", "--yes"))
            slow["is_over"] = phases["a"] not in ((1, "open"), (1, "closing"))
            if phases["a"] == (1, "closing") and phases["b"] != (1, "open"):
                both = both or now() - closing
            if phases["a"][0] == phases["b"][0] == 2:
                break
            await asyncio.sleep(0.2)
        await asyncio.gather(ending, need(ended, "the first close never began"), *uploads)
        if both:
            return (
                True,
                f"a second close of 40M values began {both:.0f} s into the first's wait for its commits",
            )
        return False, "the second close waited for the first's commits"


rig.main(case)
