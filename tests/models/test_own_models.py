"""Plain PyTorch models: what trains, in which order, and whether the export loads as the original did."""

import json
from pathlib import Path

import pytest
import torch
import transformers
from safetensors.torch import load_file, load_model, save_file, save_model
from torch import nn

from layerfold.errors import LayerfoldError
from tests.models.tiny import exported, opened, saved


def write(folder, **parts):
    save_model(nn.ModuleDict(parts), folder / "own.safetensors")
    return folder / "own.safetensors"


@pytest.mark.parametrize(
    ("parts", "layers"),
    [
        (dict(gru=nn.GRU(4, 4, 2), fc1=nn.Linear(4, 4), fc2=nn.Linear(4, 9)), "gru.l0 gru.l1 fc1 fc2"),
        (
            dict(fc1=nn.Linear(4, 5), lstm=nn.LSTM(5, 3, bidirectional=True), fc2=nn.Linear(6, 9)),
            "fc1 lstm.l0 fc2",
        ),
        (dict(rnn=nn.LSTM(4, 5, proj_size=3), decoder=nn.Linear(3, 9)), "rnn.l0 head"),
        (dict(zeta=nn.Linear(4, 5), alpha=nn.Linear(5, 6), out=nn.Linear(6, 9)), "zeta alpha head"),
        (
            dict(conv1=nn.Conv1d(4, 5, 3), bn1=nn.BatchNorm1d(5), lstm=nn.LSTM(5, 5), fc=nn.Linear(5, 9)),
            "conv1 lstm.l0 head",
        ),
        (dict(attention=nn.MultiheadAttention(4, 2), dense=nn.Linear(4, 9)), "attention dense"),
    ],
)
def test_everything_but_the_embedding_trains_from_input_to_output(tmp_path, parts, layers):
    layout = opened(write(tmp_path, emb=nn.Embedding(9, 4), **parts)).layout
    assert [layer.name for layer in layout.layers] == layers.split()
    assert [spec.name for spec in layout.frozen if not spec.name.startswith("bn1.")] == ["emb.weight"]
    assert "bn1.weight" not in {spec.name for spec in layout.frozen}


def test_an_order_that_only_the_alphabet_would_give_is_asked_for(tmp_path):
    file = write(tmp_path, zeta=nn.Linear(4, 4), alpha=nn.Linear(4, 4))
    with pytest.raises(LayerfoldError, match=r"alpha comes before zeta.*--layers"):
        opened(file)
    assert [layer.name for layer in opened(file, layers=["zeta", "alpha"]).layout.layers] == ["zeta", "alpha"]


@pytest.mark.parametrize("kind", ["bert", "roberta", "distilbert"])
@pytest.mark.parametrize("tied", [False, True])
def test_a_masked_models_head_trains_unless_it_is_tied(tmp_path, kind, tied):
    saved(tmp_path, kind, transformers.AutoModelForMaskedLM, tie_word_embeddings=tied)
    assert opened(tmp_path).layout.layers[-1].kind == ("block" if tied else "head")


@pytest.mark.parametrize(("table", "head"), [("words", "head"), ("tok_emb", "proj"), ("encoder", "decoder")])
async def test_a_tie_leaves_as_it_came(tmp_path, table, head):
    module = nn.ModuleDict({table: nn.Embedding(9, 4), "gru": nn.GRU(4, 4), head: nn.Linear(4, 9, False)})
    module[head].weight = module[table].weight
    save_model(module, tmp_path / "once.safetensors")
    save_file(
        {name: each.clone() for name, each in module.state_dict().items()}, tmp_path / "twice.safetensors"
    )
    for name in ("once", "twice"):
        checkpoint = opened(tmp_path / f"{name}.safetensors")
        assert [layer.name for layer in checkpoint.layout.layers] == ["gru.l0"]
        out = await exported(checkpoint, tmp_path / name) / "model.safetensors"
        torch.testing.assert_close(load_file(out), load_file(tmp_path / f"{name}.safetensors"))
        assert opened(out).layout == checkpoint.layout
        assert opened(out, head=[head]).layout.layers[-1].size == 36
    load_model(module, tmp_path / "once/model.safetensors")


async def test_a_large_file_stays_one_file(tmp_path, monkeypatch):
    monkeypatch.setattr("layerfold.operator.export.SHARD_BYTES", 1)
    out = await exported(opened(write(tmp_path, gru=nn.GRU(4, 4, 3))), tmp_path / "out")
    assert [path.name for path in out.iterdir()] == ["model.safetensors"]


