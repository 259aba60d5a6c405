"""Every order of elections, suspended votes, returns, stops and lost disks, within small bounds.

`python -m tests.storage.model_suspending [ROW...]` prints the table in journal/suspended-votes.md.
`model_raft.py` has Raft, with terms and forgotten votes. `suspension.decide`, and through it the product's
`startup.decide`, takes the second way in. The first way and the changes of members are written out here.

It checks that no commit is lost, that the nodes can always go on with no command once all answer, and that
they can do so without a suspended node once its voters know of the suspension.

Left out: time, rescues, damaged databases, and a look at the other nodes that takes more than one step.
"""

import contextlib
import functools
import itertools
import sys
from typing import NamedTuple

from msgspec.structs import replace

from layerfold.storage.messages import Report, Roll, majority
from layerfold.storage.node.etcd import overlap, startup, suspension, votes
from tests.storage import model_raft as raft
from tests.storage import model_search
from tests.storage.model_guards import WEAKENED
from tests.storage.model_raft import Budget, Entry, Node, State, Violation, changed, id_of, known_to, spent

UNBOUNDED = Budget(*[10**6] * len(Budget._fields))


def urls(ids):
    return frozenset(str(who[0]) for who in ids)


@functools.cache
def report_of(founders, i, log, applied, phase, learner, may_vote, proven, cut_from):
    position = Node(log).position if log else None
    settled = raft.members(founders, log[:applied])
    lists = [urls(raft.members(founders, log[:end]).voters) for end in range(applied, len(log) + 1)]
    roll = position and Roll(position, lists[-1], lists[0].union(*lists), lists[0], len(settled.removed))
    is_learner, is_spared = learner and bool(log or phase == "running"), learner and not may_vote
    more = {"cut_from": cut_from, "proven_removals": proven, "peer_url": str(i), "roll": roll}
    return Report(phase, True, position, is_learner, is_spared=is_spared, **more)


def report(state, i, cut=()):
    node = state.nodes[i]
    cut_from = frozenset(str(j) for j in cut if j != i and i in cut and not node.runs)
    disk = node.log, node.applied, node.phase, node.learner, node.may_vote
    return report_of(state.founders, i, *disk, state.proven, cut_from)


def stopped(state, i, **changes):
    silent = {"campaign": (), "leads": False, "has_committed": False, "stale": False}
    is_voter = id_of(state, i) in raft.members(state.founders, state.committed).voters
    if state.nodes[i].runs and is_voter and len(state.listed) >= startup.STALE_CAMPAIGNS_FROM:
        state = state._replace(nodes=tuple(one._replace(stale=one.runs) for one in state.nodes))
    return changed(state, i, phase="waiting", **silent, **changes)


def emptied(state, i, **changes):
    return changed(state, i, **{"log": (), "applied": 0, "term": 0, "voted": False, **changes})


