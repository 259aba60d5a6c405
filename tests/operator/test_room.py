"""A change is refused if an aggregator could not start again under it."""

import asyncio
import re
from unittest import mock

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.errors import LayerfoldError
from layerfold.local import LocalCluster
from layerfold.models import tensor_files
from layerfold.operator import kits, new_model
from layerfold.operator.client import OperatorClient
from layerfold.protocol import records, tokens
from layerfold.protocol.reasons import Refusal
from layerfold.sim import shapes
from layerfold.storage import connect
from tests.aggregator.phones import until


async def test_the_smallest_aggregator_can_restart_under_any_settings_and_makers_that_were_taken(
    cli, start_cluster, maskable_settings
):
    cluster = await start_cluster(
        maskable_settings,
        checkpoint=shapes.filled(shapes.of_sizes([800_000] * 8), 0),
        makers=[f"maker-{number}" for number in range(16)],
        aggregators=2,
        holders=3,
        aggregator_settings={"memory_gb": 4, "fence_after_s": 60},  # Only a member's memory is known.
    )
    cli.use(cluster)
    large, small = cluster.aggregators

    async def restart():
        await small.stop()
        await small.start()
        await cluster.ready()

    small.config_path.write_text(re.sub("memory_gb = .*", "memory_gb = 1", small.config_path.read_text()))
    await restart()
    operator = OperatorClient([large.url], cluster.operator_token, patience_s=60)
    with pytest.raises(Refusal, match=f"{small.name} has 1"):
        await operator.change_settings({"masks": {"bits": 16}, "goal": 1000})
    await operator.change_settings({"masks": {"bits": 8, "least_phones": 3, "most_phones": 9}, "goal": 1000})
    with pytest.raises(Refusal, match="memory_gb"):
        for number in range(24):
            await operator.add_key(f"new-{number}", tokens.public_hex(Ed25519PrivateKey.generate()))
    await cli.text("end-round", "--yes")
    await restart()


async def test_init_and_kit_say_what_an_aggregator_has_no_room_for(cli, start_cluster, tmp_path):
    cli.use(cluster := await start_cluster(aggregator_settings={"memory_gb": 0.65}))
    manifest, path = await cluster.operator.manifest(), tmp_path / "file.safetensors"

    def kit_of(size_mb):
        data = tensor_files.encode({"base/w": np.zeros(size_mb * 10**6, np.uint8)})
        path.write_bytes(kits.noted(data, 128, manifest))
        return "kit", "--from", path

    assert "memory_gb" in await cli.error(*kit_of(200)) and (await cluster.status()).kit is None
    await cli.text(*kit_of(55))
    assert (await cluster.status()).kit
    said = " ".join((await cli.text("init", "--from", "default:0", "--name", "twin", "--yes")).split())
    assert "It has no kit" in said and "memory_gb" in said and "does not serve" not in said
    tensor_files.save(path, {f"blocks.{n}.weight": np.ones((4, 4), np.float32) for n in range(2)}, {})
    assert "memory_gb" in await cli.error("init", path, "--name", "third", "--yes")
    assert "third" not in await cli.text("models", "list")


async def test_inits_at_once_take_no_more_models_than_one_after_another(
    start_cluster, tiny_checkpoint, tiny_settings
):
    cluster = await start_cluster(aggregator_settings={"memory_gb": 0.7, "fence_after_s": 60})
    have_asked = asyncio.Barrier(len(names := "abcde"))

    async def init(storage, name):
        """None goes on with its first answer until all have one."""
        answers = []

        async def rooms(has_a_model):
            answers.append(await cluster.operator.rooms(has_a_model))
            if len(answers) == 1:
                await have_asked.wait()
            return answers[-1]

        given = storage.ledger, storage.blobs, name, tiny_checkpoint, records.Config(settings=tiny_settings)
        try:
            return await new_model.load(*given, (), mock.Mock(wraps=cluster.operator, rooms=rooms))
        except LayerfoldError as error:
            assert "memory_gb" in str(error)

    async with connect(cluster.storage_urls) as storage:
        taken = list(filter(None, await asyncio.gather(*(init(storage, name) for name in names))))
    assert 0 < len(taken) < len(names)


async def test_a_first_model_that_is_too_large_is_refused_and_leaves_the_cluster_empty(cli, tmp_path):
    async with LocalCluster(tmp_path / "cluster", 1, 1, aggregator_settings={"memory_gb": 0.6}) as cluster:
        cli.use(cluster)
        await until(OperatorClient(cluster.urls, "").is_alive)

        def init(side):
            tensors = {f"blocks.{n}.weight": np.ones((side, side), np.float32) for n in range(2)}
            tensor_files.save(path := tmp_path / "model.safetensors", tensors, {})
            return "init", path, "--yes"

        assert "memory_gb" in await cli.error(*init(2000))
        await cli.text(*init(4))
        await cluster.ready()
