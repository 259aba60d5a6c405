"""Keeps a maker out while it has too few phones for a bucket, since none of their updates could be applied.

A round shows that by waiting for them in vain. The maker is back once enough different phones have asked.
"""

from collections.abc import Mapping


class Muster:
    """It outlasts rounds, and each aggregator has its own. No I/O."""

    def __init__(self) -> None:
        self.too_few: dict[str, dict[str, int]] = {}
        """Maker -> its phones that have asked since -> the last round in which each did."""

    def learn(self, by_maker: Mapping[str, int], least_phones: int, has_waited: bool) -> None:
        for maker, phones in by_maker.items():
            if phones >= least_phones:
                self.too_few.pop(maker, None)
            elif phones and has_waited:
                self.too_few[maker] = {}

    def hear(self, maker: str, phone: str, number: int, least_phones: int) -> None:
        if (asked := self.too_few.get(maker)) is not None:
            asked.pop(phone, None)
            asked[phone] = number
            while len(asked) > least_phones:
                del asked[next(iter(asked))]

    def admits(self, maker: str, number: int, least_phones: int, servers: int) -> bool:
        """The other servers are taken to hear from as many, in one round."""
        if (asked := self.too_few.get(maker)) is None:
            return True
        return min(len(asked), servers * sum(last == number for last in asked.values())) >= least_phones
