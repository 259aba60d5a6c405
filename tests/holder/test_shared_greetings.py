"""One aggregator's models share their greetings of the holders."""

import asyncio
from collections import Counter

from layerfold.aggregator.masking import drawing
from layerfold.holder.client import Acquaintance, Holders
from layerfold.support.clock import now_s
from tests.kit.masked_scenes import stop
from tests.kit.masked_world import simulated


@simulated
async def test_a_recent_greeting_serves_other_models_and_hides_no_silence(world):
    [server] = await world.start(servers=1)
    cluster, calls, send = drawing.cluster_of(server.core.tracker.state.view), Counter(), world.send
    server.pause()
    world.send = lambda url, body: calls.update([url]) or send(url, body)
    known = Acquaintance()
    models = [Holders(None, known) for _ in range(8)]
    for holders in models:
        holders.seat(world.config.holders)

    async def greeted(since_s):
        found = await asyncio.gather(*(holders.greetings(cluster, since_s=since_s) for holders in models))
        return {frozenset(one) for one in found}

    await asyncio.sleep(1)
    calls.clear()
    assert await greeted(now_s()) == {frozenset(world.holders)} and set(calls.values()) == {1}
    stop(world, "h0")
    await asyncio.sleep(1)
    assert await greeted(now_s()) == {frozenset(world.holders.keys() - {"h0"})}
    assert all(holders.troubles.keys() == {"h0"} for holders in models)
    await asyncio.gather(*(holders.close() for holders in models))
    server.resume()
