import asyncio

import ml_dtypes
import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.client import Body, Client
from layerfold.client.body import Piece
from layerfold.errors import LayerfoldError
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.recipe import Recipe, RecipeSettings
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.update import encode_update
from layerfold.support import config


async def test_the_client_follows_the_recipe_in_its_invitation(start_cluster, tiny_settings, tiny_checkpoint):
    recipe = RecipeSettings(rate=0.02, steps=7, window=64, wire="bfloat16", precision="bfloat16")
    cluster = await start_cluster(replace(tiny_settings, recipe=recipe))
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="p")
    deltas = {1: np.linspace(-1, 1, 72, dtype=np.float32)}
    async with Client(cluster.urls, token) as client:
        while not isinstance(invitation := await client.check_in(Profile(2)), Invitation):
            await asyncio.sleep(0.05)
        trained_from, real = await client.download(invitation), await client.download(invitation.base)
        receipt = await client.submit(invitation, deltas, 3)
        assert await client.submit(invitation, deltas, 3) == receipt
    assert msgspec.to_builtins(invitation.recipe) == msgspec.to_builtins(recipe)
    weight = tiny_checkpoint.tensors["blocks.0.weight"]
    np.testing.assert_equal(real.tensors["blocks.0.weight"], weight)
    np.testing.assert_equal(trained_from.tensors["blocks.0.weight"], weight.astype(ml_dtypes.bfloat16))
    body = encode_update(tiny_checkpoint.layout, deltas, 3, "bfloat16")
    assert receipt.digest == Body([Piece(memoryview(body))]).digest


def test_a_phone_passes_over_what_it_does_not_know_and_an_operator_is_told():
    later = {"wire": "int2", "precision": "int3", "momentum": 0.9}
    recipe = msgspec.convert(later, Recipe)
    assert (recipe.known_wire, recipe.known_precision) == ("float32", "float32")
    assert (Recipe(wire="int4").known_wire, RecipeSettings().known_wire) == ("int4", "factored")
    for name, value in later.items():
        with pytest.raises(LayerfoldError, match=name):
            config.convert({"recipe": {name: value}}, RoundSettings, "settings")


def test_a_stored_recipe_no_longer_asks_for_int8():
    stored = msgspec.convert({"wire": "int8", "importance": False}, RecipeSettings)
    assert (stored.wire, stored.importance) == ("int4", False)


async def test_an_invitation_gives_the_makers_usual_norms(start_cluster, tiny_settings, tiny_checkpoint):
    cluster = await start_cluster(replace(tiny_settings, goal=5, quorum=5, max_maker_share=1))
    for phone, (number, usual) in enumerate([(1, ())] * 5 + [(2, (0, 1))]):
        token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject=f"p{phone}")
        async with Client(cluster.urls, token) as client, asyncio.timeout(60):
            while getattr(invitation := await client.check_in(Profile(9)), "round", 0) < number:
                await asyncio.sleep(0.05)
            assert invitation.usual_norms[:2] == usual and invitation.recipe.importance
            layers = enumerate(tiny_checkpoint.layout.layers)
            deltas = {index: index * np.eye(1, each.size, dtype=np.float32)[0] for index, each in layers}
            await client.submit(invitation, deltas, 1)
