"""Loads a model's tokenizer, and hashes the ids that it gives. See journal/tokenizers-by-ids.md."""

import json
import unicodedata
from collections.abc import Iterable, Iterator, Mapping, Sequence
from fnmatch import fnmatchcase
from typing import Any

from layerfold.errors import LayerfoldError
from layerfold.models import assets
from layerfold.protocol import names
from layerfold.protocol.messages import Tokenizer
from layerfold.support import drafts

_FEWEST_TOKENS = 2
"""Without its files, a tokenizer is built with its special tokens, and at most a space."""
_SETTINGS = "tokenizer_config.json", "special_tokens_map.json"

# Stored hashes are compared with new ones, so nothing that goes into them may change.
_PIECES_A_TEXT = 32
_CHARACTERS = range(0xD800), range(0xE000, 0x10000), range(0x1F300, 0x1FB00)
_SAMPLES = (
    *("", " ", "a", " a", "a ", "\na\n", "a  b   c\t\td\r\n\n e"),
    "I'm sure THEY'LL pay $1234567.89, won't they?! (e.g. on 2031-04-05 at 6:07)",
    "camelCase snake_case kebab-case a.b@c.de https://f.gh/i?j=k#l",
)


def load(source: str, revision: str | None = None) -> Any:
    """For some model types, `AutoTokenizer` would rebuild a team's own tokenizer as the stock one."""
    from transformers import AutoTokenizer, PreTrainedTokenizerFast
    from transformers.models.auto.tokenization_auto import get_tokenizer_config

    saved_as = get_tokenizer_config(source, revision=revision).get("tokenizer_class")
    is_own = saved_as in ("TokenizersBackend", "PreTrainedTokenizerFast")
    kind: Any = PreTrainedTokenizerFast if is_own else AutoTokenizer
    tokenizer = kind.from_pretrained(source, revision=revision, trust_remote_code=False)
    ordinary = tokenizer.get_vocab().keys() - {*tokenizer.get_added_vocab(), *tokenizer.all_special_tokens}
    if len(ordinary) < _FEWEST_TOKENS:
        raise LayerfoldError("the model was loaded without its tokenizer's files")
    return tokenizer


def vocabularies(paths: Iterable[str]) -> list[str]:
    """The paths of the files that say what a token's id means."""
    return sorted(path for path in paths if any(fnmatchcase(path, one) for one in assets.VOCABULARIES))


def files_of(paths: Iterable[str]) -> list[str]:
    """The paths of all files that make up the tokenizer. Empty if there is no vocabulary."""
    paths = list(paths)
    more = [path for path in paths if path in _SETTINGS or fnmatchcase(path, "tokenization*.py")]
    return sorted([*found, *more]) if (found := vocabularies(paths)) else []


def identify(files: Mapping[str, bytes]) -> Tokenizer | None:
    """None if these files hold no tokenizer that transformers can run without the model's own code."""
    own = files_of(files)
    if not own or b'"AutoTokenizer"' in files.get(_SETTINGS[0], b""):
        return None
    try:
        with drafts.folder() as scratch:
            for path in {*own, assets.CONFIG} & files.keys():
                assets.write(scratch, path, files[path])
            return Tokenizer(_hash_of_ids(load(str(scratch))), tuple(own))
    except Exception:  # transformers is optional, and each class of tokenizer fails in its own way.
        return None


def _hash_of_ids(tokenizer: Any) -> str:
    backend = getattr(tokenizer, "backend_tokenizer", None)
    if backend and getattr(backend.model, "dropout", None):
        backend.model.dropout = None  # Apps switch sampling off too.
    vocabulary = sorted(tokenizer.get_vocab().items(), key=lambda pair: pair[::-1])
    pieces = [token.replace("▁", " ").replace("Ġ", " ").removeprefix("##") for token, _ in vocabulary]
    added = sorted(tokenizer.get_added_vocab())
    found = (
        vocabulary,
        tokenizer.eos_token_id,  # Apps end each text with it.
        _rules(json.loads(backend.to_str())) if backend else None,
        [_ids(tokenizer, text, is_marked=True) for text in (*_SAMPLES, *pieces[-_PIECES_A_TEXT:])],
        [_ids(tokenizer, text, is_marked=False) for text in _trials(pieces, added)],
    )
    return names.digest(json.dumps(found).encode())[:32]


def _ids(tokenizer: Any, text: str, is_marked: bool) -> list[int] | None:
    try:
        return list(tokenizer(text, add_special_tokens=is_marked, verbose=False).input_ids)
    except Exception:  # `tokenizers` raises no narrower kind, as for a word with no token.
        return None


def _trials(pieces: Sequence[str], added: Sequence[str]) -> Iterator[str]:
    """Every token and nearly every character, in the forms that a normaliser or a splitter may tell apart."""
    yield from _SAMPLES
    for token in added:  # One may swallow the spaces beside it, or count only as a whole word.
        yield f"a  {token}  b{token}c {token}\n{token}"
    for start in range(0, len(pieces), _PIECES_A_TEXT):
        some = pieces[start : start + _PIECES_A_TEXT]
        spaced = " ".join(some)
        yield from (spaced, "".join(some), ",".join(some), spaced.encode().upper().decode())
        yield unicodedata.ucd_3_2_0.normalize("NFD", spaced)
    for codes in _CHARACTERS:
        for start in range(0, len(codes), _PIECES_A_TEXT):
            yield " ".join(map(chr, codes[start : start + _PIECES_A_TEXT]))


def _rules(saved: Mapping[str, Any]) -> object:
    """What decides the ids of texts that no trial has: the order of merges, scores, and longer patterns."""
    model = saved["model"]
    patterns = set[str]()

    def note_patterns(table: dict[str, Any]) -> dict[str, Any]:
        patterns.update(text for text in (table.get("String"), table.get("Regex")) if text and len(text) > 1)
        return table

    json.loads(json.dumps([saved.get("normalizer"), saved.get("pre_tokenizer")]), object_hook=note_patterns)
    merges = [pair if isinstance(pair, str) else " ".join(pair) for pair in model.get("merges", ())]
    scores = [round(score, 4) for _, score in model["vocab"]] if model["type"] == "Unigram" else []
    return merges, scores, sorted(patterns)
