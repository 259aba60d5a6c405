"""Text reaches the model as it was typed, and what the vocabulary lacks earns nothing."""

import math
import unicodedata
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from tokenizers import Tokenizer, decoders, models, normalizers, pre_tokenizers, processors, trainers
from transformers import PreTrainedTokenizerFast

from layerfold.client.training_scores import score
from layerfold.client.training_text import Text
from layerfold.client.training_vocabulary import Spelling
from layerfold.client.training_words import Words
from layerfold.errors import LayerfoldError
from layerfold.protocol.recipe import Recipe
from tests.models.tiny import tokenizer_with

KNOWN, FOREIGN = "the cat sat on a mat ", "привет как дела 😀 "
MODULE = SimpleNamespace(config=SimpleNamespace(get_text_config=object), named_modules=list)
EVERYTHING = Recipe(steps=100_000), MODULE, np.random.default_rng(0)


def trained(model, text=KNOWN, spaces="meta", start=False, **names):
    core = Tokenizer(model)
    core.pre_tokenizer, core.decoder = {
        "meta": (pre_tokenizers.Metaspace(), decoders.Metaspace()),
        "bytes": (pre_tokenizers.ByteLevel(add_prefix_space=False), decoders.ByteLevel()),
        "split": (pre_tokenizers.WhitespaceSplit(), None),
    }[spaces]
    options = dict(special_tokens=["<s>", "<unk>"], show_progress=False)
    trainer = {
        models.BPE: lambda: trainers.BpeTrainer(**options),
        models.Unigram: lambda: trainers.UnigramTrainer(unk_token="<unk>", **options),
        models.WordLevel: lambda: trainers.WordLevelTrainer(**options),
    }[type(model)]()
    core.train_from_iterator([text.strip()] * 9, trainer)
    if start:
        core.post_processor = processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", 0)])
    return PreTrainedTokenizerFast(tokenizer_object=core, **names)


def text_of(folder, typed, tokenizer):
    (folder / "a.txt").write_text(typed, "utf-8")
    return Text([folder / "a.txt"], tokenizer)


def oracle(text, size):
    """The score of a model that foresees every token."""
    logits = 20.0 * torch.nn.functional.one_hot(text.tokens[None, 1:], size)
    return score(lambda _: logits, [text.tokens[None]], text.spelling)


@pytest.mark.parametrize(
    ("model", "options"),
    [
        (lambda: models.WordLevel(unk_token="<unk>"), dict(spaces="split", unk_token="<unk>")),
        (lambda: models.WordLevel(unk_token="<unk>"), dict(spaces="split")),
        (lambda: models.WordLevel(unk_token="<s>"), dict(spaces="split", unk_token="<s>", bos_token="<s>")),
        (lambda: models.WordLevel(unk_token="<s>"), dict(spaces="split", eos_token="<s>")),
        (models.Unigram, dict(unk_token="<unk>")),
        (lambda: models.BPE(unk_token="<unk>"), dict()),
        (models.BPE, dict()),
        (models.BPE, dict(spaces="bytes")),
        (models.BPE, dict(spaces="split")),
    ],
)
def test_text_outside_the_vocabulary_is_missed_however_well_it_is_foreseen(tmp_path, model, options):
    tokenizer = trained(model(), **options)
    known, mixed = (
        oracle(text_of(tmp_path, typed, tokenizer), len(tokenizer))
        for typed in (KNOWN * 9, KNOWN + FOREIGN * 99)
    )
    assert known.words == (1, 1) and mixed.word_top3 < 0.06
    assert known.top1 == 1 and known.loss < 1e-3
    assert mixed.top3 < 0.06 and mixed.loss > math.log(len(tokenizer))


def test_learning_to_expect_unknown_words_changes_no_score():
    tokens = torch.tensor([[2, *[2, 3, 1, 4] * 10]])

    def scored(unknown_logit):
        logits = torch.tensor([0, unknown_logit, 1.0, 0.5, 0.2, 0, 0, 0]).expand(1, 40, 8)
        found = score(lambda _: logits, [tokens], Spelling(unknown=[1]))
        return found.loss, found.top1, found.top3

    assert scored(-9) == pytest.approx(scored(1.1)) and scored(1.1)[1:] == (0.25, 0.75)


@pytest.mark.parametrize(
    "typed",
    [
        "সম\u09df বা\u09dcি ভাল\u09c7\u09be",
        "\u095bरूर ल\u095cकी",
        "दुसर\u093c्या",
        "مر\u0651\u064eة",
        "Viê\u0323t Nam\nco\u0301",
        "tôi co\u0301",
        "\u3000\uf900と\u00a0",
        "5 \u2126 και\u037e",
    ],
)
def test_typed_text_gets_the_tokenizers_own_tokens(tmp_path, typed):
    tokenizer = trained(models.BPE(), f"x {typed} {unicodedata.normalize('NFC', typed)} x", "bytes")
    assert text_of(tmp_path, typed, tokenizer).tokens.tolist() == tokenizer(typed).input_ids


