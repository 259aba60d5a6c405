"""What a Hugging Face tokenizer makes of typed text, and what it cannot spell."""

import copy
import re
import unicodedata
from collections.abc import Collection
from dataclasses import dataclass
from functools import cache, cached_property
from itertools import islice
from typing import Any, Literal

from torch import Tensor

from layerfold.client.training_words import Words
from layerfold.errors import LayerfoldError

_STRANGE = "\U00010980", "\U00016a50"
"""Letters of Meroitic and Mro, which a vocabulary has only as bytes."""
_SPACES = " ▁Ġ"
"""As SentencePiece and byte-level vocabularies write one."""
_WORD = re.compile(r"\w\S*")
_NUKTA = "\u093c"
"""Hindi and Marathi are typed with this dot apart, and are otherwise the same when decomposed."""
_TRIAL_CHARACTERS, _TRIAL_WORDS = 4096, 200


@dataclass(frozen=True)
class Spelling:
    """How a vocabulary spells one text, and where it fails to."""

    unknown: Collection[int] = ()
    """Tokens that stand for any word which it lacks."""
    spaces: Collection[int] = ()
    """Tokens of a lone space, which such a word leaves behind."""
    dropped_per_token: float = 0.0
    """Words that it leaves out, having no token to stand for them."""
    words: Words | None = None


