"""Every order of restarts and lost disks while etcd's members change, with and without an operator's word.

`python -m tests.storage.model_members` prints the table in the journal. `model.py` has Raft's elections, and
one list of members. Here an election or a commit is one step, so each log is a part of one history, and each
member counts majorities by its own log. The product's `startup.py` decides the second way in. The first is
written out, with a step for each write of a node that joins anew.

It checks that no member can be elected without a committed entry, that an allowed loss needs no rescue, and
that after one the nodes can always elect a leader.
"""

import contextlib
import functools
import itertools
from collections import defaultdict, deque
from typing import NamedTuple

from layerfold.storage.messages import Position, Report, Roll, majority
from layerfold.storage.node.etcd import startup
from layerfold.storage.node.etcd import votes as voting
from tests.storage.model_plants import PLANTS

NO_LOG = -1
SILENT = "dead", "frozen"


class Disk(NamedTuple):
    length: int = 0
    applied: int = 0
    """etcd changes its members once it knows that the entry is committed."""
    serial: int = 0
    """With the node's number, its member's id."""
    learner: bool = False
    may_vote: bool = False

    @property
    def is_spared(self):
        return self.learner and not self.may_vote


class Node(NamedTuple):
    disk: Disk = Disk()
    phase: str = "waiting"
    """Also "starting", while it joins anew, "running", "serving", "frozen" and "dead"."""
    has_no_vote: bool = False
    copy: tuple = ()
    farewell: tuple = ()
    """Under that rule: its disk when it stopped in good order, and how many witnesses noted that."""
    is_witness: bool = False

    @property
    def runs(self):
        return self.phase in ("running", "serving")


class State(NamedTuple):
    nodes: tuple
    history: tuple = ()
    losses: int = 0
    has_hidden_loss: bool = False
    """A copy was put back that nothing can tell from a disk that only fell behind."""


class Violation(Exception):
    pass


def changed(state, i, **changes):
    node = state.nodes[i]
    on_disk = {name: changes.pop(name) for name in Disk._fields if name in changes}
    node = node._replace(**{"disk": node.disk._replace(**on_disk), **changes})
    return state._replace(nodes=(*state.nodes[:i], node, *state.nodes[i + 1 :]))


def stopped(state, i, **changes):
    return changed(state, i, phase="waiting", has_no_vote=False, is_witness=False, **changes)


def without_notes(state):
    """A start takes back every note of a farewell that it can reach."""
    for j, one in enumerate(state.nodes):
        state = changed(state, j, is_witness=False) if one.is_witness and one.phase != "frozen" else state
    return state


