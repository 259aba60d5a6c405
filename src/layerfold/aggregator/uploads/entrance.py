"""Lets an upload in only if its receipt can follow promptly, and tells admission how it fared.

A phone has one upload arriving at a time. When a link is cut silently, only the phone finds out. So its next
request ends the upload that it left behind, which can then be resumed.
"""

import asyncio
from collections.abc import Callable

from layerfold.aggregator import metrics
from layerfold.aggregator.admission.commits import retry_after_s
from layerfold.aggregator.admission.gate import Admission
from layerfold.aggregator.admission.load import Load, Upload
from layerfold.aggregator.fitness import Ailment, Fitness
from layerfold.aggregator.state.tracker import Tracker
from layerfold.aggregator.uploads.attempt import Attempt, Stage
from layerfold.aggregator.uploads.awaited import Key
from layerfold.aggregator.uploads.tries import Tries
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support import spill
from layerfold.support.clock import now_s
from layerfold.support.fair_room import FairRoom, Stock
from layerfold.support.sharing import wait_for_event

_SILENCE_S = 1.0
"""An upload that is still moving is left alone, or two attempts could end each other for ever."""


def _still_arriving() -> Refusal:
    return Refusal(Reason.IN_PROGRESS, "another upload by this phone is still arriving")


class Entrance:
    def __init__(
        self,
        tracker: Tracker,
        fitness: Fitness,
        load: Load,
        admission: Admission,
        room: Stock,
        threads_are_behind: Callable[[], bool],
    ) -> None:
        self._tracker, self._fitness = tracker, fitness
        self.room = FairRoom(room)
        self._load, self._admission = load, admission
        self.threads_are_behind = threads_are_behind
        self._open: dict[Attempt, Upload] = {}
        self._arriving: dict[Key, Attempt] = {}
        self._tries = Tries()
        self.received = 0
        """Those of the open ones whose body has been in hand."""

    @property
    def open(self) -> int:
        """Uploads that were let in and have no answer yet."""
        return len(self._open)

    async def make_way(self, key: Key) -> None:
        """Return once the phone's earlier upload has ended, or refuse."""
        if not ((earlier := self._arriving.get(key)) and (connection := earlier.sender.connection)):
            return
        ended = earlier.ended = earlier.ended or asyncio.Event()
        await wait_for_event(ended, 1.05 * _SILENCE_S - connection.silent_s())
        if not ended.is_set() and connection.silent_s() >= _SILENCE_S:
            connection.stop_receiving()
            await wait_for_event(ended, _SILENCE_S)
        if not ended.is_set():
            raise _still_arriving()

    def let_in(self, attempt: Attempt) -> None:
        """What concerns only this phone is checked first, so that its refusals cost the others nothing."""
        key, at_s = attempt.key, now_s()
        self._fitness.require_none(Ailment.CANNOT_STORE, Ailment.SLOW)
        self._fitness.require_none(Ailment.DRAINING)
        self._tries.require_one_more(key, at_s)
        if attempt.sender.was_cut:
            raise Refusal(Reason.SHORT_BODY, "the connection has ended")
        if attempt.sender.connection and key in self._arriving:
            raise _still_arriving()
        try:
            self._require_room(attempt, at_s)
        except Refusal:
            self._tries.note_kept_out(key, at_s)
            raise
        self._tries.note_let_in(key)
        self._admission.let_in(*key, at_s)
        if attempt.sender.connection:
            self._arriving[key] = attempt
        self._open[attempt] = self._load.let_upload_in(attempt.total_bytes - attempt.offset_bytes)
        self.room.take(1)
        attempt.move(Stage.ARRIVING, at_s)

    def _require_room(self, attempt: Attempt, at_s: float) -> None:
        """The last check takes a place."""
        load, times = self._load, self._tries.times_kept_out(attempt.key)
        wait_s, is_new = retry_after_s(times + 1, attempt.offset is not None), not times
        if not self.room.has(1):
            load.keep_out("uploads", is_new)
            raise Refusal(Reason.OVERLOADED, "this server has too many open uploads", 5)
        if self.threads_are_behind() and not load.uploads.is_hardly_used_by(load):
            load.keep_out("uploads", is_new)
            raise Refusal(
                Reason.OVERLOADED, "this server is finishing the uploads that it has begun", max(2, wait_s)
            )
        if spill.is_full() and self._can_do_without_more_cells(at_s):
            load.keep_out("commits", is_new)
            raise Refusal(
                Reason.OVERLOADED, "this server's memory is full, and its scratch disk has failed", 5
            )
        # The lost server had let it in. A window that is cold, or fits the old share, would take long to.
        if attempt.offset is not None and self._tracker.has_lost_a_member:
            return
        was_begun = attempt.offset is not None and self._admission.was_let_in(attempt.key[1])
        is_again = self._tries.was_let_in(attempt.key)
        if not load.has_room_for_upload(attempt.ticket.invited_s or 0.0, was_begun, at_s, is_again, is_new):
            raise Refusal(Reason.OVERLOADED, "this server is saving the updates that it has taken", wait_s)

    def _can_do_without_more_cells(self, at_s: float) -> bool:
        """Only a close frees them, and it would drop the buckets that are left too small."""
        if not ((state := self._tracker.state) and (book := state.book).scheme.has_terms):
            return False
        is_waiting = book.is_due(at_s) and (book.lacking or book.wanted_phones())
        return state.view.round.phase == "open" and book.is_enough and not is_waiting

    def note_in_hand(self, attempt: Attempt) -> None:
        self.end_arrival(attempt)
        self._open[attempt].arrived(now_s())
        self.received += 1
        metrics.upload_bytes.inc(attempt.total_bytes)

    def end_arrival(self, attempt: Attempt) -> None:
        if self._arriving.get(attempt.key) is attempt:
            del self._arriving[attempt.key]
            if attempt.ended:
                attempt.ended.set()

    def let_out(self, attempt: Attempt, is_counted: bool) -> None:
        """At its answer, whether or not it was let in."""
        if upload := self._open.pop(attempt, None):
            ticket = attempt.ticket
            self.received -= upload.has_arrived
            self.room.take(-1)
            upload.end()
            if is_counted:
                self._tries.note_counted(attempt.key)
                self._admission.counted(ticket.round, ticket.invited_s, now_s())
