"""Short steps of a masked round in the simulated cluster."""

import asyncio

from layerfold.protocol.messages import CheckIn
from tests.simulation.loop import PROCESS
from tests.simulation.world import PROFILE, counted, token


async def fill(world, phones=4, name="p", layers=(0, 1), **how):
    await world.terms()
    updates = [world.update(f"{name}{at}", layers, **how) for at in range(phones)]
    return [await counted(world.servers[at % len(world.servers)], one) for at, one in enumerate(updates)]


async def check_in(server, phone, maker="acme", masks=True):
    await server.process.start(server.core.tracker.fresh())
    asked = server.core.desk.answer(token(phone, maker), CheckIn(PROFILE, masks=masks, terms_format=2))
    return await server.process.start(asked)


def cut_off(world, server, *holders):
    send = world.send

    async def unless_cut(url, body):
        if PROCESS.get() is server.process and url.split("/")[2] in (holders or world.holders):
            await asyncio.sleep(30)
            raise TimeoutError
        return await send(url, body)

    world.send = unless_cut


def stop(world, *holders):
    for name in holders:
        world.holders[name].is_up = False


def fates(manifest, layer=0):
    outcome = manifest.round.layers[layer]
    return outcome.applied, outcome.opened, [(one.maker, one.why, one.phones) for one in outcome.dropped]
