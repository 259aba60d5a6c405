"""From whole texts, the library must hold out, cut and score just what the Python client does."""

import dataclasses

import msgspec
import numpy as np
import pytest
import tokenizers
import torch
import transformers

from benchmarks.phone_task import Task, deltas_in, distance, run
from layerfold.client.training_text import Text
from layerfold.client.training_vocabulary import Vocabulary
from layerfold.kit.hub import tokens_of
from layerfold.models import tensor_files
from layerfold.protocol import tensors
from layerfold.protocol.messages import Profile
from layerfold.protocol.scores import BASE
from layerfold.protocol.update import UpdateFormat
from tests.kit.native import needs_library
from tests.kit.phones import WINDOW, WORDS, llama, version_of
from tests.models.tiny import tokenizer_with

pytestmark = needs_library
PHRASES = [
    "the cat sat on the mat.",
    "the category was catastrophic,",
    "then they thanked the theatre",
    "a cat is on a matter of 12",
    "sat on the satellite's edge",
    "unremarkably quick zebras jump",
]


def prose(rng, phrases):
    """With words that the vocabulary lacks."""
    return " ".join(rng.choice([*PHRASES, "жук", "the жук"], phrases))


def tokenizer_of(has_start):
    core = tokenizers.Tokenizer(tokenizers.models.BPE(unk_token="<unk>"))
    core.pre_tokenizer, core.decoder = tokenizers.pre_tokenizers.Metaspace(), tokenizers.decoders.Metaspace()
    marks = ["<unk>", "<s>", "</s>"]
    core.train_from_iterator(PHRASES, tokenizers.trainers.BpeTrainer(vocab_size=55, special_tokens=marks))
    if has_start:
        core.post_processor = tokenizers.processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", 1)])
    return transformers.PreTrainedTokenizerFast(tokenizer_object=core, unk_token="<unk>", eos_token="</s>")


def taught(drawn, folder):
    """A model that gets some words right."""
    module = llama(num_hidden_layers=1)
    optimiser = torch.optim.Adam(module.parameters(), 0.003)
    for _ in range(40):
        batch = torch.tensor([drawn()[:WINDOW] for _ in range(4)])
        module(batch, labels=batch).loss.backward()
        optimiser.step(), optimiser.zero_grad()
    return version_of(module, folder)


@pytest.fixture(scope="module")
def fluent(tmp_path_factory):
    rng, tokenizer = np.random.default_rng(0), tokenizer_of(False)
    return taught(lambda: tokenizer(prose(rng, 12)).input_ids, tmp_path_factory.mktemp("fluent"))


def word_lengths(spelling, tokens):
    """What an app works out from its own tokenizer."""
    words, unknown = spelling.words, {*spelling.unknown}
    for start, token in enumerate(tokens):
        if token in unknown:
            yield int(tokens[start - 1] not in unknown or words._piece(token).startswith(" "))
        else:
            yield (words._end(tokens, start, unknown) or start) - start


def both(version, folder, texts, tokenizer, **recipe):
    """The Python client's task, and the library's from the same files."""
    paths = [folder / f"{number}é.txt" for number in range(len(texts))]
    for path, each in zip(paths, texts, strict=True):
        path.write_text(each, encoding="utf-8")
    text, vocabulary, invitation = Text(paths, tokenizer), Vocabulary(tokenizer), version.invitation(**recipe)
    terms = invitation.recipe, version.trainer.module, np.random.default_rng(0)
    task = Task(invitation, Profile(2), text.batches(*terms), text.held_out(*terms), text.spelling)
    described = version.described(task) | {"batches": [], "held_out": []}
    described["vocabulary"]["start"] = vocabulary.start(texts)
    for path, tokens in zip(paths, map(vocabulary.read, texts), strict=True):
        lengths = [*word_lengths(text.spelling, tokens)]
        described["texts"].append({"name": path.name, "tokens": tokens, "word_lengths": lengths})
    return task, described


@pytest.mark.parametrize("has_start", [False, True])
def test_the_same_runs_are_scored_and_the_same_are_trained_on(fluent, has_start, tmp_path):
    """With steps for every run, and a rate too small to move a weight, their order does not matter."""
    rng = np.random.default_rng(1)
    texts = [prose(rng, phrases) for phrases in (150, 0, 60, *rng.integers(1, 9, 60), *[1] * 40)]
    task, described = both(
        fluent, tmp_path, texts, tokenizer_of(has_start), window=31, steps=1000, rate=1e-12
    )
    score, deltas = fluent.in_trainer(task)
    sent = UpdateFormat(fluent.layout, 2).parse(body := run(described).body)
    assert 0.1 < score.word_top1 < score.word_top3 < 0.9 and task.spelling.unknown
    assert msgspec.structs.astuple(sent.report[BASE]) == pytest.approx(
        msgspec.structs.astuple(score), abs=1e-5
    )
    assert sent.examples == len(task.batches) and distance(deltas_in(fluent.layout, body), deltas) < 1e-3


