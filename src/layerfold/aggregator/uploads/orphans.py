"""A close waits a little for the phones of a fenced or stopped process, whose bodies went with it."""

import math
from collections.abc import Callable

from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.view import View
from layerfold.protocol.records import Beat

_ORPHANED_IN_FLUSHES = 2
"""The time for a fenced process to join again, or for its phones to send to another."""
_UNFENCED_SHARE = 0.2
"""So much of that time may pass in the close before the fence, while its phones are noticing the silence."""


def _names(member: str, beat: Beat) -> set[str]:
    """A process's first beat is empty."""
    return {member, beat.process or member}


class Orphans:
    """Their last beats name some. Any other phone that is still out may have brought its body since.

    One that was inviting may also have invited a phone that nobody has heard of.
    """

    def __init__(self, flush_s: float, invited: Callable[[State], int]) -> None:
        self._invited = invited
        self._patience_s = _ORPHANED_IN_FLUSHES * flush_s
        self._closing_s = math.inf
        """When the round was first seen not to be open."""
        self._visitors_until_s = -math.inf
        self._beats = dict[str, Beat]()
        self._last_beats: list[tuple[Beat, float]] = []
        """Each with the time at which to give up."""
        self._round, self._was_open, self._in_time = 0, True, set[str]()
        """The members and processes that this round had before it began to close."""

    def note_lost_visitor(self, lost_s: float) -> None:
        """A server that is no member, and has no beats, may have had bodies to pass on at that time."""
        self._visitors_until_s = max(self._visitors_until_s, lost_s + self._patience_s)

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
        is_same_close = self._round == view.round.number and view.round.phase != "open"
        self._closing_s = min(self._closing_s, now_s) if is_same_close else math.inf
        self._note_who_is_in_time(view)
        watched = self._beats.keys() & self._in_time if view.is_booked else set()
        gone = (self._beats[one] for one in sorted(watched - view.members.keys()))
        for beat in (one for one in gone if not one.is_leaving):
            # One may have gone before its first beat of this round.
            last = beat if beat.round == book.number else Beat(round=book.number, process=beat.process)
            passed_s = min(max(0.0, now_s - self._closing_s), _UNFENCED_SHARE * self._patience_s)
            self._last_beats.append((last, now_s + self._patience_s - passed_s))
        self._beats, present = view.beats, {beat.process for beat in view.beats.values()}
        self._last_beats = [
            (beat, until_s)
            for beat, until_s in self._last_beats
            if beat.round == book.number and now_s < until_s and beat.process not in present
            if any(phone not in book.receipts for phone in beat.unsaved)
            or (not beat.flushed and (beat.invited or self._invited(state) > book.counted))
        ]
        return bool(self._last_beats) or (
            now_s < self._visitors_until_s and self._invited(state) > book.counted
        )
