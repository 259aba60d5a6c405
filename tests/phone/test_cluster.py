"""`layerfold kit` on a running cluster, and bodies that the library made, sent to it."""

import asyncio
import json
import sys
from asyncio.subprocess import PIPE

import msgspec
import pytest
import tokenizers
import transformers

from benchmarks.phone_task import Task, run
from layerfold.client import Client
from layerfold.models.layers import Patterns
from layerfold.models.sources import open_checkpoint
from layerfold.protocol import tokens
from layerfold.protocol.messages import Profile
from layerfold.protocol.recipe import RecipeSettings
from layerfold.protocol.scores import BASE
from layerfold.protocol.update import UpdateFormat
from layerfold.sim.standin import model as standin
from tests.kit.apps import App, endorse
from tests.kit.native import needs_library
from tests.kit.phones import WORDS, llama, text
from tests.trust.callers import model_of


async def kit_command(cluster, *options):
    """What it printed, as JSON if it succeeded."""
    command = ["-m", "layerfold", "kit", *options, "--config", cluster.config_path, "--json"]
    process = await asyncio.create_subprocess_exec(sys.executable, *command, stdout=PIPE, stderr=PIPE)
    out, errors = await process.communicate()
    return errors.decode() if process.returncode else json.loads(out)


async def test_the_stand_ins_kit_goes_to_a_file_or_to_phones(start_cluster, tmp_path):
    module = standin.StandIn(standin.Shape(width=16, blocks=2, words=40, context=12))
    cluster = await start_cluster(checkpoint=standin.checkpoint(module))
    assert (await kit_command(cluster, "--out", tmp_path / "kit"))["window"] == 12
    assert (await cluster.status()).kit is None
    name, status = (await kit_command(cluster))["name"], await cluster.status()
    assert status.kit == name and not any("kit" in warning for warning in status.warnings)
    assert await cluster.operator.file(name) == (tmp_path / "kit").read_bytes()


async def test_a_model_that_cannot_be_built_gets_a_sentence_and_no_file(start_cluster, tmp_path):
    said = await kit_command(await start_cluster(), "--out", tmp_path / "new")
    assert said.startswith("layerfold: the model has no usable config") and not (tmp_path / "new").exists()


@needs_library
async def test_bodies_from_the_library_get_receipts_and_lower_the_loss(
    start_cluster, tiny_settings, tmp_path
):
    llama(num_hidden_layers=2).save_pretrained(tmp_path / "model")
    words = tokenizers.Tokenizer(tokenizers.models.WordLevel({str(n): n for n in range(WORDS)}, "0"))
    transformers.PreTrainedTokenizerFast(tokenizer_object=words).save_pretrained(tmp_path / "model")
    settings = msgspec.structs.replace(
        tiny_settings, goal=2, quorum=1, recipe=RecipeSettings(rate=0.02, window=32)
    )
    cluster = await start_cluster(settings, open_checkpoint(str(tmp_path / "model"), Patterns(), {}))

    made = await kit_command(cluster)
    kit, operator, batches, losses = tmp_path / made["name"], cluster.operator, text(32, 20), {}
    assert made["window"] == 32

    maker, key = min(cluster.maker_keys.items())
    for number in range(4):
        token = tokens.sign(key, "phone", maker=maker, subject=f"phone-{number}")
        async with Client(cluster.urls, token) as client:
            invitation = await client.invitation(profile := Profile(2))
            manifest = await client.manifest(invitation)
            files = [manifest.frozen, *manifest.layer_files(invitation.recipe.known_precision)]
            for name in (kit.name, invitation.base.manifest, *(file.name for file in files)):
                (kit.parent / name).write_bytes(await operator.file(name))
            task = Task(invitation, profile, batches, batches, seed=number)
            done = await asyncio.to_thread(run, task.described(kit.parent, kit.name, tmp_path / "body"))
            assert done.status == "ok", done.message
            receipt = await client.upload(invitation, done.body)
        assert (receipt.round, receipt.examples, len(receipt.layers)) == (invitation.round, 2, 2)
        losses[receipt.round] = UpdateFormat(manifest.layout, 2).parse(done.body).report[BASE].loss
    assert losses[2] < losses[1] - 0.1


@needs_library
async def test_a_phone_trains_an_adapter_whose_base_comes_in_the_kit(start_cluster, tiny_settings, tmp_path):
    peft = pytest.importorskip("peft")
    llama(num_hidden_layers=2).save_pretrained(tmp_path / "base")
    base = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "base")
    peft.get_peft_model(base, peft.LoraConfig(r=4)).save_pretrained(tmp_path / "adapter")
    checkpoint = open_checkpoint(str(tmp_path / "adapter"), Patterns(), {})
    cluster = await start_cluster(msgspec.structs.replace(tiny_settings, goal=1, quorum=1), checkpoint)
    await endorse(cluster)
    assert (await kit_command(cluster, "--window", "16"))["window"] == 16
    assert (done := await (await App.of(cluster, tmp_path)).turn()).status == "ok", done
    moved = [
        values.any() for name, values in (await model_of(cluster, 1)).tensors.items() if "lora_B" in name
    ]
    assert moved == [True] * 4
