import asyncio
import stat
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from layerfold.client import Client
from layerfold.operator.client import OperatorClient
from layerfold.protocol import tokens
from layerfold.protocol.reasons import Refusal
from layerfold.trust import keys


async def test_init_status_and_export_from_a_file(cli, start_cluster, tiny_checkpoint):
    cli.use(await start_cluster(checkpoint=None))
    save_file(dict(tiny_checkpoint.tensors), "tiny.safetensors")
    Path("round.toml").write_bytes(b"\xef\xbb\xbfgoal = 9\r\nquorum = 5\r\n[learning]\r\nrate = 2\r\n")
    Path("typo.toml").write_text("[learning]\nrat = 2\n")

    assert "blocks.3" in await cli.text("init", "tiny.safetensors", "--dry-run")
    useless = "init", "tiny.safetensors", "--dry-run", "--json", "--set=privacy.epsilon=8", "--set=goal=100"
    assert "drowns" in await cli.error(*useless, "--set=fleet=2000000")
    assert "layout" in await cli.text(*useless, "--set=simulated_phones=true")
    assert "`gaol`" in await cli.error("init", "tiny.safetensors", "--set", "gaol=3")
    assert "typo.toml" in (error := await cli.error("init", "tiny.safetensors", "--settings", "typo.toml"))
    assert "`rat`" in error
    code, out = await cli.run("status")
    assert code == 1 and "layerfold init" in out

    loaded = await cli.json("init", "tiny.safetensors", "--settings", "round.toml", "--set", "quorum=3")
    assert (loaded["version"], len(loaded["makers"])) == (0, 9)
    assert "already has a model" in await cli.error("init", "tiny.safetensors")
    settings = await cli.json("settings")
    assert (settings["goal"], settings["quorum"], settings["learning"]["rate"]) == (9, 3, 2)
    assert "0 of 9 phones" in await cli.text("status")

    await cli.text("export", "out")
    exported = load_file("out/model.safetensors")
    assert exported.keys() == tiny_checkpoint.tensors.keys()
    assert all(np.array_equal(exported[name], tensor) for name, tensor in tiny_checkpoint.tensors.items())
    assert "not an empty folder" in await cli.error("export", "out")
    assert "version 7 has not been published" in await cli.error("export", "other", "--version", 7)


async def test_steering_a_running_cluster(cli, start_cluster, train_round):
    cluster = await start_cluster()
    cli.use(cluster)
    assert await cli.json("pause") == {"paused": True}
    assert (await cli.json("status"))["paused"]
    await cli.text("resume")

    assert "`quorom`" in await cli.error("settings", "--set", "goal=77", "--set", "quorom=1")
    assert (await cli.json("settings"))["goal"] == 4
    assert "from round 2" in await cli.text("settings", "--set", "goal=6")
    await train_round(cluster)
    status = await cli.json("status")
    assert (status["history"][-1]["phones"], status["round"]["settings"]["goal"]) == (4, 6)
    assert status["round"]["settings"]["learning"]["optimiser"] == "mean"

    assert len(await cli.json("receipts", 1, "--maker", "maker-0")) == 4
    assert await cli.json("receipts", 1, "--maker", "maker-1", "--server", cluster.urls[0]) == []
    assert (await cli.json("release", 1))["number"] == 1
    assert "Release 2 is version 0" in await cli.text("release", 0)
    assert "version 9" in await cli.error("release", 9)
    assert (await cli.json("export", "released", "--release"))["version"] == 0

    assert await cli.json("retention", "--versions", 3) == {"versions": 3, "thin": False, "receipt_days": 7}
    assert "versions" in await cli.error("retention", "--versions", "al", "--receipt-days", 1)
    assert await cli.json("retention", "--versions", "all") == {
        "versions": None,
        "thin": False,
        "receipt_days": 7,
    }


async def test_keys_are_added_rotated_and_revoked(cli, start_cluster):
    cluster = await start_cluster(makers=[])
    cli.use(cluster)

    async def accepted(key_file):
        token = await cli.text("token", "phone", "--maker", "acme", "--phone", "p1", "--key", key_file)
        async with Client(cluster.urls, token.strip()) as client:
            try:
                return (await client.latest()).version == 0
            except Refusal as refusal:
                assert refusal.problem.reason == "bad_token"
                return False

    old, new = [await cli.json("keys", "generate", name) for name in ("old.pem", "new.pem")]
    assert stat.S_IMODE(Path("old.pem").stat().st_mode) == 0o600
    assert "exists" in await cli.error("keys", "generate", "old.pem")
    assert "public key" in await cli.error("makers", "add", "acme", "old.pem")
    assert await cli.json("makers", "add", "acme", "old.pem.pub") == {"acme": [old["key_id"]]}
    assert (await accepted("old.pem"), await accepted("new.pem")) == (True, False)
    assert "no maker 'acne'" in await cli.error("makers", "rotate", "acne", "new.pem.pub")
    await cli.text("makers", "rotate", "acme", new["public_key"])
    assert (await accepted("old.pem"), await accepted("new.pem")) == (False, True)
    assert await cli.json("makers", "revoke", "acme", new["key_id"]) == {}
    assert not await accepted("new.pem")

    (cluster.directory / "keys/operator.pem").unlink()
    replacement = keys.create_key(cluster.directory / "keys/operator.pem")
    assert "bad_token" in await cli.error("pause")
    await cli.text("keys", "adopt")
    await OperatorClient(cluster.urls, tokens.sign(replacement, "operator")).pause()
    with pytest.raises(Refusal, match="bad_token"):
        await cluster.operator.resume()


