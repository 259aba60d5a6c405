"""A node's place in the ledger's lists: it follows them, and says in the ledger that it has started."""

import asyncio
import contextlib
import time

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import records
from layerfold.storage import listing, transactions
from layerfold.storage.client.ledger import LedgerClient
from layerfold.storage.client.monotonic import MonotonicLedger
from layerfold.storage.client.peers import Peers
from layerfold.storage.interfaces import Snapshot
from layerfold.storage.ledger_format import CheckedLedger, stated
from layerfold.storage.messages import Obstacle
from layerfold.storage.node.state import NodeState
from layerfold.support.sharing import spawn

REMEMBERED_STARTS = 50
LEDGER_DEADLINE_S = 2.5
"""Longer than an election. After this the node says that it has no majority."""
FOLLOW_S = 3.0
RETRY_S = 0.2
_FOLLOWED = *listing.KEYS, records.ROUND


async def hear_of_the_format(state: NodeState, peers: Peers) -> None:
    """A node that has missed an upgrade should find out before it asks for its vote back.

    One with an empty disk cannot tell its cluster from another yet, and finds out from the ledger.
    """
    while state.data.memory.formed and state.data.memory.cluster and not state.has_ledger:
        for info in (await peers.survey(state.map.everyone)).values():
            # A node that missed a rescue has the lost ledger's format, until it has read the new one.
            is_current = info.follows >= state.data.memory.follows and (info.synced_epoch or not info.follows)
            if is_current and info.seen_format > records.LEDGER_FORMAT:
                state.note_format(info.seen_format)
        await asyncio.sleep(FOLLOW_S)


class Enrolment:
    """Good while the node's role stays the same. A voter reads only its own member."""

    def __init__(self, state: NodeState, peers: Peers) -> None:
        self._state, self._peers, self._role = state, peers, self._role_of(state)
        self._sees_rescue = False
        own = state.settings.url if state.is_voter else None
        client = LedgerClient(peers, own, LEDGER_DEADLINE_S, self._own_endpoint)
        self.ledger = MonotonicLedger(CheckedLedger(client, self._note_format))
        self._client = client
        self._forgetting: asyncio.Task[None] | None = None

    def _note_format(self, found: int) -> None:
        self._state.note_format(found)
        if found < self._state.data.memory.seen_format and (not self._forgetting or self._forgetting.done()):
            self._forgetting = spawn(self._forget_a_lost_format())

    async def _forget_a_lost_format(self) -> None:
        """Not until the rescue is finished, since that takes the highest format that any node has seen."""
        seen = await self._client.read(records.RESCUE, records.FORMAT)
        rescue, data = seen.decoded(records.RESCUE, records.Rescue), self._state.data
        if rescue and rescue.is_finished:
            data.remember(seen_format=min(data.memory.seen_format, stated(seen)))

    def _own_endpoint(self) -> str:
        state = self._state
        is_own = state.is_voter and state.serving and state.settings.ledger == "etcd"
        return state.settings.etcd_client_url if is_own else ""

    @staticmethod
    def _role_of(state: NodeState) -> tuple[bool, bool]:
        return state.is_voter, state.holds_blobs

    @property
    def is_current(self) -> bool:
        return not self.ledger.has_gone_back and self._role == self._role_of(self._state)

    async def bump_epoch(self) -> None:
        """A commit whose blobs this disk may have forgotten now either fails, or is seen by the refill."""
        state, name = self._state, self._state.settings.name
        snapshot = await self.ledger.read(*_FOLLOWED, records.STARTS + name)
        if records.STORAGE in snapshot.entries and state.settings.ledger == "etcd":
            self.follow(snapshot)
        elif len(everyone := state.map.everyone) > 1:
            found = await self._peers.survey(everyone)
            if awaited := [other for other in everyone if not (other in found and found[other].formed)]:
                return state.say("blobs", f"a new cluster needs every node: waiting for {', '.join(awaited)}")
        if state.holds_blobs:
            storage = state.map if state.settings.ledger == "etcd" else state.settings.map
            bump = transactions.epoch(snapshot, storage, name, self._starts(snapshot))
            state.takes_writes = await self.ledger.write(bump) is not None

    def follow(self, snapshot: Snapshot) -> None:
        state, read, memory = self._state, listing.Listing.read(snapshot), self._state.data.memory
        self._sees_rescue = records.is_being_rescued(snapshot.decoded(records.RESCUE, records.Rescue))
        if not listing.may_be_old(snapshot):
            if state.listing.outgrows(read):
                raise Unavailable(listing.OUTGROWN)
        elif records.ROUND in snapshot.entries:
            raise Unavailable(records.UNFINISHED_RESCUE)  # This node's list may be newer than the ledger's.
        self._peers.use(read.map)
        state.listing = read  # Whatever else it has heard may be of a history that a rescue left behind.
        known_urls = memory.known_urls or frozenset(state.settings.map.everyone.values())
        left = set(memory.listing.map.voters.values()).difference(read.map.voters.values())
        with contextlib.suppress(OSError):  # A full disk needs its sweep most.
            state.data.remember(
                nodes=read.map.nodes,
                ledger_nodes=read.map.ledger_nodes,
                known_urls=known_urls.union(read.map.everyone.values()),
                left_urls=memory.former_voters | left,
                heard=None,
                **read.newness._asdict(),
            )
        state.require_membership()

    async def follow_only(self) -> None:
        """All that a ledger node does beside its etcd member. Returns when this is no longer current."""
        state, name, has_told = self._state, self._state.settings.name, False
        while self.is_current:
            pause_s = RETRY_S
            try:
                if state.serving:
                    snapshot = await self.ledger.read(*_FOLLOWED, records.STARTS + name)
                    if records.STORAGE not in snapshot.entries:
                        raise LayerfoldError("a new cluster needs every node: waiting for the storage nodes")
                    self.follow(snapshot)
                    if not has_told:
                        await self.ledger.write(transactions.started(name, self._starts(snapshot)))
                    has_told, pause_s, state.synced_epoch = True, FOLLOW_S, state.epoch
                    state.say("blobs", "")
                state.say("ledger", "")
            except Unavailable as error:
                state.say("ledger", await self.explain(error))
            except LayerfoldError as error:
                state.say("ledger", str(error))
            await asyncio.sleep(pause_s)

    async def explain(self, error: Unavailable) -> Obstacle:
        state = self._state
        if not state.is_member:
            return Obstacle(str(error))
        found = await self._peers.survey(state.map.voters, 1.0)
        awaited = [name for name in state.map.voters if not (name in found and found[name].running)]
        if awaited:
            return Obstacle(f"no ledger majority: waiting for {', '.join(awaited)}")
        return Obstacle(str(error), "rescue" if self._sees_rescue else None)

    def _starts(self, snapshot: Snapshot) -> list[float]:
        earlier = snapshot.decoded(records.STARTS + self._state.settings.name, list[float]) or ()
        return [*earlier, time.time()][-REMEMBERED_STARTS:]
