"""A Hugging Face tokenizer as the phone library takes it: rules that cut text into words, and their pieces.

The pieces are a SentencePiece model in which each token has its own id. See journal/runnable-model.md.
"""

import json
import re
from collections.abc import Iterator, Sequence
from typing import Any, Literal, NamedTuple

import msgspec
import numpy as np
import sentencepiece
import tokenizers
from sentencepiece.sentencepiece_model_pb2 import ModelProto, TrainerSpec

from layerfold.errors import LayerfoldError
from layerfold.kit.patterns import Unlike, for_pcre2

_BYTE_LEVEL_WORDS = r"'s|'t|'re|'ve|'m|'ll|'d| ?\p{L}+| ?\p{N}+| ?[^\s\p{L}\p{N}]+|\s+(?!\S)|\s+"
_BYTE = re.compile("<0x[0-9A-F]{2}>")
_MOST_SPLITS, _TRIALS, _MOST_DIFFERENT = 16, 20_000, 0.01
Step = dict[str, Any]


class Unfit(LayerfoldError):
    def __init__(self, why: str) -> None:
        super().__init__(f"the phone library cannot run this model's tokenizer: {why}")


class Rules(msgspec.Struct, kw_only=True):
    """In the order in which the library applies them."""

    format: int = 1
    size: int
    """Of the vocabulary. A later piece stands for what it drops."""
    raw_added: dict[str, int] = {}
    """Added tokens that are found in the text as it is. The stretches between them go on one by one."""
    form: Literal["", "NFC", "NFKC"] = ""
    prefix: Literal["never", "if_missing", "always"] = "never"
    """When a text gets a space before it. With `always`, each stretch does now."""
    space: str = " "
    """How a space is written."""
    is_space_normalised: bool = False
    """It is written so before `normal_added` are looked for."""
    normal_added: dict[str, int] = {}
    part_prefix: Literal["never", "first", "always"] = "never"
    """Which of the parts between added tokens get a space, if they begin with none."""
    splits: list[str] = []
    """Patterns, which each cut the text at both ends of every match."""
    added: dict[str, int] = {}
    """For the library of release 0.7.0, which finds them by one more pattern at the start of `splits`."""
    is_byte_level: bool = False
    takes_whole_words: bool = False
    """A word that is a token is never merged from smaller ones."""
    start: Sequence[int] = ()
    end: int | None = None


class Portable(NamedTuple):
    rules: bytes
    pieces: bytes


def portable(tokenizer: Any, start: Sequence[int]) -> Portable:
    """`start` is what it puts before a text."""
    if not hasattr(tokenizer, "backend_tokenizer"):
        raise Unfit("it has no tokenizer.json")
    whole = json.loads(tokenizer.backend_tokenizer.to_str())
    model = whole["model"]
    size = max(tokenizer.get_vocab().values()) + 1
    rules = Rules(size=size, start=start, end=tokenizer.eos_token_id)
    rules.takes_whole_words = model.get("ignore_merges", False)
    for step in _steps(whole["normalizer"], "normalizers"):
        _normalise(rules, step)
    for step in _steps(whole["pre_tokenizer"], "pretokenizers"):
        _split(rules, step)
    has_bare_prefix = rules.prefix == "always" and rules.space == " "
    if has_bare_prefix or (rules.is_byte_level and rules.space != " "):
        raise Unfit("it writes a space in two ways")
    added = [each for each in whole["added_tokens"] if not each["special"]]
    _add_tokens(rules, added, tokenizer.backend_tokenizer.normalizer)
    if len(rules.splits) > _MOST_SPLITS:
        raise Unfit(f"it cuts text in more than {_MOST_SPLITS} steps")
    pieces = _pieces(model, size, {each["id"] for each in whole["added_tokens"] if each["special"]})
    _check(pieces, whole, rules)
    return Portable(msgspec.json.encode(rules), pieces.SerializeToString())


def _steps(step: Step | None, key: str) -> Iterator[Step]:
    if step and step["type"] == "Sequence":
        for each in step[key]:
            yield from _steps(each, key)
    elif step:
        yield step


def _normalise(rules: Rules, step: Step) -> None:
    match step:
        case {"type": "NFC" | "NFKC" as form} if rules.form != "NFKC" and not rules.is_space_normalised:
            rules.form = form
        case {"type": "Prepend", "prepend": "▁"} if rules.prefix == "never":
            rules.prefix = "always"
        case {"type": "Replace", "pattern": {"String": " "}, "content": "▁"}:
            rules.space, rules.is_space_normalised = "▁", True
        case _:
            raise Unfit(f"it has a normaliser of the kind {step['type']}")


