"""Whole words among tokens, and whether a keyboard's strip would have shown them."""

import math
import unicodedata
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch import Tensor

_PART = "\ufffd"
"""How some of a letter's bytes decode."""
_UNSPACED = ("CJK", "HIRAGANA", "KATAKANA", "THAI", "LAO", "KHMER", "MYANMAR", "TIBETAN")
"""Scripts in which a space ends a phrase, and nothing ends a word."""
_JOINTS = frozenset("'\u2019-\u2010\u2011\u00ad\u00b7\u05be\u05f3\u05f4")
"""Apostrophes, hyphens and their kin in Catalan and Hebrew. Between letters, one belongs to the word."""
_SPACE_BYTES = 3
_PLACES = 3
_NATS_A_PLACE = 2.0
"""How much less likely a token's next word is taken to be than its last (journal/whole-words.md)."""

_pieces: WeakKeyDictionary[Any, list[str]] = WeakKeyDictionary()


def _is_letter(character: str) -> bool:
    """With marks, and the joiners of Persian and Indic spelling."""
    return character in (_PART, "\u200c", "\u200d") or unicodedata.category(character)[0] in "LM"


def _is_space(text: str) -> bool:
    """One space of any width, breaking or not."""
    return len(text) == 1 and unicodedata.category(text) == "Zs"


def _is_unspaced(text: str) -> bool:
    return bool(text) and unicodedata.name(text[0], "").startswith(_UNSPACED)


def _first_word(text: str) -> str:
    """The word that `text` begins with, if any. A mark or a joiner begins none."""
    if not text[:1].isalpha():
        return ""
    length = 0
    for place, character in enumerate(text.partition(_PART)[0]):
        if _is_letter(character):
            length = place + 1
        elif character not in _JOINTS or not 0 < length == place:
            break
    return text[:length]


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


def _won(places: list[int], leads: Iterable[float], claims: int, rivals_claims: int) -> list[int]:
    """Those of the strip's `places` that go to a token whose rivals lead it by so many nats."""
    theirs = [lead - n * _NATS_A_PLACE for lead in leads for n in range(rivals_claims)]
    own = (n + sum(each >= -n * _NATS_A_PLACE for each in theirs) for n in range(claims))
    return [places[index] for index in own if index < len(places)]


def _leads(logs: Tensor, token: int, rivals: Tensor) -> list[float]:
    theirs = logs[rivals[rivals != token]]
    return (theirs.topk(min(_PLACES, len(theirs))).values - logs[token]).tolist()


class Words:
    """A word is a run of letters and joints after a space. Its last token may hold more, such as a comma."""

    def __init__(self, tokenizer: Any) -> None:
        self._tokenizer, self._pieces = tokenizer, _pieces_of(tokenizer)

    @cached_property
    def _first_tokens(self) -> Tensor:
        return torch.tensor(
            [each for each in range(len(self._pieces)) if self.begins(each)], dtype=torch.int64
        )

    def can_be_told(self, words: Sequence[Sequence[int]]) -> bool:
        """Not if the tokenizer marks where words end, or has no decoder: each piece then seems a word."""
        spelled = ([piece for piece in map(self._piece, word) if piece != " "] for word in words)
        split = [pieces[-1].startswith(" ") for pieces in spelled if pieces[1:]]
        return 2 * sum(split) <= len(split)

    def ranks(self, logs: Tensor, tokens: Sequence[int], unknown: set[int]) -> Iterator[float]:
        """Each word's place in the strip, from 1. `logs[n]` follows `tokens[n]`."""
        for start in range(1, len(tokens)):
            if tokens[start] in unknown:
                is_new = tokens[start - 1] not in unknown or self._piece(tokens[start]).startswith(" ")
                if is_new and not self.is_unspaced(tokens[start - 1]):
                    yield math.inf
            elif end := self._end(tokens, start, unknown):
                yield min(self._places(logs[start - 1 : end], tokens[start : end + 1]), default=math.inf)

    def _places(self, logs: Tensor, tokens: Sequence[int]) -> list[int]:
        """For a word and the token after it. `logs[n]` predicts `tokens[n]`.

        The strip takes the likeliest tokens that begin a word, and finishes each with the likeliest tokens.
        A first token with no letter, such as a lone space, may win several places, and shares them among the
        tokens after it. A word that the strip would spell otherwise, or run on from, has no place.
        """
        if not logs[range(len(tokens) - 1), tokens[:-1]].isfinite().all():
            return []
        everything, firsts = torch.arange(logs.shape[1]), self._first_tokens
        leads = _leads(logs[0], tokens[0], firsts[firsts < len(everything)])
        places = _won(
            [*range(1, _PLACES + 1)], leads, 1 if self.has_a_first_letter(tokens[0]) else _PLACES, 1
        )
        is_ended = not self.goes_on(int(logs[-1].argmax()))
        for n in range(1, len(tokens) - is_ended):
            places = places and _won(places, _leads(logs[n], tokens[n], everything), _PLACES, _PLACES)
        return places

    def _end(self, tokens: Sequence[int], start: int, unknown: set[int]) -> int | None:
        """Of the word that begins at `start`, if one does, and if its end is in sight."""
        if not self._follows_a_space(tokens, start):
            return None
        end = start + 1
        while end < len(tokens) and (self.goes_on(tokens[end]) or self.joins(tokens[end])):
            end += 1
        if end == len(tokens) or (tokens[end] in unknown and not self._piece(tokens[end]).startswith(" ")):
            return None
        # Loose bytes may turn out to be a quotation mark or an emoji, and a joint may join nothing.
        word = _first_word(self._decoded(tokens[start:end]).lstrip())
        if not word or _is_unspaced(word):
            return None
        stops = range(start + 1, end)
        return next((at for at in stops if self._decoded(tokens[start:at]).lstrip().startswith(word)), end)

    def _follows_a_space(self, tokens: Sequence[int], start: int) -> bool:
        if (piece := self._piece(tokens[start])).startswith(_PART):
            return _is_space(self._decoded(tokens[start : start + _SPACE_BYTES])[:1])
        return _is_space(piece) or self.begins(tokens[start])

    def _decoded(self, tokens: Sequence[int]) -> str:
        return str(self._tokenizer.decode(tokens, clean_up_tokenization_spaces=False))

    def _piece(self, token: int) -> str:
        return self._pieces[token] if token < len(self._pieces) else ""

    def begins(self, token: int) -> bool:
        piece = self._piece(token)
        return _is_space(piece[:1]) and piece.split() == [piece[1:]] and _is_letter(piece[1])

    def has_a_first_letter(self, token: int) -> bool:
        """A lone space does not, nor does one with only some of a letter's bytes."""
        return self.begins(token) and self._piece(token)[1] != _PART

    def goes_on(self, token: int) -> bool:
        piece = self._piece(token)
        rest = piece[1:] if piece[:1] in _JOINTS else piece
        return bool(rest) and _is_letter(rest[0])

    def joins(self, token: int) -> bool:
        return self._piece(token) in _JOINTS

    def is_unspaced(self, token: int) -> bool:
        return _is_unspaced(self._piece(token).lstrip())
