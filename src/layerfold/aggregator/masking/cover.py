"""Whose noise covers a maker's phones: its own holder's, or else that of *stand-ins*. No I/O.

As many holders as could read any update each draw the whole noise for that maker's bucket. That is five times
the variance, so it is only for rounds that cannot do without the maker. `journal/stand-ins.md` has the proof.
"""

import copy
from collections.abc import Collection, Iterable, Mapping, Sized

from layerfold.holder.messages import Greeting
from layerfold.masks.envelope import Drawer
from layerfold.masks.terms import Round
from layerfold.protocol.masking import Opening

Applied = dict[str, dict[int, dict[int, int]]]
"""By a drawer's name, strand and layer: the last round whose draw reached the weights."""


def applied_after(
    before: Applied, drawers: Iterable[str], number: int, stepped: Mapping[int, Opening]
) -> Applied:
    """`stepped` has the layers that the round moved. A holder takes back only the draws named here."""
    found: Applied = {name: {} for name in drawers} | copy.deepcopy(before)
    for layer, opening in sorted(stepped.items()):
        for name, strands in opening.strands.items():
            for strand in strands:
                found.setdefault(name, {}).setdefault(strand, {})[layer] = number
    return found


def _last_applied(applied: Applied, drawer: Drawer) -> int:
    return max(
        (number for own in applied.get(drawer.name, {}).values() for number in own.values()), default=0
    )


def _stand_ins(names: Iterable[str], maker: str) -> list[Drawer]:
    return sorted(one for one in map(Drawer.named, names) if one.maker == maker and one.stand_in)


def was_stood_in_for(applied: Applied, maker: str) -> bool:
    """The last noise of that maker's bucket to reach the weights was not its own holder's."""
    own = _last_applied(applied, Drawer(maker))
    return any(_last_applied(applied, one) > own for one in _stand_ins(applied, maker))


def of(round: Round, maker: str, stored: Mapping[str, Sized], due_draws: int) -> list[Drawer]:
    """The drawers whose draws the plan would take now. Empty while the maker's phones must sit out."""
    if len(stored.get(maker, ())) >= due_draws:
        return [Drawer(maker)]
    stand_ins = _stand_ins(stored, maker)
    needed = round.thresholds.shares
    return stand_ins[:needed] if len(stand_ins) >= needed else []


def can_stand_in(round: Round, greetings: Mapping[str, Greeting]) -> bool:
    """A holder of release 0.6.0 would give no share of such a bucket."""
    heard = [greetings[name] for name in round.positions.keys() & greetings.keys()]
    return len(heard) >= round.thresholds.shares and all(one.knows_stand_ins for one in heard)


def to_ask(
    round: Round,
    maker: str,
    stored: Collection[str],
    answering: Collection[str],
    applied: Applied,
    failures: Mapping[Drawer, int],
) -> list[Drawer]:
    """As many as are still needed. Those of the last round come first, since they take their noise back."""
    given = _stand_ins(stored, maker)
    able = {Drawer(maker, name) for name in round.positions if name in answering and name != maker}
    ranked = sorted(
        able.difference(given), key=lambda one: (failures.get(one, 0), -_last_applied(applied, one), one)
    )
    return ranked[: max(0, round.thresholds.shares - len(given))]
