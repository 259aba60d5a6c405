"""Private masked rounds whose aggregator is killed after each one. About one draw of noise must stay."""

import asyncio

from tests.known_issues.rigs.masked import finish, noise_left


async def restart(rig):
    await asyncio.sleep(1)
    await rig.cluster.aggregators[0].kill()
    await rig.cluster.aggregators[0].start()
    await rig.cluster.ready()


finish(lambda: noise_left(restart))