class Vocabulary:
    """Gives the same tokens for the same text every time, and leaves the app's tokenizer as it is."""

    def __init__(self, tokenizer: Any) -> None:
        self._tokenizer = _without_sampling(tokenizer)
        self._end: list[int] = [] if tokenizer.eos_token_id is None else [tokenizer.eos_token_id]

    def encode(self, text: str, is_marked: bool = False) -> list[int]:
        try:
            return list(self._tokenizer(text, add_special_tokens=is_marked, verbose=False).input_ids)
        except Exception as error:  # `tokenizers` raises no narrower kind, as for a word with no token.
            raise LayerfoldError(f"the tokenizer cannot read the text: {error}") from None

    def _tried(self, text: str) -> list[int]:
        """Nothing, from a tokenizer that raises for what it lacks."""
        try:
            return self.encode(text)
        except LayerfoldError:
            return []

    def read(self, text: str) -> list[int]:
        """A file's tokens, and the end-of-text token."""
        trial = text[:_TRIAL_CHARACTERS]
        if self._tried(trial) != self._tried(trial):
            raise LayerfoldError(
                "the tokenizer does not give the same tokens for the same text, so trained text could be "
                "scored: switch off its sampling"
            )
        return self.encode(self._composed(text)) + self._end if text else []

    def spellable(self, text: str) -> str:
        """The text without the words on which the tokenizer raises."""

        @cache
        def kept(word: str) -> str:
            return word if self._tried(word) else ""

        return re.sub(r"\S+", lambda word: kept(word[0]), self._composed(text))

    def start(self, texts: Collection[str]) -> list[int]:
        """What the tokenizer puts before a text."""
        for trial in (text[:_TRIAL_CHARACTERS] for text in texts):
            if plain := self._tried(trial):
                marked = self.encode(trial, is_marked=True)
                places = range(len(marked) - len(plain) + 1)
                return next((marked[:at] for at in places if marked[at : at + len(plain)] == plain), [])
        return []

    def spelling(self, texts: Collection[str], tokens: Tensor) -> Spelling:
        """For `texts`, which `read` made into `tokens`."""
        lost = "".join(filter(self._is_dropped, set[str]().union(*texts)))
        dropped = sum(len(re.findall(f"[{re.escape(lost)}]+", text)) for text in texts) if lost else 0
        # The end of text may stand for unknown words too. If it stands for none here, it is scored.
        ends = {end for end in self._end if int((tokens == end).sum()) <= sum(map(bool, texts))}
        words, typed = (
            Words(self._tokenizer),
            (each for text in texts for each in text[:_TRIAL_CHARACTERS].split()),
        )
        trials = [self._tried(f" {word}") for word in islice(filter(str.isalpha, typed), _TRIAL_WORDS)]
        told = words if words.can_be_told(trials) else None
        return Spelling(self.unknown - ends, self.spaces, dropped / max(1, len(tokens)), told)

    @cached_property
    def spaces(self) -> set[int]:
        found = self._tried(f"{_STRANGE[0]} {_STRANGE[0]}")
        return {each for each in found if not self._tokenizer.convert_ids_to_tokens(each).strip(_SPACES)}

    @cached_property
    def _stand_ins(self) -> set[int]:
        """What it gives for a letter that it lacks."""
        one, other = map(self._tried, _STRANGE)
        return set(one) if one == other else set()

    @cached_property
    def unknown(self) -> set[int]:
        """A tokenizer may not declare its unknown token. GPT-2's declares its end of text, and needs none."""
        declared = {self._tokenizer.unk_token_id} - {None, self._tokenizer.bos_token_id, *self._end}
        return declared | (self._stand_ins - self.spaces)

    @property
    def drops_letters(self) -> bool:
        return any(map(self._is_dropped, _STRANGE))

    def _is_dropped(self, character: str) -> bool:
        """A normaliser may mean to leave out marks and punctuation."""
        if not unicodedata.category(character).startswith(("L", "N", "So")) or character == "\ufffd":
            return False
        try:
            return not self._tokenizer.decode(self.encode(character)).strip(_SPACES + "\ufffd")
        except LayerfoldError:
            return False

    def _composed(self, text: str) -> str:
        """Mends what a program has decomposed, and leaves typed text as it is.

        NFC alone would also split letters and reorder marks that keyboards type. So a word is composed only
        if its line has all of its script decomposed, if the file has no spelling in that script which only a
        keyboard gives, and if the vocabulary does not prefer the word as it stands.
        """
        if unicodedata.is_normalized("NFC", text):
            return text
        typed = _scripts_not_in(text, "NFC", "NFD")

        @cache
        def better(word: str) -> str:
            whole = _NUKTA.join(unicodedata.normalize("NFC", part) for part in word.split(_NUKTA))
            return whole if whole != word and self._cost(whole) <= self._cost(word) else word

        def mended(line: str) -> str:
            kept = typed | _scripts_not_in(line, "NFD")
            return _WORD.sub(lambda word: word[0] if _scripts(word[0]) & kept else better(word[0]), line)

        return "\n".join(
            line if unicodedata.is_normalized("NFC", line) else mended(line) for line in text.split("\n")
        )

    def _cost(self, word: str) -> tuple[int, int]:
        tokens = self._tried(f" {word}")
        return sum(map(tokens.count, self._stand_ins)) + (not tokens), len(tokens)


def _scripts(text: str) -> set[str]:
    return {unicodedata.name(each, "").partition(" ")[0] for each in set(text) if each.isalpha()}


def _scripts_not_in(text: str, *forms: Literal["NFC", "NFD"]) -> set[str]:
    """Of the words that are in none of these normal forms."""
    words = set(_WORD.findall(text))
    return _scripts(
        "".join(each for each in words if not any(unicodedata.is_normalized(form, each) for form in forms))
    )


def _without_sampling(tokenizer: Any) -> Any:
    """BPE dropout and Unigram or SentencePiece sampling may be saved with a tokenizer."""
    core = getattr(getattr(tokenizer, "backend_tokenizer", None), "model", None)
    if names := [name for name in ("dropout", "alpha") if getattr(core, name, None) is not None]:
        tokenizer = copy.deepcopy(tokenizer)
        for name in names:
            setattr(tokenizer.backend_tokenizer.model, name, None)
    elif (getattr(tokenizer, "sp_model_kwargs", None) or {}).get("enable_sampling"):
        tokenizer = copy.copy(tokenizer)
        tokenizer.sp_model = type(tokenizer.sp_model)(model_proto=tokenizer.sp_model.serialized_model_proto())
    return tokenizer
