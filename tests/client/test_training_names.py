"""A step comes back under the file's names, wherever the module keeps those values."""

import dataclasses

import numpy as np
import peft
import pytest
import torch
import transformers
from msgspec.structs import replace
from safetensors.torch import load_file, save_file
from transformers import core_model_loading

from layerfold.client.training import Trainer
from layerfold.errors import LayerfoldError
from layerfold.protocol import weights
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from tests.models.tiny import TOKENS, exported, opened, saved


def trainer_of(module, checkpoint, **options):
    def loss(tokens):
        return module(input_ids=tokens, labels=tokens, use_cache=False).loss

    return Trainer(module, checkpoint.layout, loss, rate=0.5, **options)


async def check_one_step(source, load, out, trained, **options):
    checkpoint, reference = opened(source), load(source).requires_grad_()
    reference(input_ids=TOKENS, labels=TOKENS).loss.backward()
    trainer = trainer_of(load(source), checkpoint, **options)
    for parameter in (parameter for layer in trainer.parameters for parameter in layer):
        parameter.zero_()
    trainer.load(checkpoint.tensors)
    tensors = dict(checkpoint.tensors)
    for index, delta in trainer.train([TOKENS], range(len(trainer.parameters))).items():
        layer = checkpoint.layout.layers[index]
        tensors |= weights.split(layer, weights.join(layer, tensors) + delta)
    result = load(await exported(dataclasses.replace(checkpoint, tensors=tensors), out))
    moved = 0
    for name, start in reference.named_parameters():
        moves = start.grad is not None and any(word in name for word in trained)
        torch.testing.assert_close(result.get_parameter(name), start - 0.5 * start.grad if moves else start)
        moved += moves
    assert moved and len(trainer.blocks()) >= 2


INKLING2 = dict(unpadded_vocab_size=22, head_dim=8, swa_head_dim=8, moe_intermediate_size=16)
INKLING2 |= dict(intermediate_size=32, swa_num_attention_heads=4, swa_num_key_value_heads=2)
INKLING2 |= dict(n_layers_per_attn_res_block=2)
INKLING2 |= dict(num_key_value_heads=2, n_routed_experts=4, num_experts_per_tok=2)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_a_head_that_is_cut_and_cast_as_it_loads_can_be_trained(tmp_path, dtype):
    module = type(saved(tmp_path, "inkling2_text", **INKLING2)).from_pretrained(tmp_path, dtype=dtype)
    layout = opened(tmp_path).layout

    def loss(tokens):
        return module(tokens, use_cache=False).logits.float().square().mean()

    loss(TOKENS).backward()
    wanted, head = -0.5 * module.lm_head.weight.grad.float(), len(layout.layers) - 1
    delta = Trainer(module, layout, loss, rate=0.5).train([TOKENS], [head])[head]
    found = torch.from_numpy(weights.split(layout.layers[head], delta)["model.llm.unembed.weight"])
    torch.testing.assert_close(found, torch.cat([wanted, torch.zeros(2, 16)]), rtol=0.02, atol=1e-9)


@pytest.mark.parametrize("compute", [lambda x: x + 1, lambda x: 2 * x, torch.abs, torch.round])
def test_a_head_that_is_computed_as_it_loads_is_refused(tmp_path, monkeypatch, compute):
    module, rule = saved(tmp_path, "inkling2_text", **INKLING2), core_model_loading.Inkling2UnpadVocab
    convert = rule.convert
    monkeypatch.setattr(
        rule, "convert", lambda *given, **named: {k: compute(v) for k, v in convert(*given, **named).items()}
    )
    trainer = Trainer(module, opened(tmp_path).layout, lambda x: module(x, use_cache=False).logits.mean())
    with pytest.raises(LayerfoldError, match="has no way back"):
        trainer.train([TOKENS], [len(trainer.parameters) - 1])


@pytest.mark.parametrize(
    ("kind", "changes"),
    [("gpt_neox", {}), ("mixtral", dict(num_key_value_heads=2, num_local_experts=12))],
)
async def test_renamed_and_fused_tensors(tmp_path, kind, changes):
    load = type(saved(tmp_path / "in", kind, **changes)).from_pretrained
    await check_one_step(tmp_path / "in", load, tmp_path / "out", ["layers.", "lm_head", "embed_out"])


async def test_a_file_with_no_prefix_old_names_and_a_dropped_tensor(tmp_path):
    kind = type(saved(tmp_path / "in", "t5", transformers.AutoModelForSeq2SeqLM, decoder_start_token_id=0))
    file = tmp_path / "in/model.safetensors"
    dropped = "decoder.block.0.layer.1.EncDecAttention.relative_attention_bias.weight"
    save_file(load_file(file) | {dropped: torch.ones(32, 2)}, file)
    await check_one_step(tmp_path / "in", kind.from_pretrained, tmp_path / "out", ["block."])
    assert load_file(tmp_path / "out/model.safetensors")[dropped].eq(1).all()

    kind = type(saved(tmp_path / "gpt2", "gpt2"))
    file = tmp_path / "gpt2/model.safetensors"
    save_file({name.removeprefix("transformer."): each for name, each in load_file(file).items()}, file)
    await check_one_step(tmp_path / "gpt2", kind.from_pretrained, tmp_path / "gpt2-out", [".h."])


