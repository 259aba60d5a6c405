"""The aggregators that have gone. The ledger remembers each for a week, so that an operator sees it."""

import contextlib
import time

from layerfold.aggregator.state.view import View
from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.protocol.operator import Absence
from layerfold.storage import transactions
from layerfold.storage.interfaces import Ledger, Snapshot, under

KEYS = under(records.ABSENT, limit=100)
_REMEMBERED_S = 7 * 86_400


def _named(name: str, view: View) -> int:
    """One that has restarted is listed twice for a moment, at one address."""
    return len({member.address for member in view.members.values() if member.name == name})


def of(name: str, why: str, view: View | None) -> Absence:
    """`view` is from before it went."""
    return Absence(name, time.time(), why, max(1, _named(name, view)) if view else 1)


def current(snapshot: Snapshot, view: View, date_s: float) -> list[Absence]:
    """A record stays when its aggregator returns, and is overwritten when it goes again."""
    return [
        absence
        for absence in snapshot.decoded_under(records.ABSENT, Absence).values()
        if _named(absence.name, view) < absence.among and date_s - absence.since < _REMEMBERED_S
    ]


async def forget_old(ledger: Ledger) -> None:
    """Each process does this once, so names that change with every start do not pile up."""
    with contextlib.suppress(Unavailable):
        known = (await ledger.read(KEYS)).decoded_under(records.ABSENT, Absence)
        if old := [name for name, absence in known.items() if time.time() - absence.since >= _REMEMBERED_S]:
            await ledger.write(transactions.forget(old))
