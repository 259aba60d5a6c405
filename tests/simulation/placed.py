"""A world whose model is not the first, so that it can live on only some of the servers."""

from layerfold.protocol import records
from tests.simulation.world import World


async def beside_a_first_model(world, **options):
    """The servers that `world` makes from now on are of such a model. Gives the first model's world."""
    first, make = World(world.rng), world.new_server
    [server] = await first.start(servers=1, goal=1000, **options)
    world.new_server = lambda index: make(index, beside=server.core)
    return first


async def on_one_home(world, servers=3, **changes):
    """Gives the home, the standby and the other visitors."""
    await beside_a_first_model(world)
    home, standby, *rest = started = await world.start(servers=servers, **changes)
    for server in started:
        server.core.residence.follow(records.Place((home.core.settings.name,), standby.core.settings.name))
    await world.until(lambda: all(one.core.tracker.is_visiting for one in (standby, *rest)))
    return started
