"""What a phone is told about its update: a receipt, a final refusal, or "try again".

A receipt comes only from a commit that has landed. "Stale" and "conflict" come only from facts that cannot
change: the round is sealed without the phone, or other bytes of its were committed.
"""

import asyncio
from collections.abc import Callable

from layerfold.aggregator.counting.finder import Finder, fate_in
from layerfold.aggregator.counting.seats import maker_full
from layerfold.aggregator.counting.tally import Tally
from layerfold.aggregator.state.archive import Archive
from layerfold.aggregator.state.reads import Lately, State
from layerfold.aggregator.state.tracker import Tracker
from layerfold.aggregator.uploads.awaited import Awaited
from layerfold.privacy import blinding, lost_rounds, proofs
from layerfold.protocol.messages import Receipt
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.tickets import Ticket, phone_key
from layerfold.support.clock import now_s
from layerfold.support.sharing import wait_for_event, within
from layerfold.trust.seal import SealKey

_LAST_LOOK_S = 10.0
_RETRY_WAIT_S = 2.0
"""A retry waits this long for the first attempt's commit, which comes sooner than its next try would."""
OF_THE_PHONE = (Reason.MAKER_FULL, Reason.KEY_REVOKED)
"""No body of the phone's would fare better, so a close need not wait for it."""


def _phone(ticket: Ticket) -> str:
    return phone_key(ticket.maker, ticket.phone)


def _stale(ticket: Ticket) -> Refusal:
    return Refusal(Reason.STALE, f"round {ticket.round} was sealed without this update")


def being_saved() -> Refusal:
    """The phone may ask again at once, since this server then does the waiting."""
    return Refusal(Reason.IN_PROGRESS, "an attempt by this phone is being saved", 0)


def waiting_for_storage() -> Refusal:
    return Refusal(Reason.UNAVAILABLE, "this server is waiting for storage")


class Verdicts:
    def __init__(
        self,
        tracker: Tracker,
        archive: Archive,
        tally_for: Callable[[State], Tally | None],
        key: SealKey,
        awaited: Awaited,
    ) -> None:
        self._key = key
        self._awaited = awaited
        self._finder = Finder(tracker.ledger)
        self._tracker, self._archive, self._tally_for = tracker, archive, tally_for

    async def look_up(self, ticket: Ticket, digest: str) -> Receipt | None:
        """Return the receipt, or None if the round is open to this phone."""
        phone = _phone(ticket)
        self._awaited.heard((ticket.round, phone), now_s())
        if receipt := await self.decided(state := await self._tracker.lately(), ticket, digest):
            return receipt
        if not self.settling(state, ticket):
            self._tracker.ask_for_claims([phone])
            state = await self._tracker.fresh_soon()
        if settled := self.settling(state, ticket):
            await wait_for_event(settled, _RETRY_WAIT_S)
            if phone not in state.book.receipts:
                state = await self._tracker.fresh_soon()
        if receipt := await self.decided(state, ticket, digest):
            return receipt
        holder = None
        if ticket.round == state.book.number and not self.settling(state, ticket):
            if (fate := fate_in(state, phone) or await self._finder.find(state, phone)) is None:
                return await self.decided(await self._tracker.fresh(), ticket, digest)
            if fate.receipt:
                return self._answer(fate.receipt, ticket, digest)
            if state.view.round.phase == "sealed":
                raise _stale(ticket)
            if not (holder := fate.holder) and fate.claim_revision:
                state.book.freed[phone] = fate.claim_revision
        if obstacle := self.obstacle(state, ticket):
            if obstacle.reason in OF_THE_PHONE:
                self._awaited.decided((ticket.round, phone))
            raise obstacle
        # A second body would be thrown away, and when commits are slow every phone would send one.
        if holder and (tally := self._tally_for(state)) and holder != tally.me.id:
            raise Refusal(Reason.IN_PROGRESS, "another server is saving an attempt by this phone")
        return None

    async def is_counted(self, state: State, phone: str) -> bool:
        """In the round of `state`, when that was read or a little later."""
        view, book = state
        if phone in book.receipts or state.booked() or view.round.claim_key(phone) in view.absent:
            return phone in book.receipts
        fate = await self._finder.find(state, phone)
        return bool(fate and fate.receipt)

    async def look_up_in_time(self, ticket: Ticket, digest: str) -> Receipt | None:
        try:
            return await within(_LAST_LOOK_S, self.look_up(ticket, digest))
        except TimeoutError:
            raise waiting_for_storage() from None

    async def decided(self, state: Lately, ticket: Ticket, digest: str) -> Receipt | None:
        """The receipt or the final refusal, if this state settles the matter for good."""
        phone = _phone(ticket)
        if ticket.round > state.book.number:
            return None
        if ticket.round < state.book.number:
            receipt = await self._archive.receipt(state.view, ticket.round, phone)
        else:
            receipt = state.book.receipts.get(phone)
            booked = state.booked()
            if receipt is None and not (booked and booked.is_sealed_without(phone)):
                return None
        if receipt is None:
            raise _stale(ticket)
        return self._answer(receipt, ticket, digest)

    def _answer(self, receipt: Receipt, ticket: Ticket, digest: str) -> Receipt:
        self._awaited.decided((ticket.round, _phone(ticket)))
        proofs.require_for(receipt, ticket)
        receipt = blinding.to_answer(receipt, digest, self._key)
        if receipt.digest != digest:
            raise Refusal(
                Reason.CONFLICT, f"other bytes from this phone were counted in round {ticket.round}"
            )
        return receipt

    def settling(self, state: State, ticket: Ticket) -> asyncio.Event | None:
        tally = self._tally_for(state) if ticket.round == state.book.number else None
        return tally.settling(_phone(ticket)) if tally else None

    def obstacle(self, state: State, ticket: Ticket) -> Refusal | None:
        """Why a new attempt cannot start now. An earlier one may yet count, so none of these is final."""
        view, book = state
        if ticket.round > book.number:
            return Refusal(Reason.BEHIND, f"this server has not seen round {ticket.round}")
        if self.settling(state, ticket):
            return being_saved()
        if lost_rounds.holds_the_round(view.config.loss):
            return Refusal(Reason.UNAVAILABLE, "the ledger was rescued, and this round will be dropped", 30)
        if book.failure:
            return Refusal(Reason.UNAVAILABLE, book.failure, 30)
        if not book.scheme.is_prepared:
            return Refusal(Reason.BEHIND, f"this server has not seen the terms of round {book.number}")
        if not self.is_in_time(state, ticket):
            return Refusal(Reason.ROUND_CLOSING, f"round {book.number} takes no new updates")
        if ticket.key_id not in view.config.makers.get(ticket.maker, ()):
            return Refusal(Reason.KEY_REVOKED, "the key that signed this phone's token was revoked", 30)
        if self._tally_for(state) is None:
            return Refusal(Reason.UNAVAILABLE, "this server is joining the cluster")
        if book.maker_is_full(ticket.maker, now_s()):
            return maker_full()
        return None

    def is_in_time(self, state: State, ticket: Ticket) -> bool:
        """A phone that must send again may come to any server, and none but the first knows it."""
        phase, key = state.view.round.phase, (ticket.round, _phone(ticket))
        return phase == "open" or (phase == "closing" and (state.view.awaits_resends or key in self._awaited))
