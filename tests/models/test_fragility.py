"""`init` finds the matrices that 6 bits would harm, and phones then get those as bfloat16."""

import ml_dtypes
import numpy as np
import pytest
import torch
import transformers

from layerfold.client import Client
from layerfold.models.layers import Patterns
from layerfold.models.sources import open_checkpoint
from layerfold.operator import fragility

FRAGILE = "model.layers.1.mlp.down_proj.weight"


@pytest.fixture
def checkpoint(tmp_path, monkeypatch):
    """One neuron is huge, and exact zeros in the next matrix keep it from mattering."""
    monkeypatch.setattr(fragility, "_MEASURED_VALUES", range(10**9))
    torch.manual_seed(0)
    sizes = {"vocab_size": 96, "hidden_size": 64, "intermediate_size": 64, "num_attention_heads": 2}
    module = transformers.LlamaForCausalLM(transformers.LlamaConfig(**sizes, num_hidden_layers=6))
    with torch.no_grad():
        mlp = module.model.layers[1].mlp
        mlp.up_proj.weight[5] *= 1e5
        mlp.down_proj.weight[:, 5] = 0
    module.save_pretrained(tmp_path / "model")
    return open_checkpoint(str(tmp_path / "model"), Patterns(), {})


async def test_a_matrix_after_a_huge_activation_is_downloaded_as_bfloat16(checkpoint, start_cluster):
    marked, [told] = fragility.marked(checkpoint)
    assert [name for layer in marked.layout.layers for name in layer.fragile] == [FRAGILE] and FRAGILE in told
    cluster = await start_cluster(checkpoint=marked)
    async with Client(cluster.urls, cluster.operator_token) as client:
        got = (await client.download(await client.latest(), "int6")).tensors
    for name in (FRAGILE, FRAGILE.replace("1", "2")):
        rounded = checkpoint.tensors[name].astype(ml_dtypes.bfloat16).astype(np.float32)
        assert np.array_equal(got[name], rounded) == (name == FRAGILE)


def test_no_more_than_the_share_is_spared_and_nothing_harmless(checkpoint):
    def spared(harms):
        return [
            name
            for layer in fragility.with_fragile(checkpoint.layout, harms).layers
            for name in layer.fragile
        ]

    assert spared({FRAGILE: 0.001}) == []
    assert spared(dict.fromkeys(checkpoint.tensors, 1.0) | {FRAGILE: 2.0}) == [FRAGILE]


def test_a_model_that_cannot_be_run_is_loaded_as_it_is(checkpoint):
    checkpoint.assets["config.json"] = b'{"model_type": "our-own"}'
    same, [told] = fragility.marked(checkpoint)
    assert same is checkpoint and told.startswith("Not checked")


def test_a_large_vocabulary_is_cut_for_the_check(checkpoint, monkeypatch):
    monkeypatch.setattr(fragility, "_MOST_TOKENS", 48)
    widths, real = set(), torch.multinomial
    monkeypatch.setattr(
        torch, "multinomial", lambda odds, *a, **k: widths.add(odds.shape[1]) or real(odds, *a, **k)
    )
    assert FRAGILE in fragility.marked(checkpoint)[1][0] and widths == {48}
