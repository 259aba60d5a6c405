"""Two tokenizers count as the same exactly when they give the same ids."""

import json
import sys

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.models import Checkpoint, token_ids
from layerfold.operator import new_model
from layerfold.operator import tokenizers as notes
from layerfold.protocol import names, records
from layerfold.protocol.weights import require_alike
from layerfold.storage import connect

tokenizers = pytest.importorskip("tokenizers")
transformers = pytest.importorskip("transformers")

TEXT = ["The cat sat on the mat, and then the other cat ate that rat.", "Élan 123 été"] * 3


def trained():
    core = tokenizers.Tokenizer(tokenizers.models.BPE())
    core.pre_tokenizer = tokenizers.pre_tokenizers.ByteLevel(add_prefix_space=False)
    alphabet = tokenizers.pre_tokenizers.ByteLevel.alphabet()
    trainer = tokenizers.trainers.BpeTrainer(special_tokens=["<|endoftext|>"], initial_alphabet=alphabet)
    core.train_from_iterator(TEXT, trainer)
    return core


def files_in(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


@pytest.fixture
def own(tmp_path):
    """The files of a team's own tokenizer."""
    wrapped = transformers.PreTrainedTokenizerFast(tokenizer_object=trained(), eos_token="<|endoftext|>")
    wrapped.save_pretrained(tmp_path / "own")
    return files_in(tmp_path / "own")


def edited(files, name, change):
    change(table := json.loads(files[name]))
    return files | {name: json.dumps(table).encode()}


def saved_again(tmp_path, source):
    tokenizer = token_ids.load(str(tmp_path / source))
    tokenizer.pad_token = tokenizer.eos_token
    tokenizer("the cat", truncation=True, max_length=3, padding="max_length")
    tokenizer.save_pretrained(tmp_path / "again")
    return files_in(tmp_path / "again")


def test_saving_it_again_changes_nothing(own, tmp_path):
    def with_old_merges(saved):
        saved["model"]["merges"] = [" ".join(pair) for pair in saved["model"]["merges"]]

    variants = (
        saved_again(tmp_path, "own"),
        edited(own, "tokenizer.json", with_old_merges),
        edited(own, "tokenizer.json", lambda saved: saved["model"].update(dropout=0.5)),
        edited(own, "tokenizer_config.json", lambda saved: saved.update(model_max_length=5)),
    )
    assert all(one != own for one in variants)
    assert {token_ids.identify(one).ids for one in variants} == {token_ids.identify(own).ids}


def test_a_stock_tokenizer_is_the_same_in_its_old_files_and_another_with_a_prefix_space(tmp_path):
    (old := tmp_path / "old").mkdir()
    trained().model.save(str(old))
    (old / "tokenizer_config.json").write_text('{"tokenizer_class": "GPT2Tokenizer"}')
    first, again = token_ids.identify(files_in(old)), token_ids.identify(saved_again(tmp_path, "old"))
    assert first.ids == again.ids and first.files != again.files
    for setting in "add_prefix_space", "add_bos_token":
        files = edited(
            files_in(old), "tokenizer_config.json", lambda saved, on=setting: saved.update({on: True})
        )
        assert token_ids.identify(files).ids != first.ids


def swap_ids(saved):
    vocabulary = saved["model"]["vocab"]
    vocabulary["a"], vocabulary["b"] = vocabulary["b"], vocabulary["a"]


@pytest.mark.parametrize(
    "change",
    [
        swap_ids,
        lambda saved: saved["added_tokens"][0].update(lstrip=True),
        lambda saved: saved["added_tokens"][0].update(single_word=True),
        lambda saved: saved["model"]["merges"].reverse(),
        lambda saved: saved["pre_tokenizer"].update(add_prefix_space=True),
        lambda saved: saved.update(normalizer={"type": "Lowercase"}),
        lambda saved: saved.update(normalizer={"type": "NFC"}),
        lambda saved: saved.update(
            normalizer={"type": "Replace", "pattern": {"String": "ж"}, "content": "z"}
        ),
        lambda saved: saved.update(
            normalizer={"type": "Replace", "pattern": {"String": "qzq"}, "content": ""}
        ),
    ],
)
def test_whatever_changes_some_texts_ids_makes_it_another(own, change):
    assert token_ids.identify(edited(own, "tokenizer.json", change)).ids != token_ids.identify(own).ids


def test_another_end_of_text_makes_it_another(tmp_path):
    (core := trained()).add_special_tokens(["<|end|>"])
    for end in "endoftext", "end":
        wrapped = transformers.PreTrainedTokenizerFast(tokenizer_object=core, eos_token=f"<|{end}|>")
        wrapped.save_pretrained(tmp_path / end)
    assert len({token_ids.identify(files_in(tmp_path / end)).ids for end in ("endoftext", "end")}) == 2


def test_a_models_own_code_is_never_run_and_transformers_is_optional(own, monkeypatch):
    mapped = {"auto_map": {"AutoTokenizer": ["tokenization_x.X", None]}}
    assert not token_ids.identify(edited(own, "tokenizer_config.json", lambda saved: saved.update(mapped)))
    monkeypatch.setitem(sys.modules, "transformers", None)
    assert not token_ids.identify(own)


def test_a_hash_that_release_0_6_0_noted_still_tells_the_files_apart(own):
    note = names.digest(f"tokenizer.json {names.digest(own['tokenizer.json'])}".encode())[:16]
    listed, other = records.Models(tokenizers={"de": note}), edited(own, "tokenizer.json", swap_ids)
    notes.require_the_same(listed, "de", own, token_ids.identify(own))
    with pytest.raises(LayerfoldError, match="nothing noted its ids"):
        notes.require_the_same(listed, "de", other, token_ids.identify(other))


@pytest.mark.parametrize("is_noted_at_init", [True, False])
async def test_init_takes_a_name_again_by_the_ids(
    start_cluster, tiny_checkpoint, tiny_settings, own, tmp_path, monkeypatch, is_noted_at_init
):
    def model(files):
        return Checkpoint(tiny_checkpoint.layout, tiny_checkpoint.tensors, files)

    cluster, again = await start_cluster(), saved_again(tmp_path, "own")
    with monkeypatch.context() as as_by_an_earlier_release:
        if not is_noted_at_init:
            as_by_an_earlier_release.setattr(token_ids, "identify", lambda _: None)
        ref = await cluster.add_model("de", model(own), tiny_settings)
    first = await cluster.operator_of("de").manifest()
    await cluster.delete_model(ref.model)
    splits = edited(own, "tokenizer_config.json", lambda saved: saved.update(split_special_tokens=True))
    async with connect(cluster.storage_urls) as storage:
        await new_model._require_the_names_tokenizer(storage.ledger, storage.blobs, "de", model(again))
        with pytest.raises(LayerfoldError, match="gave other ids"):
            await new_model._require_the_names_tokenizer(storage.ledger, storage.blobs, "de", model(splits))

    if is_noted_at_init:
        await cluster.add_model("fr", model(again), tiny_settings)
        require_alike(first, second := await cluster.operator_of("fr").manifest())
        with pytest.raises(LayerfoldError, match="differ in their tokenizer"):
            require_alike(first, replace(second, tokenizer=UNSET))
