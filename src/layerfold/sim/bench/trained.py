"""A generated model that begins as if it had long been trained, with its optimiser's state and averages.

A cluster's first rounds neither whiten nor average, so their versions are half the size of a service's.
The servers are told nothing: they find this state in version 0, and go on from it by their own rules.
"""

import asyncio
import os
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from layerfold.learning import grid, optimiser, rates, weighting, whitening
from layerfold.learning.cohort import DEVICE_CLASSES
from layerfold.learning.state import LearningState
from layerfold.local import LocalCluster
from layerfold.local.node import START_S
from layerfold.operator.copies import Source
from layerfold.operator.first_round import FirstRound
from layerfold.operator.initialise import first_config
from layerfold.operator.new_model import add_model
from layerfold.privacy.blinding import new_salt
from layerfold.protocol import names, records, weights
from layerfold.protocol.layout import Layer, Layout
from layerfold.protocol.messages import LayerFiles, Manifest, VersionRef
from layerfold.protocol.pace import Pace
from layerfold.protocol.settings import RoundSettings
from layerfold.sim import shapes
from layerfold.sim.phones.payloads import DELTA_SCALE
from layerfold.sim.phones.population import MAKER_SHARES, MAKERS, MEDIAN_EXAMPLES
from layerfold.storage import connect
from layerfold.storage.interfaces import Blobs
from layerfold.support.tasks import each

STEPS = 1000
"""A week of rounds."""
_LAYERS_A_PHONE = 4
"""The mean of the simulated phones' budgets."""
_LAYERS_AT_ONCE = 4


class _Trained(NamedTuple):
    files: LayerFiles
    data: dict[str, memoryview]
    pace: Pace
    norm: float
    evenness: float


class Version(Source):
    """Version 0, with the bytes of its files."""

    data: dict[str, names.Bytes]

    async def as_version_0(self, whole: Blobs, blobs: Blobs, storage: records.StorageMap) -> Manifest:
        await blobs.put(self.data, storage)
        return self.manifest


def can_begin_so(settings: RoundSettings) -> bool:
    """Rounds with a budget or another optimiser keep other state, and masks size their sums by it."""
    return settings.learning.optimiser == "muon" and not (settings.budget or settings.masking)


def _layer(layer: Layer, settings: RoundSettings, trainers: float, seed: list[int]) -> _Trained:
    rng = np.random.default_rng(seed)
    flat, delta = (shapes.generate(layer, scale, rng) for scale in (0.02, DELTA_SCALE))
    norm, rate = float(np.linalg.norm(delta)), rates.range_of("muon", layer).first
    share = whitening.most_share(layer, trainers * min(MEDIAN_EXAMPLES, settings.recipe.steps))
    pace = Pace(rate, steps=STEPS - 1, anchor=rate, phones=settings.goal, whitening=share)
    state = {"covariances": np.zeros(whitening.stored_values(layer), np.float32)} if share else {}
    rule = rates.Rule(1.0, pace, unit=norm, whitening=share)
    step = optimiser.step(settings.learning, layer, flat, delta, state, STEPS - 1, rule)
    assert step.pace
    files, data = weights.encode_layer(0, layer, step.weights, step.state["momentum"], flat)
    stored = weights.encode_file(optimiser.stored(step.state))
    files = replace(files, state=(file := names.version_file(0, "state", stored)), steps=STEPS)
    return _Trained(files, data | {file.name: stored}, step.pace, norm, grid.evenness(layer, delta))


def _coverage(goal: int, layers: int) -> dict[str, weighting.Coverage]:
    """Even, as prices make it."""
    found = {}
    for maker, share in zip(MAKERS, MAKER_SHARES, strict=True):
        phones = goal * share / DEVICE_CLASSES / (1 - weighting.MEMORY)
        trainers = [phones * min(1, _LAYERS_A_PHONE / layers)] * layers
        found[maker] = weighting.Coverage([phones] * DEVICE_CLASSES, [trainers] * DEVICE_CLASSES)
    return found


async def version(layout: Layout, settings: RoundSettings, seed: int) -> Version:
    count = len(layout.layers)
    trainers = settings.goal * min(1, _LAYERS_A_PHONE / count)

    async def train(at: int) -> _Trained:
        return await asyncio.to_thread(_layer, layout.layers[at], settings, trainers, [seed, at, STEPS])

    layers = await each(range(count), train, _LAYERS_AT_ONCE)
    state = LearningState(
        rounds=STEPS,
        median_norms=[one.norm for one in layers],
        phone_rate=settings.recipe.rate,
        last_phone_rate=settings.recipe.rate,
        median_examples=MEDIAN_EXAMPLES,
        coverage=_coverage(settings.goal, count),
        optimiser="muon",
        paces={at: one.pace for at, one in enumerate(layers)},
        evenness={at: one.evenness for at, one in enumerate(layers)},
    )
    learning = names.version_file(0, "learning", encoded := msgspec.json.encode(state))
    files = tuple(one.files for one in layers)
    manifest = Manifest(
        version=0, previous=None, layout=layout, layers=files, frozen=None, learning=learning, round=None
    )
    made = Version(manifest, records.Config(settings=settings))
    made.data = {learning.name: encoded} | {name: data for one in layers for name, data in one.data.items()}
    return made


async def init(cluster: LocalCluster, first: Version) -> None:
    config = first_config(first.config.settings, cluster.operator_key, cluster.maker_keys)
    secrets = records.Secrets(os.urandom(32), os.urandom(32), salt=new_salt())
    ref, signed = weights.sign_manifest(replace(first.manifest, salt=secrets.salt), secrets)
    async with connect(cluster.storage_urls, cluster.identity) as storage:

        async def write_files(nodes: records.StorageMap) -> VersionRef:
            await storage.blobs.put(first.data | {ref.manifest: signed}, nodes)
            return ref

        await FirstRound(config, secrets, write_files).open(storage.ledger, storage.blobs, START_S)
    await cluster.ready()


async def add(cluster: LocalCluster, name: str, first: Version) -> None:
    async with connect(cluster.storage_urls, cluster.identity) as storage:
        await add_model(storage.ledger, storage.blobs, name, first, first.config, patience_s=START_S)
