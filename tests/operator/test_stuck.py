"""The ways out of a round that cannot finish, on real servers."""

import asyncio
import json
import shutil
from pathlib import Path

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.client import Client
from layerfold.operator import losses
from layerfold.operator.catalogue import find_version
from layerfold.protocol import names, records, tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.update import encode_update
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import connect, transactions


async def upload(cluster, phone, layer):
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject=phone)
    async with Client(cluster.urls, token) as client, asyncio.timeout(120):
        while not isinstance(invitation := await client.check_in(Profile(2)), Invitation):
            await asyncio.sleep(0.05)
        layout = (await client.manifest(invitation)).layout
        delta = np.full(layout.layers[layer].size, 0.01, np.float32)
        return await client.upload(invitation, encode_update(layout, {layer: delta}, 1))


async def status_says(cli, words):
    async with asyncio.timeout(120):
        while words not in (await cli.run("status"))[1]:
            await asyncio.sleep(0.2)


async def test_a_quorum_above_the_goal_is_refused(cli, start_cluster):
    cli.use(await start_cluster())
    assert "quorum (200) is above goal (4)" in await cli.error("settings", "--set", "quorum=200")
    assert "quorum (20) is above goal (5)" in await cli.error("init", "standin", "--set", "goal=5")
    assert (await cli.json("settings"))["quorum"] == 2


async def test_a_flipped_bit_in_the_only_copy_of_a_sum_costs_only_its_layer(cli, start_cluster, tmp_path):
    cli.use(cluster := await start_cluster())
    taken = await upload(cluster, "unlucky", 0)
    [path] = cluster.storage[0].data_dir.glob("blobs/sums/sum-*")
    data = path.read_bytes()
    path.write_bytes(bytes([data[0] ^ 1]) + data[1:])
    await cluster.aggregators[0].kill()  # which had the sum in memory too
    await cluster.aggregators[0].start()
    await cluster.ready()
    others = await asyncio.gather(*(upload(cluster, phone, 1) for phone in "abc"))
    await status_says(cli, "`layerfold end-round`")
    assert "has not opened" in await cli.error("end-round", 2)
    ended = await cli.json("end-round")
    unhonoured = {"maker": "maker-0", "phone": "unlucky", "digest": taken.digest, "layers": [0]}
    assert ended == {"version": 1, "phones": 4, "layers_changed": 1, "unhonoured": [unhonoured]}
    assert await cli.json("end-round", 1) == ended
    assert (await cli.json("status"))["round"]["number"] == 2

    root, proof, held = (tmp_path / name for name in ("root", "proof", "held"))
    await cli.text("keys", "generate", root)
    await cli.text("keys", "endorse", root)
    await cli.text("receipts", 1, "--maker", "maker-0", "--proof", proof)
    for given, in_doubt in ((others, []), ([taken, *others], ["unlucky"])):
        held.write_bytes(msgspec.json.encode(given))
        code, out = await cli.run("check-receipts", proof, held, "--root-key", f"{root}.pub", "--json")
        found = json.loads(out)
        assert (code, found["lost_layers"], found["in_doubt"]) == (len(in_doubt), [0], in_doubt)


async def test_a_lost_seal_key_costs_only_the_open_round(cli, start_cluster, train_round):
    cli.use(cluster := await start_cluster())
    await upload(cluster, "sealed-away", 0)
    [aggregator] = cluster.aggregators
    await aggregator.kill()
    Path(cluster.directory, "keys/seal.key").write_bytes(b"\xef\xbb\xbf" + b"AB" * 32 + b"\r\n")
    await aggregator.start()
    await status_says(cli, "replace-seal-key")
    assert "nothing changed" in await cli.error("replace-seal-key")
    await cli.text("replace-seal-key", "--lose-updates")
    await aggregator.ready()
    assert [one["phone"] for one in (await cli.json("end-round"))["unhonoured"]] == ["sealed-away"]
    assert {receipt.round for _, receipt in await train_round(cluster)} == {2}