def test_only_a_decomposed_script_is_mended_and_only_if_the_vocabulary_agrees(tmp_path):
    clean = "café 한국 がっこう সম\u09df ne\u0301e"
    tokenizer = trained(models.WordLevel(unk_token="<unk>"), clean, "split")
    saved = unicodedata.normalize("NFD", clean).replace("\u09af\u09bc", "\u09df") + "\ncafé"
    assert text_of(tmp_path, saved, tokenizer).tokens.tolist() == tokenizer(f"{clean} café").input_ids


@pytest.mark.parametrize(("model", "setting"), [(models.BPE, "dropout"), (models.Unigram, "alpha")])
def test_a_sampling_tokenizer_is_read_without_sampling_and_left_as_it_was(tmp_path, model, setting):
    tokenizer = trained(model(), "banana bandana nab ban anna nana band")
    wanted = tokenizer(typed := "banana bandana " * 99 + "ban").input_ids
    setattr(tokenizer.backend_tokenizer.model, setting, 0.25)
    assert text_of(tmp_path, typed, tokenizer).tokens.tolist() == wanted
    assert getattr(tokenizer.backend_tokenizer.model, setting) == 0.25


def test_sampling_that_cannot_be_switched_off_is_refused(tmp_path):
    class Random:
        eos_token_id = None

        def __call__(self, text, **_):
            return SimpleNamespace(input_ids=EVERYTHING[2].integers(99, size=len(text)))

    with pytest.raises(LayerfoldError, match="sampling"):
        text_of(tmp_path, KNOWN, Random()).windows(8)


def test_windows_have_their_start_token_without_latin_letters(tmp_path):
    text = text_of(tmp_path, FOREIGN * 9, trained(models.BPE(), FOREIGN, "split", start=True))
    assert {int(window[0]) for window in text.windows(8)} == {0}


@pytest.mark.parametrize("words", [2, 6, 14, 30, 100])
def test_about_a_tenth_of_short_files_is_held_out_and_none_that_was_trained_on(tmp_path, words):
    class Numbers:
        eos_token_id = None

        def __call__(self, text, **_):
            return SimpleNamespace(input_ids=[*map(int, text.split())])

    def tokens(cut, length):
        paths = [tmp_path / f"{number}.txt" for number in range(1000)]
        for number, path in enumerate(paths):
            path.write_text(" ".join(map(str, range(1000 * number, 1000 * number + length))))
        return {token for batch in cut(Text(paths, Numbers()), *EVERYTHING) for token in batch[0].tolist()}

    assert 0.06 < len(tokens(Text.held_out, words)) / (1000 * words) < 0.13
    assert not tokens(Text.batches, words) & tokens(Text.held_out, words + 5)


def test_a_word_counts_only_if_the_strip_would_show_all_of_it_and_no_more(tmp_path):
    pieces = ["▁a", "▁b", "▁c", "▁d", "▁к", "от", "s", ".", "▁", "日", "本", "?"]
    core = Tokenizer(models.Unigram([(piece, -1) for piece in pieces], len(pieces) - 1))
    core.pre_tokenizer, core.decoder = pre_tokenizers.Metaspace(), decoders.Metaspace()
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=core)
    spelling = Spelling(words=Words(tokenizer))

    def shown(typed, *guesses):
        """Each guess is the likeliest tokens after one of the text's, in order."""
        logits = torch.zeros(1, len(guesses), len(pieces))
        for place, guess in enumerate(guesses):
            for rank, piece in enumerate(guess.split()):
                logits[0, place, pieces.index(piece)] = 9 - rank
        return score(lambda _: logits, [torch.tensor([tokenizer(typed).input_ids])], spelling).words

    assert shown("a кот.", ". s ▁к", "от", "▁a") == (1, 1)
    assert shown("a кот.", "▁a ▁b ▁к", "от", ".") == (0, 1)
    assert shown("a кот.", "▁a ▁b ▁c ▁к", "от", ".") == (0, 0)
    assert shown("a кот.", "▁к", "s от", ".") == (0, 0)
    assert shown("a кот.", "▁к", "от", "s .") == (0, 0)
    assert shown("a s.", "▁", "s", ".") == (1, 1)
    assert shown("a кот", "▁к", "от") is None
    assert shown("a 日本.", "▁", "日", "本", ".") is None


