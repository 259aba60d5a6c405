"""The order in which a phone should try a model's servers. Every server works out the same. No I/O."""

import zlib
from collections.abc import Mapping, Sequence


def _point(phone: str) -> float:
    """From 0 to just under 1."""
    return zlib.crc32(phone.encode(errors="replace")) / 2**32


def _from(homes: Sequence[str], point: float) -> list[str]:
    first = int(point * len(homes))
    return [*homes[first:], *homes[:first]]


def by_phone(homes: Sequence[str], phone: str) -> list[str]:
    """A phone comes back to the same home, which has its appointment and the start of a cut upload."""
    return _from(homes, _point(phone))


def by_maker(homes: Sequence[str], maker: str, phone: str, sizes: Mapping[str, int]) -> list[str]:
    """For a masked round, in which each server stores sums for every maker that it has phones of.

    The makers lie side by side on a line, each as long as its size, and the homes take equal stretches of
    it. So the homes are evenly loaded, and only a maker that lies across a border has two.
    """
    sizes = {maker: 1, **sizes}
    before = sum(size for name, size in sizes.items() if name < maker)
    return _from(homes, (before + _point(phone) * sizes[maker]) / sum(sizes.values()))
