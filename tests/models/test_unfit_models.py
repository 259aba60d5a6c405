"""`init` keeps out of its layers what no phone could train."""

import json
import logging

import ml_dtypes
import numpy as np
import pytest
import torch
import transformers
import typer
from msgspec.structs import replace
from safetensors.numpy import load_file, save_file
from typer.testing import CliRunner

from layerfold.cli import init
from layerfold.client.training import Trainer, load_weights
from layerfold.client.training_budget import Device, measure
from layerfold.client.training_loss import next_token_loss
from layerfold.errors import LayerfoldError
from layerfold.models import tensor_files
from layerfold.operator import loadable
from layerfold.protocol.messages import Profile
from tests.client.fake_aggregator import FakeAggregator
from tests.models.tiny import TOKENS, exported, opened, saved

ONES = np.ones((4, 4), np.float32)
CAUSAL = {"model_type": "x", "architectures": ["XForCausalLM"], "num_hidden_layers": 2}
SEEING = {"model_type": "x", "architectures": ["XForConditionalGeneration"], "vision_config": {"depth": 1}}
TEXT = ["model.layers.0", "model.layers.1"]


def written(folder, tensors, config):
    name = "adapter_" * ("peft_type" in config)
    tensor_files.save(folder / f"{name}model.safetensors", tensors, {})
    (folder / f"{name}config.json").write_text(json.dumps(config))
    return folder


def edited(folder, edit):
    save_file(edit(load_file(folder / "model.safetensors")), folder / "model.safetensors")
    return folder


def names(checkpoint):
    return [layer.name for layer in checkpoint.layout.layers]


@pytest.mark.parametrize(
    ("unused", "config"),
    [
        ("mtp.layers.0", CAUSAL),
        ("model.mtp_layers.0", CAUSAL),
        ("medusa_head.0", CAUSAL),
        ("model.layers.2", CAUSAL),
        ("model.layers.2", SEEING | {"text_config": {"num_hidden_layers": 3, "cross_attention_layers": [2]}}),
        ("model.visual.blocks.0", SEEING),
        ("blocks.0", SEEING | {"model_type": "cosmos3_omni"}),
        ("talker.model.layers.0", SEEING),
        ("audio_tower.layers.0", {"peft_type": "LORA", "task_type": "CAUSAL_LM"}),
    ],
)
def test_a_block_that_text_never_reaches_is_frozen_unless_it_is_named(tmp_path, unused, config):
    written(tmp_path, {f"{block}.up.weight": ONES for block in (*TEXT, unused)}, config)
    assert names(opened(tmp_path)) == TEXT and opened(tmp_path).unused == {f"{unused}.up.weight"}
    assert names(opened(tmp_path, layers=[unused])) == [unused]


@pytest.mark.parametrize(
    "config", [SEEING | {"is_encoder_decoder": True}, SEEING | {"architectures": ["XModel"]}]
)
def test_a_tower_that_another_task_needs_is_trained(tmp_path, config):
    written(tmp_path, {f"{block}.up.weight": ONES for block in (*TEXT, "vision_model.layers.0")}, config)
    assert len(names(opened(tmp_path))) == 3


def test_whatever_transformers_would_drop_is_frozen(tmp_path):
    saved(tmp_path, "llama")
    edited(tmp_path, lambda each: each | {"extra.0.weight": ONES, "model.layers.0.spare.weight": ONES})
    init.register(app := typer.Typer())
    found = json.loads(CliRunner().invoke(app, [str(tmp_path), "--dry-run", "--json"]).stdout)
    assert [layer["name"] for layer in found["layout"]["layers"]] == [*TEXT, "head"]
    assert "model.layers.0.spare.weight" in [spec["name"] for spec in found["layout"]["frozen"]]
    assert "extra.*" in found["notes"][0]


@pytest.fixture
def lacking(tmp_path):
    """A trainer for a cluster that took a drafting block for its top layer."""
    module = saved(tmp_path, "llama")
    module._keys_to_ignore_on_load_unexpected = ["^mtp"]
    edited(tmp_path, lambda each: each | {"mtp.0.weight": ONES})
    layout = opened(tmp_path, layers=["model.layers.{n}", "mtp.{n}"], freeze=["lm_head"]).layout
    return Trainer(module, layout, next_token_loss(module))


@pytest.mark.parametrize("batches", [[], [TOKENS]])
def test_a_phone_sends_no_zeros_for_a_private_layer_that_it_lacks(lacking, batches):
    invitation = replace(FakeAggregator().invitation(), private_layers=(1, 2))
    with pytest.raises(LayerfoldError, match=r"no layer mtp\.0.*--freeze"):
        lacking.follow(invitation, Profile(2), batches)


