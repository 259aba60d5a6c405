import json
import random
import shutil

import huggingface_hub
import ml_dtypes
import numpy as np
import pytest
from safetensors.numpy import save_file

from layerfold.errors import LayerfoldError
from layerfold.models.layers import Patterns, find_layout
from layerfold.models.sources import open_checkpoint
from layerfold.protocol.layout import TensorSpec

ONES = np.ones((2, 2), np.float32)


def layers_of(names, **patterns):
    specs = [TensorSpec(name, (2, 2)) for name in names]
    random.Random(0).shuffle(specs)
    return [layer.name for layer in find_layout(specs, {}, Patterns(**patterns)).layers]


@pytest.fixture
def opened(tmp_path):
    def open_and_check(tensors, config=None, ties=None, max_layers=8, **patterns):
        save_file(tensors, tmp_path / "model.safetensors")
        (tmp_path / "config.json").write_text(json.dumps(config or {}))
        checkpoint = open_checkpoint(str(tmp_path), Patterns(**patterns), ties or {})
        checkpoint.check(max_layers)
        return checkpoint

    return open_and_check


@pytest.mark.parametrize(
    "layers",
    [
        [f"h.{i}" for i in range(12)],
        ["0", "2", "10"],
        ["layer_2", "layer_10"],
        ["layer1.0", "layer1.1", "layer2.0"],
        ["model.encoder.layers.0", "model.encoder.layers.1", "model.decoder.layers.0"],
        ["encoder.encoder.layer.0", "decoder.model.decoder.layers.0"],
        ["wav2vec2.feature_extractor.conv_layers.0", "wav2vec2.encoder.layers.0"],
        ["model.vision_tower.layers.0", "model.language_model.layers.0"],
    ],
)
def test_layers_run_from_input_to_output_whatever_the_files_order(layers):
    assert layers_of([f"{layer}.{part}" for layer in layers for part in ("fc1.weight", "bias")]) == layers


def test_lists_that_lie_side_by_side_are_zipped():
    names = [f"t.{part}.{i}.w" for part in ("attentions", "ffns", "layer_norm1") for i in range(2)]
    assert layers_of(names) == ["t.*.0", "t.*.1"]
    assert layers_of(["mlp.0.w", "mlp.1.w", "convs.0.w", "convs.1.w"]) == [
        "convs.0",
        "convs.1",
        "mlp.0",
        "mlp.1",
    ]


def test_patterns_override_what_is_found():
    names = ["wte.weight", "up.1.w", "up.10.w", "up.2.w", "down.0.w", "last.w", "lm_head.weight"]
    assert layers_of(names) == ["down.0", "up.1", "up.2", "up.10", "head"]
    assert layers_of(names, freeze=["up.1", "lm_*"]) == ["down.0", "up.2", "up.10"]
    assert layers_of(names, layers=["wte", "up.{n}.*"], head=["last"]) == [
        "wte",
        "up.1",
        "up.2",
        "up.10",
        "head",
    ]
    with pytest.raises(LayerfoldError, match=r"'upp\.\{n\}' matches no tensor"):
        layers_of(names, layers=["upp.{n}"])
    with pytest.raises(LayerfoldError, match="matches both"):
        layers_of(names, layers=["up.{n}", "*.2"])
    with pytest.raises(LayerfoldError, match="--layers"):
        layers_of(["weight", "lm_head.weight"])


def test_buffers_are_frozen_even_inside_a_block(opened):
    buffers = {
        "h.0.attn.bias": np.triu(np.full((1, 1, 4, 4), -np.inf, np.float32), 1),
        "h.0.attn.masked_bias": np.array(-1e4, np.float32),
        "h.0.rotary.inv_freq": ONES[0],
        "h.0.bn.running_var": ONES[0],
        "h.0.bn.num_batches_tracked": np.array(7),
        "h.0.keep": np.ones(3, bool),
    }
    layout = opened({"h.0.attn.c_attn.bias": ONES[0], "h.0.gate": np.array(1, np.float32), **buffers}).layout
    assert {spec.name for spec in layout.frozen} == buffers.keys()
    assert [spec.name for spec in layout.layers[0].tensors] == ["h.0.attn.c_attn.bias", "h.0.gate"]


def test_only_copies_of_an_embedding_are_tied(opened):
    tensors = dict.fromkeys(
        ["shared.weight", "encoder.embed_tokens.weight", "lm_head.weight", "h.0.w", "h.1.w"], ONES
    )
    layout = opened(tensors).layout
    assert layout.tied == {"encoder.embed_tokens.weight": "shared.weight", "lm_head.weight": "shared.weight"}
    assert [layer.name for layer in layout.layers] == ["h.0", "h.1"]
    assert opened(tensors, {"tie_word_embeddings": False}).layout.layers[-1].kind == "head"
    assert opened(tensors | {"lm_head.weight": 2 * ONES}).layout.layers[-1].kind == "head"
    assert len(opened(tensors, ties={"h.1.w": "h.0.w"}).layout.layers) == 1
    with pytest.raises(LayerfoldError, match="they differ"):
        opened(tensors | {"h.1.w": 2 * ONES}, ties={"h.1.w": "h.0.w"})


