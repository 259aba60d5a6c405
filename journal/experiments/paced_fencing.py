"""How soon a killed aggregator is fenced in the middle of a paced round, in simulated time."""

import asyncio
import random
import statistics

from layerfold.protocol.messages import Invitation
from layerfold.support.clock import now_s
from tests.simulation.loop import watched
from tests.simulation.world import counted, simulate

ROUND = {"goal": 5000, "quorum": 20, "invite_s": 400, "deadline_s": 600, "return_rate": 0.85}


async def trial(world, seed):
    servers = await world.start(2, aggregator={"commit_interval_s": 1.5}, **ROUND)
    rng, waits = random.Random(seed), []

    async def visit(name):
        if isinstance(await rng.choice(servers).check_in(name), Invitation):
            await asyncio.sleep(rng.uniform(1, 4))
            began_s = now_s()
            await counted(rng.choice(servers), world.update(name))
            waits.append(now_s() - began_s)

    async def load():
        for number in range(10**6):
            visits.append(watched(visit(f"p{number}")))
            await asyncio.sleep(1 / 26)

    visits = []
    loading = watched(load())
    await asyncio.sleep(20 + rng.uniform(0, 1.5))
    victim = servers.pop(seed % 2)
    victim.crash()
    died_s = now_s()
    for one in visits:
        one.cancel()
    while not world.history.landed["fence"]:
        await asyncio.sleep(0.01)
    loading.cancel()
    return now_s() - died_s, max(waits)


fenced_s, waits_s = zip(*(simulate(lambda w, s=seed: trial(w, s), seed) for seed in range(200)), strict=True)
print(f"fenced after {statistics.fmean(fenced_s):.2f} s, at worst {max(fenced_s):.2f}")