@pytest.mark.parametrize(
    "options",
    [
        dict(target_modules=["q_proj"], use_dora=True),
        dict(target_modules=["v_proj", "embed_tokens", "lm_head"]),
        dict(target_modules=["v_proj"], modules_to_save=["lm_head"]),
    ],
)
async def test_an_adapter_under_any_name_on_a_base_that_the_phone_has(tmp_path, options):
    base = saved(tmp_path / "base", "llama")
    peft.get_peft_model(base, peft.LoraConfig(r=2, init_lora_weights=False, **options)).save_pretrained(
        tmp_path / "in"
    )

    def load(folder):
        return peft.PeftModel.from_pretrained(type(base).from_pretrained(tmp_path / "base"), folder, "mine")

    await check_one_step(tmp_path / "in", load, tmp_path / "out", [".mine"], recompute=True)


def test_a_compiled_module_has_the_same_tensors(tmp_path):
    module = saved(tmp_path, "gpt_neox")
    compiled = Trainer(torch.compile(module, backend="eager"), opened(tmp_path).layout, None)
    assert [*map(len, compiled.parameters)] == [12, 12, 1]


def test_a_module_with_fewer_blocks_or_half_a_parameter_is_refused(tmp_path):
    module = saved(tmp_path / "two", "mixtral", num_key_value_heads=2)
    saved(tmp_path / "three", "mixtral", num_key_value_heads=2, num_hidden_layers=3)
    with pytest.raises(LayerfoldError, match=r"layer model\.layers\.2 has"):
        trainer_of(module, opened(tmp_path / "three"))
    with pytest.raises(LayerfoldError, match=r"one parameter in the module.*one layer"):
        trainer_of(module, opened(tmp_path / "two", freeze=["*.experts.0"]))


def test_a_tie_that_init_was_told_to_part_is_refused(tmp_path):
    module = saved(tmp_path, "llama")
    module.lm_head.weight = module.model.embed_tokens.weight
    with pytest.raises(LayerfoldError, match=r"--tie \S*lm_head\.weight|--tie \S*embed_tokens\.weight"):
        trainer_of(module, opened(tmp_path))


@pytest.mark.parametrize("is_one_parameter", [False, True])
def test_a_tied_tensor_gets_the_gradient_of_each_of_its_uses_once(tmp_path, is_one_parameter):
    module = saved(tmp_path, "llama", tie_word_embeddings=True)
    module(input_ids=TOKENS, labels=TOKENS).loss.backward()
    wanted, layout = -0.5 * module.lm_head.weight.grad, opened(tmp_path, head=["model.embed_tokens"]).layout
    if not is_one_parameter:
        module.lm_head.weight = torch.nn.Parameter(module.lm_head.weight.detach().clone())
    layout = replace(layout, tied={"lm_head.weight": "model.embed_tokens.weight"})
    trainer = Trainer(module, layout, lambda x: module(input_ids=x, labels=x).loss, rate=0.5)
    found = weights.split(layout.layers[-1], trainer.train([TOKENS], [2])[2])["model.embed_tokens.weight"]
    torch.testing.assert_close(torch.from_numpy(found), wanted)


def test_an_adapter_whose_head_is_a_view_of_its_embedding_must_freeze_both(tmp_path):
    base = saved(tmp_path / "base", "llama", tie_word_embeddings=True)
    targets = ["q_proj", "embed_tokens", "lm_head"]
    module = peft.get_peft_model(base, peft.LoraConfig(r=2, target_modules=targets, ensure_weight_tying=True))
    module.save_pretrained(tmp_path / "in")
    with pytest.raises(LayerfoldError, match="share their memory in the module"):
        trainer_of(module, opened(tmp_path / "in"))
    checkpoint = opened(tmp_path / "in", freeze=["*.embed_tokens", "*.lm_head"])
    trainer = trainer_of(module, checkpoint)
    trainer.load(checkpoint.tensors)
    assert trainer.train([TOKENS], [0, 1]).keys() == {0, 1}


def test_a_load_reaches_the_buffers_of_a_module_that_has_been_cast_since():
    module = torch.nn.Linear(2, 2, bias=False)
    module.register_buffer("mean", torch.zeros(2))
    layout = Layout((Layer("only", (TensorSpec("weight", (2, 2)),)),), (TensorSpec("mean", (2,)),))
    trainer = Trainer(module, layout, module)
    module.bfloat16()
    trainer.load({"weight": np.ones((2, 2), np.float32), "mean": np.ones(2, np.float32)})
    assert module.mean.tolist() == [1, 1]
