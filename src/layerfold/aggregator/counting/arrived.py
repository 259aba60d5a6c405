"""The bodies that reached this process whole while their round was open. The close waits for them.

Such a body is in hand, or folded and waiting for its commit, or lost: its incarnation gave up, or had no
room, or it was turned away unread. That phone must send again, and a closing round lets it.
"""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field

from layerfold.aggregator.state.tracker import State
from layerfold.aggregator.state.view import View
from layerfold.protocol.records import Beat

_PATIENCE_IN_FLUSHES = 4
"""A phone whose body was lost is given up when it has not asked for this long."""
_LONGEST_IN_FLUSHES = 12
"""Or after this much of the close, even if it keeps asking."""
_ORPHANED_IN_FLUSHES = 2
"""The time for a fenced process to join again, or for its phones to send to another."""
_MOST_ATTEMPTS = 32


@dataclass
class _Body:
    waits_from_s: float
    heard_s: float
    settled: asyncio.Event | None = None
    """Set when the attempt that folded it has ended."""
    lost_s: float | None = None
    attempts: dict[object, str] = field(default_factory=dict)
    """Those that brought a body which may count, with the digest of any that was turned away unread."""


class Arrived:
    """Of one round. The caller supplies the times."""

    def __init__(self, flush_s: float) -> None:
        self._flush_s = flush_s
        self._bodies: dict[str, _Body] = {}
        self._closing_s: float | None = None

    def __contains__(self, phone: str) -> bool:
        return phone in self._bodies

    def came(self, phone: str, attempt: object, waited_s: float, now_s: float) -> None:
        """The leader's patience rests on the longest wait, so that must not start afresh at the last byte."""
        self.expect(phone, attempt, "", waited_s, now_s)
        self._bodies[phone].settled = asyncio.Event()

    def expect(self, phone: str, attempt: object, digest: str, waited_s: float, now_s: float) -> None:
        """The close is to wait for this phone, whether or not its body is in hand."""
        body = self._bodies.setdefault(phone, _Body(now_s - waited_s, now_s))
        body.heard_s = now_s
        if len(body.attempts) < _MOST_ATTEMPTS:
            body.attempts[attempt] = digest

    def discount(self, phone: str, attempt: object, refused: str | None = None) -> None:
        """Its body was faulty, or never came whole. Other attempts stay, unless their digest is `refused`."""
        if body := self._bodies.get(phone):
            body.attempts = {one: of for one, of in body.attempts.items() if one != attempt and of != refused}
            if not body.attempts:
                self.decided(phone)

    def let_go(self, phone: str, settled: asyncio.Event | None, now_s: float) -> None:
        """The body is no longer in hand. `settled` marks the end of the attempt that has folded it."""
        if body := self._bodies.get(phone):
            body.settled, body.heard_s = settled, now_s

    def heard(self, phone: str, now_s: float) -> None:
        if body := self._bodies.get(phone):
            body.heard_s = now_s

    def decided(self, phone: str) -> None:
        """The phone was counted, or cannot be, or another server has it."""
        self._bodies.pop(phone, None)

    def phones(self) -> list[str]:
        return list(self._bodies)

    def lost(self, is_closing: bool, now_s: float) -> list[str]:
        """The phones that are expected to send again. This gives up those that have had their time."""
        if is_closing and self._closing_s is None:
            self._closing_s = now_s
        lost = []
        for phone, body in list(self._bodies.items()):
            if body.settled and not body.settled.is_set():
                body.heard_s = now_s
                continue
            body.lost_s = now_s if body.lost_s is None else body.lost_s
            late_s = 0.0 if self._closing_s is None else now_s - max(self._closing_s, body.lost_s)
            is_gone = now_s - body.heard_s > _PATIENCE_IN_FLUSHES * self._flush_s
            if is_gone or late_s > _LONGEST_IN_FLUSHES * self._flush_s:
                del self._bodies[phone]
            else:
                lost.append(phone)
        return lost

    def longest_wait_s(self, now_s: float) -> float:
        return now_s - min((body.waits_from_s for body in self._bodies.values()), default=now_s)


def _names(member: str, beat: Beat) -> set[str]:
    """A process's first beat is empty."""
    return {member, beat.process or member}


class Orphans:
    """The unsaved phones of processes that were fenced or stopped.

    Their last beats name some. Any other phone that is still out may have brought its body since.
    One that was inviting may also have invited a phone that nobody has heard of.
    """

    def __init__(self, flush_s: float, invited: Callable[[State], int]) -> None:
        self._invited = invited
        self._patience_s = _ORPHANED_IN_FLUSHES * flush_s
        self._beats = dict[str, Beat]()
        self._last_beats: list[tuple[Beat, float]] = []
        """Each with the time at which to give up."""
        self._round, self._was_open, self._in_time = 0, True, set[str]()
        """The members and processes that this round had before it began to close."""

    def _note_who_is_in_time(self, view: View) -> None:
        """A process that starts later has no body that must count, and may die again and again."""
        if self._round != view.round.number:
            self._round, self._was_open = view.round.number, True
            self._in_time = {name for one, beat in self._beats.items() for name in _names(one, beat)}
        for one, beat in view.beats.items():
            if self._was_open or self._in_time & _names(one, beat):
                self._in_time |= _names(one, beat)
        self._was_open = view.round.phase == "open" or not view.is_booked

    def are_awaited(self, state: State, now_s: float) -> bool:
        """Give this every state that is acted on. Only a bookkeeper can tell."""
        view, book = state
        self._note_who_is_in_time(view)
        watched = self._beats.keys() & self._in_time if view.is_booked else set()
        gone = (self._beats[one] for one in sorted(watched - view.members.keys()))
        for beat in gone:  # One may have gone before its first beat of this round.
            last = beat if beat.round == book.number else Beat(round=book.number, process=beat.process)
            self._last_beats.append((last, now_s + self._patience_s))
        self._beats, present = view.beats, {beat.process for beat in view.beats.values()}
        self._last_beats = [
            (beat, until_s)
            for beat, until_s in self._last_beats
            if beat.round == book.number and now_s < until_s and beat.process not in present
            if any(phone not in book.receipts for phone in beat.unsaved)
            or (not beat.flushed and (beat.invited or self._invited(state) > book.counted))
        ]
        return bool(self._last_beats)
