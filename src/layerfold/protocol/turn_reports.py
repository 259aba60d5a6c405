"""How phones say that their last turn ended, and the bounded counts that are kept of it. No I/O."""

from collections import Counter
from collections.abc import Iterable

from msgspec import Struct

from layerfold.protocol.messages import TurnReport

OUTCOMES = (
    *("finished", "killed", "cancelled", "late", "refused", "unavailable", "unsound", "not_private"),
    *("not_masked", "no_kit", "unusable", "damaged", "disk", "no_memory", "runtime", "too_costly"),
)
STAGES = "", "check_in", "download", "training", "upload"
OTHER = "other"
_APP_CHARACTERS = 32
_MOST_ROWS = 48
"""Of one maker in a day. Further reports lose their app, so that a flood of names cannot grow the record."""
_DAY_S = 86_400


class Turns(Struct, frozen=True):
    app: str
    outcome: str
    stage: str
    phones: int


class Day(Struct, frozen=True):
    number: int
    """Since 1970, in UTC."""
    turns: list[Turns]


def add(counts: Counter[TurnReport], report: TurnReport, phones: int = 1) -> None:
    outcome = report.outcome if report.outcome in OUTCOMES else OTHER
    known = TurnReport(
        outcome, report.stage if report.stage in STAGES else OTHER, report.app[:_APP_CHARACTERS]
    )
    has_room = known in counts or len(counts) < _MOST_ROWS
    counts[known if has_room else TurnReport(outcome, known.stage, OTHER)] += phones


def _counts(days: Iterable[Day]) -> Counter[TurnReport]:
    counts = Counter[TurnReport]()
    for row in (row for day in days for row in day.turns):
        counts[TurnReport(row.outcome, row.stage, row.app)] += row.phones
    return counts


def _rows(counts: Counter[TurnReport]) -> list[Turns]:
    return [Turns(one.app, one.outcome, one.stage, phones) for one, phones in counts.most_common()]


def merged(days: list[Day], more: Counter[TurnReport], date_s: float) -> list[Day]:
    """Tomorrow stays too, since another server's clock may be a little ahead."""
    today = int(date_s // _DAY_S)
    counts = _counts(day for day in days if day.number == today)
    for report, phones in more.most_common():
        add(counts, report, phones)
    return [*(day for day in days if abs(day.number - today) == 1), Day(today, _rows(counts))]


def since_yesterday(days: list[Day] | None, date_s: float) -> list[Turns]:
    """The commonest first."""
    return _rows(_counts(day for day in days or () if abs(day.number - date_s // _DAY_S) <= 1))
