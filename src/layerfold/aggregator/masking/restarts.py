"""Which key holders can restart without stalling the open round. No I/O.

A holder that has restarted since the terms has a vote that counts only if every holder votes. So restarts are
free while all holders answer. While one is away, the round needs `Thresholds.votes` that have not restarted.
"""

from collections.abc import Collection, Mapping
from typing import NamedTuple

from layerfold.holder.messages import Greeting
from layerfold.masks.terms import Round


class Margin(NamedTuple):
    away: list[str]
    unbroken: list[str]
    """The holders that answer, and have not restarted since the terms."""
    spare: int
    """How many of those may restart while any is away. Below 0, the round already waits."""


def margin(round: Round, greetings: Mapping[str, Greeting]) -> Margin:
    lives = {offer.holder: offer.life for offer in round.terms.holders}
    unbroken = [name for name in lives if name in greetings and greetings[name].offer.life == lives[name]]
    return Margin(sorted(lives.keys() - greetings.keys()), unbroken, len(unbroken) - round.thresholds.votes)


def to_hold(found: Margin, greetings: Mapping[str, Greeting], held: Collection[str]) -> set[str]:
    """The holders that must ask before they stop. `held` are those that were last told so.

    Even one that the round could spare must ask, or two could each take the last spare place.
    """
    if not found.away or found.spare < 0:
        return set()
    stopping = [name for name in found.unbroken if greetings[name].is_stopping]
    stopping.sort(key=held.__contains__)  # One that was let go may be gone at any moment.
    return set(found.unbroken).difference(stopping[: found.spare])


def warning(found: Margin, number: int) -> list[str]:
    """For `status`. A round that already waits says so elsewhere."""
    if not found.away or found.spare < 0:
        return []
    advice = f"at most {found.spare} more may restart" if found.spare else "no other may restart"
    return [
        f"With the key holders {', '.join(found.away)} away, {advice} before round {number} is published, "
        "or the round will wait for them. A holder that is told to stop waits for the round, if it must."
    ]