def test_a_phone_says_so_if_its_loss_skips_a_private_layer(lacking, caplog):
    lacking.loss = lambda _: lacking.parameters[0][0].sum()
    with caplog.at_level(logging.WARNING):
        lacking.follow(replace(FakeAggregator().invitation(), private_layers=(0, 1)), Profile(2), [TOKENS])
    assert [each.fields for each in caplog.records] == [{"layer": TEXT[1]}]


def test_no_plan_rests_on_a_layer_that_the_module_lacks(lacking):
    costs = measure(lacking, TOKENS)
    memory_bytes = costs.memory_bytes(Profile(1, 2), False)
    with pytest.raises(LayerfoldError, match="top layer alone"):
        costs.plan(Device(memory_bytes=memory_bytes, battery_joules=1, flops_per_joule=1e12))


@pytest.mark.parametrize(
    ("tensors", "config"),
    [
        ({"weight": "i1", "SCB": "f4"}, {}),
        ({"weight": "f2", "weight.absmax": "f4"}, {}),
        ({"qweight": "i4", "scales": "f2"}, {}),
        ({"weight": "u4", "scales": "f2", "biases": "f2"}, {}),
        ({"weight_packed": "i4", "weight_scale": "f2"}, {}),
        ({"weight": ml_dtypes.float8_e4m3fn, "weight_scale_inv": "f4"}, {}),
        ({"down_blocks": "u1", "down_bias": "f4"}, {}),
        ({"codes": "i2", "codebooks": "f2"}, {}),
        ({"weight": "f2"}, {"quantization_config": {"quant_method": "compressed-tensors"}}),
        ({"weight": "f2"}, {"text_config": {"quantization": {"bits": 4}}}),
    ],
)
def test_a_quantised_model_is_refused_in_any_format(tmp_path, tensors, config):
    written(tmp_path, {f"h.0.up.{name}": ONES.astype(kind) for name, kind in tensors.items()}, config)
    with pytest.raises(LayerfoldError, match=r"is quantised.*adapter"):
        opened(tmp_path)


def test_an_adapter_for_a_quantised_model_is_taken(tmp_path):
    (tmp_path / "config.json").write_text('{"quantization_config": {"load_in_4bit": true}}')
    assert names(opened(written(tmp_path, {"h.0.up.lora_A.weight": ONES}, {"peft_type": "LORA"}))) == ["h.0"]


@pytest.mark.parametrize("kind", [ml_dtypes.float8_e4m3fn, ml_dtypes.float8_e5m2])
async def test_a_frozen_tensor_of_8_bit_floats_is_loaded_and_exported(tmp_path, kind):
    module = torch.nn.ModuleDict({"wte": torch.nn.Embedding(4, 4), "0": torch.nn.Linear(4, 4, bias=False)})
    checkpoint = opened(written(tmp_path, {"0.weight": ONES, "wte.weight": (ONES * 3).astype(kind)}, {}))
    checkpoint.check(1)
    again = opened(await exported(checkpoint, tmp_path / "out"))
    load_weights(module, again.layout, again.tensors)
    assert again.tensors["wte.weight"].dtype == kind and (module["wte"].weight == 3).all()


@pytest.mark.parametrize(
    ("edit", "cause"),
    [
        (lambda name, each: (name, each.ravel()[:0] if "up_proj" in name else each), r"up_proj.*\(0,\)"),
        (
            lambda name, each: (name, each[:10] if "up_proj" in name else each),
            r"up_proj.*\(10, 16\) in the file",
        ),
        (lambda name, each: (name.replace("layers.1", "layers.2"), each), r"needs model\.layers\.1"),
        (lambda name, each: (f"net.{name}", each), "needs model.embed_tokens"),
    ],
)
def test_weights_that_their_own_config_could_not_load_are_refused(tmp_path, edit, cause):
    saved(tmp_path, "llama")
    edited(tmp_path, lambda tensors: dict(edit(*item) for item in tensors.items()))
    with pytest.raises(LayerfoldError, match=cause):
        loadable.checked(opened(tmp_path), True)


def test_a_sound_classifier_passes_untouched(tmp_path):
    saved(tmp_path, "bert", transformers.AutoModelForSequenceClassification)
    checkpoint = opened(tmp_path)
    found, told = loadable.checked(checkpoint, True)
    assert found.layout == checkpoint.layout and not told


@pytest.mark.parametrize("start", ["pissa_niter_4", "corda", "lora_ga"])
def test_an_adapter_whose_base_nobody_can_build_again_is_refused(tmp_path, start):
    tensors, config = {"model.layers.0.q.lora_A.weight": ONES}, {"peft_type": "LORA"}
    assert opened(written(tmp_path, tensors, config | {"init_lora_weights": "pissa"}))
    with pytest.raises(LayerfoldError, match="save it as plain LoRA"):
        opened(written(tmp_path, tensors, config | {"init_lora_weights": start}))
