"""Gets a sealed round's keys from the holders: their votes for its plan, and then each slot's shares.

Silence never costs an update, even in a round that an operator has ended: that may have been only to hurry
it. Keys are given up once it is ended and every holder that still has a seat has answered.
"""

import contextlib
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

import msgspec

from layerfold.aggregator.closing.failures import Awaiting, Refilling
from layerfold.aggregator.counting import envelopes
from layerfold.aggregator.masking.cells import CellTotals
from layerfold.aggregator.masking.roster import Roster
from layerfold.aggregator.masking.vouching import Signer, Signers
from layerfold.aggregator.state.scheme import Compute
from layerfold.aggregator.state.view import View
from layerfold.errors import Lost, Unavailable
from layerfold.holder.client import CatchingUp, Holders, SecondPlan, Unseated, listed
from layerfold.holder.messages import Certificate
from layerfold.masks.committee import Vote
from layerfold.masks.opening import Shares, Shut
from layerfold.masks.terms import Round
from layerfold.protocol import records
from layerfold.protocol.names import Bytes
from layerfold.storage import transactions
from layerfold.storage.interfaces import Blobs, Ledger, Snapshot
from layerfold.support.sharing import Memo
from layerfold.support.tasks import each

T = TypeVar("T")

_TRY_S, _VOTE_AGAIN_S = 10.0, 2.0
_KEPT_ENVELOPES = 10_000
"""About 300 MB, and only while a holder is being sent what it lacks."""


class Keys:
    def __init__(self, round: Round, roster: Roster, holders: Holders, ledger: Ledger, blobs: Blobs) -> None:
        self.plan, self._round, self._roster = roster.plan, round, roster
        self._holders, self._ledger = holders, ledger
        self._votes: list[Vote] = []

        async def read(place: int) -> list[memoryview]:
            if (found := await envelopes.of_commit(ledger, blobs, roster.commits[place])) is None:
                raise Unavailable(f"round {round.terms.round} is published")
            return found

        self._envelopes = Memo(read, 1 + _KEPT_ENVELOPES * len(roster.commits) // max(1, len(roster.places)))

    async def sift(self, layer: int, total: CellTotals, compute: Compute) -> bool:
        await total.scan(compute)
        return await compute(lambda: total.sift(self._roster.held.get(layer, {})))

    async def _read(self, view: View, key: str) -> Snapshot:
        seen = await self._ledger.read(records.ROUND, key)
        if seen.revision_of(records.ROUND) != view.revision_of(records.ROUND):
            raise Unavailable(f"round {view.round.number} is published")
        return seen

    async def _dropped(self, view: View, signers: Signers) -> list[Signer]:
        """The first aggregator's finding is stored, since there may be only one plan."""
        seen, round = await self._read(view, records.DROPPED_KEYS), self._round
        if records.DROPPED_KEYS not in seen.entries:
            greetings = await self._holders.greetings(round.terms.cluster, is_hurried=True)
            heard = [(offer, one) for offer in round.terms.holders if (one := greetings.get(offer.holder))]
            able = [one for offer, one in heard if offer.box_key in one.box_keys]
            silent = round.positions.keys() - greetings.keys()
            dropped, is_in_doubt = signers.judge(self._roster.mixed, able, len(silent), round.thresholds)
            if is_in_doubt and not (view.is_ended and silent.isdisjoint(view.config.holders)):
                awaited = listed(silent, self._holders.troubles)
                raise Awaiting(f"too few key holders have said that they list the makers' keys. {awaited}")
            await self._ledger.write(transactions.dropped_keys(seen, dropped))
            seen = await self._read(view, records.DROPPED_KEYS)
        if (stored := seen.decoded(records.DROPPED_KEYS, list[Signer])) is None:
            raise Unavailable("the ledger did not take the list of dropped keys")
        return stored

    async def certify(self, view: View, signers: Signers, compute: Compute) -> None:
        """The votes are stored, since with them any majority of the holders can finish the round."""
        if not any(map(self._roster.plan.rolls, self.plan.buckets)):
            return
        if self._roster.mixed and (dropped := await self._dropped(view, signers)):
            self.plan = await compute(lambda: self._roster.without(dropped))
        seen = await self._read(view, records.VOTES)
        if not (votes := seen.decoded(records.VOTES, list[Vote])):
            try:
                votes = await self._holders.certify(self._round, self.plan.digest, _TRY_S)
            except (SecondPlan, Unseated) as error:
                if view.is_ended:
                    return
                raise Awaiting(f"{error}. `layerfold end-round` gives up the round's updates") from None
            except Unavailable as error:
                raise Awaiting(str(error)) from None
            await self._ledger.write(
                transactions.votes(seen, msgspec.json.encode(votes), self._opened(votes))
            )
        self._votes = votes
        if self._round.terms.budget:
            self._holders.closed = Certificate(self._round.digest, self.plan.digest, votes)

    def _opened(self, votes: list[Vote]) -> dict[str, bytes]:
        """By drawer. That holder may be away now, and needs this to take the round's noise back."""
        buckets = (one for own in self.plan.buckets.values() for one in own if not one.flaw)
        drawers = {drawer.name for bucket in buckets for drawer in bucket.drawers}
        certificate = msgspec.json.encode(Certificate(self._round.digest, self.plan.digest, votes))
        return dict.fromkeys(sorted(drawers), certificate) if self._round.terms.budget else {}

    async def open(self, slot: int, is_ended: bool, work: Callable[[Shares], Awaitable[T]]) -> T:
        """`work` raises `Shut` for the buckets that more holders' shares might open."""
        if not self._votes:
            return await work(Shares({}, frozenset(bucket.mark for bucket in self.plan.buckets[slot])))
        try:
            return await work(await self._shares(slot, is_ended, None))
        except Shut as shut:
            shares = await self._shares(slot, is_ended, shut)
        try:
            return await work(shares)
        except Shut as shut:
            raise Awaiting(str(shut)) from None

    async def _shares(self, slot: int, is_ended: bool, shut: Shut | None) -> Shares:
        places = self._roster.places

        async def read(place: int) -> tuple[int, list[memoryview]]:
            try:
                return place, await self._envelopes(place)
            except Lost:
                if is_ended:
                    return place, []
                raise Unavailable("no disk has them. `layerfold end-round` gives up their buckets") from None

        async def fetch(marks: Sequence[bytes]) -> list[Bytes]:
            wanted = list(map(places.__getitem__, marks))
            found = dict(await each(sorted({place for place, _ in wanted}), read))
            return [found[place][row] for place, row in wanted if found[place]]

        try:
            return await self._holders.shares(
                self._round, self.plan, slot, self._votes, fetch, shut, _TRY_S, places.__getitem__, is_ended
            )
        except CatchingUp as error:
            raise Refilling(str(error)) from None
        except Unavailable as error:
            # Holders may have come to pin other keys than those that voted.
            with contextlib.suppress(SecondPlan, Unavailable):
                self._votes = await self._holders.certify(self._round, self.plan.digest, _VOTE_AGAIN_S)
            raise Awaiting(str(error)) from None
