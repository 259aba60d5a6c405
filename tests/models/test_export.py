"""Models that transformers built go through version 0's files, and come back the same."""

import json
import os

import pytest
import torch
import transformers
from msgspec.structs import replace
from safetensors.torch import save_file

from layerfold.aggregator.closing.revert import reverted
from layerfold.errors import LayerfoldError, Missing
from layerfold.models.layers import Patterns
from layerfold.models.sources import open_checkpoint
from layerfold.operator.export import _trained_layers, export
from layerfold.operator.initialise import write_version_0
from layerfold.protocol import weights
from layerfold.protocol.messages import Origin, RoundRecord
from tests.models.tiny import Files, opened

TOKENS = torch.tensor([[3, 1, 4, 1, 5]])
SIZES = dict(vocab_size=32, hidden_size=8, intermediate_size=16, num_attention_heads=2, num_hidden_layers=11)
BLOCKS = list(range(11))
MODELS = {
    "gpt2": ("AutoModelForCausalLM", torch.float32, dict(vocab_size=32, n_embd=8, n_head=2, n_layer=11)),
    "llama": ("AutoModelForCausalLM", torch.bfloat16, SIZES),
    "bert": ("AutoModelForMaskedLM", torch.float16, SIZES),
    "t5": (
        "AutoModelForSeq2SeqLM",
        torch.float32,
        dict(vocab_size=32, d_model=8, d_ff=8, d_kv=4, num_layers=2),
    ),
}
LAYERS = {
    "gpt2": [f"transformer.h.{i}" for i in BLOCKS],
    "llama": [*(f"model.layers.{i}" for i in BLOCKS), "head"],
    "bert": [f"bert.encoder.layer.{i}" for i in BLOCKS],
    "t5": ["encoder.block.0", "encoder.block.1", "decoder.block.0", "decoder.block.1"],
}


async def load(kind, folder):
    auto, dtype, sizes = MODELS[kind]
    model = getattr(transformers, auto).from_config(transformers.AutoConfig.for_model(kind, **sizes))
    model.to(dtype).save_pretrained(folder, max_shard_size="4KB")
    checkpoint, files = open_checkpoint(str(folder), Patterns(), {}), Files()
    checkpoint.check(8)
    return await write_version_0(files, None, checkpoint), files


def reopen(kind, folder):
    model, report = getattr(transformers, MODELS[kind][0]).from_pretrained(folder, output_loading_info=True)
    assert not any(report.values())
    return model


def assert_loads_with(trained, folder):
    loaded = reopen("llama", folder).state_dict()
    assert all(torch.equal(loaded[name].float(), torch.tensor(array)) for name, array in trained.items())


def train_first_layer(manifest, files, change):
    layer = manifest.layout.layers[0]
    flat = weights.decode_layer(layer, files[manifest.layers[0].float32.name]) + change
    trained, blobs = weights.encode_layer(1, layer, flat)
    files.update(blobs)
    return replace(
        manifest, version=1, layers=(replace(trained, steps=1), *manifest.layers[1:])
    ), weights.split(layer, flat)


@pytest.mark.parametrize(
    ("version", "sources", "is_trained"), [(0, "a", False), (3, "a", True), (0, "ba", True)]
)
async def test_a_copy_is_untrained_only_if_its_source_was(tmp_path, version, sources, is_trained):
    manifest, _ = await load("gpt2", tmp_path / "in")
    copy = replace(manifest, taken_from=Origin("a", version), inherited=dict.fromkeys(sources, 0.0))
    assert bool(_trained_layers(copy)) == is_trained


@pytest.mark.parametrize("kind", MODELS)
async def test_version_0_gives_identical_logits(kind, tmp_path, monkeypatch):
    if kind != "gpt2":
        monkeypatch.setattr("layerfold.operator.export.SHARD_BYTES", 3000)
    manifest, files = await load(kind, tmp_path / "in")
    assert [layer.name for layer in manifest.layout.layers] == LAYERS[kind]
    await export(manifest, files.fetch, tmp_path / "out")
    assert (tmp_path / "out/model.safetensors").exists() == (kind == "gpt2")
    inputs = {"input_ids": TOKENS} | ({"decoder_input_ids": TOKENS} if kind == "t5" else {})
    before, after = (reopen(kind, tmp_path / name)(**inputs).logits for name in ("in", "out"))
    assert after.dtype == MODELS[kind][1] and torch.equal(before, after)
    assert open_checkpoint(str(tmp_path / "out"), Patterns(), {}).layout == manifest.layout


async def test_a_change_too_small_for_bfloat16_survives_export_and_loading(tmp_path):
    manifest, files = await load("llama", tmp_path / "in")
    manifest, trained = train_first_layer(manifest, files, 1e-6)
    assert (await export(manifest, files.fetch, tmp_path / "exact")).widened
    assert_loads_with(trained, tmp_path / "exact")

    assert (await export(manifest, files.fetch, tmp_path / "small", "original")).rounded
    assert reopen("llama", tmp_path / "small").dtype == torch.bfloat16


async def test_every_export_of_a_version_has_the_same_bytes(tmp_path):
    manifest, files = await load("gpt2", tmp_path / "in")
    exports = set()
    for attempt in range(12):
        await export(manifest, files.fetch, folder := tmp_path / str(attempt))
        exports.add(tuple((path.name, path.read_bytes()) for path in sorted(folder.iterdir())))
    assert len(exports) == 1


