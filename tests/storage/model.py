"""An exhaustive model of Raft on disks that forget, under the start-up rule and under weaker ones.

`python -m tests.storage.model` prints the table in the journal. The product's own `step` makes the decisions,
through `model_world.py`. A state is a sorted tuple of nameless nodes, so states that differ only in names
are one.

It checks that no commit is lost, that no old or damaged ledger is taken for a sound one, and that from every
state the nodes can recover with no command.
"""

import contextlib
import functools
import itertools
import sys
from collections import deque
from typing import NamedTuple

from layerfold.storage.messages import Position, Report, majority
from layerfold.storage.node.etcd import startup
from layerfold.storage.node.etcd.states import Record
from tests.storage.model_plants import PLANTS
from tests.storage.model_world import NEW, OLD, Ledger, outcome

FENCE = 10
"""Terms for each entry, as in `wal.fence`. A model has fewer elections than this."""


class Node(NamedTuple):
    # On disk. A log entry is the campaign, (term, serial), of the leader that made it.
    log: tuple = ()
    blank: bool = False
    formed: bool = True
    term: int = 0
    voted: bool = False
    cluster: int = 0
    unreadable: bool = False
    standing: str = "voter"
    """In etcd's list of members. A node that is being added or retired is "out", and yet in our list."""
    role: str = ""
    """The old list lacks a "later" node, and has the "leaver" under its old name."""
    noted: int = NEW
    has_old_settings: bool = False
    is_outgrown: bool = False
    """Its etcd knows only the nodes of the old list."""
    recalls: bool = False
    """It has noted that it heard of the new list."""
    is_damaged: bool = False
    tag: int = 0
    """Tells nodes apart, from 1 up, where they keep notes."""
    reached: tuple = ()
    """By tag, how many committed entries it has seen each node hold."""
    # In memory. "cleared" may start, but still reports "waiting". "frozen" is "running", and silent.
    phase: str = "running"
    heard: int = NEW
    has_listened: bool = True
    is_renamed: bool = False
    record: Record = Record()
    has_no_vote: bool = False
    knows_of_damage: bool = False
    says_damaged: bool = False
    ranks_last: bool = False
    serving: bool = False
    campaign: tuple = ()
    leads: bool = False
    stale: bool = False
    """It has run since before some other node stopped."""
    asked: bool = False
    """It stopped on request, so it has forgotten nothing."""
    # What others remember of it, however much it forgets: (campaign, entries acknowledged), 0 for a vote.
    given: tuple = ()
    # For the checks alone.
    ran_until: int = 0
    """How many entries were committed when it last ran."""
    length: int = 0
    """Of its log, in a view."""

    @property
    def position(self):
        return Position(self.log[-1][0] if self.log else 0, len(self.log))

    @property
    def votes(self):
        return self.phase == "running" and self.standing == "voter" and not self.is_outgrown


DECIDED = (
    *("phase", "blank", "is_outgrown", "is_damaged", "heard", "record", "has_no_vote"),
    *("knows_of_damage", "says_damaged", "serving", "recalls", "ranks_last"),
)
"""What a step can change by itself."""


class State(NamedTuple):
    nodes: tuple
    committed: tuple = ()
    in_use: bool = True
    forgettings: int = 0
    restarts: int = 0
    mishaps: int = 0
    copy: tuple = ()
    """A node as its disk was copied, and how many entries were committed then."""


class Violation(Exception):
    pass


def quorum(state):
    return majority(sum(node.standing == "voter" for node in state.nodes))


def has_quorum(state):
    return sum(node.votes for node in state.nodes) >= quorum(state)


def decide_as_0_3_0(me, nodes, reports):
    """Every node that runs has a place, and the logs must be a majority of the list."""
    active = [name for name, report in reports.items() if report.phase != "waiting"]
    logs = sorted(
        ((one.position, name) for name, one in reports.items() if name not in active and one.position),
        reverse=True,
    )
    places = max(0, majority(len(nodes)) - len(active))
    return (
        "start"
        if len(reports) == len(nodes) and len(logs) >= places and me in [name for _, name in logs[:places]]
        else "wait"
    )


