"""What an invited phone does: mostly the right thing, and often the most awkward one."""

import asyncio
import random
from collections.abc import Awaitable, Callable, Sequence
from typing import get_args

import numpy as np
import safetensors.numpy

from layerfold.protocol import update
from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.weights import Floats
from layerfold.sim.chaos.bare_http import Upload, Wire, is_settled, reason
from layerfold.sim.phones.population import skewed_layers

_TRIES = 200


def make_deltas(
    layout: Layout, profile: Profile, invitation: Invitation, rng: random.Random, values: np.random.Generator
) -> tuple[dict[int, Floats], list[float]]:
    """Skewed layers of very different sizes, with those. A few are all zero, or far past the clip."""
    layers = skewed_layers(profile, len(layout.layers), rng)
    layers = rng.sample(layers, rng.randint(1, min(len(layers), invitation.max_layers)))
    layers = list(invitation.private_layers) or layers
    scales = rng.choices((0.0, 1e-9, 0.01, 0.03, 1e4), (2, 2, 60, 30, 3), k=len(layers))
    deltas = {
        layer: values.standard_normal(layout.layers[layer].size, np.float32) * np.float32(scale)
        for layer, scale in zip(layers, scales, strict=True)
    }
    return deltas, scales


def make_body(layout: Layout, profile: Profile, invitation: Invitation, rng: random.Random) -> bytes:
    """A few hold a NaN."""
    values, wire = np.random.default_rng(rng.getrandbits(64)), rng.choice(get_args(update.Wire))
    deltas, scales = make_deltas(layout, profile, invitation, rng, values)
    examples, spoiled = rng.randint(1, 200), wire == "float32" and rng.random() < 0.03
    if wire in ("int4", "factored") and rng.random() < 0.5:
        return _packed_by_hand(layout, dict(zip(deltas, scales, strict=True)), examples, values)
    body = update.encode_update(layout, deltas, examples, wire)
    return body[:-4] + np.float32("nan").tobytes() if spoiled else body


def _packed_by_hand(
    layout: Layout, scales: dict[int, float], examples: int, rng: np.random.Generator
) -> bytes:
    """What our encoder never sends: packed vectors, every code, negative or NaN scales, and stray padding."""
    tensors = {}
    for layer, scale in scales.items():
        for spec in layout.layers[layer].tensors:
            groups = rng.integers(0, 256, ((spec.size + 31) // 32, 18), np.uint8)
            of_groups = rng.normal(0, scale / 4, (len(groups), 1)) * (np.nan if rng.random() < 0.01 else 1)
            groups[:, :2] = of_groups.astype("<f4").view(np.uint8)[:, 2:]
            factors = rng.normal(0, 1, (*spec.shape[-1:], 1)).astype("<f4").view(np.uint8)[..., 2:]
            tensors[spec.name] = np.append(groups, factors) if rng.random() < 0.5 else groups
    return safetensors.numpy.save(tensors, {"examples": str(examples)})


class Visit:
    """One phone with one ticket."""

    def __init__(self, wire: Wire, train: Callable[[], Upload], rng: random.Random) -> None:
        self._wire, self._train, self._rng = wire, train, rng

    async def run(self) -> None:
        habits: dict[Callable[[Upload], Awaitable[object]], int] = {
            self._deliver: 38,
            self._vanish: 8,
            self._vanish_unanswered: 5,
            self._miss_the_reply: 9,
            self._send_to_several: 12,
            self._send_again_later: 5,
            self._send_two_updates: 8,
            self._come_late: 8,
            self._get_cut_off: 7,
            self._leave_early: 8,
        }
        await asyncio.sleep(self._rng.expovariate(1 / 0.15))
        await self._rng.choices(list(habits), list(habits.values()))[0](self._train())

    async def _deliver(self, upload: Upload, server: str | None = None, ask: bool = False) -> None:
        """Follow the protocol's retry rules, with less patience than they ask for."""
        began_s = self._wire.recorder.now_s()
        for attempt in range(_TRIES):
            server, answer = server or self._wire.server(), None
            if ask:
                answer = await self._wire.lookup(server, upload)
            if answer is None or reason(answer) == "not_received":
                answer = await self._wire.send(server, upload, offset=answer.held_bytes if answer else 0)
            self._wire.longest_wait_s = max(self._wire.longest_wait_s, answer.ended_s - began_s)
            if is_settled(answer):
                return
            server, ask = None, self._rng.random() < 0.6
            await asyncio.sleep(self._rng.uniform(0, min(1.0, 0.1 * (attempt + 1))))

    async def _vanish(self, _: Upload) -> None:
        pass

    async def _vanish_unanswered(self, upload: Upload) -> None:
        await self._wire.send(self._wire.server(), upload, wait_s=self._rng.uniform(0.001, 0.05))

    async def _miss_the_reply(self, upload: Upload) -> None:
        await self._vanish_unanswered(upload)
        await self._deliver(upload, ask=self._rng.random() < 0.5)

    async def _race(self, uploads: Sequence[Upload]) -> None:
        async def after(delay_s: float, upload: Upload) -> None:
            await asyncio.sleep(delay_s)
            await self._deliver(upload)

        await asyncio.gather(*(after(self._rng.choice((0, 0, 0.003, 0.1)), upload) for upload in uploads))

    async def _send_to_several(self, upload: Upload) -> None:
        await self._race([upload] * self._rng.randint(2, 3))

    async def _send_two_updates(self, upload: Upload) -> None:
        await self._race([upload, self._train()])

    async def _send_again_later(self, upload: Upload) -> None:
        await self._deliver(upload)
        await self._come_late(upload)

    async def _come_late(self, upload: Upload) -> None:
        await asyncio.sleep(self._rng.uniform(0.2, 2.5))
        await self._deliver(upload, ask=self._rng.random() < 0.3)

    async def _leave_early(self, upload: Upload) -> None:
        """Before the body or after it. The second attempt goes to another server, without a look-up."""
        left = self._wire.server()
        others = [url for url in self._wire.urls if url != left]
        await self._wire.send(
            left, upload, cut=self._rng.choice((0, None)), wait_s=self._rng.uniform(0.005, 0.03)
        )
        await self._deliver(upload, self._rng.choice(others or [left]))

    async def _get_cut_off(self, upload: Upload) -> None:
        server = self._wire.server()
        await self._wire.send(server, upload, cut=self._rng.randrange(1, len(upload.body)), wait_s=0.05)
        await asyncio.sleep(self._rng.choice((0, 0.02, 0.05)))
        await self._deliver(upload, server, ask=True)
