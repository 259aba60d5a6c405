"""etcd's Raft with changes of members, on disks that forget. `model_suspending.py` adds the nodes' rules.

A member counts by the changes that it knows to be committed, and ignores only members that it knows to be
removed. Candidates and leaders keep the votes and acknowledgements that a node has forgotten. Any message may
fail to arrive, so every pattern of cut links and pauses is among the orders of events.
"""

import functools
import itertools
from typing import NamedTuple

from layerfold.storage.messages import Position, majority

FENCE = 100
"""Terms for each entry, as in `wal.fence`. A model has fewer elections than this."""
CHANGES = "remove", "add", "promote"


class Entry(NamedTuple):
    campaign: tuple
    """The term, and a number that tells two leaders of one term apart."""
    kind: str = "write"
    who: tuple = ()
    """A member's id: its node's number, and a serial that is new each time that the node is added."""


class Node(NamedTuple):
    # On disk.
    log: tuple = ()
    applied: int = 0
    """The length of the log at the last change that it knows to be committed."""
    serial: int = 0
    term: int = 0
    voted: bool = False
    learner: bool = False
    may_vote: bool = False
    # In memory.
    phase: str = "running"
    campaign: tuple = ()
    leads: bool = False
    has_committed: bool = False
    """As leader: all of its log."""
    stale: bool = False
    """It has run since before some voter stopped."""
    # What others remember of it, however much it forgets: (campaign, entries or 0 for a vote, its serial).
    given: tuple = ()
    # For the checks alone.
    is_lost: bool = False
    """Its disk was emptied or put back, and it has not caught up since."""

    @property
    def runs(self):
        return self.phase == "running"

    @property
    def position(self):
        return Position(self.log[-1].campaign[0] if self.log else 0, len(self.log))


class Budget(NamedTuple):
    """How many of each may still happen."""

    elections: int = 0
    writes: int = 0
    changes: int = 0
    stops: int = 0
    losses: int = 0
    barriers: int = 1
    """A stop on request is free, so these need a bound of their own."""


class State(NamedTuple):
    nodes: tuple
    founders: int
    listed: tuple
    """The nodes in the ledger's list, which a suspension does not change."""
    committed: tuple = ()
    left: Budget = Budget()
    proven: int = 0
    """So many removals have been followed by a commit among the voters that were left."""

    @property
    def may_lose(self):
        return len(self.listed) - majority(len(self.listed))


class Members(NamedTuple):
    voters: frozenset
    learners: frozenset = frozenset()
    removed: frozenset = frozenset()

    def id_of(self, i):
        return next((who for who in self.voters | self.learners if who[0] == i), None)


class Violation(Exception):
    pass


@functools.cache
def members(founders, log):
    if not log:
        return Members(frozenset((i, 0) for i in range(founders)))
    (_, kind, who), (voters, learners, removed) = log[-1], members(founders, log[:-1])
    if kind == "remove":
        return Members(voters - {who}, learners - {who}, removed | {who})
    if kind == "promote" and who in learners:
        return Members(voters | {who}, learners - {who}, removed)
    return Members(voters, learners | {who} if kind == "add" else learners, removed)


@functools.cache
def last_change(log):
    return next((at for at in range(len(log), 0, -1) if log[at - 1].kind in CHANGES), 0)


def known_to(state, i):
    node = state.nodes[i]
    return members(state.founders, node.log[: node.applied])


def id_of(state, i):
    return i, state.nodes[i].serial


def changed(state, i, **changes):
    nodes = state.nodes
    return State((*nodes[:i], nodes[i]._replace(**changes), *nodes[i + 1 :]), *state[1:])


def spent(state, name):
    """None if the budget has no more of that."""
    count = getattr(state.left, name)
    return state._replace(left=state.left._replace(**{name: count - 1})) if count else None


def talk(state, i, j):
    """Whether member `i` sends to `j`, and `j` takes the message."""
    is_addressed = i != j and state.nodes[j].runs and known_to(state, i).id_of(j) == id_of(state, j)
    return is_addressed and id_of(state, i) not in known_to(state, j).removed


def follow(state, j, term, **changes):
    node = state.nodes[j]
    changes = {"voted": node.voted and node.term == term, **changes}
    return changed(state, j, term=term, campaign=(), leads=False, has_committed=False, **changes)


def would_vote(state, i, j, term):
    other = state.nodes[j]
    is_free = other.term < term or (other.term == term and not other.voted)
    is_asked = talk(state, i, j) and id_of(state, j) in known_to(state, i).voters
    return is_free and is_asked and state.nodes[i].position >= other.position


def backers(state, i, entries):
    """Those that `i` believes to have voted for it, or to hold so many entries."""
    campaign, voters = state.nodes[i].campaign, known_to(state, i).voters
    others = sum((campaign, entries, serial) in state.nodes[j].given for j, serial in voters if j != i)
    return others + (id_of(state, i) in voters)


def stand(state, i, term):
    entries = itertools.chain(state.committed, *(node.log for node in state.nodes))
    used = {node.campaign for node in state.nodes}.union(entry.campaign for entry in entries)
    campaign = next(one for number in itertools.count() if (one := (term, number)) not in used)
    return count_votes(changed(state, i, term=term, voted=True, campaign=campaign), i)