class Model(NamedTuple):
    size: int = 3
    budget: Budget = Budget(elections=1, writes=1, changes=1, stops=1, losses=1)
    past: tuple = ()
    """Changes that every voter has applied when it begins, as (kind, node). A removed member runs on."""
    opening: tuple = ()
    """The steps that come next, outside the budget."""
    movable: int = 1
    """So many of the last nodes may lose their vote."""
    rule: str = "ours"
    operator: str = ""
    """The operator may "retire" a movable node, "add" one, or "declare lost" one that then counts as lost."""
    was_reshaped: bool = False
    """The list of nodes has changed before, so an emptied voter must give up its vote and join anew."""
    has_cut_link: bool = False
    """At each look, any two nodes may hear each other only through a third."""
    has_late_removals: bool = False
    """A request to remove a member may arrive long after it was checked, so no bound on the voters holds."""

    @property
    def fixed(self):
        """No entry names these nodes."""
        is_anyone_named = self.operator or self.was_reshaped or self.rule == "the survivor goes on"
        return range(0 if is_anyone_named else max(0, self.size - self.movable))

    def first_state(self):
        """Node 0 leads in term 1."""
        log = (Entry((1, 0)),)
        nodes = [Node(log, term=1, voted=True)] * self.size
        nodes[0] = nodes[0]._replace(campaign=(1, 0), leads=True, has_committed=True)
        nodes += [Node(phase="waiting")] * (self.operator == "add")
        state = State(tuple(nodes), self.size, tuple(range(self.size)), log, UNBOUNDED)
        for kind, i in self.past:
            who = (i, len(state.committed)) if kind == "add" else id_of(state, i)
            state = raft.append(state, 0, kind, who)
            if kind == "add":
                state = emptied(state, i, serial=who[1], learner=True, may_vote=True)
            for j in [j for j in state.listed[1:] if (kind, j) != ("remove", i)] * 2:
                state = raft.replicate(state, 0, j) if raft.talk(state, 0, j) else state
            if kind == "remove":
                state = raft.append(state, 0)._replace(proven=state.proven + 1)
                for j in raft.followers(state, 0):
                    state = raft.replicate(state, 0, j)
        for wanted in self.opening:
            state = next(after for words, after in self.steps(self.tidy(state), True) if words == wanted)
        return self.tidy(state)._replace(left=self.budget)

    # The nodes' own rules.

    def first_way(self, state, i):
        node, less = state.nodes[i], spent(state, "barriers")
        for lead in (j for j, one in enumerate(state.nodes) if one.leads and less):
            for after in raft.commits(less, lead):
                if not after.nodes[lead].leads:
                    continue
                known = known_to(after, lead)
                me, is_reshaped = known.id_of(i), self.was_reshaped or state.listed != tuple(range(self.size))
                keeps_log = node.log and me == id_of(state, i) and not (node.learner and me in known.voters)
                if is_reshaped and votes.escapes_a_barrier(report(state, i).roll, urls(known.voters)):
                    keeps_log = False
                is_unaware = not keeps_log or known_to(state, i).removed != known.removed
                are_few = not suspension.outlasts_losses(len(state.listed), len(known.voters))
                if me in known.voters and known.removed and is_unaware and are_few:
                    continue
                if keeps_log or (me in known.voters and not is_reshaped):
                    after = after if keeps_log else emptied(after, i, serial=me[1], may_vote=False)
                    after = changed(after, i, phase="running", learner=me in known.learners)
                    yield f"{i} passes the barrier", self.fenced(after, i, lead)
                else:
                    yield from self.join_anew(after, i, lead)

    def fenced(self, state, i, lead):
        """Against a candidate that has missed the barrier, and may hold a vote which this node forgot."""
        leader, known = state.nodes[lead], known_to(state, lead)
        behind = [j for j, one in enumerate(state.nodes) if one.runs and j != i and one.log != leader.log]
        is_needed = len(state.listed) >= startup.STALE_CAMPAIGNS_FROM and any(
            id_of(state, j) in known.voters for j in behind
        )
        if len(known.voters) < len(state.listed) and self.rule != "no fence against a removed member":
            is_needed |= known_to(state, i).removed != known.removed and id_of(state, i) in known.voters
        term = max(state.nodes[i].term + 1, leader.term + raft.FENCE * len(leader.log))
        return changed(state, i, term=term, voted=False) if is_needed else state

    def join_anew(self, state, i, lead):
        known, less = known_to(state, lead), spent(state, "changes")
        me, has_room = known.id_of(i), not any(state.nodes[who[0]].runs for who in known.learners)
        can_spare_it = known.removed and suspension.outlasts_losses(len(state.listed), len(known.voters))
        lacks_one = me in known.voters and len(known.voters) < len(state.listed)
        if not (less and has_room) or (lacks_one and not can_spare_it):
            return
        less = changed(less, i, learner=True, may_vote=me in known.voters)
        if going := me or min(known.learners, default=None):
            yield f"{i} has {going[0]} removed", raft.append(less, lead, "remove", going)
            return
        who = i, len(state.nodes[lead].log)
        for after in raft.commits(emptied(less, i), lead, "add", who):
            yield f"{i} joins as a learner", changed(after, i, phase="running", serial=who[1])

    def second_way(self, state, i, silent):
        node = state.nodes[i]
        for unheard, cut in self.views(state, i, silent):
            reports = tuple(report(state, j, cut) for j in state.listed if j not in unheard)
            gone = frozenset(one.peer_url for one in reports if not (one.position or one.phase == "running"))
            words = f"without {', '.join(map(str, unheard))}" if unheard else "hearing all"
            declared = frozenset(
                str(j) for j in unheard if state.nodes[j].is_lost and self.operator == "declare lost"
            )
            yield from self.by_overlap(state, i, reports, words)
            for word in {frozenset(), gone, declared}:
                action, source, heard = self.decide(i, state.listed, reports, word)
                running = [j for j in heard if state.nodes[j].runs]
                stale = [j for j in running if state.nodes[j].stale]
                if action == "rescue" and not self.is_growing_again(state):
                    raise Violation("an allowed loss needs a rescue")
                if action == "count as empty":
                    yield f"{i} counts as empty", emptied(state, i, phase="waiting")
                elif action == "note a change":
                    told = changed(state, i, applied=raft.last_change(node.log), phase="waiting")
                    yield f"{i} notes that the change is committed", told
                elif action == "go on alone":
                    yield from ((f"{i} goes on alone", after) for after in self.alone(state, i))
                elif action == "copy":
                    yield f"{i} copies the log of {source} {words}", self.copied(state, i, int(source))
                elif action != "start" or (stale and node.phase == "starting"):
                    asked = [
                        j for j, *_ in enumerate(state.nodes) if j not in unheard and state.nodes[j].runs
                    ]
                    for j in asked if action == "stop others" else stale if action == "start" else ():
                        yield f"{j} stops when asked", stopped(state, j)
                    yield f"{i} waits", changed(state, i, phase="waiting")
                elif node.phase == "waiting":
                    yield f"{i} says starting {words}", changed(state, i, phase="starting")
                else:
                    yield from ((f"{i} starts {words}", one) for one in self.starts(state, i, running))

    def by_overlap(self, state, i, reports, words):
        node, by_name = state.nodes[i], {one.peer_url: one for one in reports}
        if fence := overlap.fence(str(i), state.listed, by_name):
            term = max(node.term + 1, fence.term + raft.FENCE * fence.entry)
            jump = {} if self.rule == "no jump before an overlap" else {"term": term, "voted": False}
            phase = "running" if node.phase == "starting" else "starting"
            after = changed(state, i, phase=phase, **(jump if phase == "running" else {}))
            yield f"{i} is {phase} by the overlap {words}", after

    def is_growing_again(self, state):
        """From one voter, among five nodes or more. A further stop may then need a rescue, which says so."""
        best = max(state.nodes, key=lambda one: one.position)
        has_few = len(raft.members(state.founders, best.log[: best.applied]).voters) < majority(self.size)
        return self.operator == "declare lost" and self.size >= 5 and has_few

    def views(self, state, i, silent):
        """Who is not heard, and which link is cut. Silence that only makes a node wait changes nothing."""
        if silent is not None:
            return [(silent, ())]
        others = [j for j in state.listed if j != i]
        unheard = (
            one for count in range(state.may_lose + 1) for one in itertools.combinations(others, count)
        )
        cuts = [(), *itertools.combinations(state.listed, 2)] if self.has_cut_link else [()]
        return itertools.product(unheard, cuts)

    @functools.cache  # noqa: B019
    def decide(self, i, listed, reports, word):
        """The action, whose log is to be copied, and the nodes that the decision counts."""
        names, by_name = [str(j) for j in listed], {one.peer_url: one for one in reports}
        by_name[str(i)] = own = replace(by_name[str(i)], phase="waiting")
        if votes.would_lead_alone(own, reports):
            return "count as empty", "", ()
        decision = suspension.decide(str(i), names, by_name, word)
        counted = suspension.voters_left(names, by_name, word) or by_name
        return decision.action, decision.source, tuple(map(int, counted))

    def copied(self, state, i, source):
        other, me = state.nodes[source], raft.members(state.founders, state.nodes[source].log).id_of(i)
        disk = {name: getattr(other, name) for name in ("log", "applied", "term", "voted")}
        serial = me[1] if me else state.nodes[i].serial
        return changed(state, i, **disk, serial=serial, phase="waiting", learner=False, may_vote=False)

    def starts(self, state, i, running):
        if state.nodes[i].log:
            yield changed(state, i, phase="running")
        for guide in (j for j in running if state.nodes[j].log and not state.nodes[i].log):
            if (me := known_to(state, guide).id_of(i)) in known_to(state, guide).voters:
                yield changed(state, i, phase="running", serial=me[1], learner=False, may_vote=False)

    def as_a_member(self, state, i):
        node, me = state.nodes[i], id_of(state, i)
        if any(one.runs and me in known_to(state, j).removed for j, one in enumerate(state.nodes)):
            after = emptied(state, i) if self.rule == "a removed member drops its log" else state
            yield f"{i} hears of its removal", stopped(after, i)
        if node.learner and not node.may_vote and node.log:
            yield f"{i} notes that it asks for a vote", changed(state, i, may_vote=True)

    def as_the_leader(self, state, i):
        leader, known = state.nodes[i], known_to(state, i)
        if less := spent(state, "writes"):
            yield f"{i} takes a write", raft.append(less, i)
        have_applied = all(state.nodes[j].applied == leader.applied for j, _ in known.voters)
        if have_applied and state.proven < len(known.removed) and len(known.voters) < len(state.listed):
            proven = state._replace(proven=len(known.removed))
            yield from ((f"{i} proves the removal", after) for after in raft.commits(proven, i))
        if not (leader.has_committed and (less := spent(state, "changes"))):
            return
        for who in known.learners:
            learner = state.nodes[who[0]]
            if learner.runs and learner.may_vote and learner.log and learner.serial == who[1]:
                yield f"{i} promotes {who[0]}", raft.append(less, i, "promote", who)
        is_allowed = self.has_late_removals or suspension.may_suspend(len(state.listed), len(known.voters))
        for who in (who for who in known.voters if who[0] != i and who[0] >= self.size - self.movable):
            if is_allowed:
                yield f"{i} suspends {who[0]}", raft.append(less, i, "remove", who)
        yield from self.by_the_operator(less, i)

    def by_the_operator(self, state, lead):
        """As by `membership.py`: a node leaves etcd before the list, and is listed before it joins."""
        known, size = known_to(state, lead), len(state.listed)
        is_suspension = state.proven and suspension.outlasts_losses(size + 1, len(known.voters))
        if self.operator == "add" and size == self.size and (size == len(known.voters) or is_suspension):
            longer = state._replace(listed=(*state.listed, size))
            longer = changed(longer, size, is_lost=size % 2 == 0)  # It adds no loss until it is ready.
            yield from (("the operator adds a node", after) for after in raft.commits(longer, lead))
        for j in state.listed if self.operator == "retire" and size == self.size else ():
            rest = state._replace(listed=tuple(other for other in state.listed if other != j))
            staying = [who for who in known.voters if who[0] != j]
            is_safe = suspension.outlasts_losses(size - 1, len(staying))
            if (
                j == lead
                or j < self.size - self.movable
                or not is_safe
                or self.lost_disks(rest) > rest.may_lose
            ):
                continue
            who = known.id_of(j)
            ways = [raft.append(state, lead, "remove", who)] if who else raft.commits(rest, lead)
            yield from ((f"the operator retires {j}", after) for after in ways)

    def as_the_survivor(self, state, i):
        """One of two voters makes itself the only one, so that a returning third can join it.

        The rule gets every chance: the survivor's disk is sound, and the other voter has really stopped.
        """
        others = known_to(state, i).voters - {id_of(state, i)}
        if (
            len(others) == 1
            and state.proven
            and not (self.lost_disks(state) or state.nodes[min(others)[0]].runs)
        ):
            yield from ((f"{i} goes on alone", after) for after in self.alone(stopped(state, i), i))

    def alone(self, state, i):
        """As etcd's `--force-new-cluster`, on a log that is noted as committed."""
        log, known = state.nodes[i].log, raft.members(state.founders, state.nodes[i].log)
        term = state.nodes[i].term + 1
        others = sorted((known.voters | known.learners) - {id_of(state, i)})
        log += tuple(Entry((term, i), "remove", who) for who in others)
        if less := spent(state, "changes"):
            yield changed(less, i, log=log, applied=len(log), term=term, voted=False, phase="running")

    # What befalls them.

    def lost_disks(self, state):
        return sum(state.nodes[j].is_lost for j in state.listed)

    def mishaps(self, state):
        voters = raft.members(state.founders, state.committed).voters
        if less := spent(state, "stops"):
            groups = [(j,) for j in state.listed], [sorted(who[0] for who in voters)], [state.listed]
            for group in dict.fromkeys(map(tuple, itertools.chain(*groups))):
                yield from self.power_cuts(less, group)
        less = spent(state, "losses")
        for i in state.listed if less else ():
            node = state.nodes[i]
            if node.phase == "waiting" and (node.is_lost or self.lost_disks(state) < state.may_lose):
                if self.operator == "declare lost":
                    yield f"{i} counts as lost, on a sound disk", changed(less, i, is_lost=True)
                for words, disk in raft.older_disks(state, i):
                    disk = disk._replace(phase="waiting", given=node.given, is_lost=True)
                    yield f"the disk of {i} {words}", changed(less, i, **disk._asdict())

    def power_cuts(self, state, group):
        """etcd syncs the news of a commit only along with its next entry. A new voter writes one at once."""
        after = unsynced = functools.reduce(stopped, group, state)
        for i in group:
            if (node := after.nodes[i]).applied == len(node.log) > 0 and node.log[-1].kind != "promote":
                unsynced = changed(unsynced, i, applied=raft.last_change(node.log[:-1]))
        if after.nodes != state.nodes:
            yield from (
                (f"{', '.join(map(str, group))} stop", one) for one in dict.fromkeys((after, unsynced))
            )

    def steps(self, state, has_names=False):
        yield from self.mishaps(state)
        for i, node in enumerate(state.nodes):
            if i and i in self.fixed and node == state.nodes[i - 1] and not has_names:
                continue
            if node.runs:
                yield from raft.steps(state, i)
                yield from self.as_a_member(state, i)
                yield from self.as_the_leader(state, i) if node.leads else ()
            elif i in state.listed:
                yield from self.first_way(state, i) if node.phase == "waiting" else ()
                yield from self.second_way(state, i, None)
            if self.rule == "the survivor goes on":
                yield from self.as_the_survivor(state, i)

    def tidy(self, state):
        """Nodes that have caught up are ready."""
        state = raft.forget_the_past(state)
        for i, node in enumerate(state.nodes):
            if (node.is_lost or node.learner) and node.runs and self.is_ready(state, i):
                state = changed(state, i, is_lost=False, learner=False, may_vote=False)
        return state

    def nameless(self, state):
        """No entry names the fixed nodes, so their order says nothing."""
        state, count = self.tidy(state), len(self.fixed)
        return state._replace(nodes=(*sorted(state.nodes[:count]), *state.nodes[count:]))

    def is_ready(self, state, i):
        node = state.nodes[i]
        if self.rule == "ready before it has caught up":
            return not node.learner
        leaders = (one for one in state.nodes if one.leads and one.has_committed and one.term == node.term)
        has_all = node.log == state.committed and node.applied == raft.last_change(node.log)
        return has_all and id_of(state, i) in known_to(state, i).voters and any(leaders)

    # The checks.

    def is_four_at_rest(self, state):
        """Each has a log with a vote, and knows of the same last change."""
        nodes = [state.nodes[j] for j in state.listed]
        knowing = {(one.log[: one.applied], one.learner, bool(one.log)) for one in nodes}
        knowing |= {(one.log[: raft.last_change(one.log)], False, True) for one in nodes}
        return len(nodes) == len(known_to(state, state.listed[0]).voters) == 4 and len(knowing) == 1

    def require_progress(self, state):
        if not self.can_go_on(outline(state), ()):
            raise Violation("the nodes wait for each other")
        known = raft.members(state.founders, state.committed)
        if self.is_four_at_rest(state):
            dark = outline(functools.reduce(stopped, state.listed, state))
            if not all(self.can_go_on(dark, (j,)) for j in state.listed):
                raise Violation("the nodes wait for one of four")
        suspended = tuple(j for j in state.listed if str(j) not in urls(known.voters))
        newest = raft.last_change(state.committed)
        is_known = state.proven == len(known.removed) and all(
            raft.last_change(one.log) <= newest for one in state.nodes
        )
        is_known = is_known and state.committed[newest - 1].kind != "promote"
        is_due = suspended and known.removed and len(known.voters) >= majority(len(state.listed))
        if is_due and is_known and suspension.outlasts_losses(len(state.listed), len(known.voters)):
            dark = functools.reduce(stopped, suspended, state)
            if not self.can_go_on(outline(dark), suspended):
                raise Violation("the nodes wait for a suspended node")

    @functools.cache  # noqa: B019
    def can_go_on(self, first, silent):
        """Whether the rule alone leads to a leader that can commit, once nothing more goes wrong."""
        seen, waiting = {first}, [first]
        while waiting:
            state, found = waiting.pop(), []
            for i in (i for i in state.listed if i not in silent):
                if not state.nodes[i].runs:
                    found += [after for _, after in self.second_way(state, i, silent)]
                elif not (after := elected(state, i)):
                    found += [after for _, after in self.as_a_member(state, i)]
                elif after.nodes[i].applied == state.nodes[i].applied:
                    return True
                else:
                    found.append(after)
            waiting += (new := set(map(outline, found)) - seen)
            seen |= new
        return False

    @contextlib.contextmanager
    def planted(self):
        with contextlib.ExitStack() as stack:
            for plant in WEAKENED.get(self.rule, ()):
                stack.enter_context(plant)
            yield

    def check(self, needs_progress=True):
        with self.planted():
            return model_search.breadth_first(self, needs_progress)

    def wander(self, seeds, length=80, needs_progress=True):
        """With no budget, for sizes and depths that `check` cannot finish."""
        with self.planted():
            return model_search.at_random(self._replace(budget=UNBOUNDED), seeds, length, needs_progress)


