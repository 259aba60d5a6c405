"""The one way of an upload: identify, screen, let in, receive, check, count, answer."""

import asyncio
import contextlib
import functools
import itertools
import logging
import re
from collections.abc import Awaitable, Callable, Coroutine

from layerfold.aggregator import metrics
from layerfold.aggregator.counting.tally import Tally
from layerfold.aggregator.patience import Late, Patience
from layerfold.aggregator.state.archive import Archive
from layerfold.aggregator.state.notary import Notary
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.scheme import Sent
from layerfold.aggregator.state.tracker import Tracker
from layerfold.aggregator.uploads.attempt import Attempt, Sender, Stage
from layerfold.aggregator.uploads.awaited import Awaited, GivenUp, Key, Unsaved
from layerfold.aggregator.uploads.checking import Checks
from layerfold.aggregator.uploads.entrance import Entrance
from layerfold.aggregator.uploads.verdicts import OF_THE_PHONE, Verdicts, being_saved, waiting_for_storage
from layerfold.errors import LayerfoldError
from layerfold.protocol import names
from layerfold.protocol.messages import Receipt
from layerfold.protocol.reasons import Reason, Refusal, whole_number
from layerfold.protocol.tickets import Ticket, phone_key
from layerfold.support.clock import now_s
from layerfold.support.sharing import spawn, wait_for_event
from layerfold.trust.seal import SealKey

logger = logging.getLogger(__name__)

RECEIPT_WAIT_S = 30.0
"""From a body's last byte."""
_ANSWER_EARLY_S = 0.5
"""Before a phone's patience ends, since its body may have waited to be heard."""
_LEAST_FOR_A_CLAIM_S = 4.0
"""A sound ledger gives or refuses a seat and a claim sooner."""
DIGEST = re.compile(r"[0-9a-f]{32}|[0-9a-f]{64}")
_WITHOUT_LOOKING = (Reason.MAKER_FULL, Reason.ROUND_CLOSING, Reason.KEY_REVOKED)
"""Seats, the body's reader and its voucher give these, and know nothing of the phone's other attempts."""
_SETBACKS = (Reason.UNAVAILABLE, Reason.BEHIND, Reason.DRAINING, Reason.IN_PROGRESS, Reason.RATE_LIMITED)
"""An upload that is told one of these unread keeps its place in a close. `overloaded` gives it none."""


def _key_of(ticket: Ticket) -> Key:
    return ticket.round, phone_key(ticket.maker, ticket.phone)


def _extent(offset: str | None, size_bytes: int | None, most_bytes: int) -> tuple[int, int]:
    if size_bytes is None:
        raise Refusal(Reason.BAD_REQUEST, "an upload needs a Content-Length")
    offset_bytes = 0 if offset is None else whole_number(offset, "Upload-Offset")
    if offset_bytes and offset_bytes + size_bytes > most_bytes:
        raise Refusal(Reason.OFFSET_MISMATCH, f"no update has {size_bytes} bytes after {offset_bytes}", 0)
    return offset_bytes, offset_bytes + size_bytes


def _log_a_failure(work: asyncio.Task[Receipt]) -> None:
    """Its request has been answered, so nobody else would see it."""
    if not work.cancelled() and (error := work.exception()) and not isinstance(error, LayerfoldError):
        logger.error("upload_failed", exc_info=error)