class Model(NamedTuple):
    size: int = 3
    terms: int = 2
    entries: int = 3
    restarts: int = 3
    rule: str = "ours"
    new_cluster: bool = False
    stopped: bool = False
    """It begins after a full stop."""
    change: str = ""
    """One node is being "added" or "retired". A disk may then be emptied, and not put back."""
    unreadable_disks: bool = False
    renames: bool = False
    """The ledger has just renamed one node, and none has read that yet."""
    grown_from: int = 0
    """So many nodes have got back their disks from when they were the whole cluster."""
    old_settings: bool = False
    """And their settings, with which they may have run on for long."""
    others_run: bool = False
    """The later nodes run all along. If not, they begin down, so that at first nobody can know."""
    has_rival: bool = False
    """It begins with a leader, and a candidate of the next term."""
    mishap: str = ""
    """Once, a member is "frozen" or "restarted in place", or its database is "damaged"."""
    passes_over: str = ""
    """Nodes have `start_without_silent_s`. Disks are "sound" or "emptied", or one is put back from a copy:
    "any copy", or a "dated copy", between whose taking and each other node's last run there was a commit."""

    @property
    def is_watched(self):
        """Whether members that run take steps too. If not, they serve whenever they have a quorum."""
        return bool(self.renames or self.grown_from or self.mishap == "damaged")

    @property
    def takes_steps(self):
        """The other rules are rivals of the product's, and are written out below."""
        return self.rule in ("ours", "a spent vote", *PLANTS)

    def first_state(self):
        if self.has_rival:
            node = Node(((1, 0),), term=1, voted=True)
            leader, rival = node._replace(campaign=(1, 0), leads=True), node._replace(term=2, campaign=(2, 0))
            return State((leader, rival, *[node] * (self.size - 2)), node.log)
        if "copy" in self.passes_over:
            return State(tuple(Node(tag=j + 1, reached=(0,) * self.size) for j in range(self.size)))
        if self.renames:
            node = Node(noted=OLD, heard=OLD, serving=True)
            return State((node,) * (self.size - 1) + (node._replace(role="leaver"),))
        if self.grown_from:
            later = Node(((0, 0),), role="later", phase="down")
            later = later._replace(phase="running", serving=True) if self.others_run else later
            old = Node(noted=OLD, heard=OLD, is_outgrown=True, phase="waiting")
            old = old._replace(has_listened=not self.others_run)
            old = old._replace(log=((9, 0),), has_old_settings=True) if self.old_settings else old
            return State((old,) * self.grown_from + (later,) * (self.size - self.grown_from), later.log)
        node = Node(blank=True, formed=False, phase="waiting") if self.new_cluster else Node()
        node = node._replace(phase="waiting") if self.stopped else node
        last = {
            "added": Node(blank=True, formed=False, phase="waiting", standing="out"),
            "retired": Node(phase="waiting", standing="out"),
        }.get(self.change, node)
        return State((node,) * (self.size - 1) + (last,), in_use=not self.new_cluster)

    def check(self, limit=30_000_000):
        """Return the number of states, and the shortest counter-example or None."""
        with contextlib.ExitStack() as planted:
            for plant in PLANTS.get(self.rule, ()):
                planted.enter_context(plant)
            return self.search(tidy(self.first_state()), limit)

    def search(self, first, limit):
        came_from, queue = {first: None}, deque([first])
        while queue:
            state = queue.popleft()
            try:
                if state.in_use and not self.can_recover(outline(state)):
                    raise Violation("the nodes wait for each other")
                for step, after in self.steps(state):
                    if (after := tidy(with_notes(after))) not in came_from:
                        came_from[after] = (state, step)
                        queue.append(after)
            except Violation as violation:
                story = [str(violation)]
                while came_from[state]:
                    state, step = came_from[state]
                    story.insert(0, step)
                return len(came_from), story
            assert len(came_from) < limit, "too many states"
        return len(came_from), None

    @functools.cache  # noqa: B019
    def can_recover(self, first):
        """Whether the rule alone leads there, once every disk can be read and whenever Raft can elect."""
        if not has_quorum(first) and self.passes_over != "sound":  # A frozen node is then waited for.
            thawed = (n._replace(phase="running") if n.phase == "frozen" else n for n in first.nodes)
            first = State(tuple(thawed))
        seen, waiting = {first}, [first]
        while waiting:
            if self.has_recovered(state := waiting.pop()):
                return True
            for i in range(self.size):
                found = {outline(after) for _, after in self.own_steps(state, i, raft=False)} - seen
                seen |= found
                waiting += found
        return False

    def has_recovered(self, state):
        if self.is_watched:
            return all(node.serving and not (node.is_damaged or node.is_outgrown) for node in state.nodes)
        is_away = self.mishap and any(
            node.phase in ("waiting", "starting") and not node.blank for node in state.nodes
        )
        return has_quorum(state) and not is_away

    def own_steps(self, state, i, raft=True):
        node = state.nodes[i]
        if not self.takes_steps:
            yield from self.asked_to_stop(state, i) if node.phase == "running" else self.start_up(state, i)
        elif node.phase == "down":
            yield "come up", changed(state, i, phase="waiting")
        elif node.phase != "frozen" and (node.phase != "running" or self.is_watched):
            yield from self.product_steps(state, i, raft)
        if not node.has_listened:
            yield "be called", changed(state, i, has_listened=True, heard=NEW)
        if node.serving and node.votes and node.noted == OLD and has_quorum(state):
            yield "read the list", changed(state, i, noted=NEW, heard=NEW)
        if node.role == "leaver" and node.heard == NEW and not node.is_renamed:
            yield "restart under the new name", changed(stopped(state, i), i, is_renamed=True)

    def product_steps(self, state, i, raft):
        """For each thing that Raft may do if the node calls it."""
        ways = [(Ledger(), state)]
        if not raft:
            ways += [(Ledger(True), state)] * has_quorum(state)
        elif state.nodes[i].phase == "running":
            ways += [
                (Ledger(True, j), state)
                for j, one in enumerate(state.nodes)
                if one.leads and has_quorum(state)
            ]
        elif state.nodes[i].phase == "waiting":
            for lead in range(self.size):
                for after in self.commits(state, lead):
                    all_see = all(not n.votes or n.log == after.nodes[lead].log for n in after.nodes)
                    ways.append((Ledger(True, lead, all_see), after))
        view = in_view(state.nodes)
        for (ledger, passed), chance in itertools.product(
            ways, (0.0, 0.5) if self.grown_from or self.renames else (0.0,)
        ):
            done = outcome(self, view, i, ledger, chance)
            after = self.carried_out(passed if "barrier" in done.deeds else state, i, done, ledger.leader)
            words = ", ".join(sorted(done.deeds)) or (
                "say starting" if done.node.phase == "starting" else "look"
            )
            if after != state:
                yield words, after
            for j in done.asked_to_stop:
                yield "stop when asked", stopped(after, j)

    def carried_out(self, state, i, done, lead):
        node, deeds = state.nodes[i], done.deeds
        if "say ready" in deeds and done.node.knows_of_damage:
            raise Violation("a ledger that is known to be damaged says ready")
        could_know = self.others_run or node.heard == NEW or not node.has_old_settings
        if "say ready" in deeds and node.is_outgrown and could_know:
            raise Violation("an old ledger says ready")
        if {"old barrier", "give up the log"} <= deeds:
            raise Violation("a sound log is given up for an old ledger")
        could_hand_on = lead is not None and any(one.serving and not one.is_damaged for one in state.nodes)
        if {"barrier", "start"} <= deeds and could_hand_on and state.nodes[lead].is_damaged:
            raise Violation("a damaged database may be sent to another node")
        if "found" in deeds:
            return self.found(state, i)
        if (
            node.standing == "out"
            and "start" in deeds
            and not (self.change == "added" and "barrier" in deeds)
        ):
            return changed(state, i, phase="waiting", log=(), blank=True)  # Its etcd exits.
        state = changed(state, i, **{name: getattr(done.node, name) for name in DECIDED})
        if deeds & {"set aside", "give up the log"}:
            state = changed(state, i, log=(), term=0, voted=False)
        if deeds & {"stop", "hand on the lead"}:
            state = changed(stopped(state, i) if "stop" in deeds else state, i, campaign=(), leads=False)
        if "barrier" not in deeds or node.phase == "running":
            return state
        if lead is None:  # Raft is left out.
            return changed(state, i, blank=False) if "start" in deeds else state
        leader = state.nodes[lead]
        state = changed(state, i, cluster=leader.cluster) if state.nodes[i].blank else state
        if "fence" in deeds and self.rule == "a spent vote":  # in the barrier's own term
            return changed(state, i, term=max(node.term, leader.term), voted=True)
        if "fence" in deeds:
            return changed(
                state, i, term=max(node.term + 1, leader.term + FENCE * len(leader.log)), voted=False
            )
        if "join anew" in deeds and node.standing == "voter":  # It catches up at once.
            return replicate(state, lead, i)
        return changed(state, i, standing="learner") if "join anew" in deeds else state

    def mishaps(self, state, i):
        node, once = state.nodes[i], state._replace(mishaps=1)
        if node.phase == "frozen":
            yield "resume", changed(state, i, phase="running")
        elif self.mishap == "frozen" and node.phase == "running" and not state.mishaps:
            yield "freeze", changed(once, i, phase="frozen")
        elif self.mishap == "restarted in place" and node.phase == "running" and not state.mishaps:
            yield "restart in place", changed(once, i, campaign=(), leads=False)
        elif self.mishap == "damaged" and not state.mishaps:
            yield "a bit flips", changed(once, i, is_damaged=True)

    def copies(self, state, i):
        node = state.nodes[i]
        if not state.copy:
            disk = Node(node.log, term=node.term, voted=node.voted, tag=node.tag, reached=node.reached)
            if node.tag == 1:
                yield "copy the disk", state._replace(copy=(disk, len(state.committed)))
            return
        disk, taken_at = state.copy
        is_dated = all(n.ran_until != taken_at for n in state.nodes if n is not node and n.phase != "frozen")
        if node.tag == disk.tag and node.phase == "waiting" and (is_dated or self.passes_over == "any copy"):
            old = {name: getattr(disk, name) for name in ("log", "term", "voted", "reached")}
            yield "put the copy back", changed(state, i, **old)._replace(copy=(), forgettings=1)

    def asked_to_stop(self, state, i):
        if state.nodes[i].stale and sum(node.votes for node in state.nodes) < quorum(state):
            yield "stop when asked", changed(stopped(state, i), i, asked=self.rule == "asked ones go first")

    def steps(self, state):
        nodes = state.nodes
        if not state.in_use and all(node.formed for node in nodes):
            yield "first write", state._replace(in_use=True)
        for i, node in enumerate(nodes):
            if i and node == nodes[i - 1]:
                continue
            if node.phase == "running":
                yield from self.raft(state, i)
            yield from self.mishaps(state, i)
            yield from self.copies(state, i) if node.tag and not state.forgettings else ()
            if node.unreadable:
                yield "the disk can be read again", changed(state, i, unreadable=False)
            else:
                yield from self.own_steps(state, i)
                if self.unreadable_disks and node.phase == "waiting":
                    yield "the disk cannot be read", changed(state, i, unreadable=True)
            if node.phase not in ("waiting", "down") and state.restarts < self.restarts:
                after = restarted(state, i)
                if self.others_run:
                    after = changed(after, i, has_listened=after.nodes[i].heard == NEW)
                if self.size >= startup.STALE_CAMPAIGNS_FROM:
                    marked = (n._replace(stale=n.phase in ("running", "frozen")) for n in after.nodes)
                    after = after._replace(nodes=tuple(marked))
                yield "restart", after._replace(restarts=state.restarts + 1)
                voters = self.size - bool(self.change)
                may_forget = not self.is_watched and self.passes_over in ("", "emptied")
                if may_forget and state.forgettings < voters - majority(voters):
                    after = after._replace(restarts=state.restarts + 1, forgettings=state.forgettings + 1)
                    yield from itertools.islice(
                        older_disks(after, i), 1 if self.change or self.passes_over else None
                    )

    def raft(self, state, i):
        nodes, me = state.nodes, state.nodes[i]
        for term in {
            one.term for one in nodes if me.votes and one.votes and one.term // FENCE > me.term // FENCE
        }:
            yield "hear of a fence", follow(state, i, term)
        if me.votes and not me.leads and not me.blank and me.term % FENCE < self.terms:
            used = {node.campaign for node in nodes}.union(state.committed, *(node.log for node in nodes))
            campaign = next(c for n in itertools.count() if (c := (me.term + 1, n)) not in used)
            after = changed(state, i, term=campaign[0], voted=True, campaign=campaign)
            yield f"stand in term {campaign[0]}", self.elect(after, i)
        for j, other in enumerate(nodes):
            if j == i or not me.campaign or other.phase != "running" or other.term > me.term:
                continue
            if other.cluster != me.cluster or other.is_outgrown:
                continue
            if me.leads:
                yield f"replicate term {me.term}", self.commit(replicate(state, i, j), i)
                if other.standing == "learner" and other.log == me.log == state.committed:
                    yield from self.promotions(state, i, j)
            elif other.votes and (other.term < me.term or not other.voted) and me.position >= other.position:
                after = changed(
                    follow(state, j, me.term), j, voted=True, given=(*other.given, (me.campaign, 0))
                )
                yield f"vote in term {me.term}", self.elect(after, i)

    def promotions(self, state, lead, learner):
        for after in self.commits(state, lead):
            yield "promote", changed(replicate(after, lead, learner), learner, standing="voter")

    def commits(self, state, lead):
        """Each way for a leader to commit one more entry."""
        nodes, leader = state.nodes, state.nodes[lead]
        if not (leader.leads and leader.votes) or len(leader.log) >= self.entries:
            return
        near = [j for j, n in enumerate(nodes) if j != lead and n.votes and n.term <= leader.term]
        near = [j for j in near if nodes[j].cluster == leader.cluster]
        for chosen in itertools.combinations(near, quorum(state) - 1):
            after = changed(state, lead, log=(*leader.log, leader.campaign))
            for j in chosen:
                after = replicate(after, lead, j)
            yield self.commit(after, lead)

    def backers(self, state, i, entries):
        wanted = (state.nodes[i].campaign, entries)
        return 1 + sum(wanted in node.given and node.standing == "voter" for node in state.nodes)

    def elect(self, state, i):
        me = state.nodes[i]
        if self.backers(state, i, 0) < quorum(state):
            return state
        if state.in_use and any(
            n.leads and (n.term, n.cluster) == (me.term, me.cluster) for n in state.nodes
        ):
            raise Violation("a vote makes a second leader in one term")
        return changed(state, i, leads=True, log=(*me.log, me.campaign))

    def commit(self, state, i):
        me = state.nodes[i]
        if self.backers(state, i, len(me.log)) < quorum(state):
            return state
        if not state.in_use:
            # A node records that the cluster has formed once it has read the ledger.
            nodes = (
                n._replace(formed=n.formed or (n.log, n.cluster) == (me.log, me.cluster)) for n in state.nodes
            )
            return state._replace(nodes=tuple(nodes))
        shorter, longer = sorted((me.log, state.committed), key=len)
        if longer[: len(shorter)] != shorter:
            raise Violation("a commit overwrites a committed entry")
        return state._replace(committed=longer)

    def start_up(self, state, i):
        me, started = state.nodes[i], changed(state, i, phase="running")
        if me.standing == "out":  # Its etcd exits, and it counts as empty from then on.
            started = changed(state, i, phase="waiting", log=(), blank=True)
        if self.rule == "plain" or me.phase == "cleared":
            yield "start", started
            return
        yield from self.barriers(state, i)
        others = [self.report(state, node) for j, node in enumerate(state.nodes) if j != i]
        if self.rule != "no restarts" and not me.asked and any(node.stale for node in state.nodes):
            return
        if self.rule == "first draft":
            ranked = sorted((node.position for node in state.nodes), reverse=True)
            if me.position >= ranked[majority(self.size) - 1]:
                yield "start among the best majority", started
        elif self.rule == "ask once":
            if self.decide(me, others) == "start":
                yield "decide to start", changed(state, i, phase="cleared")
        elif self.rule == "hear a majority":
            for heard in itertools.combinations(others, majority(self.size) - 1):
                if self.decide(me, heard, lost=True) == "start":
                    yield "start after hearing a majority", started
        elif me.phase == "waiting":
            if (action := self.decide(me, others)) == "found":
                yield "found", self.found(state, i)
            elif action == "start":
                yield "say starting", changed(state, i, phase="starting")
        else:
            yield (
                "start",
                started if self.decide(me, others) == "start" else changed(state, i, phase="waiting"),
            )

    def found(self, state, i):
        if state.in_use:
            raise Violation("a new cluster is founded over one that is in use")
        return changed(state, i, **Node(formed=False, cluster=self.token(state))._asdict())

    def token(self, state):
        """A founding token is made from the nodes' lives, so any restart changes it."""
        return 0 if self.rule == "fixed token" else state.restarts

    def report(self, state, node):
        is_old, is_learner = self.rule == "0.3.0", node.standing == "learner"
        if node.phase not in ("waiting", "cleared"):
            position = None if node.blank or node.phase == "running" else node.position
            return Report(node.phase, node.formed, position, is_learner, is_spared=is_learner)
        if node.unreadable:
            return Report("waiting", node.formed) if is_old else None
        # It said so for all but a moment of the time that it tried the barrier without a quorum.
        if is_old and majority(self.size - 1) <= sum(one.votes for one in state.nodes) < quorum(state):
            return Report("starting", node.formed)
        return own_report(node, is_old)

    def decide(self, me, others, lost=False):
        names = [*map(str, range(self.size - 1)), "wins ties"]
        heard = zip([names[-1], *names], [own_report(me, self.rule == "0.3.0"), *others], strict=False)
        reports = {name: report for name, report in heard if report}
        if self.rule == "0.3.0":
            return decide_as_0_3_0(names[-1], names, reports)
        return startup.decide(names[-1], names, reports, set(names) - set(reports) if lost else ()).action

    def barriers(self, state, i):
        me = state.nodes[i]
        for lead, leader in enumerate(state.nodes):
            if me.cluster != leader.cluster and me.formed:
                continue
            for after in self.commits(state, lead):
                if me.cluster != leader.cluster:
                    after = changed(after, i, log=(), blank=True, term=0, voted=False, cluster=leader.cluster)
                phase = "cleared" if self.rule == "silent barrier" else "running"
                all_saw_it = all(n.phase != "running" or n.log == after.nodes[lead].log for n in after.nodes)
                risky = self.size >= startup.STALE_CAMPAIGNS_FROM
                risky &= self.rule != "trust a log of this term" or me.position.term < leader.term
                if me.standing != "voter":
                    if self.change == "added":
                        yield (
                            "barrier, and join as a learner",
                            changed(after, i, phase=phase, standing="learner"),
                        )
                elif self.rule == "any barrier" or all_saw_it or not risky:
                    yield "barrier", changed(after, i, phase=phase)
                else:
                    yield (
                        "barrier, and catch up as a learner",
                        changed(replicate(after, lead, i), i, phase=phase),
                    )