class Model(NamedTuple):
    size: int = 3
    added: int = 0
    """So many of the last nodes are new. If none is, the last may join anew."""
    entries: int = 4
    losses: int = 1
    """Beyond a minority, only those that leave a sign."""
    rule: str = "ours"
    pauses: bool = False
    """etcd may restart in place. A node may freeze, and be declared lost while no disk has forgotten."""

    @property
    def founders(self):
        return self.size - self.added

    def is_allowed(self, state):
        """A newcomer is an empty disk until it has passed the barrier."""
        size = self.founders + len({who[0] for kind, who in state.history if who[0] >= self.founders})
        return state.losses <= size - majority(size)

    def listed(self, state):
        """A newcomer is listed once the one before it has had a vote, as by `membership.py`."""
        promoted = {who[0] for kind, who in state.history if kind == "promote"}
        return range(min(self.size, self.founders + len(promoted) + 1))

    @functools.cache  # noqa: B019
    def members(self, log):
        """Whether each has a vote, by id."""
        if not log:
            return {(i, 0): True for i in range(self.founders)}
        (kind, who), members = log[-1], dict(self.members(log[:-1]))
        if kind == "remove":
            del members[who]
        elif kind != "write":
            members[who] = kind == "promote"
        return members

    def voters(self, state, log):
        """Those that run, and how many are a quorum."""
        members = self.members(log)
        running = [i for i, one in enumerate(state.nodes) if one.runs and members.get((i, one.disk.serial))]
        return running, majority(sum(members.values()))

    def leaders(self, state):
        found = []
        for i, node in enumerate(state.nodes):
            if not node.runs or (length := node.disk.length) == NO_LOG:
                continue
            running, quorum = self.voters(state, state.history[: node.disk.applied])
            if i in running and sum(state.nodes[j].disk.length <= length for j in running) >= quorum:
                missed = {kind for kind, _ in state.history[length:]}
                if "write" in missed or (missed and self.is_allowed(state)):
                    raise Violation("a member is elected without a committed entry")
                found += [] if missed else [i]
        return found

    def commits(self, state, leaders, kind="", who=(-1, 0)):
        """Each way. With no `kind` it is a barrier, which leaves no entry here."""
        history = state.history + (((kind, who),) if kind else ())
        running, quorum = self.voters(state, state.history)
        for chosen in itertools.combinations(running, quorum) if len(history) <= self.entries else ():
            serving, size = sum(state.nodes[j].phase == "serving" for j in chosen), len(self.listed(state))
            if kind == "write" and serving <= size - majority(size):  # No client would believe it.
                continue
            for leader in set(leaders).intersection(chosen):
                after = state._replace(history=history)
                for j in chosen:
                    applied = len(history if j == leader or kind == "write" else state.history)
                    after = changed(after, j, length=len(history), applied=applied)
                yield after

    def own_steps(self, state, i, leaders):
        node, members, end = state.nodes[i], self.members(state.history), len(state.history)
        disk, me = node.disk, (i, node.disk.serial)
        if node.phase == "waiting":
            # A quorum may be out of its reach.
            ways = *self.first_way(state, i, leaders), *self.second_way(state, i), *self.by_farewell(state, i)
            yield from ((words, without_notes(after) if after != state else after) for words, after in ways)
        elif node.phase == "frozen":
            yield "thaw", changed(state, i, phase="serving")
        elif node.phase == "dead":
            yield "come back empty", stopped(state, i)
        elif node.phase == "starting":
            yield "give up", stopped(state, i)
            yield from self.join_anew(state, i, leaders)
        elif node.runs and me not in members:
            known = max(one.disk.applied for one in state.nodes if one.runs)
            if leaders or ("remove", me) in state.history[:known]:
                yield "hear of its removal", stopped(state, i, length=NO_LOG, applied=0, serial=0)
        elif node.runs and any(self.commits(state, leaders)):
            caught_up = changed(changed(state, leaders[0], applied=end), i, length=end, applied=end)
            if members[me]:
                yield ("serve", changed(caught_up, i, phase="serving", learner=False, may_vote=False))
            elif disk.applied < end:
                yield "catch up", caught_up
            elif not disk.may_vote:
                yield "note that it asks", changed(state, i, may_vote=True)
            else:
                yield from (("promote", after) for after in self.commits(state, leaders, "promote", me))

    def first_way(self, state, i, leaders):
        disk, members = state.nodes[i].disk, self.members(state.history)
        me = next((who for who in members if who[0] == i), None)
        keeps_log = disk.length != NO_LOG and me == (i, disk.serial) and not (disk.learner and members[me])
        voters = {str(who[0]) for who, votes in members.items() if votes}
        keeps_log &= not (self.added and voting.escapes_a_barrier(self.report(state, i).roll, voters))
        is_queued = any(not votes and state.nodes[who[0]].runs for who, votes in members.items()) or (
            members.get(me) and sum(members.values()) < len(self.listed(state))
        )
        for after in self.commits(state, leaders):
            if keeps_log:
                yield "barrier", changed(after, i, phase="running", learner=not members[me])
            if i >= min(self.founders, self.size - 1) and not is_queued:
                noted = {"learner": True, "may_vote": bool(me) and (members[me] or disk.may_vote)}
                yield ("note that it joins anew", changed(after, i, phase="starting", **noted))

    def join_anew(self, state, i, leaders):
        if going := [who for who, votes in self.members(state.history).items() if who[0] == i or not votes]:
            yield from (("remove", after) for after in self.commits(state, leaders, "remove", going[0]))
        elif state.nodes[i].disk.may_vote:
            yield "note that it has no vote", changed(state, i, may_vote=False)
        elif state.nodes[i].disk.length != NO_LOG:
            yield "set the folder aside", changed(state, i, length=NO_LOG, applied=0, serial=0)
        else:
            for after in self.commits(state, leaders, "add", (i, serial := len(state.history) + 1)):
                yield "add a learner", changed(after, i, phase="running", serial=serial, has_no_vote=False)

    def second_way(self, state, i):
        nodes = {j: state.nodes[j] for j in self.listed(state)}
        names = {j: "wins ties" if j == i else str(j) for j in nodes}
        reports = {names[j]: self.report(state, j) for j, one in nodes.items() if one.phase not in SILENT}
        if voting.would_lead_alone(reports[names[i]], reports.values()):
            yield "count as empty", changed(state, i, length=NO_LOG, applied=0)
            return
        gone = {names[j] for j, one in nodes.items() if one.disk.length == NO_LOG and not one.runs}
        gone |= {names[j] for j, one in nodes.items() if one.phase == "frozen" and not state.losses}
        # One that was spared, and then started as an empty voter, is one more lost disk until it has a log.
        bare = sum(one.disk.length == NO_LOG and not one.disk.learner for one in nodes.values())
        for word in {frozenset(), frozenset(gone)}:
            action = startup.decide(names[i], list(names.values()), reports, word).action
            if action == "rescue" and self.is_allowed(state) and bare <= state.losses:
                raise Violation("an allowed loss needs a rescue")
            if action == "rescue":
                yield "begin a rescue", state
            for j in (j for j, one in nodes.items() if one.runs and action == "stop others"):
                yield "stop when asked", stopped(state, j)
            if action == "start":
                words = "start on the operator's word" if word else "start"
                yield from ((words, after) for after in self.starts(state, i))
        if "one of four" in self.rule and nodes[i].disk.length != NO_LOG and self.has_two_witnesses(state, i):
            yield "start beside two that ran on", changed(state, i, phase="running")

    def by_farewell(self, state, i):
        """The rule of journal/farewell.md."""
        node, witnesses = state.nodes[i], sum(one.is_witness and one.runs for one in state.nodes)
        if node.farewell == (node.disk, witnesses):
            yield "start by its farewell", changed(state, i, phase="running")

    def pausing(self, state, i):
        node, others = state.nodes[i], [j for j, one in enumerate(state.nodes) if one.runs and j != i]
        yield "restart in place", changed(state, i, phase="running")
        if node.copy and state.losses < self.losses and self.rule == "in place on any disk":
            lossy = state._replace(losses=state.losses + 1, has_hidden_loss=True)
            yield "restart in place on the copy", changed(lossy, i, phase="running", disk=node.copy, copy=())
        if not any(one.phase in SILENT for one in state.nodes):
            yield "freeze", changed(state, i, phase="frozen")
        is_first = not any(one.farewell for one in state.nodes)
        if self.rule == "farewell" and is_first and len(others) + 1 >= majority(self.size):
            state = stopped(state, i, farewell=(node.disk, len(others)))
            for j in others:
                state = changed(state, j, is_witness=True)
            yield "stop in good order", state

    def report(self, state, i):
        node = state.nodes[i]
        return self.report_of(i, node._replace(copy=()), state.history[: max(0, node.disk.length)])

    @functools.cache  # noqa: B019
    def report_of(self, i, node, log):
        disk, phase = node.disk, "running" if node.runs else node.phase
        position = None if disk.length == NO_LOG else Position(1, disk.length + 1)
        is_learner = disk.learner if node.runs or position else node.has_no_vote
        last, applied = (
            frozenset(str(who[0]) for who, votes in self.members(part).items() if votes)
            for part in (log, log[: disk.applied])
        )
        roll = position and Roll(position, last, last | applied, applied)
        return Report(phase, True, position, is_learner, is_spared=disk.is_spared, peer_url=str(i), roll=roll)

    def starts(self, state, i):
        if state.nodes[i].disk.length != NO_LOG:
            yield changed(state, i, phase="running")
            return
        for guide in (one.disk for one in state.nodes if one.runs and one.disk.length != NO_LOG):
            members = self.members(state.history[: guide.applied])
            if me := next((who for who, votes in members.items() if votes and who[0] == i), None):
                yield changed(state, i, phase="running", serial=me[1], learner=False)
            else:
                yield changed(state, i, has_no_vote=True)

    def has_two_witnesses(self, state, i):
        """The rule of journal/one-of-four.md."""
        steady = [
            one.disk for one in state.nodes if one.phase == "serving" and one.disk.applied == one.disk.length
        ]
        lists = [self.members(state.history[: disk.length]) for disk in steady]
        is_alone = not any(one.phase in ("starting", "running") for one in state.nodes)
        agree = all(one == lists[0] and sum(one.values()) == 4 for one in lists)
        if self.rule == "one of four, with their members":
            own = state.nodes[i].disk
            agree &= all(self.members(state.history[:end]) in lists for end in (own.applied, own.length))
        return is_alone and len(lists) >= 2 and agree

    def mishaps(self, state, i):
        node, lossy = state.nodes[i], state._replace(losses=state.losses + 1)
        if node.phase in SILENT:
            return
        yield from self.pausing(state, i) if self.pauses and node.phase == "serving" else ()
        yield "stop", stopped(state, i)
        if state.losses == self.losses:
            return
        if not any(one.copy for one in state.nodes):
            yield "copy the disk", changed(state, i, copy=node.disk)
        losses = {
            "empty the disk": stopped(lossy, i, disk=Disk(NO_LOG), copy=()),
            "die": changed(lossy, i, **Node(Disk(NO_LOG), "dead")._asdict()),
        }
        if node.copy and node.copy != node.disk:
            lossy = lossy._replace(has_hidden_loss=state.has_hidden_loss or not node.copy.is_spared)
            losses["put the copy back"] = stopped(lossy, i, disk=node.copy, copy=())
        yield from (one for one in losses.items() if self.is_allowed(one[1]) or not one[1].has_hidden_loss)

    def tidy(self, state):
        """No entry names the first nodes, so their order says nothing."""
        nodes, alike = state.nodes, min(self.founders, self.size - 1)
        if state.losses == self.losses:
            nodes = [one._replace(copy=()) if one.copy else one for one in nodes]
        return state._replace(nodes=(*sorted(nodes[:alike]), *nodes[alike:]))

    def check(self):
        """Return the number of states, and the shortest counter-example or None."""
        with contextlib.ExitStack() as planted:
            for plant in PLANTS.get(self.rule, ()):
                planted.enter_context(plant)
            return self.search()

    def search(self):
        first = State((Node(phase="serving"),) * self.founders + (Node(Disk(NO_LOG)),) * self.added)
        stories, queue, sources, live = {first: ()}, deque([first]), defaultdict(list), []
        while queue:
            state = queue.popleft()
            try:
                leaders, listed = self.leaders(state), self.listed(state)
                own = [step for i in listed for step in self.own_steps(state, i, leaders)]
            except Violation as violation:
                return len(stories), (*stories[state], str(violation))
            others = [step for i in listed for step in self.mishaps(state, i)]
            others += [("write", after) for after in self.commits(state, leaders, "write")]
            live += [state] if leaders or "begin a rescue" in dict(own) else []
            for _, after in () if leaders else own:
                sources[self.tidy(after)].append(state)
            for words, after in own + others:
                if (after := self.tidy(after)) not in stories and after.history.count(("write", (-1, 0))) < 2:
                    stories[after] = (*stories[state], words)
                    queue.append(after)
        stuck = {state: story for state, story in stories.items() if self.is_allowed(state)}
        while live:
            stuck.pop(state := live.pop(), None)
            live += sources.pop(state, ())
        return len(stories), next(
            ((*story, "the nodes wait for each other") for story in stuck.values()), None
        )


SOUND = [
    Model(added=1, entries=3, losses=2),
    Model(losses=2),
    Model(4, added=1, entries=3),
    Model(4, entries=3),
    Model(pauses=True),
    Model(4, added=1, entries=3, pauses=True),
    Model(4, entries=3, pauses=True),
]

if __name__ == "__main__":
    for model in SOUND:
        states, story = model.check()
        print(model, f"{states:,} states:", ", ".join(story or ["safe"]), flush=True)
