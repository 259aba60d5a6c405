"""All that admission knows of the other aggregators. Its size does not grow with their number."""

import itertools
from collections import Counter
from collections.abc import Iterable
from typing import TypeVar

from msgspec import Struct

from layerfold.protocol.records import Beat

T = TypeVar("T")

MOST_TOLD = 32
"""Of early phones, and of winners."""
_MOST_LET_IN = 2048


class Others(Struct, frozen=True, kw_only=True):
    invited: dict[str, int] = {}
    """Maker -> their invitations in this round, with those of processes that have gone."""
    mine_heard: int = 0
    """This process's own invitations at the same moment, which tells how old the count is."""
    trips: int = 0
    trips_s: float = 0.0
    """The sum of those trips."""
    away: dict[str, int] = {}
    fleet: dict[str, int] = {}
    """The most that any reports."""
    early: dict[int, float] = {}
    winners: dict[int, float] = {}
    let_in: tuple[int, ...] = ()
    check_ins_per_s: float = 0.0
    committing: int = 0
    commits_s: float = 0.0
    """How many have committed of late, and the sum of what a commit takes each."""
    growing: int = 0
    """How many have seen that time grow with the updates."""


def _a_few(told: Iterable[Iterable[T]], most: int) -> tuple[T, ...]:
    """From each in turn, so that no server's phones always go untold."""
    in_turn = itertools.chain.from_iterable(itertools.zip_longest(*told))
    return tuple(itertools.islice(filter(None, in_turn), most))


def pool(beats: Iterable[Beat], round_number: int, process: str) -> Others:
    beats, counts, invited, away = list(beats), Counter[str](), Counter[str](), Counter[str]()
    for beat in beats:
        for key, count in beat.invited.items() if beat.round == round_number else ():
            counts[key] = max(count, counts.get(key, 0))
    mine_heard = 0
    for key, count in counts.items():
        owner, _, maker = key.partition("/")
        if owner == process:
            mine_heard += count
        else:
            invited[maker] += count
    beats = [beat for beat in beats if beat.process != process]
    fleet = Counter[str]()
    for beat in beats:
        away.update(beat.away)
        fleet |= Counter(beat.fleet)
    current = [beat for beat in beats if beat.round == round_number]
    return Others(
        invited=invited,
        mine_heard=mine_heard,
        trips=sum(beat.trips for beat in current),
        trips_s=sum(beat.trips * beat.trip_s for beat in current),
        away=away,
        fleet=fleet,
        early=dict(_a_few((beat.early.items() for beat in beats), MOST_TOLD)),
        winners=dict(_a_few((beat.winners.items() for beat in beats), MOST_TOLD)),
        let_in=_a_few((beat.let_in for beat in current), _MOST_LET_IN),
        check_ins_per_s=sum(beat.check_ins_per_s for beat in beats),
        committing=sum(beat.receipt_s > 0 for beat in beats),
        commits_s=sum(beat.receipt_s for beat in beats),
        growing=sum(beat.commits_grow for beat in beats),
    )
