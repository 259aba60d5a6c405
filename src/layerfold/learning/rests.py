"""Under masks, a maker that keeps having too few phones for a bucket sits out, for longer each time.

It is then tried again for a whole round, since only that shows whether enough of its phones would come.
"""

from collections.abc import Mapping

from msgspec import Struct
from msgspec.structs import replace

_ROUNDS = 0, 4, 16, 64, 144
"""How long it sits out after one thin round, after two running, and so on. The last is a usual day."""


class Rest(Struct, frozen=True):
    thin_rounds: int = 0
    rounds_left: int = 0
    judged_at: tuple[int, int] = (0, 0)
    """The version that it was published with, and that round's `least_phones`."""


def in_force(rests: Mapping[str, Rest], version: int, least_phones: int) -> dict[str, Rest]:
    """`revert`, `adopt` and copies bring another version's state, which says nothing of today's phones."""
    return {maker: one for maker, one in rests.items() if one.judged_at == (version, least_phones)}


def after(
    rests: Mapping[str, Rest], by_maker: Mapping[str, int], version: int, least_phones: int, has_waited: bool
) -> dict[str, Rest]:
    """A round that was ended did not wait for anyone's phones."""
    found = {maker: Rest(one.thin_rounds, max(0, one.rounds_left - 1)) for maker, one in rests.items()}
    for maker, phones in by_maker.items():
        if phones >= least_phones:
            found.pop(maker, None)
        elif has_waited:
            before = min(found.get(maker, Rest()).thin_rounds, len(_ROUNDS) - 1)
            found[maker] = Rest(before + 1, _ROUNDS[before])
    return {maker: replace(one, judged_at=(version, least_phones)) for maker, one in sorted(found.items())}
