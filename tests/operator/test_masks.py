"""Masked rounds with real holders, commands and clients. `simulation/test_masked.py` has their faults."""

import asyncio
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import save_file

from layerfold.client import Client, Masking, NotMasked
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.operator.client import OperatorClient
from layerfold.protocol import receipts, tokens
from layerfold.protocol.keyring import Keyring
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import ComeBack, Profile
from layerfold.protocol.update import encode_update
from layerfold.sim.phones.clients import masking
from layerfold.storage import connect, transactions
from layerfold.trust import keys

DELTAS = np.random.default_rng(0).normal(0.001, 0.002, (12, 72)).astype(np.float32)
DELTAS *= np.float32(0.02) / np.linalg.norm(DELTAS, axis=1, keepdims=True)


def phone(cluster, name, maker="maker-0", urls=None, **changes):
    key = cluster.maker_keys[maker]
    own = masking(cluster.seats, key, maker, name)
    strict = Masking(**{"holders": own.holders, "key": own.key, "voucher": own.voucher} | changes)
    return Client(urls or cluster.urls, tokens.sign(key, "phone", maker=maker, subject=name), masking=strict)


async def take_turn(client, delta):
    async with client:
        invitation = await client.invitation(Profile(2))
        receipt = await client.submit(invitation, {0: delta}, 1)
        assert await client.submit(invitation, {0: delta.copy()}, 1) == receipt
        return invitation


async def weights(cluster, version):
    async with Client(cluster.urls, cluster.operator_token) as reader, asyncio.timeout(120):
        while (await reader.latest()).version < version:
            await asyncio.sleep(0.05)
        tensors = (await reader.download(await reader.version(version))).tensors
    return np.append(tensors["blocks.0.weight"], tensors["blocks.0.bias"])


async def train(makers, cluster):
    """`makers` is the cluster that has their keys and holders."""
    turns = (take_turn(phone(makers, f"p{at}", urls=cluster.urls), DELTAS[at]) for at in range(10))
    invitation = (await asyncio.gather(*turns))[0]
    await cluster.operator.end_round(invitation.round)
    moved = await weights(cluster, invitation.round) - await weights(cluster, invitation.round - 1)
    # The rounding has a length of 0.00005, give or take 8%. One phone's part has 0.002.
    assert np.linalg.norm(moved - DELTAS[:10].mean(axis=0)) < 0.0004
    return invitation


async def test_an_operator_turns_masks_on_and_an_app_sends_nothing_without_them(
    cli, start_cluster, maskable_settings
):
    cli.use(cluster := await start_cluster(replace(maskable_settings, goal=100), holders=3))
    Path("saved.toml").write_text(await cli.text("settings"))
    for name in cluster.seats:
        await cli.text("holders", "remove", name)
    assert "holders add" in await cli.error("settings", "--set", "masks.bits=12")
    for name, seat in cluster.seats.items():
        await cli.text("holders", "add", name, seat.url, *seat.keys)
    assert "no holder may act as another" in await cli.error("holders", "add", "twin", seat.url, *seat.keys)
    await cli.text("settings", "--set", "masks.bits=12")
    assert "would switch masks off" in await cli.error("settings", "--settings", "saved.toml")
    assert "From round 2, masks are on" in (text := await cli.text("status")) and seat.url in text
    with pytest.raises(NotMasked, match="round 1 has no masks"):
        await take_turn(phone(cluster, "early"), DELTAS[0])
    await cli.text("end-round", "--yes")

    strange = dict.fromkeys(cluster.seats, tokens.public_hex(cluster.operator_key))
    with pytest.raises(NotMasked, match="no key that this app pins"):
        await take_turn(phone(cluster, "wary", holders=strange), DELTAS[0])
    await cli.text("keys", "generate", "phone.pem")
    voucher = await cli.text("voucher", "phone.pem.pub", "--maker", "maker-1", "--phone", "alone")
    own = {"key": keys.load_key(Path("phone.pem")), "voucher": voucher}
    with pytest.raises(LayerfoldError, match="another phone"):
        await take_turn(phone(cluster, "thief", "maker-1", **own), DELTAS[0])
    async with phone(cluster, "alone", "maker-1", **own) as client:
        invitation = await client.invitation(Profile(2))
        plain = encode_update((await client.manifest(invitation)).layout, {0: DELTAS[11]}, 1)
        for given in invitation, invitation.ticket:
            with pytest.raises(NotMasked, match="not sent"):
                await client.upload(given, plain)
        receipt = await client.submit(invitation, {0: DELTAS[11]}, 1)
    async with Client(cluster.urls, phone(cluster, "old").token) as old:
        assert isinstance(await old.check_in(Profile(2)), ComeBack)

    first = await train(cluster, cluster)
    async with phone(cluster, "p0") as restarted:
        with pytest.raises(Unavailable, match="counted this phone"):
            await restarted.submit(first, {0: DELTAS[0]}, 1)
    for maker, due in ("maker-0", []), ("maker-1", [("too_small", (receipt.layers[0].cell,))]):
        token = tokens.sign(cluster.maker_keys[maker], "maker", maker=maker)
        dropped = (await OperatorClient(cluster.urls, token).maker_figures()).history[-1].dropped or {0: []}
        assert [(one.why, one.cells) for one in dropped[0]] == due
    proof = await OperatorClient(cluster.urls, token).proof(first.round)
    ring = Keyring(number=1, manifest_key=(await cluster.operator.pins())["manifest_key"])
    assert receipts.check(proof, [receipt], ring).dropped == ["alone"]