def vote(state, i, j):
    me, other = state.nodes[i], state.nodes[j]
    given = (*other.given, (me.campaign, 0, other.serial))
    return count_votes(follow(state, j, me.term, voted=True, given=given), i)


def count_votes(state, i):
    me = state.nodes[i]
    if me.leads or backers(state, i, 0) < majority(len(known_to(state, i).voters)):
        return state
    if any(node.leads and node.term == me.term for node in state.nodes):
        raise Violation("a vote makes a second leader in one term")
    return append(changed(state, i, leads=True), i)


def append(state, i, kind="write", who=()):
    me = state.nodes[i]
    return commit(changed(state, i, log=(*me.log, Entry(me.campaign, kind, who)), has_committed=False), i)


def replicate(state, i, j, entries=None):
    """All of the leader's log, or so many entries of it."""
    leader, node = state.nodes[i], state.nodes[j]
    leader = leader._replace(log=leader.log[:entries])
    log = node.log if node.log[: len(leader.log)] == leader.log else leader.log
    if log[: node.applied] != node.log[: node.applied]:  # etcd panics.
        return state
    given = (*node.given, (leader.campaign, len(leader.log), node.serial))
    applied = max(node.applied, last_change(leader.log[: leader.applied]))
    after = follow(state, j, leader.term, log=log, applied=applied, given=given)
    return commit(after, i)


def is_believed(state, holders):
    """A client believes a write only on more disks than may be lost, so only such a commit must last."""
    return holders > state.may_lose


def commit(state, i):
    me = state.nodes[i]
    holders = backers(state, i, len(me.log))
    if holders < majority(len(known_to(state, i).voters)):
        return state
    shorter, longer = sorted((me.log, state.committed), key=len)
    if longer[: len(shorter)] != shorter:
        raise Violation("a commit overwrites a committed entry")
    state = state._replace(committed=longer) if is_believed(state, holders) else state
    state = changed(state, i, applied=last_change(me.log), has_committed=True)
    return state if id_of(state, i) in known_to(state, i).voters else follow(state, i, me.term)


def followers(state, i):
    return [j for j, one in enumerate(state.nodes) if talk(state, i, j) and one.term <= state.nodes[i].term]


def commits(state, i, kind="write", who=()):
    """Each way for a leader to commit one more entry through a bare majority."""
    voters = known_to(state, i).voters
    near = [j for j in followers(state, i) if id_of(state, j) in voters]
    for chosen in itertools.combinations(near, majority(len(voters)) - 1):
        after = append(state, i, kind, who)
        for j in chosen:
            after = replicate(after, i, j)
        if after.nodes[i].has_committed or not after.nodes[i].leads:
            yield after


def steps(state, i):
    """What Raft may do by itself, at a member that runs."""
    me, others = state.nodes[i], [j for j in range(len(state.nodes)) if j != i]
    if me.leads:
        for j in followers(state, i):
            yield f"{i} replicates to {j}", replicate(state, i, j)
            if len(state.nodes[j].log) < (at := last_change(me.log)) < len(me.log):
                yield f"{i} replicates to {j} as far as the change", replicate(state, i, j, at)
        for term in {state.nodes[j].term for j in others if talk(state, i, j)}:
            if term // FENCE > me.term // FENCE:
                yield f"{i} hears of a fence", follow(state, i, term)
        return
    for j in others if me.campaign else ():
        if would_vote(state, i, j, me.term):
            yield f"{j} votes for {i}", vote(state, i, j)
    voters = known_to(state, i).voters
    if not (me.log and id_of(state, i) in voters and (less := spent(state, "elections"))):
        return
    if len(voters) == 1:
        yield f"{i} stands alone", stand(less, i, me.term + 1)
    # With pre-votes, no term rises until some other member would vote.
    for j in others:
        for term in {me.term + 1, max(me.term, state.nodes[j].term) + 1}:
            if would_vote(state, i, j, term):
                yield f"{i} stands in term {term} with {j}'s vote", vote(stand(less, i, term), i, j)


def older_disks(state, i):
    """Any part of its log, with or without the news that the last change there was committed."""
    node = state.nodes[i]
    yield "is emptied", Node()
    for log in (node.log[:kept] for kept in range(1, len(node.log) + 1)):
        at = last_change(log)
        known = members(state.founders, log)
        ids = [who for who in known.voters | known.learners | known.removed if who[0] == i]
        if not ids:
            continue
        for applied in {min(at, node.applied), last_change(log[: max(0, at - 1)])}:
            is_learner = max(ids) in members(state.founders, log[:applied]).learners | known.learners
            for may_vote in {is_learner, False} if max(ids) in known.learners else {is_learner}:
                disk = Node(log, applied, max(ids)[1], log[-1].campaign[0], False, is_learner, may_vote)
                yield f"is put back to entry {len(log)}", disk


def forget_the_past(state):
    """Drop the votes and acknowledgements that nobody counts any more."""
    wanted = {
        (node.campaign, len(node.log) if node.leads else 0)
        for node in state.nodes
        if node.campaign and not node.has_committed
    }
    for i, node in enumerate(state.nodes):
        if node.given != (kept := tuple(sorted({one for one in node.given if one[:2] in wanted}))):
            state = changed(state, i, given=kept)
    return state
