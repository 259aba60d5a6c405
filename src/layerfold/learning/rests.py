"""Under masks, a maker that keeps having too few phones for a bucket sits out, for longer each time.

It is then tried again for a whole round, since only that shows whether enough of its phones would come.
"""

from collections.abc import Mapping

from msgspec import Struct

_ROUNDS = 0, 4, 16, 64, 144
"""How long it sits out after one thin round, after two running, and so on. The last is a usual day."""


class Rest(Struct, frozen=True):
    thin_rounds: int = 0
    rounds_left: int = 0


def after(
    rests: Mapping[str, Rest], by_maker: Mapping[str, int], least_phones: int, has_waited: bool
) -> dict[str, Rest]:
    """A round that was ended did not wait for anyone's phones."""
    found = {maker: Rest(one.thin_rounds, max(0, one.rounds_left - 1)) for maker, one in rests.items()}
    for maker, phones in by_maker.items():
        if phones >= least_phones:
            found.pop(maker, None)
        elif has_waited:
            before = min(found.get(maker, Rest()).thin_rounds, len(_ROUNDS) - 1)
            found[maker] = Rest(before + 1, _ROUNDS[before])
    return dict(sorted(found.items()))