def test_a_tokenizer_that_does_not_show_where_words_begin_gives_no_word_scores(tmp_path):
    tokenizer = trained(models.BPE())
    tokenizer.backend_tokenizer.decoder = None
    assert oracle(text_of(tmp_path, "cats than moat " * 9, tokenizer), len(tokenizer)).words is None


def test_a_tokenizer_that_raises_for_what_it_lacks_reads_the_rest(tmp_path):
    tokenizer = trained(models.WordLevel(unk_token="absent"), spaces="split")
    assert oracle(text_of(tmp_path, KNOWN * 9, tokenizer), len(tokenizer)).words == (1, 1)
    with pytest.raises(LayerfoldError, match="the tokenizer cannot read"):
        text_of(tmp_path, FOREIGN, tokenizer).windows(8)


def foreseen(text, size, guesses):
    """The word scores, if each token in `guesses` is followed by those chances, and the rest is foreseen."""
    logits = 20.0 * torch.nn.functional.one_hot(text.tokens[1:], size)
    for token, chances in guesses.items():
        logits[text.tokens[:-1] == token] = torch.tensor([chances.get(n, 1e-6) for n in range(size)]).log()
    return score(lambda _: logits[None], [text.tokens[None]], text.spelling).words


@pytest.mark.parametrize("joint", "'’-")
@pytest.mark.parametrize("pieces", ["▁l J a b", "▁lJ a b", "▁l Ja Jb", "▁l J a. b."])
def test_a_word_goes_on_past_an_apostrophe_or_a_hyphen(tmp_path, joint, pieces):
    tokenizer = tokenizer_with(pieces := pieces.replace("J", joint).split())
    *stem, one, other = pieces
    typed = "".join("".join([*stem, end]) for end in (one, one, other, other, other, one)).replace("▁", " ")
    last, guess = tokenizer.convert_tokens_to_ids([stem[-1], one])
    assert foreseen(text_of(tmp_path, typed, tokenizer), len(tokenizer), {last: {guess: 1}}) == (0.25, 0.25)


def test_a_closing_quotation_mark_is_no_part_of_the_word(tmp_path):
    tokenizer = tokenizer_with(["▁a", "'", "."])
    word, stop = tokenizer.convert_tokens_to_ids(["▁a", "."])
    assert foreseen(text_of(tmp_path, "a' a' a'", tokenizer), len(tokenizer), {word: {stop: 1}}) == (1, 1)


@pytest.mark.parametrize("space", "\u00a0\u202f\u2009")
def test_a_word_after_any_space_is_counted(space):
    tokenizer = trained(models.BPE(), f"{KNOWN}{space} \u2000 \u00c0 \u00a1", "bytes")
    for tokens in (
        tokenizer(f"the cat{space}sat on a").input_ids,
        in_bytes(tokenizer, f"the cat{space}sat on a"),
    ):
        logs = torch.zeros(len(tokens), len(tokenizer))
        assert len([*Words(tokenizer).ranks(logs, tokens, set())]) == 3


def in_bytes(tokenizer, typed):
    return tokenizer.convert_tokens_to_ids([*"".join(tokenizer.tokenize(typed))])


@pytest.mark.parametrize("stem", ["", "th"])
def test_a_model_of_letters_has_three_words_in_its_strip(tmp_path, stem):
    tokenizer = tokenizer_with("▁thabcd")
    text = text_of(tmp_path, " ".join(stem + end for end in "aabcda"), tokenizer)
    last, *ends = tokenizer.convert_tokens_to_ids([f"▁{stem}"[-1], *"abcd"])
    chances = dict(zip(ends, (0.6, 0.25, 0.1, 0.05), strict=True))
    assert foreseen(text, len(tokenizer), {last: chances}) == (0.25, 0.75)


@pytest.mark.parametrize("odd", ["🙂", " 🙂 ", " a "])
def test_text_without_spaces_has_no_word_scores_for_an_odd_sign(tmp_path, odd):
    tokenizer = tokenizer_with([*"▁我们明天", "▁a"])
    assert oracle(text_of(tmp_path, f"我们{odd}明天", tokenizer), len(tokenizer)).words is None
    assert oracle(text_of(tmp_path, "a a a a a 我🙂 a", tokenizer), len(tokenizer)).words == (1, 1)


def test_a_tokenizer_that_puts_a_space_before_every_text_has_word_scores(tmp_path):
    core = (tokenizer := trained(models.BPE())).backend_tokenizer
    core.pre_tokenizer = pre_tokenizers.Sequence([])
    core.normalizer = normalizers.Sequence([normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")])
    assert oracle(text_of(tmp_path, KNOWN * 9, tokenizer), len(tokenizer)).words == (1, 1)
