"""A masked cluster that fits its `memory_gb` under 0.5.0 does not after the upgrade.

Its 8 bits become 12, and the aggregator stays out from its next restart on. Needs OLD_RELEASE. `--control`
leaves the aggregator on 0.5.0.
"""

import asyncio
import tempfile
from pathlib import Path

from tests.known_issues.rigs.masked import CONTROL, Refused, Rig, blocks, finish
from tests.known_issues.rigs.masked_upgrade import as_the_old, old_env, under_the_old

from layerfold.client import open_session
from layerfold.errors import LayerfoldError
from layerfold.local import LocalCluster, Placement
from layerfold.protocol.messages import Profile


def cluster_in(folder):
    makers = [f"maker-{at}" for at in range(16)]
    old = {"aggregator-0": Placement(env=old_env())} if CONTROL else {}
    return LocalCluster(
        folder / "cluster", 1, 1, makers, "sqlite", {"memory_gb": 1}, holders=3, placements=old
    )


async def before(folder):
    async with cluster_in(folder) as cluster, open_session() as session:
        rig = Rig(folder, cluster, session, True)
        await rig.init(blocks(folder / "model", {"weight": (800, 1000)}, 8), {"goal": 1000})
        print("0.5.0 invites to round", (await rig.invited(rig.reader, Profile(budget=2))).round)


async def case():
    with tempfile.TemporaryDirectory() as scratch:
        await under_the_old(folder := Path(scratch))
        try:
            async with cluster_in(folder) as cluster:
                await asyncio.sleep(15)
                await cluster.aggregators[0].stop()
                await cluster.aggregators[0].start()
                await cluster.aggregators[0].ready(20)
                print(await Rig(folder, cluster, None, True).command("status"))
        except (LayerfoldError, Refused) as error:
            if "memory_gb" not in str(error):
                raise
            return True, f"the aggregator does not serve after the upgrade: {str(error)[-400:]}"
        return False, "the aggregator serves after the upgrade"


as_the_old(before)
finish(case)
