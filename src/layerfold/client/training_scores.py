"""Scores a language model on tokens."""

from collections.abc import Callable, Iterable

import torch
from torch import Tensor
from torch.nn import functional

from layerfold.client.threads import stop_if_cancelled
from layerfold.protocol.scores import Score

_WORST_NATS = 1e6
"""The loss of a word whose logits overflowed. JSON has no NaN, and a broken model must show as a rise."""


def score(logits_of: Callable[[Tensor], Tensor], batches: Iterable[Tensor]) -> Score:
    """Nats a token, and how often the next token is the likeliest, or among the three likeliest."""
    sums, count = torch.zeros(3, dtype=torch.float64), 0
    with torch.inference_mode():
        for tokens in batches:
            stop_if_cancelled()
            logits, wanted = logits_of(tokens[:, :-1]).flatten(0, 1).float(), tokens[:, 1:].flatten()
            nats = functional.cross_entropy(logits, wanted, reduction="none")
            likeliest = logits.topk(min(3, logits.shape[1])).indices
            hits = (likeliest == wanted[:, None]) & nats.isfinite()[:, None]
            sums = sums + torch.stack(
                [nats.nan_to_num(_WORST_NATS, _WORST_NATS).sum(), hits[:, 0].sum(), hits.sum()]
            )
            count += len(wanted)
    return Score(*(sums / count).tolist())