async def test_status_and_export_while_the_cluster_falls_apart(cli, cluster, train_round, tiny_checkpoint):
    cli.use(cluster)
    await train_round(cluster)
    await cluster.aggregators[0].kill()
    await cli.text("pause")
    assert any(cluster.urls[0] in warning for warning in (await cli.json("status"))["warnings"])
    await cluster.aggregators[1].kill()
    code, out = await cli.run("status")
    assert code == 1 and "Round 2 is open and storage works" in out

    for node in cluster.storage[1:]:
        await wait_until(lambda node=node: any(node.data_dir.glob("blobs/v1/*published*")))
    await cluster.storage[0].kill()
    cluster.storage[1].pause()
    code, out = await cli.run("status")
    assert code == 1 and "declare-lost storage-0 storage-1`" in out and out.count("NOT READY") >= 2
    cluster.storage[1].resume()

    await cli.text("export", "served", "--without-ledger")
    for node in cluster.storage:
        await node.kill()
    await cli.text("export", "bare", *(f"--disk={node.data_dir}" for node in cluster.storage[1:]))
    for folder in ("served", "bare"):
        change = (
            load_file(f"{folder}/model.safetensors")["blocks.0.bias"]
            - tiny_checkpoint.tensors["blocks.0.bias"]
        )
        np.testing.assert_allclose(change, 0.01, rtol=1e-3)


async def test_status_words_a_refused_tls_connection_plainly(cli, start_cluster):
    cli.use(cluster := await start_cluster(tls=True))
    for node in *cluster.aggregators, *cluster.storage:
        await node.kill()
    code, out = await cli.run("status")
    assert code == 1 and out.count("Cannot connect") == out.count("nothing listens") == 1
    assert "ssl" not in out.lower()


async def wait_until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.05)


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ('aggregator = ["http://127.0.0.1:1"]', "`aggregator`"),
        ('aggregators = ["127.0.0.1:1"]', "aggregators[0]"),
        ("aggregators = [", "operator.toml"),
    ],
)
async def test_a_mistake_in_the_operators_settings_is_named(cli, text, cause):
    assert "layerfold up" in await cli.error("status")
    Path("operator.toml").write_text(text)
    assert cause in await cli.error("status")


async def test_a_tensors_name_cannot_steer_the_terminal(cli):
    save_file({"\x1b[2J[red].0.weight": np.ones(2, np.float32)}, "odd.safetensors")
    assert r"\x1b[2J[red].0" in await cli.text("init", "odd.safetensors", "--dry-run")


async def test_makers_come_with_init_and_slips_are_questioned(cli, start_cluster):
    cli.use(cluster := await start_cluster(checkpoint=None))
    save_file({f"blocks.{i}.w": np.ones((2, 2), np.float32) for i in range(2)}, "model.safetensors")
    for name in ("one.pem", "two.pem"):
        await cli.text("keys", "generate", name)
    init = ("init", "model.safetensors", "--maker", "acme=one.pem.pub")
    assert "only in case" in await cli.error(*init, "--maker", "ACME=two.pem.pub")
    assert "25 times the usual" in await cli.error(*init, "--set", "learning.rate=25")
    for name in ("early.pem", "slip.pem"):
        await cli.text("keys", "generate", name)
    await cli.text("makers", "add", "early", "slip.pem.pub")
    assert "only in case" in await cli.error("makers", "add", "Early", "early.pem.pub")
    early = await cli.json("makers", "rotate", "early", "early.pem.pub")
    assert await cli.json("makers", "list") == early and len(early["early"]) == 1
    assert "belongs to" in await cli.error(*init, "--maker", "bolt=early.pem.pub")
    assert {"acme", "early"} <= set((await cli.json(*init))["makers"])
    await cluster.ready()
    assert (await cli.json("makers", "list"))["early"] == early["early"]
    assert "only in case: write acme" in await cli.error("makers", "add", "Acme", "two.pem.pub")

    assert "pass --yes" in await cli.error("settings", "--set", "learning.rate=25")
    await cli.text("settings", "--set", "learning.rate=25", "--set", "learning.optimiser=mean")
    assert "pass --yes" in await cli.error("settings", "--set", "learning.optimiser=adam")
    await cli.text("settings", "--set", "learning.optimiser=adam", "--yes")
    await cli.text("settings", "--set", "learning.clip_factor=2")
