"""Times a closing round's wait for its last commits. The caller supplies the times."""

import math

from layerfold.aggregator.closing import rules
from layerfold.aggregator.state.view import View
from layerfold.protocol import records

POLLS_A_GAP = 4
"""A leader that has not looked at the ledger for so many polls was out of touch."""


class Stopwatch:
    """Time between two looks counts up to `gap_s`: in an outage of the ledger nobody could beat or commit.

    Others may take longer to find the ledger again, so if it `forgives`, a gap also starts the time afresh,
    but only once.
    """

    def __init__(self, gap_s: float = math.inf, forgives: bool = True) -> None:
        self._mark: object = None
        self._gap_s, self._forgives, self._may_forgive = gap_s, forgives, forgives
        self.since_s = self._looked_s = 0.0

    def unchanged_s(self, now_s: float, *mark: object) -> float:
        """How long the same `mark` has been given."""
        if self._mark != mark:
            self._mark, self.since_s, self._may_forgive = mark, now_s, self._forgives
        elif (unseen_s := now_s - self._looked_s - self._gap_s) > 0:
            self.since_s = now_s if self._may_forgive else self.since_s + unseen_s
            self._may_forgive = False
        self._looked_s = now_s
        return now_s - self.since_s


class Waiting:
    """Every member has one. It outlives incarnations, which end whenever a commit fails."""

    def __init__(self, poll_s: float) -> None:
        self._quiet = Stopwatch(POLLS_A_GAP * poll_s)
        self._age = Stopwatch()
        self._closing, self._stuck, self._cleared = (Stopwatch(POLLS_A_GAP * poll_s, False) for _ in range(3))
        self._sequences: dict[str, int] = {}
        """Of the members that had a backlog at the last look."""
        self._commits = 0

    def quiet_s(self, view: View, now_s: float) -> float:
        """Since the round began to close, or since any commit last landed in it."""
        return self._quiet.unchanged_s(now_s, view.revision_of(records.ROUND), view.sequences)

    def left_s(self, view: View, flush_s: float, now_s: float) -> float:
        """Until the round is sealed, whatever else lands. Give it every view of a closing round."""
        began = view.revision_of(records.ROUND)
        behind = rules.with_a_backlog(view, self._age.unchanged_s(now_s, began) - flush_s)
        sequences = {one: view.sequences.get(one, 0) for one in behind}
        self._commits += any(last > self._sequences.get(one, last) for one, last in sequences.items())
        self._sequences = sequences
        return rules.left_to_seal_s(
            self._closing.unchanged_s(now_s, began),
            self._stuck.unchanged_s(now_s, began, self._commits),
            self._cleared.unchanged_s(now_s, began, bool(behind)) * (not behind),
            flush_s,
        )
