"""Masked rounds of three makers, in which some phones of one turn their bucket's sum."""

from contextlib import nullcontext
from typing import NamedTuple
from unittest import mock

import numpy as np

from layerfold.learning.policy import Policy
from layerfold.learning.state import decode_state
from layerfold.masks import arithmetic
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.messages import LayerOutcome
from tests.simulation.world import counted

FIRST_TURNED = 3
DELTAS = {
    maker: np.float32([own, 1, 1, 1]) / 10**6 for maker, own in (("acme", 1), ("bolt", 1.1), ("core", 1.3))
}
"""Makers that are exactly alike would not show how far honest ones scatter."""


class Played(NamedTuple):
    outcome: LayerOutcome
    first_cell: int
    """That of acme's first phone."""
    credit: float
    """Acme's, in the next round."""
    suspects: set[str]
    named: set[str]


async def played(world, own_phones, turns, rounds, last_turned=99):
    """From round 3, acme's phones in `turns` multiply their codes by those numbers."""
    phones, prepare, found = {"acme": own_phones, "bolt": 3, "core": 3}, arithmetic.Frame.prepare, []
    learning = LearningSettings(optimiser="momentum")
    await world.start(
        servers=1, goal=own_phones + 6, makers=tuple(phones), max_maker_share=1, learning=learning
    )
    world.check_version = lambda *_, **__: None
    for version in range(1, rounds + 1):
        await world.terms()
        receipts = []
        for maker, count in phones.items():
            for at in range(count):
                times = turns.get(at) if maker == "acme" and FIRST_TURNED <= version <= last_turned else None
                turning = mock.patch.object(
                    arithmetic.Frame, "prepare", lambda *its, k=times: k * prepare(*its)
                )
                with turning if times else nullcontext():
                    update = world.update(f"{maker}{at}", deltas={0: DELTAS[maker]}, maker=maker)
                receipts.append(await counted(world.servers[0], update))
        manifest = await world.published(version)
        state = decode_state(world.storage.find(manifest.learning.name))
        policy = Policy(state, world.layout, world.history.round.settings)
        named = {one.maker for one in policy.concerns() if one.kind == "steering"}
        cell = receipts[0].layers[0].cell
        found.append(Played(manifest.round.layers[0], cell, policy.credit("acme", 1), policy.suspects, named))
    return found
