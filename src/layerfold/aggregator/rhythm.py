"""Has the models on one server commit and poll at the same moments, so that they can share their calls.

A commit comes just after the ends of uploads are heard, so that the wait for their batch adds nothing.
The call that lands the commits takes the other models' polls along: journal/fewer-ledger-calls.md.
"""

import asyncio
import contextlib
import math
import random
from collections.abc import Iterator
from typing import Any

from layerfold.support.sharing import SharedRead, wait_for_event

_POLLS_AFTER_COMMITS = 0.5
"""Of a period. Polls keep their place within this span, and go at its end if no commit has taken them."""
_TAKEN_EARLY = 0.7
"""Of a period. That span, and what a poll adds to it for a commit that it expects."""
_LONGEST_WAIT_S = 1.5
"""For a read that a request needs. Its answer is due within `answer_s`."""
_STREAM = 6
"""With fewer updates to a commit, many commits begin at an update's own time, and each would come sooner."""
_EARLY_TIMER_S = 0.002
_CHECKING_S = 0.06
"""For the bodies of one batch."""


class Tempo:
    """One server's."""

    def __init__(self, period_s: float, batch_s: float) -> None:
        """Requests may be heard only at multiples of `batch_s`, and the ends of uploads twice as often."""
        self.period_s = period_s
        self._batch_s = batch_s
        self.playing: set[Rhythm] = set()
        self.phase = self._any_phase()
        """Or the servers on one machine would all commit at once."""
        self.committed_s = -math.inf
        self.guests: set[SharedRead[Any]] = set()
        """Reads that are to go with the next commit, however far off they are."""
        self.is_calling = asyncio.Event()
        """Set for an instant, as a commit goes to the ledger."""

    def _any_phase(self) -> float:
        return self.after_a_batch_s(random.SystemRandom().uniform(0, self.period_s)) / (self.period_s or 1)

    def after_a_batch_s(self, at_s: float) -> float:
        """The last good moment by then. It is between two batches of requests, which begin uploads."""
        batches = self.period_s / self._batch_s
        if batches < 2 or not math.isclose(batches, round(batches)):
            return at_s
        first_s = self._batch_s / 2 + _CHECKING_S
        return first_s + self._batch_s * math.floor((at_s + _EARLY_TIMER_S - first_s) / self._batch_s)


class Rhythm:
    """One model's place in it."""

    def __init__(self, tempo: Tempo) -> None:
        self._tempo = tempo
        self._period_s, self._phase, self._playing = tempo.period_s, tempo.phase, tempo.playing
        self.poll: SharedRead[Any] | None = None
        self._is_committing = False

    def play(self, is_playing: bool) -> None:
        """Only a model does that is awake, and whose phones would not feel the wait."""
        (self._playing.add if is_playing and self._period_s else self._playing.discard)(self)

    @property
    def has_company(self) -> bool:
        return self in self._playing and len(self._playing) > 1

    def commit_at_s(self, last_s: float, interval_s: float, since_s: float, waiting: int) -> float:
        """For updates that have waited `since_s`. One that is due much sooner than usual keeps no time."""
        if not self.has_company or interval_s < self._period_s / 2:
            keeps_time = self in self._playing and interval_s == self._period_s and waiting >= _STREAM
            return self._tempo.after_a_batch_s(last_s + interval_s) if keeps_time else last_s + interval_s
        earliest_s = max(since_s, last_s + self._period_s / 4)
        return (math.ceil(earliest_s / self._period_s - self._phase) + self._phase) * self._period_s

    @contextlib.contextmanager
    def committing(self) -> Iterator[None]:
        """From when a commit is due. It will read for its own model, and for those whose polls are near."""
        for poll in self._polls() if self.has_company else ():
            poll.expect_one()
        self._is_committing = True
        try:
            yield
        finally:
            self._is_committing = False

    def take_the_others_along(self, now_s: float) -> None:
        """Call this as a commit goes to the ledger."""
        if self not in self._playing:
            return
        for poll in self._polls():
            poll.hasten(if_due_in_s=_TAKEN_EARLY * self._period_s)
        while self._tempo.guests:
            self._tempo.guests.pop().hasten()
        self._tempo.committed_s = now_s
        self._tempo.is_calling.set()
        self._tempo.is_calling.clear()

    def _polls(self) -> list[SharedRead[Any]]:
        return [one.poll for one in self._playing if one.poll and not one._is_committing]

    async def wait_for_the_others(self, now_s: float) -> None:
        """For a model that makes no polls of its own, until the server's next call if that keeps time."""
        if self._playing and self._period_s <= _LONGEST_WAIT_S:
            polls_in_s = -self._since_polls_s(now_s) % self._period_s
            await wait_for_event(
                self._tempo.is_calling, self._period_s if self._has_commits(now_s) else polls_in_s
            )

    def read_with_the_others(self, now_s: float) -> None:
        """For such a model, when nobody waits for the read. Ask again if it has not come in a period."""
        assert self.poll
        if self._has_commits(now_s):
            self._tempo.guests.add(self.poll)
        else:
            self.poll.hasten()

    def _has_commits(self, now_s: float) -> bool:
        return now_s < self._tempo.committed_s + self._period_s

    def poll_in_s(self, most_s: float, now_s: float) -> float:
        if not self.has_company or most_s < self._period_s:
            return most_s
        early_s = self._since_polls_s(now_s + most_s)
        return most_s - early_s * (early_s < self._period_s * (1 - _POLLS_AFTER_COMMITS))

    def _since_polls_s(self, at_s: float) -> float:
        return (at_s - (self._phase + _POLLS_AFTER_COMMITS) * self._period_s) % self._period_s
