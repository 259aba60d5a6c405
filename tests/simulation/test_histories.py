"""Random settings, makers, deltas and restarts. Nothing raises, and all that is stored is finite.

The world fails at any error that a server logs, and its history checks each version.
"""

import asyncio
import dataclasses
import json
import math
import os
import random

import msgspec
import numpy as np
import pytest

from benchmarks.admission_model import Cluster, WalkIns, play
from layerfold.protocol.learning_settings import MAX_CLIP, MAX_WEIGHT, MIN_CLIP, LearningSettings
from layerfold.protocol.messages import Profile
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.weights import decode_state
from layerfold.sim.phones.population import MAKERS
from tests.simulation.world import simulate

SEEDS = range(int(os.environ.get("LAYERFOLD_HISTORIES", 12)))
LAYERS, ROUNDS, MONTH_S = 4, 56, 30 * 86_400
SIZES = [0.0, 1e-44, 2.4e-23, 1e-18, 1e-3, 1e-3, 1.0, 1e18, 5e37]
LEARNING = {
    "optimiser": ["mean", "momentum", "adam", "muon"],
    "rate": [5e-324, 1e-300, 1e-9, 1000.0],
    "reach_power": [0.0, 16.0],
    "weights": ["examples", "maker"],
    "max_examples": [1, MAX_WEIGHT],
    "first_clip": [MIN_CLIP, MAX_CLIP],
    "clip_factor": [0.0, 5e-324, 1e6],
    "steering_gain": [0.0, 2.0],
    "coverage_slope": [0.0, 10.0],
}
SCHEDULE = {
    "goal": [1, 3, 50, 10**7],
    "quorum_wait_s": [0.0, MONTH_S],
    "deadline_s": [0.0, 5e-324, 30.0, MONTH_S],
    "invite_s": [0.0, 5e-324, 20.0, MONTH_S],
    "phone_s": [0.0, 5e-324, 10.0, MONTH_S],
    "return_rate": [5e-324, 1e-308, 0.01, 1.0],
    "max_maker_share": [5e-324, 1.0],
}


def some(rng, bounds, chance):
    return {name: rng.choice(values) for name, values in bounds.items() if rng.random() < chance}


def assert_finite(world, manifest):
    def check(value):
        for each in value.values() if isinstance(value, dict) else value if isinstance(value, list) else ():
            check(each)
        assert not isinstance(value, float) or math.isfinite(value)

    stored = world.storage.find(manifest.learning.name)
    check(json.loads(stored))
    assert b"null" not in stored, "which is how NaN is written"
    for files, outcome in zip(manifest.layers, manifest.round.layers, strict=True):
        assert not outcome.applied or 0 < outcome.rate < math.inf
        for values in decode_state(world.storage.find(files.state.name)).values() if files.state else ():
            assert np.isfinite(values.astype(np.float32)).all()


@pytest.mark.parametrize("seed", SEEDS)
def test_no_history_stops_the_rounds(seed):
    async def send(world, number, phone, maker, size):
        rng, [server] = world.rng, world.servers
        reach = rng.choice(reaches[maker])
        layers = rng.sample(range(reach, LAYERS), rng.randint(1, LAYERS - reach))
        deltas = {layer: np.float32([size * rng.uniform(-1, 2) for _ in range(4)]) for layer in layers}
        update, profile = (
            world.update(phone, number=number, maker=maker, deltas=deltas),
            Profile(LAYERS, reach),
        )
        await server.check_in(phone, maker, profile)
        await server.upload(
            dataclasses.replace(update, ticket=msgspec.structs.replace(update.ticket, profile=profile))
        )

    async def main(world):
        rng, learning = world.rng, some(world.rng, LEARNING, 0.4)
        await world.start(1, layers=LAYERS, makers=makers, goal=99, learning=LearningSettings(**learning))
        sizes = dict.fromkeys(makers, 1e-3)
        for number in range(1, ROUNDS + 1):
            sizes |= some(rng, dict.fromkeys(makers, SIZES), 0.1)
            if rng.random() < 0.05:
                learning |= some(rng, LEARNING, 0.3)
            changes = some(rng, SCHEDULE, 0.3) | {"quorum": rng.choice([1, 1, 2])}
            world.configure(settings=RoundSettings(**changes, learning=LearningSettings(**learning)))
            senders = [maker for maker in makers * 2 if rng.random() < 0.8]
            await asyncio.gather(
                *(send(world, number, f"p{i}", maker, sizes[maker]) for i, maker in enumerate(senders))
            )
            if rng.random() < 0.1:
                world.servers.pop().stop()
                world.servers.append(world.new_server(0))
            world.configure(ended_round=number)
            assert_finite(world, await world.published(number))

    chance = random.Random(seed)
    makers = [f"maker-{index}" for index in range(1 + seed % 9)]
    reaches = {maker: chance.choices(range(LAYERS), k=chance.randint(1, 2)) for maker in makers}
    simulate(main, seed)


@pytest.mark.parametrize("seed", SEEDS)
def test_no_schedule_stops_admission(seed):
    """The model's `Admission` has no supervisor, so its errors pass through."""
    rng, makers = random.Random(seed), MAKERS[: 1 + seed % 9]
    cluster = Cluster(RoundSettings(goal=20, quorum=1, deadline_s=30), rng.randint(1, 3), seed, makers)
    cluster.slowness, cluster.capacity_per_s = rng.choice([0.01, 0.1, 1]), some(rng, {"cdn": [0.1, 1e3]}, 0.5)
    for _ in range(12):
        cluster.settings = RoundSettings(quorum=1, **some(rng, SCHEDULE, 0.7))
        play(cluster, [WalkIns(cluster, 4, makers)], seconds=rng.choice([2, 20, 100]))
        if rng.random() < 0.5:
            cluster.start_server()
            cluster.lose_server(with_its_phones=False)
            play(cluster, [WalkIns(cluster, 4, makers)], seconds=10)
        cluster._open(cluster.book.number + 1, len(makers))
