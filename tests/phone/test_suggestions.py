"""Runnable models of two architectures, and the words that the library finds with them."""

import copy
import json
import subprocess
from types import SimpleNamespace

import onnx
import pytest
import tokenizers
import torch
import transformers

from benchmarks.phone_task import RUNTIME
from benchmarks.suggestions import suggested
from layerfold.protocol import names
from layerfold.runnable import eight_bits
from layerfold.runnable.making import Unrunnable, make_runnable
from tests.kit.keyboards import SCRIPTS, learned, tokenizer_of
from tests.kit.native import BUILD, needs_library

pytestmark = needs_library


def made_of(family, folder):
    model, tokenizer = learned(family)
    if family == "gpt2":
        tokenizer.backend_tokenizer.normalizer = tokenizers.normalizers.NFKC()
    made = make_runnable(copy.deepcopy(model), tokenizer)
    (path := folder / "model.onnx").write_bytes(made.data)
    return SimpleNamespace(model=model, tokenizer=tokenizer, path=path, start=[0] * (family == "gpt2"))


def chance_of(made, before, word):
    """By PyTorch, of the word and a full stop in their usual tokens."""
    first, tokens = (made.start + made.tokenizer(text).input_ids for text in (before, f"{before} {word}."))
    with torch.no_grad():
        chances = made.model(input_ids=torch.tensor([tokens])).logits[0].softmax(1)
    return float(chances[range(len(first) - 1, len(tokens) - 1), tokens[len(first) :]].prod())


def check_words(made):
    cases = {
        "see you ": ["tomorrow", "tonight", "later"],
        "see you t": ["tomorrow", "tonight", "there"],
        "see you ton": ["tonight"],
        "see you tonight": ["tonight"],
        "see you there,": ["my"],
        "see you there, my well-": ["well-known"],
        "I d": ["don't"],
        "": ["see"],
        "Grü": ["Grüße"],
        "Grüße aus K": ["Köln"],
        "как д": ["дела"],
    }
    answers = dict(zip(cases, suggested(made.path, cases)[0], strict=True))
    assert {typed: answers[typed]["words"][: len(words)] for typed, words in cases.items()} == cases
    assert [answers[typed]["begun_bytes"] for typed in ("see you ", "Grü", "see you there, my well-")] == [
        0,
        4,
        5,
    ]
    wanted = [chance_of(made, "see you", word) for word in cases["see you "]]
    assert answers["see you "]["chances"] == pytest.approx(wanted, rel=0.05)


def check_that_the_cache_changes_nothing(made):
    text = "see you there, my well-known friend. Grüße aus Köln. I don't know. see you tomorrow."
    ends = [*range(len(text)), *range(len(text), 50, -1), 7, 20, 8, 4, 20, 8]
    typed, _ = suggested(made.path, [text[:end] for end in ends])
    afresh, _ = suggested(made.path, [each for end in ends for each in ("?", text[:end])])
    for one, other in zip(typed, afresh[1::2], strict=True):
        assert one["chances"][:1] == pytest.approx(other["chances"][:1], rel=0.01)


def check_any_text(made):
    texts = [text.replace("\0", "").encode() for text in SCRIPTS]
    texts += [
        b"\xff\xc3",
        b"see you \xe2\x80",
        b"a" * 100_000,
        b"a-" * 50_000,
        b" " * 100_000,
        b"see you " * 99_999,
    ]
    texts += [text.encode()[:end].replace(b"\0", b"") for text in SCRIPTS[3:] for end in range(0, 40, 3)]
    command = [BUILD / "layerfold-suggest", RUNTIME, made.path]
    printed = subprocess.check_output(command, input=b"".join(text + b"\0" for text in texts))
    for text, answer in zip(texts, map(json.loads, printed.splitlines()[:-1]), strict=True):
        begun = text[len(text) - answer["begun_bytes"] :].decode()
        assert all(word.startswith(begun) and word.split() == [word] for word in answer["words"]), text[:80]
        assert answer["chances"] == sorted(answer["chances"], reverse=True)


