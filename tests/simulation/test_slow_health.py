"""Storage that is slow, and takes every write, may delay a close but not stop it."""

import asyncio

from tests.simulation.world import counted, simulate


def test_a_close_ends_while_every_check_of_health_is_late_and_every_write_lands():
    def slow(put):
        async def slowly(*arguments):
            await asyncio.sleep(12)
            await put(*arguments)

        return slowly

    async def main(world):
        servers = await world.start(goal=99)
        for number, server in enumerate(servers):
            await counted(server, world.update(f"p{number}", (0, 1, 2)))
            server.link.refuses, server.link.put = lambda label: label == "health", slow(server.link.put)
        world.configure(ended_round=1)
        await world.published(1, within_s=300)

    simulate(main)
