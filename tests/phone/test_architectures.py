"""The library against the `Trainer`, on text that no kit was traced or checked with."""

import peft
import pytest
import torch

from benchmarks import architectures
from benchmarks.phone_architectures import error_of
from benchmarks.phone_task import Task, Version, deltas_in, distance
from layerfold.kit.hub import window_of
from layerfold.kit.plan import Unsupported
from layerfold.protocol.messages import Profile
from layerfold.sim.standin import model as standin
from tests.kit.native import needs_library
from tests.kit.phones import WINDOW, llama, text, version_of

pytestmark = needs_library
KINDS = "gpt2 llama mistral qwen3 gemma2 phi gpt_neox opt mixtral mamba"


def assert_every_layer_trains_alike(version, batches, held_out):
    task = Task(version.invitation(rate=0.01), Profile(1024), batches, held_out)
    _, wanted = version.in_trainer(task)
    for task.spare_memory_bytes in (0, 1 << 30):
        done = version.in_library(task)
        assert done.status == "ok", done.message
        assert distance(deltas_in(version.layout, done.body), wanted) < 1e-3


@pytest.mark.parametrize("kind", KINDS.split())
def test_an_architecture_trains_as_in_the_trainer(kind, tmp_path, monkeypatch):
    monkeypatch.setitem(architectures.SMALL, 5, "sliding_window")  # Shorter than the text, so that it bites.
    assert error_of(kind, tmp_path) < 1e-3


def test_a_prompt_trains_in_front_of_the_text(tmp_path):
    options = peft.PromptTuningConfig(task_type="CAUSAL_LM", num_virtual_tokens=3, inference_mode=True)
    module = peft.get_peft_model(llama(num_hidden_layers=1), options)
    version = version_of(module, tmp_path, layers=("prompt_embeddings",))
    assert_every_layer_trains_alike(version, text(41, 20), [])


def test_longrope_has_a_kit_up_to_where_it_changes(tmp_path):
    rope = dict(rope_type="longrope", short_factor=[1.5] * 19, long_factor=[4.0] * 19, factor=2.0)
    rope |= dict(rope_theta=1e4, original_max_position_embeddings=WINDOW)
    module = llama(num_hidden_layers=1, rope_parameters=rope)
    assert_every_layer_trains_alike(
        version_of(module, tmp_path, window=window_of(module, WINDOW)), text(41, 9), []
    )
    with pytest.raises(Unsupported, match="LongRoPE changes past 40 tokens"):
        window_of(module, WINDOW + 1)


def test_the_stand_in_trains_on_several_sequences_at_once(tmp_path):
    module = standin.StandIn(standin.Shape(width=32, blocks=3, words=150, context=16))
    version = Version(tmp_path, standin.checkpoint(module), module, module, window=16, sequences=3)
    batches = [*text(17, 6, sequences=3), *text(9, sequences=2)]
    assert_every_layer_trains_alike(version, batches, batches)


def test_an_adapter_trains_on_the_base_that_its_kit_holds(tmp_path):
    module = peft.get_peft_model(llama(num_hidden_layers=2), peft.LoraConfig(r=4))
    version = version_of(module, tmp_path)
    assert version.kit.base
    assert_every_layer_trains_alike(version, text(41, 20, 41), [])


@pytest.mark.parametrize(("dtype", "precision"), [(torch.float16, "float32"), (torch.bfloat16, "bfloat16")])
def test_frozen_tensors_of_16_bits_and_the_other_downloads_are_read(dtype, precision, tmp_path):
    module = llama(num_hidden_layers=2, tie_word_embeddings=True)
    module.get_input_embeddings().weight.data[:, 0] *= 1e-4  # Subnormal in float16.
    assert_every_layer_trains_alike(
        version_of(module.to(dtype), tmp_path, precision=precision), text(41, 9), []
    )


def test_a_buffer_that_init_put_in_a_layer_stays_put_and_bars_private_rounds(tmp_path):
    module = standin.StandIn(standin.Shape(width=16, blocks=2, words=150, context=8))
    checkpoint, norm = standin.checkpoint(module), module.blocks[1].mlp_norm
    norm.register_buffer("weight", norm._parameters.pop("weight").detach())
    version = Version(tmp_path, checkpoint, module, module, window=8)
    assert_every_layer_trains_alike(version, text(9, 9), [])
    done = version.in_library(Task(version.invitation(private_layers=(1,)), Profile(1), text(9)))
    assert done.status == "unusable" and "blocks.1.mlp_norm.weight is not a weight" in done.message
