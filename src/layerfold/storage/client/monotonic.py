"""Keeps a ledger that answers from its past away from a process that remembers its present.

An aggregator's sums and a storage node's catalogue only go forward. Mixed with an older state, they would
lose updates, count them twice or sweep live files. That state can come in two ways. An etcd member that was
paused may answer one linearizable read from before the pause. And a ledger that is restored, or has lost a
majority of its disks, goes back for good. Its revisions then catch up again, so a rescue also has an id.
"""

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.storage.interfaces import Ledger, Snapshot, Span, Transaction

GONE_BACK = "the ledger has gone back to an earlier state"
_READS = 3


class MonotonicLedger:
    """No read is older than an answer that this process had before the read began."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._revision = 0
        self._rescue_id: str | None = None
        self.has_gone_back = False

    def follow_rescue(self, snapshot: Snapshot) -> None:
        """Call this with each read of the live keys, before anything is made of it."""
        rescue = snapshot.decoded(records.RESCUE, records.Rescue)
        rescue_id = rescue.id if rescue else ""
        self.has_gone_back |= self._rescue_id not in (None, rescue_id)
        self._usable()
        if records.is_being_rescued(rescue):
            raise Unavailable(records.UNFINISHED_RESCUE)
        self._rescue_id = rescue_id

    async def read(self, *keys: str | Span, after: Transaction | None = None) -> Snapshot:
        if after and after.is_provisional:  # Its revision may be one that no sound member has.
            return await self._usable().read(*keys, after=after)
        seen = self._revision
        for _ in range(_READS):
            snapshot = await self._usable().read(*keys, after=after)
            if snapshot.revision >= seen:
                self._revision = max(self._revision, snapshot.revision)
                return snapshot
        self.has_gone_back = True
        raise Unavailable(GONE_BACK)

    async def write(self, transaction: Transaction) -> int | None:
        revision = await self._usable().write(transaction)
        self._revision = max(self._revision, revision or 0)
        return revision

    def _usable(self) -> Ledger:
        if self.has_gone_back:
            raise Unavailable(GONE_BACK)
        return self._ledger
