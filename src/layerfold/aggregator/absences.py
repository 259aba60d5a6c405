"""The aggregators that were lost. The ledger remembers each for a week, so that an operator sees it.

One that drains on a signal leaves no record: journal/aggregators-that-leave.md. One of a pool is remembered
only for a short while.
"""

import contextlib
import math
import time
from collections import Counter
from collections.abc import Iterable

from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state.view import View
from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.protocol.operator import Absence
from layerfold.storage import transactions
from layerfold.storage.interfaces import Ledger, Snapshot, under

KEYS = under(records.ABSENT)
EXITED = "it exited after an error, so look at its log and start it"
_FORGOTTEN_A_WRITE = 100
_REMEMBERED_S = 7 * 86_400
_OF_A_POOL_REMEMBERED_S = 1800
"""Less than the hour of warnings that opens a ticket. So one loss opens none, and a string of them does."""


def _is_remembered(absence: Absence, date_s: float) -> bool:
    return date_s - absence.since < (_OF_A_POOL_REMEMBERED_S if absence.in_pool else _REMEMBERED_S)


def _twins(view: View, incarnation: str) -> int:
    """How many of its name ran beside it, itself included. One that restarts is listed twice for a moment."""

    def ran_after(one: str, other: str) -> bool:
        """A view may lack beats."""
        return (view.revision_of(records.BEAT + one) or math.inf) >= view.revision_of(records.MEMBER + other)

    named = (one for one, member in view.members.items() if member.name == view.members[incarnation].name)
    return sum(ran_after(one, incarnation) and ran_after(incarnation, one) for one in named)


def of(settings: AggregatorSettings, why: str) -> Absence:
    """Of an aggregator that says itself why it cannot serve. Any other of its name stands in for it."""
    return Absence(settings.name, time.time(), why, in_pool=settings.in_pool)


def of_silent(view: View, incarnation: str) -> Absence:
    """A younger one of its name has replaced it. An older one has not, so this one is missed beside it."""
    name, joined = view.members[incarnation].name, view.revision_of(records.MEMBER + incarnation)
    named = (one for one, member in view.members.items() if member.name == name)
    is_replaced = any(view.revision_of(records.MEMBER + one) > joined for one in named)
    among = 1 if is_replaced else _twins(view, incarnation)
    in_pool = view.members[incarnation].in_pool
    why = "it fell silent" if in_pool else "it fell silent, so look at its log and start it"
    return Absence(name, time.time(), why, max(1, among), in_pool)


def shared_names(view: View) -> list[str]:
    """Unless `view` is whole, one that has just restarted may be among them."""
    return sorted({member.name for one, member in view.members.items() if _twins(view, one) > 1})


def current(snapshot: Snapshot, view: View, date_s: float) -> list[Absence]:
    """A record stays when its aggregator returns, until that aggregator drains or is lost again."""
    return _of_those_not_among(view.members.values(), snapshot, date_s)


def of_the_cluster(first: Snapshot, date_s: float) -> list[Absence]:
    """From the first model's absences and members. Every server joins that model, and few join another."""
    return _of_those_not_among(first.decoded_under(records.MEMBER, records.Member).values(), first, date_s)


def _of_those_not_among(
    members: Iterable[records.Member], snapshot: Snapshot, date_s: float
) -> list[Absence]:
    present = Counter(member.name for member in members)
    return [
        absence
        for absence in snapshot.decoded_under(records.ABSENT, Absence).values()
        if present[absence.name] < absence.among and _is_remembered(absence, date_s)
    ]


async def forget_old(ledger: Ledger) -> None:
    """Each process does this once, so names that change with every start do not pile up."""
    with contextlib.suppress(Unavailable):
        seen = await ledger.read(KEYS)
        known = seen.decoded_under(records.ABSENT, Absence)
        old = [name for name, absence in known.items() if not _is_remembered(absence, time.time())]
        for start in range(0, len(old), _FORGOTTEN_A_WRITE):
            some = old[start:][:_FORGOTTEN_A_WRITE]
            not_lost_again = transactions.unchanged(seen, *(records.ABSENT + name for name in some))
            await ledger.write(transactions.forget(some, not_lost_again))