async def test_nested_files_and_named_code_travel_and_the_rest_is_listed(tmp_path):
    folder = tmp_path / "in"
    own = {
        "config.json": json.dumps(
            {"model_type": "x", "limit": float("inf"), "auto_map": {"AutoModel": "modeling_x.XModel"}}
        ),
        "modeling_x.py": "from .parts import Block\n",
        "parts.py": "",
        "additional_chat_templates/rag.jinja": "",
        "1_Pooling/config.json": "{}",
        "labels.csv": "",
    }
    for name, text in (own | {"train.py": "", "runs/config.json": "{}", "1_Pooling/x.bin": ""}).items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)
    save_file({"h.0.w": torch.ones(2)}, folder / "model.fp16.safetensors")
    assert opened(folder).left_behind == ("1_Pooling/x.bin", "labels.csv", "runs", "train.py")
    out = await exported(opened(folder / "model.fp16.safetensors", ["*.csv"]), tmp_path / "out")
    files = {path.relative_to(out).as_posix() for path in out.rglob("*") if path.is_file()}
    assert files == {*own, "model.safetensors"}
    for pattern in ("../out/config.json", str(out / "config.json"), "none.*"):
        with pytest.raises(LayerfoldError, match="matches no file inside"):
            opened(folder, [pattern])


def test_the_named_file_is_the_one_that_is_read(tmp_path):
    for name, count in (("model", 1), ("model-00001-of-00002", 2), ("adapter_model", 1)):
        save_file({f"h.{n}.w": torch.ones(2) for n in range(count)}, tmp_path / f"{name}.safetensors")
    index = tmp_path / "model.safetensors.index.json"
    index.write_text(json.dumps({"weight_map": {"h.1.w": "model-00001-of-00002.safetensors"}}))
    assert len(opened(index).layout.layers) == 2
    for name, cause in (
        ("", "a model and an adapter"),
        ("model-00001-of-00002.safetensors", "one shard"),
        ("adapter_model.safetensors", "no adapter_config"),
    ):
        with pytest.raises(LayerfoldError, match=cause):
            opened(tmp_path / name)
    (tmp_path / "adapter_config.json").write_text("{}")
    with pytest.raises(LayerfoldError, match=r"adapter_config\.json.*peft_type"):
        opened(tmp_path / "adapter_model.safetensors")


def test_all_the_code_that_a_config_needs_travels(tmp_path):
    classes = {"AutoModel": "modeling_x.iModel", "AutoTokenizer": [None, "words.Fast"]}
    needed = {
        "config.json": json.dumps({"auto_map": classes, "trained_on": "private.Text"}),
        "modeling_x.py": "from . import (first,  # private\n second as other)\nfrom .ops.fast import run\n",
        "ops/fast.py": "def run():\n    from ..third import x\n    from ...outside import y\n",
    } | dict.fromkeys(["first.py", "second.py", "third.py", "words.py", "ops/__init__.py"], "")
    (tmp_path / "in/ops").mkdir(parents=True)
    for name, text in (needed | {"private.py": "", "../outside.py": ""}).items():
        (tmp_path / "in" / name).write_text(text)
    save_file({"h.0.w": torch.ones(2)}, tmp_path / "in/model.safetensors")
    assert opened(tmp_path / "in").assets.keys() == needed.keys()


@pytest.mark.parametrize("source", ["", "tuned.safetensors"])
async def test_the_weights_that_a_config_names_are_read_and_their_export_loads(tmp_path, source):
    module = saved(folder := tmp_path / "in", "llama")
    (folder / "model.safetensors").rename(folder / "tuned.safetensors")
    save_file({"h.0.other": torch.ones(2)}, folder / "model.safetensors")
    config = json.loads((folder / "config.json").read_text()) | {"transformers_weights": "tuned.safetensors"}
    (folder / "config.json").write_text(json.dumps(config))
    out = await exported(opened(folder / source), tmp_path / "out")
    torch.testing.assert_close(type(module).from_pretrained(out).state_dict(), module.state_dict())
    (folder / "tuned.safetensors").unlink()
    with pytest.raises(LayerfoldError, match=r"lacks tuned\.safetensors"):
        opened(folder)


@pytest.mark.parametrize("case", ["plain", "current", "new file system", "killed before"])
async def test_an_empty_folder_is_filled_and_keeps_its_mode(tmp_path, monkeypatch, case):
    (out := tmp_path / "out").mkdir(mode=0o700)
    if case == "current":
        monkeypatch.chdir(out)
        out = Path()
    if left := {"new file system": "lost+found", "killed before": ".layerfold-draft-abc.folder"}.get(case):
        (out / left).mkdir()
    checkpoint = opened(write(tmp_path, gru=nn.GRU(4, 4)))
    await exported(checkpoint, out)
    assert {path.name for path in out.iterdir()} - {"lost+found"} == {"model.safetensors"}
    assert out.stat().st_mode & 0o777 == 0o700
    with pytest.raises(LayerfoldError, match="not an empty folder"):
        await exported(checkpoint, out)
