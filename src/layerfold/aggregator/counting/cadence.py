"""When claims are sent and commits start. This is tuning: no choice here can change what is counted.

Nothing here does I/O or reads a clock.
Commits never overlap, so on slow storage they follow each other at once and grow until they keep up.
See journal/longer-commits-first.md.

Invariant: a commit's time only moves the next one. It refuses nobody, and a slower commit is never followed
by a longer pause.
"""

import math

from layerfold.aggregator.counting.pending import MAX_UNLISTED_BYTES, Pending
from layerfold.aggregator.counting.speed import CommitSpeed
from layerfold.aggregator.rhythm import Rhythm
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state.book import Book

_WAIT_IN_INTERVALS = 4 / 3
"""A phone waits for the next commit to start, and then to end. With the usual interval, this is 2 s."""
_LEAST_FOLDING_S, _LEAST_JOINT_FOLDING_S = 0.25, 0.75
_LONGEST_UNCLAIMED_S = 3.0
"""A phone soon asks another server for its receipt, and sends its body again unless that finds a claim."""
_CROWD = 400
"""This many updates share a commit's cost well enough, so they wait for no more."""
_QUICK_S = 0.75
_OVERDUE_SPEED_UP = 5
_DRY_S = 0.2
"""Updates that stop coming for this long, with no upload open, have no more to share their commit."""


def interval_s(settings: AggregatorSettings, waiting: int, last_s: float, is_paced: bool) -> float:
    """The least time between the starts of two commits. A round that is not paced puts cost before waits."""
    usual_s = chosen_s = settings.commit_interval_s
    if usual_s and waiting >= settings.busy_updates:
        chosen_s = max(usual_s, settings.busy_commit_interval_s)
    return min(chosen_s, _WAIT_IN_INTERVALS * usual_s - last_s) if is_paced else chosen_s


class Cadence:
    """The timing of one tally."""

    def __init__(
        self,
        settings: AggregatorSettings,
        book: Book,
        pending: Pending,
        speed: CommitSpeed,
        rhythm: Rhythm,
        now_s: float,
    ) -> None:
        self._settings = settings
        self._book = book
        self._pending = pending
        self._speed = speed
        self._rhythm = rhythm
        self.is_hurried = False
        """The round is closing or the server is stopping, so nothing waits for company."""
        self.due_s = now_s
        """When the latest commit became due."""
        self._has_dried_up = False
        self._added_s = self._waited_since_s = self._crowded_until_s = 0.0

    def note_update(self, now_s: float) -> None:
        """Call this just before an update becomes pending."""
        self._added_s = now_s
        self._has_dried_up = False
        if not self._pending.unlisted:
            self._waited_since_s = now_s

    def note_poll(self, is_receiving: bool, members: int, now_s: float) -> bool:
        """Return whether a commit has become due, as when others' commits bring the goal within reach."""
        if has_many := self._pending.unlisted >= self._settings.busy_updates:
            self._crowded_until_s = now_s + self._settings.busy_commit_interval_s
        had_many = has_many or now_s < self._crowded_until_s  # A crowd's stragglers get no company either.
        self._has_dried_up = had_many and not is_receiving and now_s > self._added_s + _DRY_S
        return self._has_dried_up or self._reaches_goal(members, now_s)

    def next_commit_s(self, members: int, now_s: float) -> float:
        """When the next commit is due, given what is waiting."""
        pending = self._pending
        is_full = pending.unlisted_bytes > MAX_UNLISTED_BYTES * 2 / 3 or pending.unlisted >= _CROWD
        least_s = 0.0
        if not (self.is_hurried or is_full or self._has_dried_up or self._reaches_goal(members, now_s)):
            is_paced = self._book.settings.invite_s > 0
            least_s = interval_s(self._settings, len(pending), self._speed.last.seconds, is_paced)
        least_s /= _OVERDUE_SPEED_UP if pending.overdue else 1
        return self._rhythm.commit_at_s(self.due_s, least_s, self._waited_since_s, pending.unlisted)

    def _reaches_goal(self, members: int, now_s: float) -> bool:
        """Whether the waiting updates would give the round its goal, or a quorum that it waits for.

        Each other server is taken to have as many updates waiting as this one. That is true enough of the
        one that has most, and its commit leaves the rest less to reach.
        """
        book = self._book
        waiting = len(self._pending) * max(1, members)
        if waiting and book.is_due(now_s):
            return (book.lacking or min(book.shortfalls().values(), default=math.inf)) <= waiting
        return book.counted < book.settings.goal <= book.counted + waiting

    def must_claim_now(self, unclaimed: int, transfers_bytes: int, now_s: float) -> bool:
        """Claims wait for the next commit, to share a transaction, unless time or memory is short."""
        return (
            self.is_hurried
            or self._book.is_due(now_s + self._settings.commit_interval_s)
            or self._pending.newest_claims_bytes(unclaimed) > transfers_bytes // 4
        )

    @property
    def are_commits_quick(self) -> bool:
        """Only then can a commit's beat and poll stand in for those of its claims."""
        return self._speed.have_all_taken_at_most(_QUICK_S)

    @property
    def folding_s(self) -> float:
        """How long a commit waits for updates that are being claimed and folded."""
        least_s = _LEAST_JOINT_FOLDING_S if self._rhythm.has_company else _LEAST_FOLDING_S
        return max(least_s, self._speed.last.seconds / 2)

    @property
    def unclaimed_s(self) -> float:
        """How long a claim waits for the next commit. Updates folded together make the smallest log."""
        last_s = self._speed.last.seconds
        return max(self._settings.commit_interval_s, min(2 * last_s, _LONGEST_UNCLAIMED_S))