async def test_a_failed_export_leaves_nothing(tmp_path):
    manifest, files = await load("bert", tmp_path / "in")
    with pytest.raises(LayerfoldError, match="outgrown F16"):
        await export(train_first_layer(manifest, files, 1e6)[0], files.fetch, tmp_path / "out", "original")
    with pytest.raises(LayerfoldError, match="unusable name"):
        await export(replace(manifest, assets={"../x": manifest.learning}), files.fetch, tmp_path / "out")
    del files[manifest.layers[-1].float32.name]
    with pytest.raises(Missing):
        await export(manifest, files.fetch, tmp_path / "out")
    assert [path.name for path in tmp_path.iterdir()] == ["in"]


async def test_a_reverted_version_is_exported_as_exactly_as_the_one_it_went_back_to(tmp_path):
    first, files = await load("llama", tmp_path / "in")
    older, trained = train_first_layer(first, files, 1e-6)
    latest = replace(older, version=2, round=RoundRecord(0, 1, "muon", (), ()))
    assert (await export(reverted(latest, older), files.fetch, tmp_path / "trained")).widened
    assert_loads_with(trained, tmp_path / "trained")
    assert (await export(reverted(latest, older), files.fetch, tmp_path / "small", "original")).rounded
    assert not (await export(reverted(latest, first), files.fetch, tmp_path / "untrained")).widened


@pytest.mark.parametrize("stated", [{"dtype": "bfloat16"}, {"torch_dtype": "float16"}, {}])
async def test_float32_layers_load_unrounded_whatever_type_the_config_or_the_embedding_has(tmp_path, stated):
    config = transformers.AutoConfig.for_model("llama", **SIZES, tie_word_embeddings=True)
    module = transformers.AutoModelForCausalLM.from_config(config)
    module.model.embed_tokens.to(torch.float32 if stated else torch.bfloat16)
    module.save_pretrained(tmp_path / "in")
    path = tmp_path / "in/config.json"
    path.write_text(
        json.dumps({k: v for k, v in json.loads(path.read_text()).items() if k != "dtype"} | stated)
    )
    first = await write_version_0(files := Files(), None, opened(tmp_path / "in"))
    await export(first, files.fetch, tmp_path / "untrained")
    assert (tmp_path / "untrained/config.json").read_bytes() == path.read_bytes()

    manifest, trained = train_first_layer(first, files, 1e-6)
    assert (await export(manifest, files.fetch, tmp_path / "out")).widened
    assert_loads_with(trained, tmp_path / "out")


@pytest.mark.parametrize("shard_bytes", [3000, 1 << 29])
async def test_untrained_weights_that_travel_as_other_files_are_left_out(tmp_path, monkeypatch, shard_bytes):
    monkeypatch.setattr("layerfold.operator.export.SHARD_BYTES", shard_bytes)
    manifest, files = await load("llama", tmp_path / "in")
    (tmp_path / "in/notes.md").touch()
    (tmp_path / "in/pytorch_model.bin").touch()
    assert list(opened(tmp_path / "in", ["*"]).assets) == [
        "config.json",
        "generation_config.json",
        "notes.md",
    ]
    with pytest.raises(LayerfoldError, match="matches only weights"):
        opened(tmp_path / "in", ["*.safetensors"])

    stale = dict.fromkeys(["model.safetensors", "model.safetensors.index.json"], manifest.frozen)
    manifest, trained = train_first_layer(replace(manifest, assets=manifest.assets | stale), files, 1e-6)
    await export(manifest, files.fetch, tmp_path / "out")
    assert_loads_with(trained, tmp_path / "out")


async def test_an_export_is_on_the_disk_before_it_has_its_name_and_its_name_before_it_ends(
    tmp_path, monkeypatch
):
    monkeypatch.setattr("layerfold.operator.export.SHARD_BYTES", 3000)
    manifest, files = await load("llama", tmp_path / "in")
    manifest = replace(manifest, assets=manifest.assets | {"deep/er/notes": manifest.learning})
    out, synced = tmp_path / "new/out", set()
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: synced.add((os.fstat(descriptor).st_ino, out.exists()))
    )
    await export(manifest, files.fetch, out)
    assert {(path.stat().st_ino, False) for path in (tmp_path, out, *out.rglob("*"))} <= synced
    assert (out.parent.stat().st_ino, True) in synced


@pytest.mark.parametrize("top", [{}, {"dtype": "bfloat16"}])
async def test_a_config_of_the_users_own_changes_only_in_a_type_at_its_top(tmp_path, top):
    own = {"width": 2, "tokens": {"dtype": "uint16"}, "cache": {"dtype": "float16"}}
    (tmp_path / "config.json").write_text(json.dumps(own | top))
    save_file({"h.0.w": torch.ones(2, 2, dtype=torch.bfloat16)}, tmp_path / "model.safetensors")
    first = await write_version_0(files := Files(), None, opened(tmp_path))
    await export(train_first_layer(first, files, 1e-6)[0], files.fetch, tmp_path / "out")
    assert json.loads((tmp_path / "out/config.json").read_text()) == own | dict.fromkeys(top, "float32")
