"""How full a seal would now find each bucket. No I/O."""

from collections import Counter
from collections.abc import Collection

from layerfold.aggregator.masking import roster
from layerfold.masks.terms import Round
from layerfold.protocol.receipt_table import Table


class Quorums:
    def __init__(self, round: Round) -> None:
        self._round = round
        self._phones = Counter[tuple[int, str, bool]]()
        """Those that may share a bucket: by layer, maker and use of a kit."""

    def add(self, commit: Table) -> list[int]:
        """Returns the phones in buckets without a flaw, by layer."""
        terms, members = self._round.terms, roster.members(self._round, commit)
        self._phones.update((slot, maker, one.uses_kit) for (slot, maker, _), one in members if slot >= 0)
        found = [0] * len(terms.layers)
        for (layer, _, _), phones in self._phones.items():
            is_too_large = terms.budget and phones >= terms.most_phones  # There they may make one bucket.
            found[layer] += 0 if phones < terms.least_phones or is_too_large else phones
        return found

    def unfilled(self, hopeless: Collection[int]) -> dict[str, dict[int, int]]:
        """But for those layers, which are closed to every maker and so will not reach Q."""
        found = dict[str, dict[int, int]]()
        for (layer, maker, _), phones in self._phones.items():
            if (lacking := self._round.terms.least_phones - phones) > 0 and layer not in hopeless:
                own = found.setdefault(maker, {})
                own[layer] = own.get(layer, 0) + lacking
        return found
