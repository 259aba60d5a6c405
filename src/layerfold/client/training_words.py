"""Whole words among tokens, and whether a keyboard's strip would have shown them."""

import re
import unicodedata
from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch import Tensor

_PART = "\ufffd"
"""How some of a letter's bytes decode."""
_UNSPACED = ("CJK", "HIRAGANA", "KATAKANA", "THAI", "LAO", "KHMER", "MYANMAR", "TIBETAN")
"""Scripts in which a space ends a phrase, and nothing ends a word."""

_pieces: WeakKeyDictionary[Any, list[str]] = WeakKeyDictionary()


def _is_letter(character: str) -> bool:
    """With marks, and the joiners of Persian and Indic spelling."""
    return character in (_PART, "\u200c", "\u200d") or unicodedata.category(character)[0] in "LM"


def _pieces_of(tokenizer: Any) -> list[str]:
    """What each token adds to a text. Decoded alone, it would lose its space."""
    if len(_pieces.get(tokenizer, ())) != len(tokenizer):

        def decode(runs: list[list[int]]) -> list[str]:
            return list(tokenizer.batch_decode(runs, clean_up_tokenization_spaces=False))

        tokens = range(len(tokenizer))
        special = {*tokenizer.all_special_ids}
        alone = ((each, decode([[each]])[0]) for each in tokens if each not in special)
        anchor, before = next((pair for pair in alone if pair[1].isalpha()), (0, ""))
        pieces = decode([[anchor, each] for each in tokens])
        _pieces[tokenizer] = [piece.removeprefix(before) for piece in pieces]
    return _pieces[tokenizer]


class Words:
    """A word is a run of letters after a space. A word-level token is one word, whatever follows in it."""

    def __init__(self, tokenizer: Any) -> None:
        self._tokenizer, self._pieces = tokenizer, _pieces_of(tokenizer)

    @cached_property
    def _first_tokens(self) -> Tensor:
        return torch.tensor(
            [each for each in range(len(self._pieces)) if self._begins(each)], dtype=torch.int64
        )

    def can_be_told(self, words: Sequence[Sequence[int]]) -> bool:
        """Not if the tokenizer marks where words end, or has no decoder: each piece then seems a word."""
        split = [self._piece(word[-1]).startswith(" ") for word in words if word[1:]]
        return 2 * sum(split) <= len(split)

    def ranks(self, logs: Tensor, tokens: Sequence[int], unknown: set[int]) -> Iterator[float]:
        """Each word's place in the strip, from 1. `logs[n]` follows `tokens[n]`.

        The strip takes the likeliest tokens that begin a word, and finishes each with the likeliest tokens.
        A word that it would spell otherwise, or run on from, has no place.
        """
        likeliest, firsts = logs.argmax(1).tolist(), self._first_tokens[self._first_tokens < logs.shape[1]]
        for start in range(1, len(tokens)):
            if tokens[start] in unknown:
                if tokens[start - 1] not in unknown or self._piece(tokens[start]).startswith(" "):
                    yield float("inf")
            elif end := self._end(tokens, start, unknown):
                last, own = likeliest[end - 1], logs[start - 1, tokens[start]]
                is_spelled = likeliest[start : end - 1] == tokens[start + 1 : end]
                is_ended = last == tokens[end] or not self._goes_on(last)
                is_shown = is_spelled and is_ended and own.isfinite()
                rivals = (logs[start - 1, firsts] >= own) & (firsts != tokens[start])
                yield 1 + int(rivals.sum()) if is_shown else float("inf")

    def _end(self, tokens: Sequence[int], start: int, unknown: set[int]) -> int | None:
        """Of the word that begins at `start`, if one does, and if its end is in sight."""
        if not self._begins(tokens[start]) and self._piece(tokens[start]) != " ":
            return None
        end = start + 1
        while end < len(tokens) and self._goes_on(tokens[end]):
            end += 1
        if end == len(tokens) or (tokens[end] in unknown and not self._piece(tokens[end]).startswith(" ")):
            return None
        # Loose bytes may turn out to be a quotation mark or an emoji.
        for stop in range(end, start, -1):
            word = self._tokenizer.decode(tokens[start:stop]).strip()
            letters = word[:1] if stop == start + 1 else word
            if word and _PART not in word and all(map(_is_letter, letters)):
                return None if unicodedata.name(word[0], "").startswith(_UNSPACED) else stop
        return None

    def _piece(self, token: int) -> str:
        return self._pieces[token] if token < len(self._pieces) else ""

    def _begins(self, token: int) -> bool:
        piece = self._piece(token)
        return bool(re.fullmatch(r" \S+", piece)) and _is_letter(piece[1])

    def _goes_on(self, token: int) -> bool:
        return bool(piece := self._piece(token)) and _is_letter(piece[0])