def own_report(node, hides_learners):
    is_learner = node.standing == "learner" and not node.blank
    position = None if node.blank or (is_learner and hides_learners) else node.position
    return Report("waiting", node.formed, position, is_learner, is_spared=is_learner)


def outline(state):
    """All that the rule looks at."""
    return State(tuple(sorted(node._replace(unreadable=False) for node in in_view(state.nodes))))


@functools.lru_cache(1)
def in_view(nodes):
    """Without Raft's memory, and with only the order of the logs."""
    ranks = sorted({node.position for node in nodes})
    forgotten = {"term": 0, "voted": False, "campaign": (), "leads": False, "given": (), "ran_until": 0}
    return tuple(
        n._replace(log=((0, 0),) * ranks.index(n.position), length=len(n.log) * bool(n.tag), **forgotten)
        for n in nodes
    )


def changed(state, i, **changes):
    return state._replace(nodes=(*state.nodes[:i], state.nodes[i]._replace(**changes), *state.nodes[i + 1 :]))


def stopped(state, i):
    silent = {"serving": False, "says_damaged": False, "ranks_last": False}
    return changed(state, i, phase="waiting", campaign=(), leads=False, stale=False, asked=False, **silent)


def restarted(state, i):
    node = state.nodes[i]
    forgotten = {"record": Record(), "has_no_vote": False, "knows_of_damage": False}
    is_renamed = node.is_renamed and node.noted == NEW
    heard = NEW if node.recalls else node.noted
    return changed(stopped(state, i), i, heard=heard, is_renamed=is_renamed, **forgotten)