def test_each_turn_takes_the_recipes_steps_on_other_windows(fluent, tmp_path):
    texts = [prose(np.random.default_rng(2), 200)]
    _, described = both(fluent, tmp_path, texts, tokenizer_of(False), window=1000, steps=6)
    sent = [tensors.view(run(described).body) for _ in range(4)]
    assert {each.metadata["examples"] for each in sent} == {"6"}
    assert len({each.tensors["lm_head.weight"].data.tobytes() for each in sent}) == 4


def test_texts_with_nothing_to_predict_are_refused_unless_the_round_is_private(version):
    texts = [{"name": "a", "tokens": tokens, "word_lengths": []} for tokens in ([], [WORDS - 1])]
    for private_layers, status in ((), "no_text"), ((1,), "ok"):
        task = Task(version.invitation(private_layers=private_layers), Profile(1), [])
        assert run(version.described(task) | {"texts": texts}).status == status


def told_nothing(version, described, tokenizer):
    """The score of an app that leaves the vocabulary to the kit."""
    kit = version.add("kit", dataclasses.replace(version.kit, tokens=tokens_of(tokenizer)).encode())
    return (
        UpdateFormat(version.layout, 2)
        .parse(run(described | {"kit": kit, "vocabulary": {}}).body)
        .report[BASE]
    )


@pytest.mark.parametrize("case", ["start", "end is unknown", "end is only the end", "dropped"])
def test_the_kit_has_all_that_scores_need_of_the_tokenizer(fluent, case, tmp_path):
    tokenizer, rng = tokenizer_of(case == "start"), np.random.default_rng(3)
    texts = [prose(rng, 3).replace("ук", "") for _ in range(300)]
    if case.startswith("end"):
        tokenizer.eos_token = "<unk>"
    if case == "end is only the end":
        texts = [each.replace("ж", "cat") for each in texts]
    if case == "dropped":
        tokenizer.backend_tokenizer.model.unk_token = None
    task, described = both(fluent, tmp_path, texts, tokenizer, window=31, steps=100, rate=1e-12)
    got, wanted = told_nothing(fluent, described, tokenizer), fluent.in_trainer(task)[0]
    assert msgspec.structs.astuple(got) == pytest.approx(msgspec.structs.astuple(wanted), abs=1e-5)


@pytest.mark.parametrize(
    ("pieces", "words", "has_words"),
    [
        ("▁abc'-", ["a", "ab", "ac", "b'a", "c-b", "b'"], True),
        (["▁a", "▁b", "▁c'", "'a", "'", "b"], ["a", "b'a", "c'b", "a'", "a'b"], True),
        ([*"▁我们天", "▁a"], ["我们天", "我🙂", "们", "🙂", "a"], False),
        ([*"▁我", "▁a", "▁b"], ["a", "b", "a", "b", "我🙂"], True),
    ],
)
def test_letters_joints_and_scripts_without_spaces_are_scored_alike(pieces, words, has_words, tmp_path):
    tokenizer, rng = tokenizer_with(pieces), np.random.default_rng(4)
    tokenizer.add_special_tokens({"eos_token": "</s>"})
    texts = [" ".join(rng.choice(words, 40)) for _ in range(200)]
    version = taught(lambda: tokenizer(str(rng.choice(texts))).input_ids, tmp_path)
    task, described = both(version, tmp_path, texts, tokenizer, window=31, steps=300, rate=1e-12)
    got, wanted = told_nothing(version, described, tokenizer), version.in_trainer(task)[0]
    assert msgspec.structs.astuple(got) == pytest.approx(msgspec.structs.astuple(wanted), abs=1e-5)
    assert got.word_top3 > got.word_top1 + 0.15 if has_words else got.words is None


def test_a_kit_that_does_not_describe_the_tokens_scores_only_if_the_app_does(fluent, tmp_path):
    _, described = both(fluent, tmp_path, PHRASES * 30, tokenizer_of(False))
    parts = tensor_files.decode(fluent.kit.encode())
    del parts["kinds"], parts["tokenizer"]
    described["kit"] = fluent.add("kit", tensor_files.encode(parts))
    assert UpdateFormat(fluent.layout, 2).parse(run(described).body).report
    done = run(described | {"vocabulary": {}})
    assert not UpdateFormat(fluent.layout, 2).parse(done.body).report and "`layerfold kit`" in done.message


def test_a_message_that_is_held_out_is_not_trained_on_while_it_is_the_only_one(fluent, tmp_path):
    tokenizer, terms = tokenizer_of(False), (fluent.invitation().recipe, fluent.trainer.module)
    (other := tmp_path / "other").write_text(PHRASES[0])
    for path in (tmp_path / str(number) for number in range(100)):
        path.write_text("the cat")
        if Text([path, other], tokenizer).held_out(*terms, rng := np.random.default_rng(0)):
            break
    assert not Text([path], tokenizer).batches(*terms, rng)
    texts = [{"name": path.name, "tokens": Vocabulary(tokenizer).read("the cat")}]
    assert (
        run(fluent.described(Task(fluent.invitation(), Profile(1), [])) | {"texts": texts}).status
        == "no_text"
    )