def outline(state):
    """All that the rule looks at, without Raft's memory."""
    forgotten = {
        "term": 0,
        "voted": False,
        "campaign": (),
        "leads": False,
        "has_committed": False,
        "given": (),
    }
    return state._replace(nodes=tuple(one._replace(**forgotten) for one in state.nodes), left=Budget())


def elected(state, i):
    """The state once `i` has won, and all its followers have its log. None if it cannot win."""
    node, voters = state.nodes[i], known_to(state, i).voters
    backers = [j for j in range(len(state.nodes)) if raft.would_vote(state, i, j, 1)]
    if not (node.log and id_of(state, i) in voters and 1 + len(backers) >= majority(len(voters))):
        return None
    for j in (i, *raft.followers(state, i)):
        state = changed(state, j, log=node.log, applied=raft.last_change(node.log))
    return state


SUSPENDED = (("remove", 2),)


def half_of_the_voters_lost(size):
    """Four voters are left, two of them are declared lost, and node 3 has just gone on alone."""
    past = tuple(("remove", i) for i in range(4, size))
    opening = [f"{i} stop" for i in range(size)] + [f"{i} counts as lost, on a sound disk" for i in (0, 1)]
    return Model(size, past=past, opening=(*opening, "3 goes on alone"), movable=2, operator="declare lost")


