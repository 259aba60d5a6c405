"""Simulated phones that really train the stand-in. Each worker process holds one model for all its phones."""

import asyncio
import tempfile
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor

from layerfold.client import Client
from layerfold.client.training import Deltas, Trainer
from layerfold.client.training_scores import score
from layerfold.errors import LayerfoldError
from layerfold.models import tensor_files
from layerfold.protocol.messages import Invitation, Precision, VersionRef
from layerfold.protocol.scores import BASE, Score
from layerfold.protocol.update import UpdateFormat, Wire, encode_update
from layerfold.sim.phones.population import Phone, Population, battery_costs
from layerfold.sim.standin import model as standin
from layerfold.sim.standin.text import World
from layerfold.sim.totals import sent_values
from layerfold.sim.workers import Workers, started

_Files = dict[int, Path]
"""The weights that a phone scores, as its report numbers them. `BASE` is last, and stays loaded."""


@dataclass(frozen=True, kw_only=True)
class Habits:
    """What every phone does, where the invitation's recipe does not say."""

    sequences: int = 4
    """In each step's batch."""
    wire: Wire | None = None
    """Overrides the recipe's."""
    world_seed: int = 0

    def train(
        self, trainer: Trainer[Tensor], batches: list[Tensor], phone: Phone, invitation: Invitation
    ) -> Deltas:
        """A phone adds its own battery costs to the prices, which is where the skew comes from."""
        costs = [*battery_costs(len(trainer.layout.layers) - 1), 0.0]
        prices = [price + cost for price, cost in zip(invitation.prices, costs, strict=True)]
        rng = np.random.default_rng([phone.seed, invitation.round])
        return trainer.follow(replace(invitation, prices=prices), phone.profile, batches, rng)


class _Worker:
    """The state of one worker process."""

    current: "_Worker | None" = None

    def __init__(self, habits: Habits, shape: standin.Shape) -> None:
        self.habits, self.shape, self.world = habits, shape, World(habits.world_seed, shape.words)
        model = standin.StandIn(shape).to(standin.fastest_dtype())
        self.trainer = Trainer(model, standin.layout(shape), model.loss)
        self.weights: Path | None = None

    def _score(self, weights: Path, text: Tensor) -> Score:
        if weights != self.weights:
            self.trainer.load(tensor_files.open_file(weights).tensors)
            self.weights = weights
        return score(self.trainer.module, [text])

    def update(self, weights: _Files, phone: Phone, invitation: Invitation) -> bytes:
        habits, recipe = self.habits, invitation.recipe
        length = min(self.shape.context, recipe.window - 1)
        held_out = torch.from_numpy(self.world.phone_held_out(phone, habits.sequences, length))
        report = {version: self._score(path, held_out) for version, path in weights.items()}
        examples = min(phone.examples, recipe.steps * habits.sequences)
        text = self.world.phone_text(phone, examples, length)
        # A phone with little text goes through it more than once.
        batches = list(torch.from_numpy(np.resize(text, (recipe.steps, habits.sequences, text.shape[1]))))
        deltas = habits.train(self.trainer, batches, phone, invitation)
        wire = "float32" if invitation.terms else habits.wire or recipe.known_wire
        return encode_update(self.trainer.layout, deltas, examples, wire, report)


def _work(
    habits: Habits, shape: standin.Shape, weights: _Files, phone: Phone, invitation: Invitation
) -> Path:
    """The body goes back as a file, which costs the busy parent far less than a pipe does."""
    _Worker.current = _Worker.current or _Worker(habits, shape)
    with tempfile.NamedTemporaryFile(dir=weights[BASE].parent, delete=False) as file:
        file.write(_Worker.current.update(weights, phone, invitation))
    return Path(file.name)


class TrainingSource:
    """Downloads each version once for all phones, and hands phones to the workers."""

    def __init__(self, population: Population, habits: Habits, pool: Workers, folder: Path) -> None:
        self._population, self._habits, self._pool, self._folder = population, habits, pool, folder
        self._downloading = asyncio.Lock()
        self._weights: dict[int, dict[str, Path]] = {}
        """Base version -> the files that its round's phones have needed."""
        self._busy: Counter[int] = Counter()

    async def update(self, phone: Phone, invitation: Invitation, client: Client) -> bytes:
        version = invitation.base.version
        self._busy[version] += 1
        try:
            files: _Files = {}
            async with self._downloading:
                if asked := invitation.compare:
                    for ref in asked.versions:
                        files[ref.version] = await self._file(client, version, ref, asked.known_precision)
                files[BASE] = await self._file(client, version, invitation, invitation.recipe.known_precision)
            job = (self._habits, self._shape, files, phone, invitation)
            body = await self._pool.run(_work, *job)
        finally:
            self._busy -= Counter([version])
        try:
            data = await asyncio.to_thread(body.read_bytes)
        finally:
            body.unlink()
        if not invitation.terms:
            return data
        layout = standin.layout(self._shape)
        examples, layers, report = UpdateFormat(layout, invitation.max_layers).parse(data)
        deltas = {layer: sent_values(layout, data, layer) for layer in layers}
        return await client.encode(invitation, deltas, examples, report)

    async def _file(
        self, client: Client, base: int, source: Invitation | VersionRef, precision: Precision
    ) -> Path:
        name = f"{base}-{source.version if isinstance(source, VersionRef) else base}-{precision}.safetensors"
        if name in (known := self._weights.setdefault(base, {})):
            return known[name]
        model = await client.download(source, precision)
        self._shape = standin.shape_of(model.assets)
        if self._shape.blocks != self._population.layers:
            raise LayerfoldError(
                f"the model has {self._shape.blocks} blocks, and the phones expect {self._population.layers}"
            )
        await asyncio.to_thread(tensor_files.save, self._folder / name, model.tensors, {})
        for version in self._weights.keys() - self._busy.keys():
            for path in self._weights.pop(version).values():
                path.unlink()
        return known.setdefault(name, self._folder / name)


@asynccontextmanager
async def open_source(
    population: Population, workers: int, habits: Habits | None = None
) -> AsyncIterator[TrainingSource]:
    with tempfile.TemporaryDirectory(prefix="layerfold-phones-") as folder:
        async with started(workers) as pool:
            yield TrainingSource(population, habits or Habits(), pool, Path(folder))
