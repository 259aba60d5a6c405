"""How much of the door's queues a full event loop takes on. Nothing here reads a clock.

A commit needs dozens of turns of the loop, so long turns look like slow storage. And a queue that outlasts
a phone's patience gives the loop only requests whose phones have left. So a full loop takes few requests at
a time, and the door's threads soon refuse the rest. See journal/full-loops.md.
"""

import math

MOST_AT_A_TIME = 64
"""Requests of each kind."""
_LONGEST_BATCH_S, _LONGEST_TURN_S = 0.08, 0.02
_LATE_S = 0.7
"""A phone leaves a server that has not asked for its body in 1 s."""
LONGEST_WAIT_S = 0.4
"""In a standing queue. A request that has waited longer is refused."""
_BURST_S = 3.0
"""A queue that clears within this time was a burst, or the rest of a stall. All of it is served."""
_BATCHED_PER_S, _BATCHED_IF_PACED_PER_S = range(8, 400), range(2, 400)
"""Phones turned away. With fewer, phones are scarce or a batch is empty. More are a rush."""
_FULL_BATCH = 192
"""Requests. A longer run of them gets no cheaper: journal/warm-batches.md."""
_BEHIND_S = 0.1
_SHORT_OF_CORES = 0.15
"""The loop's wait for a core, over its time on one."""


def batch_period_s(
    poll_s: float, requests: int, turned_away: int, are_paced: bool, has_lost_a_member: bool
) -> float:
    """How often to hear phones, or 0 for at once. The counts are of the last second.

    Only a round that has more phones than it needs can make them wait for nothing. A busy server has a full
    batch sooner. The phones of a lost server have several requests to make, one after another.
    """
    if turned_away not in (_BATCHED_IF_PACED_PER_S if are_paced else _BATCHED_PER_S):
        return 0.0
    if has_lost_a_member or requests * poll_s > 2 * _FULL_BATCH:
        return poll_s / 4
    return poll_s / 2 if requests * poll_s > _FULL_BATCH else poll_s


class Stride:
    """How many requests of each kind the loop takes at a time, while more are waiting."""

    def __init__(self) -> None:
        self.requests = MOST_AT_A_TIME

    def note_batch(self, batch_s: float) -> None:
        """So long passed between the last batch of a queue and this one."""
        self._adjust(batch_s > _LONGEST_BATCH_S)

    def note_turn(self, turn_s: float) -> None:
        """A loop that takes every request as it comes has no queue. Its turns grow instead."""
        self._adjust(turn_s > _LONGEST_TURN_S)

    def _adjust(self, is_full: bool) -> None:
        self.requests = max(1, self.requests // 2) if is_full else min(MOST_AT_A_TIME, self.requests + 1)


class Precedence:
    """When new handshakes must give way to the loop: only if they take its processor.

    On cores of their own they cost the loop nothing, and each lets a phone hear when to come back.
    """

    def __init__(self) -> None:
        self.batch_s = 0.0
        """Requests may wait this long on purpose."""
        self._ran_s = self._waited_s = 0.0

    def behind_s(self, ran_s: float, waited_s: float) -> float:
        """They give way while a request has waited this long. The loop's times are since it began."""
        is_short = waited_s - self._waited_s > _SHORT_OF_CORES * (ran_s - self._ran_s)
        self._ran_s, self._waited_s = ran_s, waited_s
        return self.batch_s + _BEHIND_S if is_short else math.inf


class Lateness:
    """Whether one queue has been too long for too long."""

    def __init__(self) -> None:
        self._late_since_s = math.inf
        self._stands_until_s = -math.inf

    def note_wait(self, waited_s: float, now_s: float) -> None:
        """The loop has taken a request that had waited so long. An empty queue counts as no wait."""
        self._late_since_s = min(self._late_since_s, now_s) if waited_s > _LATE_S else math.inf
        if now_s >= self._late_since_s + _BURST_S:
            self._stands_until_s = now_s + _BURST_S

    def note_refusals(self, now_s: float) -> None:
        self._stands_until_s = now_s + _BURST_S

    def is_standing(self, now_s: float) -> bool:
        return now_s < self._stands_until_s
