"""Masked rounds of three makers, in which some phones of one turn their bucket's sum."""

from contextlib import nullcontext
from unittest import mock

import numpy as np

from layerfold.learning.policy import Policy
from layerfold.learning.state import decode_state
from layerfold.masks import arithmetic
from layerfold.protocol.learning_settings import LearningSettings
from tests.simulation.world import counted

DELTAS = {
    maker: np.float32([last, 1, 1, 1]) / 10**6 for maker, last in (("acme", 1), ("bolt", 1.1), ("core", 1.3))
}


async def played(world, own_phones, turns, rounds):
    """From round 3, acme's phones in `turns` multiply their codes. Yields its credit and the state."""
    phones, prepare = {"acme": own_phones, "bolt": 3, "core": 3}, arithmetic.Frame.prepare
    await world.start(
        servers=1,
        goal=own_phones + 6,
        makers=tuple(phones),
        max_maker_share=1,
        learning=LearningSettings(optimiser="momentum"),
    )
    world.check_version = lambda *_, **__: None
    for version in range(1, rounds + 1):
        await world.terms()
        for maker, count in phones.items():
            for at in range(count):
                times = turns.get(at) if maker == "acme" and version >= 3 else None
                turning = mock.patch.object(
                    arithmetic.Frame, "prepare", lambda *its, k=times: k * prepare(*its)
                )
                with turning if times else nullcontext():
                    update = world.update(f"{maker}{at}", deltas={0: DELTAS[maker]}, maker=maker)
                await counted(world.servers[0], update)
        manifest = await world.published(version)
        state = decode_state(world.storage.find(manifest.learning.name))
        yield Policy(state, world.layout, world.history.round.settings).credit("acme", 1), state
