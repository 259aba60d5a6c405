"""Rounds in one of a cluster's models, by real clients."""

import asyncio
import uuid

import numpy as np
from msgspec.structs import replace

from layerfold.client import Client
from layerfold.client.comparing import compare
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.scores import Score


def private(settings, epsilon=8):
    return replace(settings, privacy=BudgetSettings(epsilon=epsilon, rounds=10, turns=10, layers=2))


def phone(cluster, allowed=(), key=None, **options):
    key = key or cluster.maker_keys["maker-0"]
    return Client(
        cluster.urls,
        tokens.sign(key, "phone", maker="maker-0", subject=uuid.uuid4().hex, models=allowed),
        **options,
    )


async def play(cluster, model, **options):
    """Four phones add 0.01 to a layer, and find that the higher layer 0 is the better. Gives the receipts."""

    def score(found):
        return Score(5 - float(found.tensors["blocks.0.weight"].mean()), 0.1, 0.2)

    async def take_part():
        async with phone(cluster, **options) as client:
            while not isinstance(invitation := await client.check_in(Profile(2), [model]), Invitation):
                await asyncio.sleep(0.05)
            scores = await compare(client, invitation, score)
            deltas = {layer: np.full(72, 0.01, np.float32) for layer in invitation.private_layers or [0]}
            return await client.submit(invitation, deltas, 1, scores=scores)

    async with asyncio.timeout(120):
        receipts = await asyncio.gather(*(take_part() for _ in range(4)))
        while (await cluster.operator_of(model).version()).version < receipts[0].round:
            await asyncio.sleep(0.05)
    return receipts


def contents(manifest):
    return [[file.name.rpartition(".")[2] for file in layer.weights()] for layer in manifest.layers]


async def overview(cli):
    """With its figures of privacy, which a server leaves out while storage is slow."""
    async with asyncio.timeout(120):
        while not (found := await cli.json("models"))["privacy"]:
            pass
    return found


async def metrics_have(cluster, *lines):
    async with asyncio.timeout(120):
        while not all(map((await cluster.operator._call("GET", "/metrics")).decode().__contains__, lines)):
            await asyncio.sleep(0.2)
