"""`simulate` in a round that other phones have joined, as those of an interrupted run have."""

import importlib.util

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.privacy import BudgetSettings
from layerfold.sim.phones import strangers
from layerfold.sim.phones.outcomes import check_round, receipts_of
from layerfold.sim.phones.population import Population
from tests.client.test_secret_text import phone
from tests.sim.test_fleet import layerfold
from tests.sim.test_payloads import counted, published

KINDS = {
    "plain": {},
    "masked": {"masks": MaskSettings()},
    "private": {"privacy": BudgetSettings(epsilon=8, rounds=12, layers=2)},
}


@pytest.mark.parametrize("kind", KINDS)
async def test_a_round_that_had_begun_is_verified_and_the_others_are_noted(
    start_cluster, maskable_settings, kind
):
    settings = replace(maskable_settings, goal=40, **KINDS[kind])
    cluster = await start_cluster(settings, holders=int(kind == "masked"))
    async with phone(cluster, "earlier") as client:
        invitation = await client.invitation(Population(layers=4).phone(0).profile)
        layer = (invitation.private_layers or [3])[0]
        size = (await client.manifest(invitation)).layout.layers[layer].size
        receipt = await client.submit(invitation, {layer: np.full(size, 0.01, np.float32)}, 1)
    command = "simulate", "-c", cluster.config_path, "--rounds", 2, "--vanish", 0, "--json"
    status, lines, errors = await layerfold(*command)
    assert (status, [line["problems"] for line in lines]) == (0, [[], []]), errors
    assert [(line["from_other_clients"], line["layers_not_recomputed"]) for line in lines] == [
        (1, [one.layer for one in receipt.layers]),
        (0, []),
    ]


@pytest.mark.skipif(not importlib.util.find_spec("torch"), reason="needs PyTorch")
async def test_training_another_model_than_the_standin_is_refused_before_any_check_in(start_cluster):
    cluster = await start_cluster(aggregators=1)
    status, _, errors = await layerfold("simulate", "-c", cluster.config_path, "--train", "--workers", 1)
    assert status == 1 and "not the stand-in" in errors
    assert (await cluster.status()).round.invited == 0


def problems(own, listed, manifest=None, invited_before=(), had_begun=False):
    others = strangers.among(receipts_of(map(counted, listed)), own, invited_before, had_begun)
    unknown_layers = {layer for one in others for layer in one.layers}
    return " ".join(check_round(manifest or published(), strangers.joined(own, others), {}, unknown_layers))


def test_only_a_phone_that_cannot_be_the_fleets_own_explains_a_count():
    mine, refused = counted("a"), counted("b", receipt=None, result="conflict")
    assert problems([mine], "ab") == ""
    assert problems([mine, refused], "ab", had_begun=True) == ""
    assert "counts 2 phones" in problems([mine], "a", had_begun=True)
    assert "counts 2 phones" in problems([mine], "aa", had_begun=True)
    assert "counts 2 phones" in problems([mine, replace(refused, result="stale")], "ab")
    assert "counts 2 phones" in problems([mine], "ab", invited_before=[("acme", "b")])
    assert "has 2 receipts" in problems([], "bb", had_begun=True)
    assert "weight 15" in problems([mine], "ab", published(weight=15))


def test_a_layer_that_no_stranger_trained_is_still_recomputed():
    assert "not the sum" in " ".join(check_round(published(), [counted("a"), counted("b")], {}, {1}))
