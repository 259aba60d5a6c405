"""Masks and a budget together, with real holders, commands and clients."""

import asyncio
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.client import Client, NotPrivate
from layerfold.privacy.steps import FIRST_RATE
from layerfold.protocol import tokens
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import ComeBack, Profile
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.scores import BASE, Score
from layerfold.sim.phones.clients import masking
from layerfold.storage import connect, transactions

BUDGET = BudgetSettings(epsilon=50, rounds=12, turns=3, layers=1, scores_share=0.8)
PHONES = 20


def phone(makers, cluster, name, **own):
    key = makers.maker_keys["maker-0"]
    masks = masking(makers.seats, key, "maker-0", name)
    masks.turns_file = own.pop("turns_file", None)
    token = tokens.sign(key, "phone", maker="maker-0", subject=name)
    return Client(cluster.urls, token, masking=masks, **{"max_epsilon": 50} | own)


async def take_turn(client):
    async with client:
        invitation = await client.invitation(Profile(2))
        sizes = [layer.size for layer in (await client.manifest(invitation)).layout.layers]
        deltas = {index: np.ones(sizes[index], np.float32) for index in invitation.private_layers}
        receipt = await client.submit(invitation, deltas, 77, {BASE: Score(4, 0.25, 0.5)})
        assert receipt.examples == 1 and invitation.terms
        return invitation.round


async def train(makers, cluster, name, meanwhile=None):
    turns = (take_turn(phone(makers, cluster, f"{name}{at}")) for at in range(PHONES))
    [number] = set(await asyncio.gather(*turns))
    if meanwhile:
        await meanwhile()
    await cluster.operator.end_round(number)
    async with Client(cluster.urls, cluster.operator_token) as reader, asyncio.timeout(120):
        while (await reader.latest()).version < number:
            await asyncio.sleep(0.05)
        manifest = await reader.manifest(await reader.version(number))
    assert manifest.round.layers[-1].applied
    assert manifest.round.layers[-1].opened == manifest.round.phones >= PHONES
    return manifest


async def test_a_budget_with_masks_outlasts_kills_a_rescue_and_a_restore(
    cli, start_cluster, tiny_settings, tmp_path
):
    settings = replace(tiny_settings, goal=100, masks=MaskSettings(), privacy=BUDGET)
    cli.use(cluster := await start_cluster(settings, holders=3))
    holder, aggregator = cluster.holders[0], cluster.aggregators[0]
    first = await train(cluster, cluster, "a")
    assert first.round.layers[-1].rate == pytest.approx(FIRST_RATE) and first.round.scores
    assert (await cluster.operator.status()).privacy.rho == first.privacy.rho > 0
    async with phone(cluster, cluster, "a0") as resting:
        assert isinstance(await resting.check_in(Profile(2)), ComeBack)
    await cli.text("backup", "safe")
    await holder.kill()
    shutil.copytree(holder.data_dir, tmp_path / "old")
    await holder.start()

    async def kill_both():
        await asyncio.gather(holder.kill(), aggregator.kill())
        shutil.copytree(tmp_path / "old", holder.data_dir, dirs_exist_ok=True)
        await asyncio.gather(holder.start(), aggregator.start())
        await cluster.ready()

    # A phone that takes new names gets past the cluster's turns, as it would under an operator that lies.
    with pytest.raises(NotPrivate, match="own count"):
        for at in range(3):
            await take_turn(phone(cluster, cluster, f"eager{at}", turns_file=tmp_path / "turns"))
            last = await train(cluster, cluster, f"b{at}-", None if at else kill_both)
    assert (last.version, last.privacy.rounds) == (3, 3)

    await aggregator.kill()
    async with connect(cluster.storage_urls) as storage:
        assert await storage.ledger.write(transactions.rescue("an id"))
    await cli.text("nodes", "declare-lost", "storage-0")
    await aggregator.start()
    await cluster.ready()
    await cli.text("resume", "--last-version", 3)
    rescued = await train(cluster, cluster, "c")
    assert rescued.privacy.period.rho_before > last.privacy.rho

    await aggregator.kill()
    cli.use(restored := await start_cluster(checkpoint=None))
    await cli.text("restore", "safe")
    await restored.ready()
    await cli.text("resume", "--spent", rescued.privacy.epsilon)
    assert (await train(cluster, restored, "d")).privacy.period.rho_before > rescued.privacy.rho


@pytest.mark.parametrize("other", ["layers", "name"])
async def test_each_body_that_one_plan_could_open_is_a_turn(start_cluster, tiny_settings, tmp_path, other):
    budget = BudgetSettings(epsilon=50, rounds=1, turns=1, layers=2)
    cluster = await start_cluster(replace(tiny_settings, masks=MaskSettings(), privacy=budget), holders=3)

    async def encode(name, at):
        async with phone(cluster, cluster, name, turns_file=tmp_path / "turns") as client:
            async with phone(cluster, cluster, name) as fresh:
                invitation = await fresh.invitation(Profile(100))
            await client.encode(replace(invitation, private_layers=(invitation.private_layers[at],)), {}, 1)

    await encode("p", 0)
    await encode("p", 0)
    with pytest.raises(NotPrivate, match="own count"):
        await (encode("p", 1) if other == "layers" else encode("renamed", 0))


@pytest.mark.parametrize("change", ["masks.bits=12", "quorum=700"])
async def test_no_setting_gets_a_useless_budget_past_the_guard(cli, start_cluster, tiny_settings, change):
    settings = replace(tiny_settings, goal=1000, fleet=220_000, privacy=BudgetSettings(epsilon=8))
    cli.use(await start_cluster(settings, holders=3, aggregator_settings={"proxy_ends_tls": True}))
    assert "not changed" in await cli.error("settings", f"--set={change}")
    await cli.text("settings", f"--set={change}", "--set=goal=2000", "--set=fleet=1000000")
