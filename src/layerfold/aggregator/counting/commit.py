"""Where an update is counted: its body or its sums are stored, and one transaction lists it."""

import contextlib
from collections.abc import Callable, Mapping, Sequence

from layerfold.aggregator.counting.layer_sums import PartKey, SealedPart, by_layer
from layerfold.aggregator.counting.pending import Miscount
from layerfold.aggregator.state.durable import DurableBlobs
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.tracker import Tracker
from layerfold.aggregator.state.view import View, round_in
from layerfold.errors import Unavailable
from layerfold.protocol import names, records
from layerfold.protocol.receipt_table import Table
from layerfold.storage import transactions
from layerfold.storage.interfaces import Transaction


class Committer:
    """The commits of one incarnation in one round, one after another."""

    def __init__(
        self, tracker: Tracker, me: Incarnation, round_number: int, layers: int, stubs: dict[str, int]
    ) -> None:
        """`stubs` is that of its `Claims`."""
        self._stubs = stubs
        self._tracker, self._me, self._round = tracker, me, round_number
        self.sequence = 0
        self.parts: dict[PartKey, records.Part] = {}
        self.logs: dict[int, str] = {}
        """Those that a replay would need, by their commit."""
        self._shares: dict[int, records.Share] = {}
        self._counted = [records.Count()] * layers
        self._sequence_revision = 0

    @property
    def next_name(self) -> names.SumName:
        return names.SumName(self._round, self._me.id, self.sequence + 1)

    async def commit(
        self,
        receipts: Table,
        sums: Mapping[PartKey, SealedPart],
        folded: Sequence[records.Count],
        log_name: str | None,
        log: memoryview,
        needs_log: Callable[[int], bool],
        envelopes: Mapping[str, memoryview],
    ) -> list[str] | None:
        """Return the names of the blobs that this commit made needless, once it is known to have landed.

        `folded` is what each layer's sum held when `sums` were copied. None means that no commit can land any
        more. This one may have: only the round's record can say.
        """
        name, me = self.next_name, self._me
        blobs = {part.name: data for part, data in sums.values()} | dict(envelopes)
        logs = {sequence: kept for sequence, kept in self.logs.items() if needs_log(sequence)}
        if log_name:
            blobs[log_name], logs[name.sequence] = log, log_name
        parts = self.parts | {key: sealed.part for key, sealed in sums.items()}
        changed = {layer for layer, _ in sums}
        stored = {
            layer: records.Share(me.id, layer, name.sequence, folded[layer], tuple(listed))
            for layer, listed in by_layer(parts.values()).items()
            if layer in changed
        }
        shares, counted = self._shares | stored, receipts.added_to(self._counted)
        if counted != list(folded):
            raise Miscount("the phones and weights in the sums are not those of the receipts")
        holds = transactions.holds(me.id, counted, shares, stored, min(logs, default=name.sequence + 1))
        stubs = dict(self._stubs)

        def transaction(view: View) -> Transaction:
            return transactions.commit(
                view,
                me.guard | stubs,
                name,
                self._sequence_revision,
                receipts,
                holds,
                log_name,
                list(envelopes),
            )

        revision = await self._land(DurableBlobs(self._tracker.blobs, blobs), transaction, stubs)
        if revision is None:
            return None
        for stub in stubs:
            del self._stubs[stub]
        needless = [self.parts[key].name for key in sums if key in self.parts]
        needless += [old for sequence, old in self.logs.items() if sequence not in logs]
        self.sequence, self.parts, self.logs, self._sequence_revision = name.sequence, parts, logs, revision
        self._shares, self._counted = shares, counted
        return needless

    async def _land(
        self, blobs: DurableBlobs, transaction: Callable[[View], Transaction], stubs: Mapping[str, int]
    ) -> int | None:
        """Every try carries the same updates and replaces the same revision, so at most one lands."""
        tracker = self._tracker
        async for attempt in self._me.attempts("commit", stage=lambda: len(blobs.epochs)):
            with contextlib.suppress(Unavailable):
                view = (await (tracker.fresh() if attempt else tracker.recent())).view
                if view.round.number != self._round:
                    break
                if view.sequences.get(self._me.id, 0) > self.sequence:
                    return view.revision_of(records.SEQUENCE + self._me.id)
                if view.round.phase == "sealed" or self._me.is_fenced(view):
                    break
                if attempt and stubs and await self._are_false(stubs):
                    self._me.retire("one member of the ledger granted claims that the others lack")
                    break
                await blobs.store(view)
                if revision := await tracker.write(transaction(view)):
                    return revision
        return None

    async def _are_false(self, stubs: Mapping[str, int]) -> bool:
        """A published round's stubs are swept, so their absence proves nothing."""
        seen = await self._tracker.ledger.read(*stubs, records.ROUND)
        return round_in(seen).number == self._round and transactions.unchanged(seen, *stubs) != stubs