def follow(state, j, term):
    node = state.nodes[j]
    return changed(state, j, term=term, voted=node.voted and node.term == term, campaign=(), leads=False)


def replicate(state, i, j):
    leader = state.nodes[i]
    given = (*state.nodes[j].given, (leader.campaign, len(leader.log)))
    return changed(follow(state, j, leader.term), j, log=leader.log, blank=False, given=given)


def older_disks(state, i):
    node = state.nodes[i]
    yield "restart empty", changed(state, i, log=(), blank=True, formed=False, term=0, voted=False)
    for kept in range(len(node.log) + 1):
        terms = range(node.log[kept - 1][0] if kept else 0, node.term + 1)
        for term in (term for term in terms if term <= node.term % FENCE or term in (terms[0], node.term)):
            yield "restart from an old disk", changed(state, i, log=node.log[:kept], term=term, voted=False)


def with_notes(state):
    """Nodes that run note each other's progress at once."""
    if not (running := [node for node in state.nodes if node.tag and node.phase == "running"]):
        return state
    held = {n.tag: sum(a == b for a, b in zip(n.log, state.committed, strict=False)) for n in running}
    for i, node in enumerate(state.nodes):
        if node.tag in held:
            reached = tuple(max(old, held.get(tag, 0)) for tag, old in enumerate(node.reached, 1))
            state = changed(state, i, reached=reached, ran_until=len(state.committed))
    return state


