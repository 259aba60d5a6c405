"""Scores a language model on tokens."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, fields

import torch
from torch import Tensor
from torch.nn import functional

from layerfold.client.threads import stop_if_cancelled
from layerfold.client.training_vocabulary import Spelling
from layerfold.protocol.scores import Score

_WORST_NATS = 1e6
"""The loss of a word whose logits overflowed. JSON has no NaN, and a broken model must show as a rise."""


@dataclass
class Tally:
    """Sums over the tokens that a vocabulary has. journal/text-as-typed.md says what the others cost."""

    spelling: Spelling
    known: int = 0
    unknown: float = 0.0
    nats: float = 0.0
    spared_nats: float = 0.0
    """What the known tokens lost because the model expected an unknown one."""
    top1: int = 0
    top3: int = 0
    blind_nats: float = 0.0
    words: float = 0.0
    word_top1: int = 0
    word_top3: int = 0
    unspaced: int = 0
    """Tokens of scripts without spaces. The few words among them are mostly unknown signs."""

    def add(self, logits: Tensor, tokens: Tensor) -> None:
        """One sequence, and the logits that follow each of its tokens but the last."""
        wanted, spelling = tokens[1:], self.spelling
        unknown = torch.tensor(
            [each for each in spelling.unknown if each < logits.shape[1]], dtype=torch.int64
        )
        is_unknown = torch.isin(wanted, unknown)
        is_before_one = torch.cat([is_unknown[1:], is_unknown.any()[None]]) | bool(spelling.dropped_per_token)
        is_known = ~is_unknown & ~(torch.isin(wanted, torch.tensor([*spelling.spaces])) & is_before_one)
        logs = functional.log_softmax(logits, -1, dtype=torch.float32)
        nats = -logs.gather(1, wanted[:, None])[:, 0]
        spared = -torch.log1p(-logs[:, unknown].exp().sum(1))
        logs[:, unknown] = -math.inf  # A keyboard never suggests it.
        likeliest = logs.topk(min(3, logs.shape[1])).indices
        hits = (likeliest == wanted[:, None]) & (nats.isfinite() & is_known)[:, None]
        self.known += int(is_known.sum())
        self.unknown += int(is_unknown.sum()) + spelling.dropped_per_token * len(wanted)
        self.nats += float(nats[is_known].nan_to_num(_WORST_NATS, _WORST_NATS).sum())
        self.spared_nats += float(spared[is_known].nan_to_num(0).sum())
        self.top1 += int(hits[:, 0].sum())
        self.top3 += int(hits.sum())
        self.blind_nats = math.log(logs.shape[1])
        if spelling.words:
            ranks = list(spelling.words.ranks(logs, tokens.tolist(), {*spelling.unknown}))
            self.words += len(ranks) + spelling.dropped_per_token * len(wanted)
            self.word_top1 += ranks.count(1)
            self.word_top3 += sum(rank <= 3 for rank in ranks)
            self.unspaced += sum(map(spelling.words.is_unspaced, wanted.tolist()))

    def __add__(self, other: "Tally") -> "Tally":
        """Of two parts of one text."""
        names = [field.name for field in fields(self) if field.name not in ("spelling", "blind_nats")]
        sums = {name: getattr(self, name) + getattr(other, name) for name in names}
        return Tally(self.spelling, blind_nats=max(self.blind_nats, other.blind_nats), **sums)

    @property
    def unknown_share(self) -> float:
        return self.unknown / max(1, self.known + self.unknown)

    def score(self, always_has_words: bool = False) -> Score:
        """An unknown word is a miss, and costs a blind guess and a nat, however well it was foreseen.

        For that nat the model is excused what it takes from known tokens by expecting such words, which is
        never more if it expects them as often as they come. So learning to expect them changes nothing.
        With `always_has_words`, the tokens of a text with no whole word count as its words.
        """
        count = max(1, self.known + self.unknown)
        each = max(self.blind_nats, self.nats / max(1, self.known)) + 1
        nats = self.nats + each * self.unknown - min(self.spared_nats, self.unknown)
        tokens = nats / count, self.top1 / count, self.top3 / count
        if self.words > self.unspaced:
            return Score(*tokens, self.word_top1 / self.words, self.word_top3 / self.words)
        return Score(*tokens, *tokens[1:]) if always_has_words and self.spelling.words else Score(*tokens)


def tally(
    logits_of: Callable[[Tensor], Tensor], batches: Iterable[Tensor], spelling: Spelling | None = None
) -> Tally:
    sums = Tally(spelling or Spelling())
    with torch.inference_mode():
        for batch in batches:
            stop_if_cancelled()
            for logits, tokens in zip(logits_of(batch[:, :-1]), batch, strict=True):
                sums.add(logits, tokens)
    return sums


def score(
    logits_of: Callable[[Tensor], Tensor], batches: Iterable[Tensor], spelling: Spelling | None = None
) -> Score:
    """Nats a token, and how often the next token or word is the likeliest, or among the three likeliest."""
    return tally(logits_of, batches, spelling).score()
