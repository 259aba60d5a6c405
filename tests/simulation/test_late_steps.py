"""Muon's step changes at a layer's 51st step, which few other runs of the real close reach."""

import numpy as np

from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.weights import decode_layer
from layerfold.sim.chaos.checker.optimisers import Optimiser
from tests.simulation.world import counted, simulated


@simulated
async def test_momentum_goes_from_version_to_version_and_outlives_its_server(world):
    learning = LearningSettings(optimiser="muon", weights="examples", clip_factor=0, first_clip=100)
    [server] = await world.start(servers=1, layers=1, goal=1, quorum=1, learning=learning)
    [layer], rng = world.layout.layers, np.random.default_rng(0)
    checker, before = Optimiser({"optimiser": "muon"}, layer), world.history.manifests[0]
    for number in range(1, 56):
        if number == 53:
            server.crash()
            server = world.servers[0] = world.new_server(0)
        delta = rng.integers(-30, 30, 4).astype(np.float32)  # The sums hold these exactly.
        await counted(server, world.update("a", deltas={0: delta}))
        after = await world.published(number)
        old, new = (
            decode_layer(layer, world.storage.find(each.layers[0].float32.name)) for each in (before, after)
        )
        [outcome] = after.round.layers
        assert checker.explains(old, new, delta, outcome.rate, whitening=outcome.whitening), number
        before = after