def tidy(state):
    """Drop what nobody remembers any more, and the names."""
    wanted = {(node.campaign, len(node.log) if node.leads else 0) for node in state.nodes if node.campaign}
    nodes = (
        n._replace(given=tuple(sorted(wanted.intersection(n.given)))) if n.given else n for n in state.nodes
    )
    if all(node.phase == "running" for node in state.nodes):
        nodes = (node._replace(stale=False) for node in nodes)
    nodes = (n._replace(asked=False) if n.asked and n.phase == "running" else n for n in nodes)
    return state._replace(nodes=tuple(sorted(nodes)))


BROKEN = [
    Model(rule="plain"),
    Model(rule="hear a majority"),
    Model(rule="first draft"),
    Model(rule="ask once"),
    Model(rule="silent barrier", restarts=4),
    Model(rule="fixed token", new_cluster=True),
    Model(rule="any barrier", size=5, terms=1, restarts=1),
    Model(rule="no restarts", size=5, terms=1, restarts=3),
    Model(rule="trust a log of this term", size=5, restarts=2),
    Model(rule="asked ones go first", size=5, terms=1, restarts=5),
    Model(rule="0.3.0", size=4, terms=1, restarts=0, stopped=True),
    Model(rule="0.3.0", size=3, terms=1, restarts=1, change="added"),
    Model(rule="0.3.0", size=2, terms=1, restarts=1, change="added"),
    Model(rule="0.3.0", restarts=3, unreadable_disks=True),
    Model(rule="deaf to new names", size=2, terms=1, restarts=0, renames=True),
    Model(rule="deaf to new names", terms=1, restarts=1, renames=True),
    Model(rule="the walk is forgotten", terms=1, restarts=0, stopped=True, mishap="damaged"),
    Model(rule="any leader", terms=1, restarts=1, mishap="damaged"),
    Model(rule="the disk's list wins", terms=1, restarts=0, grown_from=1),
    Model(rule="any guide", terms=1, restarts=0, grown_from=1, old_settings=True),
    Model(rule="an idle fence", size=5, terms=1, restarts=1),
    Model(rule="no listening", terms=1, restarts=0, grown_from=1, old_settings=True, others_run=True),
    Model(rule="terms alone rank", size=5, terms=1, restarts=0, grown_from=2, old_settings=True),
    *(
        Model(rule=rule, terms=1, restarts=2, mishap="frozen", passes_over="dated copy")
        for rule in ("no notes", "no notes of the silent")
    ),
    Model(terms=1, restarts=2, mishap="frozen", passes_over="any copy"),  # the risk that the manual names
]
SOUND = [
    Model(terms=3, entries=4, restarts=5),
    Model(new_cluster=True, restarts=4),
    Model(size=5, terms=1, restarts=5),
    # Fences multiply the terms, and with them these two have not been run to their end.
    Model(size=5, terms=2, restarts=2),
    Model(size=5, terms=2, entries=2, restarts=3),
    Model(size=2, terms=3, entries=4, restarts=5),
    Model(size=4, restarts=4),
    Model(size=6, terms=1, entries=2, restarts=2, stopped=True),
    Model(restarts=4, unreadable_disks=True),
    *(Model(size=size, restarts=3, change=change) for change in ("added", "retired") for size in (2, 3, 4)),
    Model(size=5, terms=1, restarts=3, change="added"),
    *(Model(size=size, terms=1, restarts=2, renames=True) for size in (2, 3)),
    Model(restarts=2, mishap="damaged"),
    Model(terms=1, restarts=2, grown_from=1),
    Model(terms=1, restarts=2, grown_from=1, old_settings=True),
    Model(size=5, terms=1, entries=3, restarts=0, grown_from=2),
    Model(size=5, terms=1, restarts=2, mishap="frozen"),
    Model(size=5, terms=1, restarts=3, has_rival=True),
    Model(terms=1, restarts=2, grown_from=1, old_settings=True, others_run=True),
    Model(size=5, terms=1, restarts=1, grown_from=2, old_settings=True),
    Model(size=5, terms=1, restarts=1, grown_from=2, old_settings=True, others_run=True),
    *(Model(restarts=3, mishap="frozen", passes_over=disks) for disks in ("sound", "emptied")),
    *(Model(size=size, terms=1, restarts=3, mishap="frozen", passes_over="sound") for size in (4, 5)),
    Model(terms=1, restarts=2, mishap="frozen", passes_over="dated copy"),
    Model(terms=2, restarts=2, mishap="frozen", passes_over="dated copy"),
]

if __name__ == "__main__":
    for model in [(BROKEN + SOUND)[int(index)] for index in sys.argv[1:]] or BROKEN + SOUND:
        states, story = model.check()
        print(model, f"{states:,} states:", ", ".join(story or ["safe"]), flush=True)
