"""How full a seal would now find each bucket. No I/O."""

from collections import Counter
from collections.abc import Collection, Mapping

from layerfold.aggregator.masking.roster import Crowd
from layerfold.masks.terms import Round


class Quorums:
    def __init__(self, round: Round) -> None:
        self._round = round
        self._phones = Counter[Crowd]()

    def add(self, commit: Mapping[Crowd, int]) -> list[int]:
        """Returns the phones in buckets without a flaw, by layer."""
        terms = self._round.terms
        self._phones.update(commit)
        found = [0] * len(terms.layers)
        for (layer, _, _), phones in self._phones.items():
            is_too_large = terms.budget and phones >= terms.most_phones  # There they may make one bucket.
            found[layer] += 0 if phones < terms.least_phones or is_too_large else phones
        return found

    def unfilled(self, hopeless: Collection[int]) -> dict[str, dict[int, int]]:
        """But for those layers, which are below Q and closed to every maker."""
        found = dict[str, dict[int, int]]()
        for (layer, maker, _), phones in self._phones.items():
            if (lacking := self._round.terms.least_phones - phones) > 0 and layer not in hopeless:
                own = found.setdefault(maker, {})
                own[layer] = own.get(layer, 0) + lacking
        return found