@pytest.mark.parametrize(
    ("tensors", "cause"),
    [
        ({"h.0.w": np.array([np.nan], ml_dtypes.bfloat16)}, "h.0.w holds NaN"),
        (
            {"h.0.w": ONES, "wte.weight": np.array([np.inf], np.float16)},
            "wte.weight holds NaN or an infinity",
        ),
        ({"h.0.w": np.ones(2)}, "h.0.w is F64"),
        ({"h.0.w": np.ones(2, ml_dtypes.float8_e4m3fn)}, "h.0.w is quantised, as F8_E4M3"),
        ({f"h.{i}.w": ONES for i in range(1025)}, "1,025 layers"),
        ({f"h.{i % 2}.w{i}": ONES for i in range(4097)}, "4,097 tensors"),
        ({"h.0." + "w" * (1 << 20): ONES}, "bytes of header"),
        ({}, "no tensors"),
    ],
)
def test_a_model_that_cannot_be_trained_is_refused_by_name(opened, tensors, cause):
    with pytest.raises(LayerfoldError, match=cause):
        opened(tensors)


def test_only_a_models_own_files_become_public(opened, tmp_path):
    for name in ("tokenizer.json", "service-account.json", "train.txt", ".env"):
        (tmp_path / name).write_text("{}")
    assert list(opened({"h.0.w": ONES}).assets) == ["config.json", "tokenizer.json"]


def test_an_incomplete_folder_is_refused(tmp_path):
    def refused(cause):
        with pytest.raises(LayerfoldError, match=cause):
            open_checkpoint(str(tmp_path), Patterns(), {})

    first, second = (f"model-0000{i}-of-00002.safetensors" for i in (1, 2))
    (tmp_path / "pytorch_model.bin").touch()
    refused("only safetensors")
    save_file({"h.0.w": ONES}, tmp_path / first)
    refused("has neither")
    (tmp_path / "model.safetensors.index.json").write_text(
        json.dumps({"weight_map": {"h.0.w": first, "h.1.w": second}})
    )
    refused(f"cannot read .*{second}")
    (tmp_path / second).write_bytes((tmp_path / first).read_bytes()[:-1])
    refused(f"cannot read .*{second}")
    save_file({"h.2.w": ONES}, tmp_path / second)
    refused(r"lists h\.1\.w")


def test_a_tie_that_only_the_metadata_records_is_kept(tmp_path):
    save_file(
        {"h.0.w": ONES, "lm_head.weight": ONES}, tmp_path / "m.safetensors", {"wte.weight": "lm_head.weight"}
    )
    layout = open_checkpoint(str(tmp_path / "m.safetensors"), Patterns(), {}).layout
    assert layout.tied == {"wte.weight": "lm_head.weight"}
    assert [spec.name for spec in layout.frozen] == ["lm_head.weight"]


TRIL = np.tri(32, dtype=np.float32)


@pytest.mark.parametrize(
    ("tensor", "is_frozen"),
    [
        (TRIL, True),
        (TRIL.T[None].astype(ml_dtypes.bfloat16), True),
        (TRIL - np.tri(32, k=-8, dtype=np.float32), True),
        (np.where(TRIL, 0, -np.inf).astype(np.float16), True),
        (np.where(TRIL, np.arange(32) * np.reshape([0.5, 0.25], (2, 1, 1)), -1e4).astype(np.float32), True),
        (np.eye(32, dtype=np.float32), False),
        (0 * TRIL, False),
        (TRIL * np.random.default_rng(0).random((32, 32), np.float32), False),
    ],
)
def test_a_causal_mask_is_frozen_whatever_its_name(opened, tensor, is_frozen):
    layout = opened({"h.0.w": ONES, "h.0.odd": np.ascontiguousarray(tensor)}).layout
    assert bool(layout.frozen) == is_frozen


def test_freeze_lets_in_a_buffer_with_an_infinity_but_no_such_weight(opened):
    tensors = {"h.0.w": ONES, "h.0.limits": np.array([-np.inf, np.inf], np.float32)}
    with pytest.raises(LayerfoldError, match=r"h\.0\.limits holds .*--freeze"):
        opened(tensors)
    assert [spec.name for spec in opened(tensors, freeze=["*.limits"]).layout.frozen] == ["h.0.limits"]
    with pytest.raises(LayerfoldError, match=r"h\.1\.weight holds"):
        opened({"h.0.w": ONES, "h.1.weight": ONES * np.inf}, freeze=["h.1"])


