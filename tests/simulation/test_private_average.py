"""A private version ships an average of its weights, until the period's last."""

import numpy as np
from msgspec.structs import replace

from layerfold.protocol.weights import decode_layer
from tests.kit.scenes import BUDGET
from tests.simulation.world import counted, simulated


@simulated
async def test_a_private_version_ships_an_average_and_the_last_ships_its_weights(world):
    [server] = await world.start(servers=1, privacy=replace(BUDGET, rounds=6))
    made = []
    for number in range(1, 7):
        for index in range(3):
            await counted(server, world.update(f"p{number}-{index}"))
        made.append(await world.published(number))
    assert [each.layers[0].known_age for each in made] == [52, 54, 56, 58, 54, 50]
    assert not made[-1].layers[0].average

    fetch, layer = server.core.tracker.blobs.get, made[0].layout.layers[0]
    files = made[2].layers[0].average, made[3].layers[0].float32, made[3].layers[0].average
    before, weights, after = [decode_layer(layer, await fetch(file.name)) for file in files]
    assert (np.abs(after - (before + weights) / 2) <= np.spacing(np.abs(after))).all()
    assert (after != weights).any()
