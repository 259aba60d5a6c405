"""The attempts that a close must wait for in this process. `attempt.py` says how long, by their stages."""

import math
from collections.abc import Container, Iterable
from typing import NamedTuple

from layerfold.aggregator.uploads.attempt import Attempt, Sender, Stage

_PATIENCE_IN_FLUSHES = 4
"""A phone whose body was given up is forgotten when it has not asked for this long."""
_LONGEST_IN_FLUSHES = 12
"""Or after this much of the close, even if it keeps asking."""
_MOST_GIVEN_UP = 32

Key = tuple[int, str]
"""A round and a phone."""


class Unsaved(NamedTuple):
    """What this process has to say about the bodies that arrived in time, and are not counted yet."""

    phones: list[str]
    longest_wait_s: float
    lost: list[str]
    """Those of them that must send theirs again."""
    has_unread: bool
    """The close must also wait for bodies that this process has yet to read."""


class GivenUp(NamedTuple):
    """A body that a visitor turned away. It has no beat in which to say so, and tells the members instead."""

    key: Key
    digest: str
    silent_s: float
    """The time since its phone last asked."""


class Awaited:
    """The caller supplies the times."""

    def __init__(self, flush_s: float) -> None:
        self._flush_s = flush_s
        self._patience_s = _PATIENCE_IN_FLUSHES * flush_s
        self._attempts: dict[Key, dict[Attempt, None]] = {}
        self._closing = 0, math.inf
        """The last round that was seen to close, and since when."""

    def __contains__(self, key: Key) -> bool:
        return key in self._attempts

    def add(self, attempt: Attempt) -> None:
        self._attempts.setdefault(attempt.key, {})[attempt] = None

    def drop(self, attempt: Attempt) -> None:
        if fellows := self._attempts.get(attempt.key):
            fellows.pop(attempt, None)
            if not fellows:
                del self._attempts[attempt.key]

    def give_up(self, attempt: Attempt, now_s: float) -> None:
        attempt.move(Stage.GIVEN_UP, now_s)
        if len(self._attempts.get(attempt.key, ())) > _MOST_GIVEN_UP:
            self.drop(attempt)

    def given_up(self, now_s: float) -> list[GivenUp]:
        """The bodies whose phones asked last come last. This drops those that have stopped asking."""
        found = []
        for key in list(self._attempts):
            lost = [one for one in self._attempts[key] if one.stage is Stage.GIVEN_UP]
            if lost and (silent_s := now_s - max(one.heard_s for one in lost)) <= self._patience_s:
                found.append(GivenUp(key, lost[-1].digest, silent_s))
            else:
                for attempt in lost:
                    self.drop(attempt)
        return sorted(found, key=lambda one: -one.silent_s)

    def take_over(self, told: GivenUp, sender: Sender, now_s: float) -> None:
        attempt = Attempt("", told.digest, None, sender, now_s - told.silent_s)
        attempt.key = told.key
        self.add(attempt)
        self.give_up(attempt, attempt.heard_s)

    def heard(self, key: Key, now_s: float) -> None:
        for attempt in self._attempts.get(key, ()):
            attempt.heard_s = now_s

    def decided(self, key: Key, digest: str | None = None) -> None:
        """The phone was counted, or cannot be, or another server has it. With `digest`, only those bytes."""
        for attempt in self._once_whole(key):
            if digest in (None, attempt.digest):
                self.drop(attempt)

    def _once_whole(self, key: Key) -> list[Attempt]:
        return [attempt for attempt in self._attempts.get(key, ()) if attempt.stage >= Stage.WHOLE]

    def review(self, number: int, phase: str, counted: Container[str], now_s: float) -> Unsaved:
        """Of the round that this process takes for the open one. This drops what has had its time."""
        if phase != "open" and self._closing[0] != number:
            self._closing = number, now_s
        elif phase == "open" and self._closing[0] == number:
            self._closing = 0, math.inf
        phones, lost, has_unread = list[str](), list[str](), False
        for key, fellows in list(self._attempts.items()):
            if key[0] < number:
                del self._attempts[key]
            elif key[0] == number:
                for attempt in [one for one in fellows if phase == "closing" and one.stage < Stage.WHOLE]:
                    if attempt.is_late(self._flush_s, now_s):
                        self.drop(attempt)
                    else:
                        has_unread = True
                if whole := self._once_whole(key):
                    is_lost = self._are_lost(whole, now_s)
                    if key[1] in counted or (is_lost and self._has_had_its_time(whole, number, now_s)):
                        self.decided(key)
                    else:
                        phones.append(key[1])
                        lost += [key[1]] * is_lost
        # This process may be behind, so a round that it does not know yet may be closing.
        waited_s = max((one.waited_s(now_s) for some in self._attempts.values() for one in some), default=0.0)
        return Unsaved(phones, waited_s, lost, has_unread)

    def _are_lost(self, whole: list[Attempt], now_s: float) -> bool:
        for attempt in whole:
            if attempt.stage is Stage.FOLDED and attempt.settled and attempt.settled.is_set():
                self.give_up(attempt, now_s)
        if any(attempt.stage < Stage.GIVEN_UP for attempt in whole):
            self.heard(whole[0].key, now_s)
            return False
        for attempt in whole:
            attempt.lost_s = min(attempt.lost_s, now_s)
        return True

    def _has_had_its_time(self, lost: Iterable[Attempt], number: int, now_s: float) -> bool:
        heard_s, lost_s = zip(*((attempt.heard_s, attempt.lost_s) for attempt in lost), strict=True)
        closing_s = self._closing[1] if self._closing[0] == number else math.inf
        is_gone: bool = now_s - max(heard_s) > self._patience_s
        return is_gone or now_s - max(closing_s, min(lost_s)) > _LONGEST_IN_FLUSHES * self._flush_s
