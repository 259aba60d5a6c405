"""A masked round has 20 receipts, and the operator pauses. Fifteen days pass, a day at a time, on every
server's clock, under default settings. After `resume` the updates must be applied. --control lets three days
pass.

The holders are restarted each day, only because they also wait an hour of their monotonic clock between keys.

Needs faketime. About 2 minutes.
"""

import asyncio

from tests.known_issues.rigs.history import MASKED, Cluster, fake_clock, fate, main, need, say, set_clock


async def case(folder, control):
    env, days = fake_clock(clock := folder / "clock"), 3 if control else 15
    names = ["aggregator-0", "storage-0", "holder-0", "holder-1", "holder-2"]
    async with Cluster(folder, holders=3, env=dict.fromkeys(names, env)) as cluster:
        await cluster.load(MASKED | {"goal": 40, "deadline_s": 600})
        need(len(await cluster.fill()) == 20, "no receipts")
        await cluster.command("pause")
        for day in range(1, days + 1):
            await asyncio.gather(*(node.stop() for node in cluster.holders))
            set_clock(clock, f"+{day * 86_460}")
            await asyncio.gather(*(node.start() for node in cluster.holders))
        say(f"after {days} days:", await cluster.words())
        await cluster.command("resume", env=env)
        say(await cluster.command("end-round", 1, env=env, check=False))
        if not (found := await cluster.published(1, 40)):
            return True, f"round 1 cannot be published after {days} days: {await cluster.words()}"
        return found.round.layers[
            0
        ].opened != 20, f"20 phones have receipts, and after a pause of {days} days {fate(found)}"


main(case)