class Uploads:
    def __init__(
        self,
        tracker: Tracker,
        archive: Archive,
        notary: Notary,
        entrance: Entrance,
        tally_for: Callable[[State], Tally | None],
        patience: Callable[[], Patience],
        key: SealKey,
        flush_s: float,
        hear_all: Callable[[], Coroutine[None, None, None] | None],
        on_all_heard: Callable[[], None],
        is_short_of_memory: Callable[[], bool],
    ) -> None:
        self._tracker, self._notary, self._entrance = tracker, notary, entrance
        self._tally_for, self._awaited = tally_for, Awaited(flush_s)
        self.verdicts = Verdicts(tracker, archive, tally_for, key, self._awaited)
        self._screening, self._looking = patience(), patience()
        """Apart, so that a crowd of look-ups keeps no upload out."""
        self.hear_all = hear_all
        """Hands over every upload that has reached this machine and waits for its batch or its turn."""
        self.checks = Checks()
        self._is_short_of_memory, self._on_all_heard = is_short_of_memory, on_all_heard
        self._hearing: tuple[int, asyncio.Task[None]] | None = None
        self._search: asyncio.Task[None] | None = None

    async def take(self, attempt: Attempt) -> Receipt:
        """An update that has an answer already gets it, however full the server is."""
        self._begin(attempt)
        try:
            if found := await self._screening.run(self._screen, attempt):
                return self._notary.receipt(found)
            self._entrance.let_in(attempt)
            return self._notary.receipt(await self._within_its_patience(attempt))
        except Exception as error:
            self._turn_away(attempt, error)
            raise self._in_progress_if_late(error, attempt.key) from None
        finally:
            if attempt.stage < Stage.WHOLE:
                self._awaited.drop(attempt)

    async def look_up(
        self, credential: str, digest: str, take_over: Callable[[], Awaitable[object]] | None = None
    ) -> Receipt | Key:
        """The receipt, or else the round and the phone, to which that round is still open."""
        key = 0, ""

        async def find() -> Receipt | None:
            nonlocal key
            key = _key_of(ticket := await self._identify(credential, digest))
            if take_over:  # Or the phone would hear of a lost server's claim, and ask again much later.
                await take_over()
            try:
                await self._entrance.make_way(key)
            except Refusal as refusal:
                return await self._receipt_or(refusal, ticket, digest)
            return await self.verdicts.look_up(ticket, digest)

        try:
            receipt = await self._looking.run(find)
        except Late as late:
            raise self._in_progress_if_late(late, key) from None
        finally:
            # Without the ledger no ticket is checked, but a close must know that its phone is still there.
            if not key[1] and (signed := self._notary.signed_ticket(credential)):
                self._awaited.heard(_key_of(signed), now_s())
        return self._notary.receipt(receipt) if receipt else key

    def turn_away(self, attempt: Attempt, refusal: Refusal) -> None:
        """An upload that no other server took from this one. A visitor's last read may be long past."""
        if not self._tracker.is_visiting:
            self._begin(attempt)
        self._turn_away(attempt, refusal)
        if attempt.stage < Stage.WHOLE:
            self._awaited.drop(attempt)

    # The steps, in their order

    def _begin(self, attempt: Attempt) -> None:
        if state := self._tracker.state:
            is_late = state.view.round.phase != "open" and self._has_heard_all(state)
            attempt.first_round = state.book.number + is_late
        attempt.key = attempt.first_round, ""
        self._awaited.add(attempt)

    async def _identify(self, credential: str | Ticket, digest: str) -> Ticket:
        ticket = await self._notary.ticket(credential) if isinstance(credential, str) else credential
        if not DIGEST.fullmatch(digest):
            raise Refusal(Reason.BAD_REQUEST, "the digest must be 32 or 64 lower-case hex digits")
        return ticket

    def _name(self, attempt: Attempt, ticket: Ticket) -> None:
        self._awaited.drop(attempt)
        attempt.ticket, attempt.key = ticket, _key_of(ticket)
        if ticket.round >= attempt.first_round:
            self._awaited.add(attempt)

    async def _screen(self, attempt: Attempt) -> Receipt | None:
        """Return the receipt if there is one already, or None if the body is wanted."""
        digest, verdicts = attempt.digest, self.verdicts
        self._name(attempt, ticket := await self._identify(attempt.credential, digest))
        most_bytes = (await self._tracker.recent()).book.format.max_bytes
        try:
            extent = _extent(attempt.offset, attempt.sender.size_bytes, most_bytes)
            await self._entrance.make_way(attempt.key)
        except Refusal as refusal:
            return await self._receipt_or(refusal, ticket, digest)
        attempt.offset_bytes, attempt.total_bytes = extent
        state = await self._tracker.lately()
        is_usual = ticket.round == state.book.number and attempt.total_bytes <= state.book.format.max_bytes
        # The usual upload needs no read of the ledger here: its claim checks the round again.
        if is_usual and not verdicts.obstacle(state, ticket):
            return await verdicts.decided(state, ticket, digest)
        receipt, book = await verdicts.look_up(ticket, digest), (await self._tracker.recent()).book
        if receipt is None and book.number == ticket.round and attempt.total_bytes > book.format.max_bytes:
            why = f"the body is {attempt.total_bytes} bytes, and the most is {book.format.max_bytes}"
            raise Refusal(Reason.TOO_LARGE, why)
        return receipt

    async def _receipt_or(self, refusal: Refusal, ticket: Ticket, digest: str) -> Receipt:
        """What is wrong with one request does not hide an answer that is already certain."""
        if receipt := await self.verdicts.look_up(ticket, digest):
            return receipt
        raise refusal

    async def _within_its_patience(self, attempt: Attempt) -> Receipt:
        """A phone that hears nothing takes this server for dead, and tries others that may really be.

        The work goes on without it: a claim cannot be interrupted, and admission goes by the whole wait.
        """
        is_due = asyncio.Event()

        def let_out(done: asyncio.Task[Receipt]) -> None:
            is_due.set()
            self._entrance.let_out(attempt, not (done.cancelled() or done.exception()))

        (work := asyncio.create_task(self._count(attempt, is_due.set))).add_done_callback(let_out)
        try:
            await is_due.wait()
            if work.done():
                return work.result()
            work.add_done_callback(_log_a_failure)
        except asyncio.CancelledError:
            work.cancel()
            raise
        finally:
            del work  # Its error would keep this frame, and so itself, until a collection.
        raise self._still_at_work(attempt)

    def _still_at_work(self, attempt: Attempt) -> Refusal:
        return being_saved() if self._tracker.read_at_s > attempt.received_s else waiting_for_storage()

    async def _count(self, attempt: Attempt, on_overdue: Callable[[], None]) -> Receipt:
        with contextlib.ExitStack() as timers:

            def answer_within(wait_s: float) -> None:
                left_s = attempt.received_s + min(wait_s, RECEIPT_WAIT_S) - _ANSWER_EARLY_S - now_s()
                timers.callback(asyncio.get_running_loop().call_later(left_s, on_overdue).cancel)

            try:
                # A refusal after the answer would be lost, so no phone's haste cuts the check short.
                wait_s = attempt.patience_s
                await self._receive_and_fold(
                    attempt, lambda: answer_within(max(wait_s, _LEAST_FOR_A_CLAIM_S))
                )
                if attempt.settled and wait_s < _LEAST_FOR_A_CLAIM_S:
                    answer_within(wait_s)
                return await self._outcome(attempt)
            except Refusal as refusal:
                if receipt := await self._despite(refusal, attempt):
                    return receipt
                raise

    async def _receive_and_fold(self, attempt: Attempt, on_checked: Callable[[], None]) -> None:
        """The body's memory is free again while the commit is awaited."""
        try:
            async with attempt.sender.receive(attempt, self) as body:
                self._entrance.note_in_hand(attempt)
                self._note_whole(attempt, Stage.IN_HAND)
                attempt.received_s = now_s()
                await self._fold(attempt, body, on_checked)
        except Refusal as refusal:
            if refusal.reason in OF_THE_PHONE or refusal.reason.final:
                self._awaited.decided(attempt.key, None if refusal.reason in OF_THE_PHONE else attempt.digest)
            elif refusal.reason is Reason.DIGEST_MISMATCH:
                self._awaited.drop(attempt)
            raise
        finally:
            self._let_go(attempt)

    async def _fold(self, attempt: Attempt, body: names.Bytes, on_checked: Callable[[], None]) -> None:
        """Check the body, and add it to this server's sums if it may be."""
        ticket, book = attempt.ticket, (await self._tracker.recent()).book
        if book.number != ticket.round:
            return
        checked = await self.checks.of(book.scheme, Sent(ticket, attempt.digest, body))
        on_checked()
        state = await self._tracker.recent()
        if (
            state.book is book
            and not self.verdicts.obstacle(state, ticket)
            and (tally := self._tally_for(state))
        ):
            is_overdue = attempt.offset is not None and self._tracker.has_lost_a_member
            await tally.add(checked, is_overdue, self._is_short_of_memory())
            if not (tally.settling(attempt.key[1]) or tally.task.done() or tally.me.retired.is_set()):
                self._awaited.decided(attempt.key)  # another server has it

    def _let_go(self, attempt: Attempt) -> None:
        self._entrance.end_arrival(attempt)
        if attempt.stage >= Stage.WHOLE:
            state = self._tracker.state
            attempt.settled = self.verdicts.settling(state, attempt.ticket) if state else None
            if attempt.settled:
                attempt.move(Stage.FOLDED, now_s())
            else:
                self._awaited.give_up(attempt, now_s())

    async def _outcome(self, attempt: Attempt) -> Receipt:
        book, received_s = (await self._tracker.recent()).book, attempt.received_s
        if attempt.settled:
            await wait_for_event(attempt.settled, received_s + RECEIPT_WAIT_S - now_s())
            if book.is_due(now_s()):  # perhaps by this very commit, and then the close can begin
                self._tracker.fresh.hasten()
        if not (receipt := await self.verdicts.look_up_in_time(attempt.ticket, attempt.digest)):
            raise Refusal(Reason.IN_PROGRESS, "an attempt by this phone is not decided yet")
        metrics.receipt_seconds.observe(now_s() - received_s)
        return receipt

    async def _despite(self, first: Refusal, attempt: Attempt) -> Receipt | None:
        """Another server may have counted this phone, and the round may have been published."""
        if first.reason not in _WITHOUT_LOOKING:
            return None
        try:
            return await self.verdicts.look_up_in_time(attempt.ticket, attempt.digest)
        except Refusal as refusal:
            # These would say that the body came too late.
            is_stale = refusal.reason is Reason.STALE and first.reason is Reason.MAKER_FULL
            if is_stale or refusal.reason is Reason.ROUND_CLOSING:
                return None
            raise

    def _turn_away(self, attempt: Attempt, error: Exception) -> None:
        """A body that this server leaves unread, through no fault of the phone's, keeps its place."""
        if not attempt.key[1]:
            if not (
                isinstance(attempt.credential, str)
                and (ticket := self._notary.signed_ticket(attempt.credential))
            ):
                return
            self._name(attempt, ticket)
        self._awaited.heard(attempt.key, now_s())
        is_setback = not isinstance(error, Refusal) or error.reason in _SETBACKS
        is_owed = is_setback and attempt.stage is Stage.HEARD and attempt.key[0] >= attempt.first_round
        if is_owed and attempt.sender.may_be_whole(functools.partial(self._awaited.drop, attempt)):
            self._awaited.add(attempt)
            self._awaited.give_up(attempt, now_s())

    def _in_progress_if_late(self, error: Exception, key: Key) -> Exception:
        """Without the ledger nothing can be saved here, and the phone should go to another server."""
        state = self._tracker.state
        tally = self._tally_for(state) if state and state.book.number == key[0] else None
        if isinstance(error, Late) and error.has_ledger and tally and tally.settling(key[1]):
            return being_saved()
        return error

    # For the reader of a body

    def is_wanted(self, attempt: Attempt) -> bool:
        """Whether a body that is on its way could count. The phone is evidently there."""
        self._awaited.heard(attempt.key, now_s())
        state, ticket = self._tracker.state, attempt.ticket
        return bool(state and state.book.number == ticket.round and self.verdicts.is_in_time(state, ticket))

    def note_whole(self, attempt: Attempt) -> None:
        """Call this at the body's last byte, since it may wait long to be read back and hashed."""
        self._note_whole(attempt, Stage.WHOLE)

    def _note_whole(self, attempt: Attempt, stage: Stage) -> None:
        if self.is_wanted(attempt):
            self._awaited.add(attempt)
        elif attempt.stage < Stage.WHOLE:
            self._awaited.drop(attempt)
        attempt.move(stage, now_s())

    # For the close

    def unsaved(self, state: State) -> Unsaved:
        view, book = state
        if view.round.phase == "open":
            self._hearing = None  # It may have opened again.
        found = self._awaited.review(book.number, view.round.phase, book.receipts, now_s())
        if found.lost and view.round.phase == "closing" and not (self._search and not self._search.done()):
            self._search = spawn(self._forget_the_counted(state, found.lost))
        return found if self._has_heard_all(state) else found._replace(has_unread=True)

    def given_up(self) -> list[GivenUp]:
        return self._awaited.given_up(now_s())

    def take_over(self, told: GivenUp, sender: Sender) -> None:
        self._awaited.take_over(told, sender, now_s())

    async def _forget_the_counted(self, state: State, phones: list[str]) -> None:
        """They may have sent again to another server."""
        found = await asyncio.gather(*(self.verdicts.is_counted(state, phone) for phone in phones))
        for phone in itertools.compress(phones, found):
            self._awaited.decided((state.book.number, phone))

    def _has_heard_all(self, state: State) -> bool:
        """Of the uploads that had come when this process learned that the round is closing."""
        if state.view.round.phase != "closing":
            return True
        if self._hearing is None or self._hearing[0] != state.book.number:
            if (hearing := self.hear_all()) is None:
                return True
            self._hearing = state.book.number, spawn(hearing)
            self._hearing[1].add_done_callback(lambda _: self._on_all_heard())
        return self._hearing[1].done()
