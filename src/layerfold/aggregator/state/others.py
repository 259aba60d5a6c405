"""All that admission knows of the other aggregators. Its size does not grow with their number."""

import itertools
from collections import Counter
from collections.abc import Iterable
from typing import TypeVar

from msgspec import Struct

from layerfold.protocol.records import Beat, Traffic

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
    waiting: frozenset[int] = frozenset()
    check_ins_per_s: float = 0.0
    committing: int = 0
    commits_s: float = 0.0
    """How many have committed of late, and the sum of what a commit takes each."""
    growing: int = 0
    """Only 0.7.0 says it, and only 0.7.0 reads it."""


def _a_few(told: Iterable[Iterable[T]], most: int) -> tuple[T, ...]:
    """From each in turn, so that no server's phones always go untold."""
    in_turn = itertools.chain.from_iterable(itertools.zip_longest(*told))
    return tuple(itertools.islice(filter(None, in_turn), most))


def pool(beats: Iterable[Beat], traffic: Iterable[Traffic], round_number: int, process: str) -> Others:
    """What all processes but that one say."""
    counts, invited, away, fleet = (Counter[str]() for _ in range(4))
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
    told = [one for one in traffic if one.process != process]
    for one in told:
        away.update(one.away)
        fleet |= Counter(one.fleet)
    current = [one for one in told if one.round == round_number]
    return Others(
        invited=invited,
        mine_heard=mine_heard,
        trips=sum(one.trips for one in current),
        trips_s=sum(one.trips * one.trip_s for one in current),
        away=away,
        fleet=fleet,
        early=dict(_a_few((one.early.items() for one in told), MOST_TOLD)),
        winners=dict(_a_few((one.winners.items() for one in told), MOST_TOLD)),
        let_in=_a_few((one.let_in for one in current), _MOST_LET_IN),
        waiting=frozenset(mark for one in current for mark in one.waiting),
        check_ins_per_s=sum(one.check_ins_per_s for one in told),
        committing=sum(one.receipt_s > 0 for one in told),
        commits_s=sum(one.receipt_s for one in told),
    )
