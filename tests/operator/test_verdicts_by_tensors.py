"""A verdict follows the tensors, whichever files hold them and whatever an export noted."""

from pathlib import Path
from unittest import mock

import ml_dtypes
import numpy as np
import pytest
from msgspec import UNSET, json
from msgspec.structs import replace
from safetensors.numpy import load_file, save_file

from layerfold.operator import old_layouts
from layerfold.protocol import records, weights
from layerfold.protocol.scores import Judged
from layerfold.storage import connect, verdicts
from layerfold.storage.interfaces import Transaction
from tests.kit.several import play

OPTIONS = "--layers=blocks.{n}", "--settings=settings.toml"


async def load(cli, path, name, *frozen):
    Path("settings.toml").write_text(await cli.text("settings", "--name=default"))
    await cli.text("init", path, f"--name={name}", *OPTIONS, *(f"--freeze={one}" for one in frozen))


async def export_without_notes(cli, name, version):
    """As when another program saves it again."""
    await cli.text("export", "out", f"--version={version}", f"--name={name}")
    save_file(load_file("out/model.safetensors"), "bare.safetensors")
    return "bare.safetensors"


async def find_worse(cli, cluster, name, version):
    """Phones find the next version better than that one, which must be the latest."""
    await play(cluster, name)
    await cli.text("compare", version, f"--against={version + 1}", f"--name={name}")
    await play(cluster, name)


@pytest.fixture
async def cluster(cli, start_cluster):
    cli.use(started := await start_cluster())
    await play(started, "default")
    return started


@pytest.mark.parametrize("judge", ["default", "other"])
async def test_harm_is_heeded_in_another_layout_with_no_note_between_them(cli, cluster, judge):
    await load(cli, await export_without_notes(cli, "default", 1), "other", "blocks.3")
    numbers = {"default": 1, "other": 0}
    await find_worse(cli, cluster, judge, numbers.pop(judge))
    name, version = numbers.popitem()
    assert "worse for 1" in await cli.error("release", version, f"--name={name}")
    assert len(await cluster.operator_of(name).comparisons(version)) == 1
    await cli.text("release", 0, "--name=default")


async def test_harm_in_a_guest_is_heeded_in_another_layout(cli, cluster):
    await load(cli, await export_without_notes(cli, "default", 1), "other", "blocks.3")
    await cli.text("init", "--from=default:1", "--name=host")
    await play(cluster, "host")
    await cli.text("compare", "default:1", "--against=1", "--name=host")
    await play(cluster, "host")
    assert "worse for 1" in await cli.error("release", 0, "--name=other")


async def test_harm_found_in_a_rounded_export_is_heeded_for_its_source_and_its_own_files(cli, cluster):
    await cli.text("export", "rounded", "--version=1", "--precision=int8")
    tensors = load_file(path := "rounded/model.safetensors")
    notes = {"layerfold_weights": " ".join(weights.identities(await cluster.operator.manifest(1)))}
    tensors["blocks.0.weight"] += np.float32(1e-4)  # These are too small for 8 bits to change them.
    save_file(tensors, path, notes)
    save_file(tensors, "bare.safetensors")
    await load(cli, "rounded", "judge")
    await load(cli, "bare.safetensors", "twin")
    await find_worse(cli, cluster, "judge", 0)
    for name, version in ("default", 1), ("twin", 0):
        assert "worse for 1" in await cli.error("release", version, f"--name={name}")


async def test_a_verdict_as_release_0_6_0_filed_it_is_heeded(cli, cluster):
    await find_worse(cli, cluster, "default", 1)
    await cli.text("export", "noted", "--version=1")
    await cli.text("init", "--from=default:1", "--name=copy")
    await load(cli, "noted", "other", "blocks.3")
    own = weights.identity(await cluster.operator.manifest(1))
    async with connect(cluster.storage_urls) as storage:
        await verdicts.catch_up_all(storage.ledger, storage.blobs)
        filed = await verdicts.every(storage.ledger)
        old = [{"result": one.result, "weights": one.weights} for one in filed.pop(records.verdict_key(own))]
        assert json.decode(json.encode(old), type=list[Judged])[0].identities(0) == {own}
        puts = {records.verdict_key(own): json.encode(old)}
        await storage.ledger.write(Transaction("test", {}, puts, list(filed)))
    for name in "copy", "other":
        assert "worse for 1" in await cli.error("release", 0, f"--name={name}")

    manifest = await cluster.operator.manifest(1)
    assert weights.identities(replace(manifest, frozen=replace(manifest.frozen, tensors=UNSET))) == (own,)


@pytest.mark.parametrize("judge", ["old", "other"])
async def test_harm_is_heeded_between_a_new_model_and_one_that_lists_no_hashes(
    cli, cluster, judge, monkeypatch
):
    bare = await export_without_notes(cli, "default", 1)
    with monkeypatch.context() as as_in_release_0_6_0:
        as_in_release_0_6_0.setattr(weights, "hashes_of", lambda _: UNSET)
        await load(cli, bare, "old", "embedding", "blocks.2")
    await load(cli, bare, "other", "blocks.3")
    await find_worse(cli, cluster, judge, 0)
    assert "worse for 1" in await cli.error("release", 0, f"--name={'old' if judge == 'other' else 'other'}")


async def test_harm_is_heeded_between_two_models_that_list_no_hashes(cli, cluster, monkeypatch):
    bare = await export_without_notes(cli, "default", 1)
    with monkeypatch.context() as as_in_release_0_6_0:
        as_in_release_0_6_0.setattr(weights, "hashes_of", lambda _: UNSET)
        as_in_release_0_6_0.setattr(old_layouts, "identities", mock.AsyncMock(return_value=[]))
        await load(cli, bare, "old", "embedding", "blocks.2")
        await load(cli, bare, "other", "blocks.3")
    await find_worse(cli, cluster, "old", 0)
    assert "worse for 1" in await cli.error("release", 0, "--name=other")
    await cli.text("release", 1, "--name=old")  # Those are other weights.


async def test_what_release_0_6_0_filed_under_one_identity_is_filed_under_all(cli, cluster):
    await find_worse(cli, cluster, "default", 1)
    await cli.text("init", "--from=default:1", "--name=copy")
    async with connect(cluster.storage_urls) as storage:
        await verdicts.catch_up_all(storage.ledger, storage.blobs)
        gone = [*await verdicts.every(storage.ledger), records.JUDGED]
        await storage.ledger.write(Transaction("test", {}, {}, gone))
        await storage.ledger.write(Transaction("test", {}, {"judged": b"3"}))
    assert "worse for 1" in await cli.error("release", 0, "--name=copy")


def test_a_tensors_hash_goes_by_its_values_and_not_by_their_type():
    values = np.arange(6, dtype=np.float32).reshape(2, 3)
    same = values, values.astype(np.float16), values.astype(ml_dtypes.bfloat16), np.asfortranarray(values)
    others = values + 1, np.float32(1), np.zeros((0, 3), np.float32), values > 2
    assert len(set(weights.hashes_of(same).split())) == 1
    assert len(set(weights.hashes_of([values, *others]).split())) == 5
