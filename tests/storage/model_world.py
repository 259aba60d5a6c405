"""Answers the calls of the product's `step` from a state of `model.py`, and notes what it does."""

import functools
import math
from dataclasses import replace
from types import SimpleNamespace
from typing import NamedTuple

from msgspec import structs
from msgspec.json import encode

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.storage import messages, roles
from layerfold.storage.interfaces import Entry, Snapshot
from layerfold.storage.listing import Listing, Newness
from layerfold.storage.messages import NodeInfo, Position, Report, Roll, majority
from layerfold.storage.node.datadir import Memory
from layerfold.storage.node.etcd import hearing, states
from layerfold.storage.node.etcd.admin import EtcdMember
from layerfold.storage.node.etcd.step import step
from layerfold.storage.node.etcd.turn import Answer, Call, Me
from layerfold.storage.settings import StorageSettings

OLD, NEW = 0, 1
"""The two lists of nodes that there may be."""
SILENT = "frozen", "down"
LIFE = "life"
NOW_S = 5.0
"""A member compares its ledger if it has a reason to, and glances at another's. No longer wait runs out."""


class Ledger(NamedTuple):
    """What Raft would do for a node that called now."""

    has_quorum: bool = False
    leader: int | None = None
    all_see_the_barrier: bool = True


class Outcome(NamedTuple):
    node: tuple
    """The one that took the step. Its log and its term are for the caller to change."""
    deeds: frozenset
    asked_to_stop: tuple


@functools.cache
def outcome(model, nodes, i, ledger, chance=0.0):
    """Node `i` goes on until it waits, has said "starting" for the second way, or has started or stopped."""
    world = World(model, nodes, i, ledger, chance)
    world.run()
    return Outcome(world.node, frozenset(world.deeds), tuple(world.asked_to_stop))


def url(j, port=7400):
    return f"http://n{j}:{port}"


def position_of(node):
    """A view's log gives only its rank. No real log is of term 0, or has no entry."""
    return Position(len(node.log) + 1, node.length + 1)


