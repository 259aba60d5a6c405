"""`status` and readiness, as each aggregator gives them through faults."""

import asyncio

from msgspec.structs import replace

from layerfold.aggregator.http.status import Reporter
from layerfold.operator import survey
from tests.simulation.world import simulated


async def status_of(server):
    return await Reporter(server.core).status(await server.core.tracker.fresh(), 20)


def hide_nodes(server, *hidden):
    """They answer this server's ledger calls through the others, and nothing else."""
    health = server.link.health

    async def seen():
        nodes = [replace(node, name=name) for name, node in zip("abc", await health(), strict=True)]
        return [replace(node, ready=False, fault="down") if node.name in hidden else node for node in nodes]

    server.link.health = seen


@simulated
async def test_one_aggregator_that_is_cut_off_does_not_say_that_rounds_have_stopped(world):
    first, second = await world.start()
    hide_nodes(first, "b", "c")
    hide_nodes(second)
    own, other = await status_of(first), await status_of(second)
    assert not own.stalled and own.waiting_for.startswith("Waiting for phones")
    assert "Aggregator aggregator-0 cannot reach b, c" in (warning := own.warnings[0])
    assert not any("node b" in each for each in own.warnings)
    merged = survey.merged([own, other])
    assert merged.storage == other.storage and warning in merged.warnings

    second.crash()
    await asyncio.sleep(40)
    alone = await status_of(first)
    assert alone.stalled and "Mend the network to b, c" in alone.waiting_for
