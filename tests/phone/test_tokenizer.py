"""The library's tokenizer against Hugging Face's, and training on strings against their tokens."""

import json
import random
import re
import subprocess
from pydoc_data.topics import topics

import pytest
import tokenizers
import transformers
from tokenizers import pre_tokenizers
from xxhash import xxh3_64_intdigest

from benchmarks.phone_task import Task, hub_version, run
from layerfold.client.training_words import Words
from layerfold.kit.patterns import Unlike, for_pcre2
from layerfold.kit.tokenizer import Unfit, portable
from layerfold.protocol.messages import Profile
from tests.kit.keyboards import FAMILIES, SCRIPTS, tokenizer_of
from tests.kit.native import BUILD, needs_library
from tests.kit.phones import llama

pytestmark = needs_library
HELP = topics["assignment"].splitlines()


def tokenized(tokenizer, texts, folder):
    for name, data in portable(tokenizer, ())._asdict().items():
        (folder / name).write_bytes(data)
    command = [BUILD / "layerfold-tokenize", folder / "rules", folder / "pieces"]
    printed = subprocess.check_output(command, input=b"".join(text + b"\xff" for text in texts))
    return [json.loads(line) for line in printed.splitlines()]


def by_hugging_face(tokenizer, text):
    return tokenizer(text, add_special_tokens=False, split_special_tokens=True).input_ids


@pytest.mark.parametrize("family", FAMILIES)
def test_the_tokens_are_hugging_faces_in_every_script(family, tmp_path):
    tokenizer = tokenizer_of(family, [*HELP, *SCRIPTS[:-3] * 3], 700)
    rng, characters = random.Random(0), "".join(SCRIPTS)
    texts = ["", " ", "a" * 5000, " " * 5000 + "a", *SCRIPTS, *topics["calls"].splitlines()]
    texts += ["".join(rng.choices(characters, k=20)) for _ in range(500)]
    if (
        family == "unigram"
    ):  # Its runs of one character tie, and it would spell a special token's name with it.
        texts = [text.replace("<end>", "") for text in texts if len(text) < 5000]
    found = tokenized(tokenizer, [text.encode() for text in texts], tmp_path)
    pairs = zip(texts, found, strict=True)
    assert [text for text, own in pairs if own["tokens"] != by_hugging_face(tokenizer, text)] == []


def differing(tokenizer, texts, folder):
    pairs = zip(texts, tokenized(tokenizer, [text.encode() for text in texts], folder), strict=True)
    return [text for text, own in pairs if own["tokens"] != by_hugging_face(tokenizer, text)]


@pytest.mark.parametrize("family", [*FAMILIES, "spaced bytes", "first", "never", "both"])
def test_added_tokens_get_hugging_faces_ids(family, tmp_path):
    words = ["lol", "lo", "lol!", "😀", "a b", " so", "▁▁", "e\u0301t", "ﬁn", "\n\n", "你好", "ok"]
    for seed in range(4):
        rng, form = random.Random(seed), {"spaced bytes": "gpt2", "both": "llama2"}.get(family, family)
        tokenizer = tokenizer_of(form if form in FAMILIES else "unigram", [*HELP, *SCRIPTS[:-3] * 3], 400)
        if family == "spaced bytes":
            tokenizer.backend_tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=True)
        elif family not in FAMILIES:
            scheme = "always" if family == "both" else family
            tokenizer.backend_tokenizer.pre_tokenizer = pre_tokenizers.Metaspace(prepend_scheme=scheme)
        chosen = rng.sample(words, 7)
        tokenizer.add_tokens([tokenizers.AddedToken(word, normalized=rng.random() < 0.5) for word in chosen])
        parts = [*words, " ", " ", "▁", "ét", "fin", "the", "Köln", "как"]
        texts = ["".join(rng.choices(parts, k=rng.randint(1, 6))) for _ in range(400)]
        assert differing(tokenizer, texts, tmp_path) == [], seed


def test_thousands_of_added_tokens_are_found(tmp_path):
    (tokenizer := tokenizer_of("gpt2", HELP, 300)).add_tokens([f"<unused{n}>" for n in range(6400)])
    assert differing(tokenizer, ["so <unused7><unused6399> <unused6400>"], tmp_path) == []


def cut_by(pattern):
    """Each word of up to two bytes is one token, so nearly any other cut gives other ids."""
    letters = sorted(pre_tokenizers.ByteLevel.alphabet())
    merges = [(first, second) for first in letters for second in letters]
    vocabulary = {piece: token for token, piece in enumerate([*letters, *map("".join, merges)])}
    made = tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, merges))
    steps = (
        pre_tokenizers.Split(tokenizers.Regex(pattern), "isolated"),
        pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False),
    )
    made.pre_tokenizer = pre_tokenizers.Sequence(list(steps))
    return transformers.PreTrainedTokenizerFast(tokenizer_object=made)


UPPER, LOWER = (rf"[{own}\p{{Lm}}\p{{Lo}}\p{{M}}&&[^\p{{Han}}]]" for own in (r"\p{Lu}\p{Lt}", r"\p{Ll}"))


