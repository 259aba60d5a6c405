"""A model that no aggregator serves is listed as "training", and its metric says not stalled.

It takes under two minutes. `--control` restarts with enough memory.
"""

import asyncio
import re

from tests.known_issues.rigs.review import CONTROL, Bug, Rig, require, run


async def case(folder):
    async with Rig(folder) as rig:
        await rig.load()
        await rig.load(name="large", side=2048)
        require(await rig.phone("large"), "no receipt")
        for node in rig.aggregators:
            await node.kill()
        await rig.restart_aggregators(memory_gb=2 if CONTROL else 0.65)
        await asyncio.sleep(65)
        is_served = bool(await rig.phone("large", 10))
        row = next(line for line in (await rig.cli("models", "list")).out.splitlines() if "large" in line)
        text = (await rig.get("/metrics"))[1]
        stalled = re.search(r'^layerfold_cluster_stalled\{model="large"\} (\S+)', text, re.M)
        figures = f"large is served: {is_served}. Its row: {' '.join(row.split())}. Its stalled metric: {stalled and stalled[1]}"
        if not is_served and ("training" in row or (stalled and not float(stalled[1]))):
            raise Bug(figures)
        return figures


run(case)