class World:
    """Each public method below `run` stands for the product's function of that name."""

    def __init__(self, model, nodes, i, ledger, chance=0.0):
        self._model, self._nodes, self._i, self._ledger, self._chance = model, nodes, i, ledger, chance
        self.node, self.deeds, self.asked_to_stop, self.calls = nodes[i], set(), [], []
        self._names = [f"n{j + 1}" for j in range(len(nodes))]
        # Nodes have no names, so the one that acts gets the boldest: it gives way to none, or wins every tie.
        self._names[i] = "n0" if ledger.has_quorum else "n9"
        self._at = {url(j, port): j for j in range(len(nodes)) for port in (7400, 7401, 7402)}
        listed = self._list(OLD if self.node.has_old_settings or model.renames else NEW).map.nodes
        name = self._name(i)
        listed = {other: at for other, at in listed.items() if at != url(i)} | {name: url(i)}
        self._settings = StorageSettings(
            name=name, data_dir="", nodes=listed, start_without_silent_s=1.0 if model.passes_over else None
        )
        self._memory, self._listing = self._memory_of(self.node), self._heard_by(self.node)
        self._report = None

    def run(self):
        node = self.node
        wait = states.Waiting(node.record, self._log(), 0.0, -math.inf, node.has_no_vote)
        if node.serving:
            self.walk()
            state = states.Voting(node.record, -math.inf, 0.0)
        elif node.phase == "running":
            state = states.Joining(node.record, 0.0, 0.0)
        else:
            state = states.Confirming(wait) if node.phase == "starting" else states.Stopped(node.record)
        while True:
            before, state = state, self._turn(state)
            if isinstance(before, states.Stopped) and isinstance(state, states.Waiting):
                state = replace(wait, log=state.log)
            elif isinstance(
                state, type(before) | states.Waiting | states.Confirming | states.Joining | states.Stopped
            ):
                break
        phases = {states.Confirming: "starting", states.Joining: "running", states.Voting: "running"}
        self._change(phase=phases.get(type(state), "waiting"), record=state.record._replace(last=None))
        wait = getattr(state, "wait", state)
        self._change(has_no_vote=isinstance(wait, states.Waiting) and wait.has_no_vote)
        if self._report:
            self._change(ranks_last=bool(self._report.position) and not self._report.position.term)

    def _turn(self, state):
        me, answers = self._me(), []
        while isinstance(call := step(state, me, answers), Call):
            self.calls.append((call.function.__name__, self._report))
            try:
                member = [self._at[call.url]] if call.url else []
                value = getattr(self, call.function.__name__)(*member, *call.args, **call.kwargs)
            except Unavailable as error:
                value = error
            answers.append(Answer(value, self._me()))
        return call.state

    def _change(self, **changes):
        self.node = self.node._replace(**changes)

    def _name(self, j):
        return roles.leaving(self._names[j]) if self._nodes[j].is_renamed else self._names[j]

    def _list(self, age):
        nodes = {
            roles.leaving(name) if age == NEW and node.role == "leaver" else name: url(j)
            for j, (name, node) in enumerate(zip(self._names, self._nodes, strict=True))
            if age == NEW or node.role != "later"
        }
        has_changed = self._model.change or self._model.grown_from or self._model.renames
        return Listing(records.StorageMap(nodes), Newness(0, 10 * age * bool(has_changed), 1 + 10 * age))

    def _heard_by(self, node):
        return self._list(node.heard) if node.formed else Listing(self._list(NEW).map)

    def _memory_of(self, node):
        memory = {
            "cluster": "" if node.blank and not node.formed else f"c{node.cluster}",
            "formed": node.formed,
        }
        if node.formed:
            listed, newness = self._list(node.noted)
            memory |= {
                "nodes": listed.nodes,
                "known_urls": frozenset(listed.nodes.values()),
                **newness._asdict(),
            }
        return Memory(name="", ledger="etcd", learner=node.standing == "learner" and not node.blank, **memory)

    def _log(self):
        return states.Log(None if self.node.blank else position_of(self.node))

    def _me(self):
        # A node that waits calls the others all the time.
        calling = {self._name(j): url(j) for j, one in enumerate(self._nodes) if one.phase == "waiting"}
        listed = self._listing.map.nodes
        return Me(
            self._settings,
            self._memory,
            self._listing,
            LIFE,
            now_s=NOW_S,
            listening_since_s=0.0 if self.node.has_listened else NOW_S,
            chance=self._chance,
            unlisted_callers={
                n: at for n, at in calling.items() if listed.get(n) != at and at != url(self._i)
            },
            reached=self._reached(self.node),
            serving=self.node.serving,
            is_doubted=self.node.knows_of_damage,
            has_damaged_folder=self.node.knows_of_damage,
        )

    def _reached(self, node):
        return {url(j): node.reached[one.tag - 1] + 1 for j, one in enumerate(self._nodes) if one.tag}

    def _has_quorum(self, j):
        if self._nodes[j].phase != "running":
            return False
        if self._nodes[j].is_outgrown:
            running = sum(one.is_outgrown and one.phase == "running" for one in self._nodes)
            return running >= majority(self._model.grown_from)
        return self._ledger.has_quorum and self._nodes[j].standing == "voter"

    def _report_of(self, j):
        if (node := self._nodes[j]).unreadable:
            return None
        is_empty = node.blank or node.record.is_outgrown
        is_spared = node.standing == "learner" and (node.phase == "running" or not node.blank)
        is_learner = node.has_no_vote if is_empty and node.phase != "running" else is_spared
        is_damaged = node.record.is_outgrown or (node.phase == "running" and node.says_damaged)
        position = None if is_empty else Position(0, 1) if node.ranks_last else position_of(node)
        report = Report(
            node.phase, node.formed, position, is_learner, damaged=is_damaged, is_spared=is_spared
        )
        roll = None if node.phase == "running" or is_empty else self._roll_of(node)
        return structs.replace(report, peer_url=url(j, 7402), roll=roll)

    def _roll_of(self, node):
        voters = frozenset(
            url(k, 7402)
            for k, one in enumerate(self._nodes)
            if one.standing == "voter" and not (node.is_outgrown and one.role == "later")
        )
        return None if node.blank else Roll(position_of(node), voters, voters, voters)

    def _info(self, j):
        node, (listed, newness) = self._nodes[j], self._heard_by(self._nodes[j])
        serving = (
            node.serving if self._model.is_watched else node.formed and not node.blank and self._has_quorum(j)
        )
        passed_over = sum(one.phase in SILENT for one in self._nodes) if self._model.passes_over else 0
        everyone = dict.fromkeys(range(len(self._nodes) - 1 - passed_over), SimpleNamespace(life=LIFE))
        generation = hearing.generation(SimpleNamespace(life=LIFE), everyone)
        return NodeInfo(
            name=self._name(j),
            url=url(j),
            ready=serving,
            detail="",
            ledger="etcd",
            ledger_url=url(j, 7401),
            serving=serving,
            peer_url=url(j, 7402),
            nodes=listed.nodes,
            synced_epoch=0,
            life=LIFE,
            launched_in="" if node.stale or node.is_outgrown else generation,
            cluster=self._memory_of(node).cluster,
            formed=node.formed,
            report=self._report_of(j),
            reached=self._reached(node),
            **newness._asdict(),
        )

    # Other nodes.

    def ask(self, urls):
        return {at: self._info(self._at[at]) for at in urls if self._nodes[self._at[at]].phase not in SILENT}

    def ask_through(self, *_):
        """No link is cut here. `model_suspending.py` has those."""
        return {}

    def call(self, at, route, body, *_):
        j = self._at[at]
        if route == messages.RESTART:
            self.asked_to_stop.append(j)
        if route == messages.LIFE_OF:
            return LIFE if body in self._heard_by(self._nodes[j]).map.nodes else ""
        return route != messages.WALK or not self._nodes[j].is_damaged

    def roll_at(self, at, *_):
        return self._roll_of(self._nodes[self._at[at]])

    def has_frozen_member(self):
        return self.node.phase == "frozen"

    def frozen(self, peer_urls):
        return [at for at in peer_urls if self._nodes[self._at[at]].phase == "frozen"]

    def are_no_candidates(self, urls):
        return self._ledger.all_see_the_barrier and not self.frozen(urls)

    def closed_peer_ports(self, _):
        return []

    cut_off = closed_peer_ports

    # etcd.

    def ping(self, j, *_):
        if not self._has_quorum(j):
            raise Unavailable("no quorum")

    def barrier(self, j):
        self.ping(j)
        self.deeds.add("old barrier" if self._nodes[j].is_outgrown else "barrier")
        listed, newness = self._list(OLD if self._nodes[j].is_outgrown else NEW)
        entries = {records.STORAGE: Entry(encode(listed), newness.epoch)}
        return Snapshot(newness.epoch, entries | {records.RESHAPED: Entry(b"{}", newness.reshaped)})

    def members(self, j):
        return [
            EtcdMember(k + 1, [url(k, 7402)], name=self._name(k), is_learner=node.standing == "learner")
            for k, node in enumerate(self._nodes)
            if node.standing != "out" and not (self._nodes[j].is_outgrown and node.role == "later")
        ]

    def members_at(self, peer_url):
        return self.members(self._at[peer_url])

    def status(self, j):
        leader = self._ledger.leader
        return SimpleNamespace(
            leader=0 if leader is None else leader + 1, header=SimpleNamespace(member_id=j + 1)
        )

    def add_learner(self, j, peer_url):
        self.deeds.add("join anew")
        return [
            *(one for one in self.members(j) if peer_url not in one.peer_urls),
            EtcdMember(99, [peer_url]),
        ]

    def hand_lead_to(self, *_):
        self.deeds.add("hand on the lead")

    def last_commit(self, _):
        return Position(0, 0)

    def marked_rescues(self, _):
        return frozenset()

    def compare(self, _):
        """A damaged tree can give every live record as it should."""
        self.ping(self._i)
        return "sound", []

    def launch(self, launch):
        self.deeds.add("found" if launch.founding_token else "start")

    def halt(self, *_):
        self.deeds.add("stop")

    # Its disk.

    def read(self):
        return self._log().position

    def read_roll(self):
        return self._roll_of(self.node)

    def walk(self):
        self._change(knows_of_damage=self.node.is_damaged)

    def has_damaged_database(self):
        return self.node.is_damaged

    def can_stand_alone(self):
        return not self.node.is_damaged

    def fence(self, _):
        self.deeds.add("fence")

    def set_folder_aside(self):
        self.deeds.add("give up the log" if not (self.node.blank or self.node.is_outgrown) else "set aside")
        self._change(blank=True, is_damaged=False, knows_of_damage=False, is_outgrown=False)

    def remember(self, **changes):
        self._memory = structs.replace(self._memory, **changes)
        self._change(recalls=self.node.recalls or "heard" in changes)

    def mentioned(self, texts, _):
        known = self._list(OLD if self.node.is_outgrown else NEW).map.nodes.values()
        return {text for text in texts if text.strip('"') in known}

    # What it says.

    def learn_nodes(self, heard):
        if heard.newness > self._listing.newness:
            self._listing = heard
            self._change(heard=NEW if heard.newness.epoch > 1 else OLD)

    def require_membership(self):
        raise Unavailable("not in the cluster")

    def announce(self, report, _=""):
        self._report = report

    def set_serving(self, serving):
        self._change(serving=serving)

    def say(self, _, obstacle):
        if not obstacle.words:
            self.deeds.add("say ready")

    def amend_report(self, damaged=None, **_):
        self._change(says_damaged=self.node.says_damaged if damaged is None else damaged)

    def _nothing(self, *_, **__):
        return None

    require_usable_machine = remove = move_leader = has_new_database = _nothing
    last_change_ns = glance = delete_set_aside = log_stop = _nothing