def check_the_manual_key_by_key(made):
    """A begun word that the vocabulary can spell always has a suggestion, if only itself."""
    known = ["see you tomorrowtonightlater", "как тдела aus Grüßeköln", "I don't tonigthereknow"]
    odd = [
        "Ko\u0308ln Gru\u0308ß",
        "see 1\ufe0f\u20e3 you ☺\ufe0e",
        "ﬁ™ \u09df\u095b a\u0323\u0307",
        "see \u0301",
    ]
    keys = [
        (text[:end], text in known) for text in known + odd + SCRIPTS[2:7] for end in range(len(text) + 1)
    ]
    answers = suggested(made.path, [typed for typed, _ in keys])[0]
    for (typed, is_known), answer in zip(keys, answers, strict=True):
        begun = typed.encode()[len(typed.encode()) - answer["begun_bytes"] :].decode()
        assert not begun or begun[0].isalpha(), typed
        assert all(word.startswith(begun) and word[0].isalpha() for word in answer["words"]), typed
        if is_known and len(made.tokenizer(begun).input_ids) < 14 and not begun.endswith("'"):
            assert answer["words"], typed


def check_bad_files(made):
    def status_of(name, data):
        if data is not None:
            made.path.with_name(name).write_bytes(data)
        command = [BUILD / "layerfold-suggest", RUNTIME, made.path.with_name(name), "see "]
        return json.loads(subprocess.run(command, capture_output=True).stdout).get("status", "ok")

    def with_notes(**changes):
        model = onnx.load(made.path)
        notes = {each.key: each.value for each in model.metadata_props}
        notes["layerfold"] = json.dumps(json.loads(notes["layerfold"]) | changes.pop("own", {}))
        onnx.helper.set_model_props(
            model, notes | {f"layerfold.{key}": value for key, value in changes.items()}
        )
        return model.SerializeToString()

    data, looping = made.path.read_bytes(), onnx.load(made.path)
    looping.graph.node[0].op_type = "Loop"
    assert status_of(name := f"v1-runnable.{names.digest(data)}", data) == "ok"
    assert status_of(name, data[:-1] + b"?") == status_of("missing", None) == "damaged"
    unusable = [b"", data[:-9], looping.SerializeToString(), with_notes(own={"format": 2})]
    unusable += [with_notes(pieces="00"), with_notes(rules="{}")]
    assert [status_of("other", each) for each in unusable] == ["unusable"] * len(unusable)
    assert status_of("other", with_notes(own={"words": 7})) == "runtime"


@pytest.mark.parametrize("family", ["gpt2", "llama2"])
def test_a_runnable_model_suggests_what_its_weights_have_learned(family, tmp_path):
    """One test, since an export takes seconds."""
    made = made_of(family, tmp_path)
    matrices = [each for each in onnx.load(made.path).graph.initializer if min([*each.dims, 99][:2]) >= 24]
    assert {each.data_type for each in matrices if len(each.dims) == 2} == {onnx.TensorProto.INT8}
    check_words(made)
    check_that_the_cache_changes_nothing(made)
    check_any_text(made)
    check_the_manual_key_by_key(made)
    check_bad_files(made)


def test_a_model_that_chooses_otherwise_in_8_bits_is_refused_with_the_figure(monkeypatch):
    tokenizer = tokenizer_of("gpt2", SCRIPTS, 280)
    torch.manual_seed(0)
    config = transformers.GPT2Config(
        vocab_size=len(tokenizer), n_positions=32, n_embd=16, n_layer=1, n_head=2, tie_word_embeddings=False
    )
    monkeypatch.setattr(eight_bits, "_LARGEST_CODE", 2)
    with pytest.raises(Unrunnable, match=r"in 8 bits, \d+\.\d% of its first choices .* and 95% must be"):
        make_runnable(transformers.GPT2LMHeadModel(config), tokenizer)


def test_a_model_with_no_keys_and_values_is_refused():
    tokenizer = tokenizer_of("gpt2", SCRIPTS, 280)
    config = transformers.MambaConfig(vocab_size=len(tokenizer), hidden_size=8, num_hidden_layers=1)
    with pytest.raises(Unrunnable, match="cache of keys and values"):
        make_runnable(transformers.MambaForCausalLM(config), tokenizer)