def _split(rules: Rules, step: Step) -> None:
    if rules.is_byte_level:
        raise Unfit(f"it has a {step['type']} step after its ByteLevel step")
    match step:
        case {"type": "ByteLevel"} if not (step["add_prefix_space"] and rules.splits):
            rules.is_byte_level = True
            if step["add_prefix_space"]:
                rules.prefix, rules.part_prefix = "if_missing", "always"
            rules.splits += [for_pcre2(_BYTE_LEVEL_WORDS)] * step["use_regex"]
        case {"type": "Metaspace", "replacement": "▁"} if not rules.splits:
            rules.space, rules.part_prefix = "▁", step["prepend_scheme"]
            if step["prepend_scheme"] != "never" and rules.prefix == "never":
                rules.prefix = "if_missing"
            rules.splits += ["▁[^▁]*"] * step["split"]
        case {"type": "Digits"}:
            rules.splits.append(r"\p{N}" if step["individual_digits"] else r"\p{N}+")
        case {"type": "Split", "pattern": {"String": " "}, "invert": False} if rules.space != " ":
            pass  # No space is left to split at.
        case {"type": "Split", "pattern": {"Regex": str(pattern)}, "behavior": "Isolated"}:
            try:
                rules.splits.append(for_pcre2(pattern))
            except Unlike as unlike:
                raise Unfit(f"the pattern of its Split step has {unlike}") from None
        case _:
            raise Unfit(f"it cuts text with a step of the kind {step['type']}")


def _add_tokens(rules: Rules, added: list[Step], normaliser: Any) -> None:
    if odd := [each["content"] for each in added if each["lstrip"] or each["rstrip"] or each["single_word"]]:
        raise Unfit(f"its added token {odd[0]!r} depends on the text around it")
    for each in added:
        text = each["content"]
        if not each["normalized"]:
            rules.raw_added[text] = each["id"]
        elif (form := normaliser.normalize_str(text) if normaliser else text) in rules.normal_added:
            raise Unfit(f"its added token {text!r} is another's once it is normalised")
        else:
            rules.normal_added[form] = each["id"]
    rules.added = {each["content"].replace(" ", rules.space): each["id"] for each in added}
    if longest_first := sorted(rules.added, key=len, reverse=True):
        rules.splits.insert(0, "|".join(map(re.escape, longest_first)))


def _scored(model: Step) -> dict[int, tuple[str, float]]:
    """By id. SentencePiece merges first the pair that makes the piece with the highest score."""
    if model["type"] == "Unigram":
        return {token: (piece, score) for token, (piece, score) in enumerate(model["vocab"])}
    if model["type"] != "BPE" or model["continuing_subword_prefix"] or model["end_of_word_suffix"]:
        raise Unfit("it is neither Unigram nor plain BPE")
    ranks = {"".join(pair): rank for rank, pair in reversed(list(enumerate(model["merges"])))}
    return {
        token: (piece, -ranks.get(piece, len(model["merges"]))) for piece, token in model["vocab"].items()
    }


def _pieces(model: Step, size: int, special: set[int]) -> Any:
    made = ModelProto()
    kinds = ModelProto.SentencePiece
    scored = _scored(model)
    made.trainer_spec.model_type = TrainerSpec.BPE if model["type"] == "BPE" else TrainerSpec.UNIGRAM
    made.trainer_spec.byte_fallback = has_bytes = model["byte_fallback"]
    spec = made.normalizer_spec
    spec.add_dummy_prefix = spec.remove_extra_whitespaces = spec.escape_whitespaces = False
    unknown = model["vocab"].get(model["unk_token"]) if model["type"] == "BPE" else model["unk_id"]
    unknown = size if unknown is None else unknown
    for token in range(max(size, unknown + 1)):
        piece, score = scored.get(token, ("", 0))
        if token == unknown or token in special or not piece or "\0" in piece:
            kind = kinds.UNKNOWN if token == unknown else kinds.CONTROL
            made.pieces.add(piece=f"\U0010ffff{token}", type=kind)  # No text may spell it.
        else:
            is_byte = has_bytes and _BYTE.fullmatch(piece)
            made.pieces.add(piece=piece, score=score, type=kinds.BYTE if is_byte else kinds.NORMAL)
    return made


def _check(pieces: Any, whole: Step, rules: Rules) -> None:
    """A merge is known here by its result, and there by its parts. So try both on pairs of pieces."""
    try:
        ours = sentencepiece.SentencePieceProcessor(model_proto=pieces.SerializeToString())
    except RuntimeError as error:
        raise Unfit(f"SentencePiece refuses its vocabulary ({error})") from None
    plain = whole | {"model": whole["model"] | {"dropout": None, "ignore_merges": False}}
    theirs = tokenizers.Tokenizer.from_str(json.dumps(plain)).model
    normal = [each.piece for each in pieces.pieces if each.type == each.NORMAL]
    pairs = np.random.default_rng(0).integers(len(normal), size=(_TRIALS, 2))
    words = [normal[first] + normal[second] for first, second in pairs]
    different = sum(
        [token for token in ours.encode(word) if token < rules.size]
        != [each.id for each in theirs.tokenize(word)]
        for word in words
    )
    if different > _MOST_DIFFERENT * len(words):
        raise Unfit(f"SentencePiece spells {different / len(words):.1%} of made-up words otherwise")