@pytest.mark.parametrize(
    "pattern",
    [
        r" ?[^(\s|[.,!?…。，、।۔،])]+",
        rf"\p{{Han}}+|{UPPER}*{LOWER}+(?i:'s|'ll)?|{UPPER}+{LOWER}*|\s+(?!\S)",
        r"'(?i:[sdmt]|ll|ve)|[^\r\n\p{L}\p{N}]?+\p{L}++|\p{N}{1,3}+|\s++$|\s*[\r\n]",
        r"^.|\h{2}?o|\w{,2}\d|(?<=a|bc)[[:alpha:]]|[]\-x]\u0301|\p{Hiragana}|{",
    ],
    ids=["nested class", "intersection", "repeated repeat", "odds and ends"],
)
def test_a_pattern_cuts_where_oniguruma_does(pattern, tmp_path):
    rng, characters = random.Random(0), "".join(SCRIPTS) + "\u180e\u0085、〆ーſ_]-{\n" * 3
    texts = [*SCRIPTS, *("".join(rng.choices(characters, k=20)) for _ in range(1500))]
    assert differing(cut_by(pattern), texts, tmp_path) == []


@pytest.mark.parametrize(
    ("pattern", "named"),
    [
        (r"\ba", r"\b"),
        (r"(a)\1", r"\1"),
        (r"(?m:.)", "(?m:"),
        (r"(?i:ss)", "(?i:"),
        (r"a|(?=\d)", "no characters"),
        (r"(?:\w\W){9}", "more than PCRE2"),
    ],
)
def test_a_pattern_that_may_mean_another_thing_is_refused_by_name(pattern, named):
    with pytest.raises(Unlike, match=re.escape(named)):
        for_pcre2(pattern)


def test_bytes_that_are_not_utf8_are_read_as_replacement_characters(tmp_path):
    tokenizer, texts = tokenizer_of("neox", HELP, 400), [b"caf\xe9 au lait", b"a\xc3", b"\x80b", b"\xc0 c"]
    wanted = [by_hugging_face(tokenizer, text.decode(errors="replace")) for text in texts]
    assert [each["tokens"] for each in tokenized(tokenizer, texts, tmp_path)] == wanted


@pytest.mark.parametrize("family", ["gpt2", "llama2"])
def test_words_are_where_the_python_client_finds_them(family, tmp_path):
    tokenizer = tokenizer_of(family, [*HELP, *SCRIPTS * 3], 700)
    (found,) = tokenized(tokenizer, [f"So {' '.join(SCRIPTS[:-1])} so .".encode()], tmp_path)
    words, tokens = Words(tokenizer), found["tokens"]
    wanted = [(words._end(tokens, start, set()) or start) - start for start in range(len(tokens))]
    assert found["word_lengths"] == wanted and sum(map(bool, wanted)) > 30


def test_a_tokenizer_that_the_library_cannot_run_is_refused_with_the_cause():
    words = tokenizers.Tokenizer(tokenizers.models.WordLevel({"a": 0}, "a"))
    with pytest.raises(Unfit, match="neither Unigram nor plain BPE"):
        portable(transformers.PreTrainedTokenizerFast(tokenizer_object=words), ())
    (
        lowering := tokenizer_of("gpt2", HELP, 300)
    ).backend_tokenizer.normalizer = tokenizers.normalizers.Lowercase()
    with pytest.raises(Unfit, match="Lowercase"):
        portable(lowering, ())


def test_strings_give_the_same_deltas_and_scores_as_their_tokens(tmp_path):
    tokenizer, text = tokenizer_of("gpt2", HELP, 400), "So the value, Köln."
    model = llama(vocab_size=len(tokenizer), num_hidden_layers=1)
    version = hub_version(model, tmp_path, window=40, tokenizer=tokenizer)
    (own,) = tokenized(tokenizer, [text.encode()], tmp_path)
    lots = sorted(map(str, range(200)), key=lambda name: xxh3_64_intdigest(name.encode(), own["tokens"][0]))
    names = lots[0], lots[-1]  # One is held out. With one run of each kind, the library draws nothing.
    texts = [
        {"name": name, "tokens": [*own["tokens"], 0], "word_lengths": [*own["word_lengths"], 0]}
        for name in names
    ]
    strings = [{"name": name, "text": text} for name in names]

    def trained(invitation, **given):
        return run(version.described(Task(invitation, Profile(2), [])) | given)

    plain, private = version.invitation(steps=1), version.invitation(steps=1, private_layers=(0,))
    wanted = trained(plain, texts=texts)
    assert wanted.status == "ok" and b'"words":"0' in wanted.body
    assert trained(plain, strings=strings).body == wanted.body
    assert trained(plain, strings=strings[:1], texts=texts[1:]).body == wanted.body

    broken = [{"name": None, "text": text}, *strings]
    assert trained(plain, strings=broken).status == "bad_argument"
    unseen = trained(private, strings=broken)
    assert (unseen.status, unseen.body) == (
        "ok",
        trained(private, texts=texts).body,
    ) and "NULL" in unseen.message
