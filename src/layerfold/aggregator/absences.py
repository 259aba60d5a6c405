"""The aggregators that have gone. The ledger remembers each for a week, so that an operator sees it."""

import contextlib
import math
import time
from collections.abc import Iterable

from layerfold.aggregator.state.view import View
from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.protocol.operator import Absence
from layerfold.storage import transactions
from layerfold.storage.interfaces import Ledger, Snapshot, under

KEYS = under(records.ABSENT, limit=100)
_REMEMBERED_S = 7 * 86_400


def _addresses(name: str, view: View, incarnations: Iterable[str]) -> int:
    members = (view.members[one] for one in incarnations)
    return len({member.address for member in members if member.name == name})


def of(name: str, why: str, view: View | None, incarnations: Iterable[str]) -> Absence:
    """`view` is from before those incarnations went.

    One that restarts is listed twice for a moment, perhaps at two addresses. Only twins ran at the same time.
    """
    if view is None:
        return Absence(name, time.time(), why)

    def ran_after(one: str, other: str) -> bool:
        """A view may lack beats."""
        return (view.revision_of(records.BEAT + one) or math.inf) >= view.revision_of(records.MEMBER + other)

    own = view.members.keys() & set(incarnations)
    together = (one for one in view.members if any(ran_after(one, it) and ran_after(it, one) for it in own))
    return Absence(name, time.time(), why, max(1, _addresses(name, view, together)))


def current(snapshot: Snapshot, view: View, date_s: float) -> list[Absence]:
    """A record stays when its aggregator returns, and is overwritten when it goes again."""
    return [
        absence
        for absence in snapshot.decoded_under(records.ABSENT, Absence).values()
        if _addresses(absence.name, view, view.members) < absence.among
        and date_s - absence.since < _REMEMBERED_S
    ]


async def forget_old(ledger: Ledger) -> None:
    """Each process does this once, so names that change with every start do not pile up."""
    with contextlib.suppress(Unavailable):
        known = (await ledger.read(KEYS)).decoded_under(records.ABSENT, Absence)
        if old := [name for name, absence in known.items() if time.time() - absence.since >= _REMEMBERED_S]:
            await ledger.write(transactions.forget(old))