async def test_a_round_is_ended_after_a_majority_of_disks_was_lost(cli, cluster, train_round):
    cli.use(cluster)
    await train_round(cluster)
    await upload(cluster, "unlucky", 0)

    survivor = cluster.storage[0]
    async with asyncio.timeout(120):
        while not any(survivor.data_dir.glob("blobs/v1/*-published.*")):
            await asyncio.sleep(0.1)
    await asyncio.sleep(3)  # for the rest of version 1, and its ledger
    lost = [node for node in cluster.storage if node is not survivor]
    await asyncio.gather(*(node.kill() for node in cluster.storage + cluster.aggregators))
    for node in lost:
        shutil.rmtree(node.data_dir)
    for path in survivor.data_dir.glob("blobs/sums/*"):
        path.unlink()  # as if the other two had been its majority
    await asyncio.gather(*(node.start() for node in cluster.storage))
    await cli.text("nodes", "declare-lost", *(node.name for node in lost))
    await asyncio.gather(*(node.start() for node in cluster.aggregators))
    await cluster.ready()
    assert "--last-version N --without-privacy" in await cli.error("resume", "--without-privacy")
    await cli.text("resume", "--last-version", 1, "--without-privacy")
    await asyncio.gather(*(upload(cluster, phone, 1) for phone in "abc"))
    await status_says(cli, "`layerfold end-round`")
    ended = await cli.json("end-round")
    assert (ended["layers_changed"], [one["phone"] for one in ended["unhonoured"]]) == (1, ["unlucky"])
    assert {receipt.round for _, receipt in await train_round(cluster)} == {3}


@pytest.mark.parametrize("who_knows", ["the disks", "the operator"])
async def test_a_rescue_skips_the_numbers_of_lost_versions(cli, start_cluster, train_round, who_knows):
    cli.use(cluster := await start_cluster())
    [(ticket, receipt), *_] = await train_round(cluster)
    await cluster.aggregators[0].kill()
    async with connect([node.url for node in cluster.storage]) as storage:
        if who_knows == "the disks":
            first = decode_manifest(await storage.blobs.get((await find_version(storage.ledger, 1)).manifest))
            data = msgspec.json.encode(replace(first, version=3, previous="v2-manifest.lost"))
            nodes = (await storage.ledger.read(records.STORAGE)).required(records.STORAGE, records.StorageMap)
            await storage.blobs.put({names.version_file(3, "manifest", data).name: data}, nodes)
        assert await losses._note_loss(storage, insists=True)
    await cluster.aggregators[0].start()
    await cluster.ready()
    await cli.text("resume", "--without-privacy", "--last-version", 3 if who_knows == "the operator" else 1)
    await cluster.ready()
    assert min(receipt.round for _, receipt in await train_round(cluster)) > 4
    async with Client(
        cluster.urls, tokens.sign(cluster.maker_keys["maker-0"], "maker", maker="maker-0")
    ) as client:
        assert await client.receipt(ticket, receipt.digest) == receipt
        skipped = await client.version((await client.latest()).version - 1)
        assert (await client.manifest(skipped)).layers == (
            await client.manifest(await client.version(1))
        ).layers


@pytest.mark.parametrize("phase", ["open", "closing", "sealed"])
@pytest.mark.parametrize("last_version", [1, 2])
async def test_a_rescue_publishes_nothing_before_the_operators_word(
    cli, start_cluster, train_round, phase, last_version
):
    """The ledger went back to the middle of round 2, and no disk knows whether that was published."""
    cli.use(cluster := await start_cluster())
    await train_round(cluster)
    await upload(cluster, "early", 0)
    await cluster.aggregators[0].kill()
    async with connect([node.url for node in cluster.storage]) as storage:
        seen = await storage.ledger.read(records.ROUND, records.CONFIG)
        stale = replace(seen.required(records.ROUND, records.Round), phase=phase, reducers=("0",))
        assert await storage.ledger.write(transactions.move(seen, "close", stale))
        assert await losses._note_loss(storage, insists=True)
    await cluster.aggregators[0].start()
    await cluster.ready()
    await status_says(cli, "--last-version N")
    for command in (["end-round"], ["revert", 0, "--yes"]):
        assert "--last-version N" in await cli.error(*command)
    await asyncio.sleep(2)  # Long enough for a close.
    assert (await cluster.status()).version == 1
    await cli.text("resume", "--without-privacy", "--last-version", last_version)
    if last_version == 1:
        assert (await cli.json("end-round", 2))["phones"] == 1
    else:
        with pytest.raises(Refusal, match="not published"):
            await cluster.operator.version(2)
        assert min(receipt.round for _, receipt in await train_round(cluster)) > 3
