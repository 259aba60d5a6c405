"""Scores a model on each maker's held-out text."""

import statistics
from collections.abc import Callable, Mapping, Sequence
from functools import partial

import msgspec
from blake3 import blake3
from torch import Tensor

from layerfold.client.training_scores import tally
from layerfold.client.training_vocabulary import Spelling
from layerfold.protocol.operator import Evaluation
from layerfold.protocol.scores import combined


class HeldOut:
    """Each maker's batches of tokens. Without `shares`, makers count equally overall."""

    def __init__(
        self,
        batches: Mapping[str, Sequence[Tensor]],
        shares: Sequence[float] | None = None,
        spelling: Mapping[str, Spelling] | None = None,
    ) -> None:
        self._batches, self._shares, self._gaps = batches, shares, spelling or {}
        tokens = {maker: [batch.tolist() for batch in each] for maker, each in batches.items()}
        self.mark = blake3(msgspec.json.encode(tokens)).hexdigest(4)
        if any(_has_gaps(batches[maker], each) for maker, each in self._gaps.items()):
            self.mark += "u"  # Up to release 0.4.0, such text got better scores under the same mark.

    def evaluate(self, version: int, logits_of: Callable[[Tensor], Tensor]) -> Evaluation:
        sums = {maker: tally(logits_of, each, self._gaps.get(maker)) for maker, each in self._batches.items()}
        makers = {maker: each.score() for maker, each in sums.items()}
        unknown = {maker: each.unknown_share for maker, each in sums.items() if each.unknown}
        overall = combined(list(makers.values()), partial(statistics.fmean, weights=self._shares))
        return Evaluation(version, overall, makers, self.mark, unknown)


def _has_gaps(batches: Sequence[Tensor], spelling: Spelling) -> bool:
    return bool(spelling.dropped_per_token) or any(
        token in batch for token in spelling.unknown for batch in batches
    )
