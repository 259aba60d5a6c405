"""An experiment begins from a version, is compared with it, and gives its weights and their cost back."""

import dataclasses
import glob  # Unlike a Path's, it passes over a folder that is swept under it.
import shutil

import pytest

from layerfold.operator import copies
from layerfold.privacy.accounting import epsilon_of
from layerfold.protocol import model_ids, records
from layerfold.protocol.messages import Origin, VersionRef
from layerfold.storage import connect, transactions
from layerfold.storage.coding import pieces
from tests.kit.several import contents, overview, phone, play, private
from tests.storage.rig import until


async def test_a_winner_is_compared_adopted_and_outlives_its_experiment(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    await play(cluster, "default")
    trial = (await cli.json("init", "--from=default:1", "--name=trial", "--set=learning.rate=2"))["model"]
    assert contents(await cluster.operator_of("trial").manifest()) == contents(
        await cluster.operator.manifest()
    )
    await play(cluster, "trial")
    winner = await cluster.operator_of("trial").manifest()

    await cli.text("compare", "trial:1", "--against=1", "--name=default")
    await cli.text("keys", "generate", "root.pem")
    await cli.text("keys", "replace", "root.pem")
    await play(cluster, "default")
    assert "than version 1: better for 1 of 1" in await cli.text("compare")
    assert "better for 1 of 1" in await cli.error("adopt", "trial:latest", "--name=default")
    assert (await cli.json("adopt", "trial:latest", "--name=default", "--yes"))["version"] == 3
    taken = await cluster.operator.manifest()
    assert (taken.taken_from, taken.reverted_to, contents(taken)) == (
        Origin(trial, 1),
        None,
        contents(winner),
    )
    assert "from trial:1" in await cli.text("status")
    await cli.text(
        "release", 0, "--name=default"
    )  # Its number stood for the guest's, and it was never judged.

    await cli.text("models", "delete", "trial", "--yes")
    blobs = cluster.storage[0].data_dir / "blobs"
    await until(lambda: not glob.glob(f"*{model_ids.scope_of(trial)}/*", root_dir=blobs))
    await play(cluster, "default")
    assert not (await cluster.operator.manifest()).taken_from
    await until(lambda: len(glob.glob("v*/*-manifest.*", root_dir=blobs)) == 5)
    async with phone(cluster) as client:
        assert (await client.download(await client.version(3))).tensors


async def test_only_a_like_model_can_lend_a_version(cli, start_cluster, tiny_checkpoint, tiny_settings):
    cli.use(cluster := await start_cluster())
    await cluster.add_model(
        "other", dataclasses.replace(tiny_checkpoint, assets={"config.json": b"[]"}), tiny_settings
    )
    for version, why in (
        ("other:0", "config.json"),
        ("other:7", "not been published"),
        ("other", "NAME:VERSION"),
        ("default:0", "itself"),
        ("fr:0", "no model"),
    ):
        assert why in await cli.error("adopt", version, "--name=default", "--yes")
    assert "config.json" in await cli.error("compare", "other:0", "--against=0", "--name=default")
    assert (await cluster.operator.version()).version == 0


async def test_a_copy_that_is_lost_before_the_close_is_not_published(
    start_cluster, tiny_checkpoint, tiny_settings
):
    cluster = await start_cluster()
    other = await cluster.add_model("other", tiny_checkpoint, tiny_settings)
    async with connect(cluster.storage_urls) as storage:

        async def lose_and_ask(name):
            next(cluster.storage[0].data_dir.glob("blobs/v1/v1-weights*")).unlink()
            seen = await storage.ledger.read(records.ROUND, records.CONFIG)
            asked = records.Revert("id", 1, VersionRef(0, name, "", other.model))
            assert await storage.ledger.write(
                transactions.revert(seen, {}, seen.required(records.CONFIG, records.Config), asked)
            )

        await copies.lend(storage, "default", await copies.find(storage, "other:0"), lose_and_ask)

    async def is_published():
        return (await cluster.operator.version()).version

    await until(is_published)
    before, after = [await cluster.operator.manifest(number) for number in (0, 1)]
    assert after.layers == before.layers and not after.taken_from


async def test_shared_rounds_count_once_and_no_budget_comes_back(
    cli, start_cluster, tiny_checkpoint, tiny_settings
):
    cli.use(cluster := await start_cluster(private(tiny_settings)))

    async def rho(name, plays=True):
        if plays:
            await play(cluster, name, allowed=[name])
        return (await cluster.operator_of(name).manifest()).privacy.rho

    async def has_spent(in_all):
        return (await overview(cli))["privacy"]["epsilon"] == pytest.approx(epsilon_of(in_all, 1e-7))

    shared = await rho("default")
    assert "no fresh budget" in await cli.text("init", "--from=default:1", "--name=trial")
    assert await rho("trial", plays=False) == shared
    own, theirs = await rho("default"), await rho("trial") - shared
    assert await has_spent(own + theirs)

    await cli.text(
        "settings", "--name=default", f"--set=privacy.epsilon={epsilon_of(own + theirs / 2, 1e-7)}"
    )
    assert "over its budget" in await cli.error("adopt", "trial:1", "--name=default", "--yes")
    await cli.text("settings", "--name=default", "--set=privacy.epsilon=8")
    for _ in range(2):
        await cli.text("adopt", "trial:1", "--name=default", "--yes")
        assert list((await cluster.operator.manifest()).inherited.values()) == [pytest.approx(theirs)]
    assert (adopted := await rho("default", plays=False)) >= own + theirs
    await play(cluster, "default", allowed=["default", "trial"])
    assert (whole := await rho("default", plays=False)) > adopted * 1.01
    await cli.text("models", "delete", "trial", "--yes")
    assert await has_spent(whole) and not (await cli.json("status"))["unprotected"]
    await cluster.add_model("trial", tiny_checkpoint, private(tiny_settings))
    assert await rho("trial", plays=False) == pytest.approx(shared + theirs) and await has_spent(whole)

    await cluster.add_model("bare", tiny_checkpoint, tiny_settings)
    await play(cluster, "bare")
    assert "--without-privacy" in await cli.error("adopt", "bare:1", "--name=default", "--yes")
    number = (await cli.json("adopt", "bare:1", "--name=default", "--yes", "--without-privacy"))["version"]
    assert (await cli.json("status"))["unprotected"] == [[number, number]]

    async def status_names_both():
        return "without privacy of: bare, default" in await cli.text("status")

    await until(status_names_both)


async def test_frozen_tensors_come_and_go_with_their_layers(
    cli, start_cluster, tiny_checkpoint, tiny_settings
):
    cli.use(cluster := await start_cluster())
    theirs = {name: tensor + 1 for name, tensor in tiny_checkpoint.tensors.items()}
    await cluster.add_model("other", dataclasses.replace(tiny_checkpoint, tensors=theirs), tiny_settings)
    for command, wanted in ((("adopt", "other:0"), theirs), (("revert", 0), tiny_checkpoint.tensors)):
        await cli.text(*command, "--name=default", "--yes")
        async with phone(cluster) as client:
            found = (await client.download(await client.latest())).tensors
        assert all((found[name] == tensor).all() for name, tensor in wanted.items())


async def test_a_release_of_adopted_weights_recalls_how_they_were_judged(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    await cli.text("init", "--from=default:0", "--name=worse")
    await play(cluster, "default")
    await cli.text("release", 1, "--name=default")
    for candidate in ("worse:0", 2):
        await cli.text("compare", candidate, "--name=default")
        await play(cluster, "default")
    await cli.text("adopt", "worse:0", "--name=default", "--yes")
    assert "worse for 1" in await cli.error("release", 4, "--name=default")


@pytest.mark.parametrize(
    "asked", [("trial:0", "--against=1"), ("1", "--precision=int8")], ids=["guest", "int8"]
)
async def test_an_emptied_node_is_ready_only_with_the_copies_that_a_comparison_needs(
    cli, start_cluster, asked
):
    cli.use(cluster := await start_cluster(storage_nodes=3, ledger_nodes=1))
    await play(cluster, "default")
    await cli.text("release", "0", "--yes")
    await cli.text("init", "--from=default:0", "--name=trial")
    await cli.text("compare", *asked, "--name=default")

    def copies(node):
        return {pieces.blob_of(path.name) for path in node.data_dir.rglob("v[2-9]-*")}

    needed = set().union(*map(copies, cluster.storage))
    await (emptied := cluster.storage[0]).kill()
    shutil.rmtree(emptied.data_dir)
    emptied.data_dir.mkdir()
    await emptied.start()
    await emptied.ready()
    assert needed and copies(emptied) == needed
