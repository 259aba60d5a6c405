"""Raft as etcd 3.5 has it: pre-votes, leases, learners, and changes of members that count once committed.

A leader sends its whole log each time, and each entry holds the state that it leads to.
"""

import asyncio
import contextvars
from collections.abc import Mapping
from typing import NamedTuple

from layerfold.storage.messages import majority
from tests.simulation.loop import PROCESS
from tests.starts.network import PEER_PORT

TICK_S, ELECTION_TICKS = 0.2, 5
OUT_OF_RANGE = "panic: tocommit is out of range. Was the raft log corrupted, truncated, or lost?"


class Entry(NamedTuple):
    term: int = 1
    revision: int = 1
    records: Mapping = {}
    members: Mapping = {}
    removed: frozenset = frozenset()
    changes: tuple = ()
    """Every change of members so far, as the log holds them: those that were refused too."""
    ticket: object = None
    result: object = None


class Raft:
    def __init__(self, program, folder, rng, end):
        """`end` is called with an exit status and last words."""
        self._program, self._folder, self._rng, self._end = program, folder, rng, end
        self._loop, self._context = asyncio.get_running_loop(), contextvars.Context()
        self._context.run(PROCESS.set, program)
        self.identity, self.entries, self.term, self._vote, self.committed = folder.log
        self.id = self.identity.member
        self.tickets, self._round = {}, 0
        self._follow(self.term, None)
        self._later(TICK_S * rng.random(), self._tick)

    @property
    def applied(self):
        return self.entries[self.committed - 1] if self.committed else Entry()

    @property
    def voters(self):
        return [one.id for one in self.applied.members.values() if not one.is_learner]

    @property
    def leads(self):
        return self.leader is self

    def sync(self):
        """The note of a commit reaches the disk only with the next entry, term or vote, or a good stop."""
        self._folder.log = self._folder.log._replace(
            entries=self.entries, term=self.term, vote=self._vote, committed=self.committed
        )

    def _later(self, delay_s, function, *arguments):
        self._loop.call_later(delay_s, function, *arguments, context=self._context)

    def _at(self, member):
        network, host = self._program.network, member.host
        listener = network.listeners.get((host, PEER_PORT))
        return listener[0].raft if listener and listener[0].raft.id == member.id else None

    def _send(self, to, kind, *more):
        network, source = self._program.network, self._program.host
        if to and (source, to._program.host, PEER_PORT) not in network.cuts:
            delay_s = network.delay_s(source, to._program.host)
            to._later(delay_s, to._receive, self, self.term, kind, more)

    def _send_all(self, kind, *more):
        for member in self.applied.members.values():
            if member.id != self.id:
                self._send(self._at(member), kind, *more)

    def _receive(self, sender, term, kind, more):
        if sender.identity.cluster != self.identity.cluster:
            return
        if sender.id in self.applied.removed:
            self._send(sender, Raft._on_removal) if kind is not Raft._on_removal else None
        else:
            kind(self, sender, term, *more)

    def _on_removal(self, *_):
        self._end(0, "the member has been permanently removed from the cluster")

    def _on_dial(self, *_):
        """Streams are opened by their receiver, so even a learner finds out that it was removed."""

    def _has_quorum(self, ids):
        return sum(one in ids for one in self.voters) >= majority(len(self.voters))

    # Elections.

    def _follow(self, term, leader):
        if term != self.term:
            self.term, self._vote = term, 0
            self.sync()
        self.leader, self._votes, self._heir, self._reads = leader, None, None, []
        self._idle_ticks, self._patience = 0, ELECTION_TICKS + self._rng.randrange(ELECTION_TICKS)

    def _tick(self):
        self._later(TICK_S, self._tick)
        self._idle_ticks += 1
        if self.leads:
            if self._idle_ticks >= ELECTION_TICKS:
                if not self._has_quorum({self.id, *self._active}):
                    return self._follow(self.term, None)
                self._idle_ticks, self._active, self._heir = 0, set(), None
            self._replicate()
        elif self._idle_ticks >= self._patience and self.id in self.voters:
            self._campaign(is_pre_vote=True)
        elif self._idle_ticks % ELECTION_TICKS == 0:
            self._send_all(Raft._on_dial)

    def _campaign(self, is_pre_vote, is_forced=False):
        self._follow(self.term + (not is_pre_vote), None)
        if not is_pre_vote:
            self._vote = self.id
            self.sync()
        self._votes = is_pre_vote, set()
        for member in self.applied.members.values():
            if member.id != self.id and not member.is_learner:
                self._send(self._at(member), Raft._on_request, is_pre_vote, is_forced, self._folder.log.end)
        self._on_vote(self, self.term, self.term + is_pre_vote, is_pre_vote, True)

    def _on_request(self, sender, term, is_pre_vote, is_forced, end):
        term += is_pre_vote
        if term > self.term and self.leader and self._idle_ticks < ELECTION_TICKS and not is_forced:
            return
        if term > self.term and not is_pre_vote:
            self._follow(term, None)
        is_free = term == self.term and (self._vote == sender.id or not (self._vote or self.leader))
        is_given = (is_free or term > self.term) and end >= self._folder.log.end
        if is_given and not is_pre_vote:
            self._vote, self._idle_ticks = sender.id, 0
            self.sync()
        self._send(sender, Raft._on_vote, term, is_pre_vote, is_given)

    def _on_vote(self, sender, term, for_term, is_pre_vote, is_given):
        if not is_given:
            return self._follow(term, None) if term > self.term else None
        if not (self._votes and self._votes[0] == is_pre_vote and for_term == self.term + is_pre_vote):
            return
        self._votes[1].add(sender.id)
        if not self._has_quorum(self._votes[1]):
            return
        if is_pre_vote:
            return self._campaign(is_pre_vote=False)
        self._follow(self.term, self)
        self.matched, self._confirmed, self._active = {}, {}, set()
        self._changes_after = len(self.entries)
        self._append(self.entries[-1])

    def hand_lead_to(self, heir):
        self._heir, self._idle_ticks = heir, 0
        self._replicate()

    def _on_handover(self, _, term):
        if term == self.term and not self.leads and self.id in self.voters:
            self._campaign(is_pre_vote=False, is_forced=True)

    # The log.

    async def propose(self, change):
        """`change` makes the next entry from the last and its own number. A lost one is never answered."""
        return (await self._ask_the_leader(Raft._on_proposal, change)).result

    async def catch_up(self):
        """Until it has applied all that was committed. As etcd does, it asks again every half second."""
        while True:
            asking = asyncio.ensure_future(self._ask_the_leader(Raft._on_read))
            try:
                if (await asyncio.wait([asking], timeout=0.5))[0]:
                    return
            finally:
                asking.cancel()

    async def _ask_the_leader(self, kind, *more):
        ticket = object()
        self.tickets[ticket] = future = self._loop.create_future()
        self._send(self.leader, kind, ticket, *more)
        try:
            return await future
        finally:
            del self.tickets[ticket]

    def _redeem(self, ticket, value):
        if (future := self.tickets.get(ticket)) and not future.done():
            future.set_result(value)

    def _on_proposal(self, _, __, ticket, change):
        if not self.leads or self._heir or self.id not in self.applied.members:
            return
        last = self.entries[-1]._replace(result=None)
        entry = change(last, len(self.entries) + 1)
        if entry.changes != last.changes:
            if self._changes_after > self.committed:
                return self._append(last)
            self._changes_after = len(self.entries) + 1
        self._append(entry, ticket)

    def _append(self, entry, ticket=None):
        self.entries += (entry._replace(term=self.term, ticket=ticket),)
        self.sync()
        self._replicate()

    def _replicate(self):
        self._round += 1
        for member in self.applied.members.values():
            if member.id != self.id:
                matched = self.matched.get(member.id, 0)
                self._send(self._at(member), Raft._on_log, self.entries, self.committed, matched, self._round)
        self._on_answer(self, self.term, len(self.entries), self._round)

    def _on_log(self, sender, term, entries, committed, matched, round_):
        if term >= self.term:
            if term > self.term or self.leader is not sender:
                self._follow(term, sender)
            self._idle_ticks, own = 0, self.entries
            if min(matched, committed) > len(own):
                return self._end(2, OUT_OF_RANGE)
            if len(own) < len(entries) or own[len(entries) - 1].term != entries[-1].term:
                if self.committed and entries[self.committed - 1 :][:1] != (self.applied,):
                    return self._end(2, "panic: an entry conflicts with a committed entry")
                self.entries = entries
                self._commit(committed)
                self.sync()
            self._commit(committed)
        self._send(sender, Raft._on_answer, len(entries) if term == self.term else 0, round_)

    def _on_answer(self, sender, term, matched, round_):
        if term > self.term:
            return self._follow(term, None)
        if term < self.term or not (self.leads and matched and sender.id in self.applied.members):
            return
        self._active.add(sender.id)
        self.matched[sender.id] = max(matched, self.matched.get(sender.id, 0))
        self._confirmed[sender.id] = max(round_, self._confirmed.get(sender.id, 0))
        if sender.id == self._heir and matched == len(self.entries):
            self._send(sender, Raft._on_handover)
        held = self._reached_by_a_quorum(self.matched)
        if held > self.committed and self.entries[held - 1].term == self.term:
            self._commit(held)
            return self._replicate()
        if self._reads and self.applied.term == self.term:
            confirmed = self._reached_by_a_quorum(self._confirmed)
            for _, asker, ticket in (read for read in self._reads if read[0] <= confirmed):
                self._send(asker, Raft._on_read_index, ticket, self.committed)
            self._reads = [read for read in self._reads if read[0] > confirmed]

    def _reached_by_a_quorum(self, numbers):
        found = sorted((numbers.get(one, 0) for one in self.voters), reverse=True)
        return found[majority(len(found)) - 1] if found else 0

    def _commit(self, committed):
        was_removed = self.id in self.applied.removed
        for entry in self.entries[self.committed : committed]:
            self._redeem(entry.ticket, entry)
        self.committed = max(self.committed, committed)
        if self.id in self.applied.removed and not was_removed:
            self._later(1.0, self._on_removal)

    def _on_read(self, sender, _, ticket):
        if self.leads:
            self._reads.append((self._round + 1, sender, ticket))
            self._replicate()

    def _on_read_index(self, sender, term, ticket, committed):
        if self.committed >= committed:
            self._redeem(ticket, None)
        elif ticket in self.tickets:
            self._later(0.01, self._on_read_index, sender, term, ticket, committed)
