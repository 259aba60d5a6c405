"""The commands that make and adopt keys."""

import shutil
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import json
from safetensors.numpy import save_file

from layerfold.client import Client
from layerfold.operator import settings
from layerfold.protocol import tokens
from layerfold.protocol.reasons import Refusal
from layerfold.trust.keys import load_key, trusted
from tests.aggregator.phones import until


async def test_a_public_key_is_not_overwritten_when_its_private_one_is_away(cli):
    await cli.text("keys", "generate", "root.key")
    Path("root.key").unlink()
    before = Path("root.key.pub").read_bytes()
    assert "never overwritten" in await cli.error("keys", "generate", "root.key")
    assert Path("root.key.pub").read_bytes() == before and not Path("root.key").exists()


async def test_no_key_gets_a_second_holder(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    await cli.text("keys", "generate", "root.key")
    await cli.text("keys", "endorse", "root.key")
    await cli.text("backup", "kept")
    assert "root key" in await cli.error("makers", "add", "acme", "root.key.pub")
    ours = settings.load(cluster.config_path)
    maker_key = Path(ours.maker_keys, "maker-0.pem")
    for taken, holder in (("root.key", "root key"), (maker_key, "maker-0")):
        shutil.copy(taken, ours.key_path)
        assert holder in await cli.error("keys", "adopt")
    cli.use(empty := await start_cluster(checkpoint=None))
    ours = settings.load(empty.config_path)
    shutil.copy(maker_key, ours.key_path)
    assert "maker-0" in await cli.error("restore", "kept")
    shutil.copy(maker_key, Path(ours.maker_keys, "maker-0.pem"))
    save_file({f"blocks.{i}.weight": np.ones((8, 9), np.float32) for i in range(4)}, "m.safetensors")
    assert "belongs to the operator" in await cli.error("init", "m.safetensors")


async def test_keyrings_rise_across_a_restore_and_a_clock_that_was_fast(cli, start_cluster, monkeypatch):
    cli.use(await start_cluster())
    await cli.text("keys", "generate", "root.key")
    await cli.text("backup", "kept")
    with monkeypatch.context() as patch:
        patch.setattr("layerfold.operator.rekey.time", SimpleNamespace(time=lambda: time.time() + 3600))
        first = await cli.json("keys", "replace", "root.key")
    cli.use(await start_cluster(checkpoint=None))
    await cli.text("restore", "kept")
    assert (await cli.json("keys", "replace", "root.key"))["keyring"] > first["keyring"]


async def test_a_key_that_is_written_straight_to_the_ledger_is_logged(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    old, new = min(trusted(cluster.operator_key)), (await cli.json("keys", "generate", "new.key"))["key_id"]
    shutil.copy("new.key", settings.load(cluster.config_path).key_path)
    await cli.text("keys", "adopt")

    async def is_logged():
        lines = map(json.decode, cluster.aggregators[0].log_path.read_bytes().splitlines())
        return any(
            line.get("changes") == {"cluster.operators": {"from": [old], "to": [new]}} for line in lines
        )

    await until(is_logged)


async def test_a_public_cluster_takes_a_new_keys_tokens_only_if_they_name_it(
    cli, start_cluster, tiny_checkpoint, tiny_settings
):
    cli.use(cluster := await start_cluster(aggregator_settings={"proxy_ends_tls": True}))
    await cluster.add_model("before", tiny_checkpoint, tiny_settings)
    await cli.text("keys", "generate", "acme.pem")
    await cli.text("makers", "add", "acme", "acme.pem.pub")
    await cluster.add_model("after", tiny_checkpoint, tiny_settings)
    await cluster.operator.rotate_key("maker-0", tokens.public_hex(old := cluster.maker_keys["maker-0"]))

    async def ask(key, maker, model, named=""):
        async with Client(
            cluster.urls, tokens.sign(key, "phone", maker=maker, subject="p", cluster=named)
        ) as phone:
            return (await phone.latest(model)).version

    for model in "default", "before", "after":
        with pytest.raises(Refusal, match='needs the claim "cluster"'):
            await ask(new := load_key(Path("acme.pem")), "acme", model)
        assert await ask(new, "acme", model, await cluster.operator.cluster_id()) == 0
        assert await ask(old, "maker-0", model) == 0
    await cli.text("channel", "hold", "--maker=acme", "--key=acme.pem", "--name=default")