async def test_slips_in_setting_up_masks_are_named(cli, start_cluster, maskable_settings, tiny_checkpoint):
    cli.use(cluster := await start_cluster(maskable_settings, holders=1))
    ((name, seat),) = cluster.seats.items()
    bare = seat.url.partition("//")[2]
    assert "https://HOST:PORT" in await cli.error("holders", "add", name, bare, *seat.keys)
    assert "https://HOST:PORT" in await cli.error("figures", "--maker=maker-0", "--server", bare)
    await cli.text("holders", "remove", name)
    await cli.text("holders", "add", "misspelt", seat.url, *seat.keys)
    async with asyncio.timeout(60):  # A busy holder may miss a greeting.
        while f"has the name {name}" not in await cli.text("holders", "list"):
            await asyncio.sleep(0.2)
    said = await cli.text("keys", "generate", "identity.key")
    assert keys.load_public_key("identity.key.pub") in said

    save_file(tiny_checkpoint.tensors, "tiny.safetensors")
    await cli.text("settings", "--set", "masks.bits=12", "--set", "goal=100")
    await cli.text("retention", "--versions", 100)
    said = await cli.text("init", "tiny.safetensors", "--name=de")
    assert "masks.bits=12 --name de`" in said and "--versions N --name de`" in said


async def test_masks_outlast_a_rescue_and_a_restore(cli, start_cluster, maskable_settings):
    cli.use(
        cluster := await start_cluster(replace(maskable_settings, goal=100, masks=MaskSettings()), holders=3)
    )
    await train(cluster, cluster)
    await cli.text("backup", "safe")
    await take_turn(phone(cluster, "unlucky"), DELTAS[11])
    await cluster.aggregators[0].kill()
    async with connect(cluster.storage_urls) as storage:
        assert await storage.ledger.write(transactions.rescue("an id"))
    await cli.text("nodes", "declare-lost", "storage-0")
    await cluster.aggregators[0].start()
    await cluster.ready()
    await cli.text("resume", "--last-version", 1, "--without-privacy")
    await train(cluster, cluster)

    await cluster.aggregators[0].kill()
    cli.use(restored := await start_cluster(checkpoint=None))
    await cli.text("restore", "safe")
    await restored.ready()
    await cli.text("resume", "--without-privacy")
    await train(cluster, restored)


async def test_a_restored_cluster_opens_masked_rounds_beside_a_holder_that_is_down(
    cli, start_cluster, maskable_settings
):
    cli.use(
        cluster := await start_cluster(replace(maskable_settings, goal=100, masks=MaskSettings()), holders=5)
    )
    await train(cluster, cluster)
    await cluster.holders[-1].kill()
    await cli.text("backup", "safe")
    await cluster.aggregators[0].kill()
    cli.use(restored := await start_cluster(checkpoint=None))
    await cli.text("restore", "safe")
    await restored.ready()
    await cli.text("resume", "--without-privacy")
    async with asyncio.timeout(120):
        await train(cluster, restored)


@pytest.mark.parametrize("is_wanted", [True, False])
async def test_a_restore_from_before_the_switch_to_masks_asks(
    cli, start_cluster, maskable_settings, is_wanted
):
    cli.use(cluster := await start_cluster(replace(maskable_settings, goal=100), holders=3))
    await cli.text("backup", "safe")
    assert "layerfold backup" in await cli.text("settings", "--set", "masks.bits=12") + await cli.text(
        "status"
    )
    await cluster.aggregators[0].kill()
    cli.use(restored := await start_cluster(checkpoint=None))
    assert "masks off" in await cli.text("restore", "safe")
    await restored.ready()
    assert "--without-masks" in await cli.error("resume", "--without-privacy")
    assert (await restored.status()).paused
    if is_wanted:
        await cli.text("settings", "--set", "masks.bits=12")
    await cli.text("resume", "--without-privacy", *["--without-masks"] * (not is_wanted))
    status = await restored.status()
    assert (status.paused, bool(status.round.settings.masking)) == (False, is_wanted)
    if is_wanted:
        await train(cluster, restored)