@pytest.mark.parametrize("stored", [3, 1])
@pytest.mark.parametrize("order", [1, -1])
def test_a_chain_of_ties_is_one_tensor(opened, order, stored):
    ties = dict([("h.1.w", "h.0.w"), ("h.2.w", "h.1.w")][::order])
    layout = opened({f"h.{i}.w": ONES for i in range(stored)}, ties=ties).layout
    assert layout.tied == {"h.1.w": "h.0.w", "h.2.w": "h.0.w"}


def test_a_declared_tie_joins_or_turns_round_one_that_was_found(opened):
    tensors = dict.fromkeys(["wte.weight", "lm_head.weight", "h.0.w", "h.1.w"], ONES)
    tied = opened(tensors, ties={"h.1.w": "lm_head.weight"}).layout.tied
    assert tied == {"lm_head.weight": "wte.weight", "h.1.w": "wte.weight"}
    turned = {"wte.weight": "lm_head.weight"}
    assert opened(tensors, ties=turned).layout.tied == turned


def test_an_adapters_biases_train_and_its_copy_of_the_base_does_not():
    names = [f"m.h.0.q.{end}" for end in ("base_layer.bias", "base_layer.lora_A.weight")] + [
        "m.lm_head.base_layer.weight"
    ]
    layout = find_layout([TensorSpec(name, (2, 2)) for name in names], {}, Patterns(), "adapter")
    assert [spec.name for spec in layout.frozen] == names[2:]


@pytest.mark.parametrize("index", ["model.safetensors.index.json", "tuned.safetensors.index.json"])
def test_a_hub_model_comes_with_the_shards_that_its_index_lists(tmp_path, monkeypatch, index):
    hub, cache = tmp_path / "hub", tmp_path / "cache/commit"
    shards = {"h.0.w": "model.safetensors-00001-of-00002.safetensors", "h.1.w": "parts/[b].safetensors"}
    for folder in hub, cache:
        (folder / "parts").mkdir(parents=True)
    for name, shard in shards.items():
        save_file({name: ONES}, hub / shard)
    (hub / index).write_text(json.dumps({"weight_map": shards}))
    (hub / "config.json").write_text(json.dumps({"transformers_weights": index} if "tuned" in index else {}))

    def download(repository, revision, allow_patterns):
        assert revision == ("commit" if (cache / "config.json").exists() else None)
        names = [*shards.values(), index, "config.json"]
        for name in huggingface_hub.utils.filter_repo_objects(names, allow_patterns=allow_patterns):
            shutil.copy(hub / name, cache / name)
        return cache

    monkeypatch.setattr(huggingface_hub, "snapshot_download", download)
    listed = [*shards.values(), index, "config.json", ".gitattributes", "parts/notes", "onnx/a", "onnx/b"]
    monkeypatch.setattr(huggingface_hub, "list_repo_files", lambda repository, revision: listed)
    checkpoint = open_checkpoint("acme/tiny", Patterns(), {})
    assert checkpoint.tensors.keys() == shards.keys() and checkpoint.left_behind == ("onnx", "parts/notes")


@pytest.mark.parametrize("pattern", ["**/*.txt", "./top.txt", "*.txt", "sub/**/*.txt", "*/[a-i]*.txt"])
def test_file_takes_the_same_from_the_hub_as_from_a_folder(tmp_path, monkeypatch, pattern):
    hub, cache, names = tmp_path / "hub", tmp_path / "cache", ["top.txt", "sub/in.txt", "sub/deep/in.txt"]
    for folder in hub, cache:
        (folder / "sub/deep").mkdir(parents=True)
    for name in (names := [*names, "model.safetensors"]):
        save_file({"h.0.w": ONES}, hub / name)

    def download(repository, revision, allow_patterns):
        for name in huggingface_hub.utils.filter_repo_objects(names, allow_patterns=allow_patterns):
            shutil.copy(hub / name, cache / name)
        return cache

    monkeypatch.setattr(huggingface_hub, "snapshot_download", download)
    monkeypatch.setattr(huggingface_hub, "list_repo_files", lambda repository, revision: names)
    there, here = (open_checkpoint(source, Patterns(), {}, [pattern]) for source in ("acme/tiny", str(hub)))
    assert there.assets == here.assets


@pytest.mark.parametrize("error", [OverflowError("timestamp out of range"), Exception("peer hung up")])
def test_any_failure_of_the_hubs_library_is_a_message(monkeypatch, error):
    def download(*_, **__):
        raise error

    monkeypatch.setattr(huggingface_hub, "snapshot_download", download)
    with pytest.raises(LayerfoldError, match=f"the hub did not give it.*{error}"):
        open_checkpoint("acme/tiny", Patterns(), {})