LARGER = [
    lambda: Model(3, Budget(1, 1, 1, 1, 1)).check(),
    lambda: Model(3, Budget(2, 1, 0, 1, 2), SUSPENDED).check(),
    lambda: Model(3, Budget(1, 0, 2, 1, 1), SUSPENDED).check(),
    lambda: Model(3, Budget(1, 0, 2, 1, 1), SUSPENDED, operator="declare lost").check(),
    lambda: Model(3, Budget(1, 0, 0, 1, 1), has_cut_link=True).check(),
    lambda: Model(4, Budget(1, 0, 0, 1, 1), (("remove", 3),)).check(),
    lambda: Model(4, Budget(1, 1, 0, 1, 1), movable=0).check(),
    lambda: Model(4, Budget(2, 0, 0, 2, 2), movable=0).check(False),
    lambda: Model(4, operator="add").wander(range(200)),
    lambda: Model(4, movable=4, was_reshaped=True).wander(range(200)),
    lambda: Model(3, movable=3, has_cut_link=True).wander(range(1000)),
    lambda: Model(4, movable=4, has_cut_link=True).wander(range(300)),
    lambda: Model(5, movable=2).wander(range(300)),
    lambda: Model(6, movable=2).wander(range(200)),
    lambda: Model(7).wander(range(100)),
    lambda: Model(4, past=(("remove", 3),), was_reshaped=True).wander(range(200)),
    lambda: Model(5, past=(("remove", 4),), was_reshaped=True).wander(range(200)),
    lambda: Model(3, operator="add").wander(range(300)),
    lambda: Model(3, past=SUSPENDED, operator="add").wander(range(300)),
    lambda: Model(5, past=(("remove", 4),), operator="add").wander(range(100)),
    lambda: Model(4, movable=2, operator="retire").wander(range(300)),
    lambda: Model(3, past=SUSPENDED, operator="declare lost").wander(range(1000), needs_progress=False),
    lambda: half_of_the_voters_lost(5).wander(range(200), needs_progress=False),
    lambda: half_of_the_voters_lost(6).wander(range(200), needs_progress=False),
    lambda: Model(3, movable=3, has_late_removals=True).wander(range(500), needs_progress=False),
    lambda: Model(5, movable=3, has_late_removals=True).wander(range(300), needs_progress=False),
]

if __name__ == "__main__":
    for row in map(int, sys.argv[1:] or range(len(LARGER))):
        count, story = LARGER[row]()
        print(f"row {row}: {count:,} states:", "; ".join(story or ["safe"]), flush=True)
