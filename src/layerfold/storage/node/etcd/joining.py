"""From a stopped member to the arguments that start it, by `startup.py`'s rule. Part of `step.py`."""

import contextlib
from dataclasses import replace

from msgspec import structs

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.storage import listing, messages, roles
from layerfold.storage.interfaces import Snapshot
from layerfold.storage.messages import NodeInfo, Obstacle, Position, Report, majority
from layerfold.storage.node.etcd import (
    folder,
    hearing,
    history,
    outgrown,
    overlap,
    silence,
    startup,
    suspension,
    votes,
    wal,
)
from layerfold.storage.node.etcd.admin import TIMEOUT_S, EtcdAdmin, EtcdMember, own_member
from layerfold.storage.node.etcd.hands import Hands
from layerfold.storage.node.etcd.hearing import listed
from layerfold.storage.node.etcd.states import (
    BROKEN,
    Confirming,
    Launch,
    Launching,
    Log,
    Next,
    Passing,
    Queueing,
    Record,
    Starting,
    Stopped,
    Survey,
    Waiting,
)
from layerfold.storage.node.etcd.turn import Blocked, Me, Turn
from layerfold.storage.node.state import NodeState

POLL_S = 0.2
RETRY_BROKEN_S = 30.0
STRAGGLERS_S = 3.0
"""How long to wait for every member to see the barrier, before paying for an election or a new identity."""
READING_S = 3.0
"""For nodes that start together to read their logs. Their reports may show that no silent one is needed."""
TURN_S = 10.0
WALK_S = 20.0
GLANCE_S = 1.0
"""For a quorum that is unlikely."""


def read_log(turn: Turn) -> Log:
    try:
        position = turn.disk(folder.read)
    except OSError as error:
        return Log(unreadable=str(error))
    if not position:
        return Log()
    turn.do(Hands.walk)  # etcd may run on a damaged tree for a while, and fail only when this copy is needed.
    return Log(position, roll=turn.disk(folder.read_roll))


def step(turn: Turn, state: Starting) -> Next:
    start = _Start(turn, state if isinstance(state, Waiting) else state.wait)
    try:
        match state:
            case Passing():
                return start.pass_the_barrier(state)
            case Queueing():
                return start.start_empty(state)
            case Confirming():
                return start.confirm()
        outgrown.note(turn)  # One that has lost its vote gets no further than the survey.
        return Next(Stopped(state.record)) if turn.me.only_stores else start.look()
    except Unavailable as error:
        return start.wait_for(Obstacle(str(error), error.cause if isinstance(error, Blocked) else None))


def _histories(others: Survey) -> dict[str, history.History]:
    """Of those that run or have a log, but for a rescue that has yet to serve."""
    return {name: info.follows for name, info in others.items() if _has_log(info) and not info.in_rescue}


def _has_log(info: NodeInfo) -> bool:
    return info.running or bool(info.report and info.report.position)


class _Start:
    """Lives for one step. `Unavailable` says what the node waits for."""

    def __init__(self, turn: Turn, wait: Waiting) -> None:
        self._turn, self._wait = turn, wait
        self._name, self._peer_url = turn.me.name, turn.me.settings.etcd_peer_url

    @property
    def _me(self) -> Me:
        return self._turn.me

    def look(self) -> Next:
        self._announce("waiting")
        others = hearing.survey(self._turn)
        outgrown.note(self._turn)
        self._require_vote()
        self._leave_a_lost_history(others)
        self._wait = replace(self._wait, relays={})
        if passing := self._by_barrier(others):
            return passing
        others = self._with_relayed(others)
        return (self._by_barrier(others) if self._wait.relays else None) or self._by_best_logs(others)

    def wait_for(self, obstacle: Obstacle) -> Next:
        self._announce("waiting")
        if last := self._wait.record.last:
            obstacle = Obstacle(f"{obstacle.words} ({last.words})", obstacle.cause or last.cause)
        self._turn.say(*obstacle)
        if self._wait.log.is_set_aside or self._wait.log.unreadable:
            self._wait = replace(self._wait, log=read_log(self._turn))
        return Next(self._wait, POLL_S * (0.5 + self._me.chance))

    def _launch(self, launch: Launch, generation: str = "") -> Next:
        # Nobody joins a rescued ledger before it is marked.
        roll = self._wait.log.roll
        has_few = roll and roll.removals and len(roll.voters) < majority(len(self._me.voters))
        was_alone = bool(has_few and roll and self._peer_url in roll.voters and self._own_position)
        report = self._report("starting" if launch.begins_rescue else "running")
        report = structs.replace(report, goes_alone=launch.as_the_only_voter or was_alone)
        self._turn.node(NodeState.announce, report, generation)
        return Next(Launching(self._wait.record, launch))

    def _on_its_log(self) -> Launch:
        return Launch({self._name: self._peer_url})

    def _empty_among(self, members: list[EtcdMember], cluster_id: int) -> Launch:
        me = own_member(members, self._peer_url)
        assert me
        return self._on_its_log()._replace(empty_as=wal.Identity(me.id, cluster_id))

    def _cluster_id(self, guide: NodeInfo) -> int:
        return self._turn.do(Hands.call, guide.url, messages.ETCD_ID, None, int)

    # The first way in.

    def _by_barrier(self, others: Survey) -> Next | None:
        """None if the others have no quorum."""
        size, running = len(self._me.voters), self._possible_guides(others)
        formed = [info for info in running if info.formed and info.name not in self._wait.relays]
        is_rescue = all(info.in_rescue for info in running)
        # etcd may not list this node, or may list a learner.
        is_alone = any(info.report and info.report.goes_alone for info in running)
        if not formed or (len(running) < majority(size - 1) and not (is_rescue or is_alone)):
            return None
        if is_rescue and (self._own_position or self._wait.log.unreadable):  # It has not been given up.
            return None
        guide = max(self._me.shuffled(formed), key=lambda info: info.serving)
        is_likely = guide.serving or len(running) >= majority(size)
        try:
            # A node that says "starting" holds a place in the second way, so first see a quorum.
            self._turn.etcd(guide.ledger_url, EtcdAdmin.ping, TIMEOUT_S if is_likely else GLANCE_S)
        except Unavailable:
            return None
        self._require_own_url(others)
        self._require_one_history({info.name: info for info in running})
        self._give_way(others)
        # Said first, or nodes that take the second way in would leave this one out of their count.
        self._announce("starting")
        return Next(Passing(self._wait, others, guide, is_rescue))

    def _possible_guides(self, others: Survey) -> list[NodeInfo]:
        """A member that was cut off through a rescue may still run, even in a history that this missed."""
        running = [info for info in others.values() if info.running and not info.learner]
        if self._decision(others).action == "join":
            rescued = {info.follows for info in running if info.in_rescue}
            running = [info for info in running if info.follows in rescued] or running
        return [info for info in running if not any(info.follows < one.follows for one in running)]

    def pass_the_barrier(self, state: Passing) -> Next:
        turn, guide = self._turn, state.guide
        try:
            snapshot = turn.etcd(guide.ledger_url, EtcdAdmin.barrier)
        except Unavailable:
            self._announce("waiting")
            return self._by_best_logs(state.others)
        if self._wait.first_barrier_s is None:
            self._wait = replace(self._wait, first_barrier_s=self._me.now_s)
        if records.STORAGE in snapshot.entries:
            self._take_lists(snapshot, guide)
        members = turn.etcd(guide.ledger_url, EtcdAdmin.members)
        self._require_sound_leader(state, members)

        me, memory = own_member(members, self._peer_url), self._me.memory
        reshaped = snapshot.revision_of(records.RESHAPED)
        belongs = memory.cluster in (guide.cluster, "") and memory.listing.newness.reshaped >= reshaped
        voting = {url for one in members if not one.is_learner for url in one.peer_urls}
        belongs = belongs and not (reshaped and votes.escapes_a_barrier(self._wait.log.roll, voting))
        # The second way leaves out a learner's log, so one that had its vote may differ from what came after.
        was_left_out = memory.learner and me and not me.is_learner
        position = self._own_position if self._is_trusted and belongs and not was_left_out else None
        if not memory.formed and not position:
            self._set_folder_aside()
            turn.remember(cluster=guide.cluster)
        turn.remember(follows=guide.follows)
        if state.is_rescue:  # Its log may be the one from which the rescue begins anew.
            began_from = guide.report.position if guide.report else None
            turn.remember(in_rescue=True, rescued_from=began_from, formed=True)
        # An empty log would replay old lists of members, in which a minority of today's may be a quorum.
        has_changed = reshaped or guide.follows or memory.in_rescue
        if not (me and position):
            joins_anew = not me or bool(has_changed) or not self._none_may_stand(members)
            return Next(Queueing(self._wait, guide, members, state.is_rescue, joins_anew))
        must_fence = not (me.is_learner or self._knows_the_removals(guide, members))
        if (must_fence or not self._none_may_stand(members)) and (me.is_learner or not self._fence(guide)):
            return Next(Queueing(self._wait, guide, members, state.is_rescue, joins_anew=True))
        turn.remember(learner=me.is_learner)
        return self._launch(self._on_its_log())

    def _take_lists(self, snapshot: Snapshot, guide: NodeInfo) -> None:
        read, heard = listing.Listing.read(snapshot), self._me.listing
        if heard.outgrows(read) and not listing.may_be_old(snapshot):
            raise Blocked(f"waiting for {guide.name}: {listing.OUTGROWN}")
        newness = read.newness._replace(rescued=heard.newness.rescued)
        self._turn.node(NodeState.learn_nodes, read._replace(newness=newness))
        self._require_vote()

    def _require_sound_leader(self, state: Passing, members: list[EtcdMember]) -> None:
        """A member that is far behind is sent the leader's database. A damaged one hands the lead on."""
        leader = self._turn.etcd(state.guide.ledger_url, EtcdAdmin.status).leader
        leading = [url for one in members if one.id == leader for url in one.peer_urls]
        others = state.others.values()
        if any(info.serving and not info.damaged and info.peer_url not in leading for info in others):
            for info in (info for info in others if info.peer_url in leading):
                is_sound = not info.damaged
                with contextlib.suppress(Unavailable):
                    is_sound = is_sound and self._turn.do(
                        Hands.call, info.url, messages.WALK, None, bool, WALK_S
                    )
                if not is_sound:
                    raise Blocked(f"waiting for {info.name}, whose ledger is damaged, to hand on the lead")

    def _none_may_stand(self, members: list[EtcdMember]) -> bool:
        """As a candidate that holds a vote which this node has forgotten."""
        if len(nodes := self._me.voters) < startup.STALE_CAMPAIGNS_FROM:
            return True
        voting = [member.name for member in members if not member.is_learner]  # A newcomer cannot stand.
        able = {url for n, url in nodes.items() if any(roles.is_listed(one, [n], voting) for one in voting)}
        if self._turn.do(Hands.are_no_candidates, sorted(able - {self._me.settings.url})):
            return True
        if self._since_barrier_s < STRAGGLERS_S:
            raise Blocked("waiting for the other members to catch up")
        return False

    def _knows_the_removals(self, guide: NodeInfo, members: list[EtcdMember]) -> bool:
        """If not, it could give a suspended member that runs on the last vote of an old election."""
        nodes = self._me.voters
        voting = {member.name for member in members if not member.is_learner}
        if len(voting) >= len(nodes):
            return True
        roll = self._turn.do(Hands.roll_at, guide.url)
        if (roll and not roll.removals) or suspension.knows_the_removals(self._wait.log.roll, roll):
            return True
        # Two removals have raced. With the removed members, this log would be a majority of the old list.
        if not suspension.outlasts_losses(len(nodes), len(voting)):
            raise Blocked(f"waiting for {listed(nodes.keys() - voting)} to join first, or to be retired")
        return False

    def _fence(self, guide: NodeInfo) -> bool:
        if is_whole := self._turn.disk(folder.can_stand_alone):
            self._turn.disk(folder.fence, self._turn.etcd(guide.ledger_url, EtcdAdmin.last_commit))
        return is_whole

    def start_empty(self, state: Queueing) -> Next:
        """Empty members start one at a time, since each moves the lead or changes the members."""
        turn, members, others = self._turn, state.members, hearing.survey(self._turn)
        me = own_member(members, self._peer_url)
        self._give_way(others)
        joining = (i for i in others.values() if i.running and (i.learner if i.in_rescue else not i.serving))
        if any(info.starting for info in others.values()) or (
            self._since_barrier_s < TURN_S and any(joining)
        ):
            return Next(state, POLL_S / 2)
        cluster_id = self._cluster_id(state.guide)
        if not me or state.joins_anew:
            return self._join_anew(state, others, cluster_id)
        self._set_folder_aside()
        if me.name:
            serving = [name for name, info in others.items() if info.serving]
            sound = [name for name in serving if not others[name].damaged] or serving
            running = [name for name, info in others.items() if info.running]
            turn.etcd(state.guide.ledger_url, EtcdAdmin.move_leader, members, sound, running)
        turn.remember(learner=me.is_learner)
        launch = self._empty_among(members, cluster_id)
        if not (me.is_learner or self._knows_the_removals(state.guide, members)):
            launch = launch._replace(fence=turn.etcd(state.guide.ledger_url, EtcdAdmin.last_commit))
        return self._launch(launch)

    def _join_anew(self, state: Queueing, others: Survey, cluster_id: int) -> Next:
        """As a learner. One node at a time, or the voters left would be a minority of the nodes."""
        turn, url = self._turn, state.guide.ledger_url
        turn.etcd(url, EtcdAdmin.ping)
        members = turn.etcd(url, EtcdAdmin.members)
        me, alive = own_member(members, self._peer_url), {i.peer_url for i in others.values() if i.running}
        voters = [member for member in members if not member.is_learner]
        if any(member.is_learner and member.peer_urls[0] in alive for member in members):
            raise Blocked("waiting for another node to join first: etcd takes one learner at a time")
        if me in voters and len(voters) < len(self._me.voters) and not state.is_rescue:
            awaited = self._me.voters.keys() - {member.name for member in voters}
            if awaited & others.keys() or not self._is_a_suspension(state.guide, len(voters)):
                raise Blocked(f"waiting for {listed(awaited)} to join first, or to be retired")
        turn.remember(learner=True, may_vote=me in voters or bool(me and self._me.memory.may_vote))
        for member in members:
            if member is me or member.is_learner or member.name == self._name:
                turn.etcd(url, EtcdAdmin.remove, member)
        turn.remember(may_vote=False)
        self._set_folder_aside()  # Not sooner: while it has a vote, that would be one more lost disk.
        members = turn.etcd(url, EtcdAdmin.add_learner, self._peer_url)
        return self._launch(self._empty_among(members, cluster_id))

    def _is_a_suspension(self, guide: NodeInfo, voters: int) -> bool:
        """Silent nodes have lost their votes, and no more than may. Those are not waited for."""
        roll = self._turn.do(Hands.roll_at, guide.url)
        return bool(roll and roll.removals) and suspension.outlasts_losses(len(self._me.voters), voters)

    def _give_way(self, others: Survey) -> None:
        if first := [name for name, info in others.items() if info.starting and name < self._name]:
            raise Blocked(f"waiting for {min(first)} to join first")

    @property
    def _since_barrier_s(self) -> float:
        return self._me.now_s - (self._wait.first_barrier_s or 0.0)

    # The second way in, and the founding of a new cluster.

    def _by_best_logs(self, others: Survey) -> Next:
        if self._is_down:
            why = self._wait.log.unreadable
            raise Blocked(f"cannot read the ledger, and the others have no majority: {why}", "unreadable")
        self._require_later_nodes(others)
        self._free_a_place(others)
        if self._wait.has_no_vote and self._running_in_reach(others):
            self._members(others)  # One that has just started lists too few.
        if self._decide(others)[0] == "found":
            return self._found(others)
        self._require_own_url(others)
        outgrown.require_to_have_listened(self._me)
        self._announce("starting")
        return Next(Confirming(self._wait))

    def confirm(self) -> Next:
        turn = self._turn
        others = self._with_relayed(hearing.survey(self._turn))
        action, others = self._decide(others)
        if action == "rescue":
            return self._begin_rescue()
        if action == "go on alone":
            return self._go_on_alone()
        if action == "overlap":
            return self._start_by_overlap(others)
        if left := suspension.voters_left(self._me.voters, self._reports(others), self._excused):
            others = {name: info for name, info in others.items() if name in left}
        if silent := self._me.voters.keys() - {self._name, *others}:
            turn.say(f"starting without {listed(silent)}")
        current = hearing.generation(self._me, others)
        running = {name: info.launched_in for name, info in others.items() if info.running}
        stale = startup.to_stop(len(self._me.voters), running, current)
        # One that is declared lost may be unable to stop.
        self._stop([others[name] for name in stale if not (name in self._excused and others[name].serving)])
        if self._own_position and not self._is_broken:
            return self._launch(self._on_its_log(), current)
        # It starts empty, under its old identity, beside logs that have every write.
        if not self._running_in_reach(others):
            raise Blocked("waiting for a node that has a ledger to start")
        members = self._members(others)
        if self._wait.has_no_vote:
            raise Blocked("it has no vote yet, so the others must make the ledger's majority")
        cluster_id = self._cluster_id(self._me.shuffled(self._running_in_reach(others))[0])
        # One that has run on may remember this member's vote and log.
        self._stop(
            [i for i in others.values() if i.serving or (i.running and not (i.report and i.report.position))]
        )
        self._set_folder_aside()
        turn.remember(learner=False, follows=max((others[name].follows for name in running), key=len))
        return self._launch(self._empty_among(members, cluster_id), current)

    def _begin_rescue(self) -> Next:
        log = self._wait.log
        began_from = log.position if log.is_outgrown else self._report("starting").position
        if not (began_from and self._turn.disk(folder.can_stand_alone)):
            record = self._wait.record.broken()._replace(last=Obstacle("its log or its database is damaged"))
            self._wait = replace(self._wait, record=record, since_s=self._me.now_s)
            raise Blocked("another node must begin the rescue")
        self._turn.remember(in_rescue=True, rescued_from=began_from)
        self._turn.disk(folder.commit_all, began_from)
        return self._launch(self._on_its_log()._replace(begins_rescue=True))

    def _start_by_overlap(self, others: Survey) -> Next:
        fence = overlap.fence(self._name, self._me.voters, self._reports(others))
        if not (fence and self._turn.disk(folder.can_stand_alone)):
            raise Blocked(hearing.no_majority(self._me, [self._name, *others]))
        self._turn.say(f"starting without {listed(self._awaited(others))}")
        return self._launch(self._on_its_log()._replace(fence=fence))

    def _go_on_alone(self) -> Next:
        """Clients believe no member alone, so nothing is acknowledged before enough nodes have joined."""
        if not ((position := self._own_position) and self._turn.disk(folder.can_stand_alone)):
            raise Blocked("its ledger is damaged, and half of the voters are declared lost", "damaged")
        self._turn.disk(folder.note_as_committed, position.entry)
        return self._launch(self._on_its_log()._replace(as_the_only_voter=True))

    def _found(self, others: Survey) -> Next:
        storage = self._me.listing.map
        rest = {name: url for name, url in storage.nodes.items() if name not in storage.voters}
        found = hearing.ask(self._turn, rest)
        if silent := rest.keys() - found.keys():
            raise Blocked(f"a new cluster needs every node: waiting for {listed(silent)}")
        if any(info.formed for info in found.values()):
            raise Blocked(startup.NO_LEDGER)
        if differing := [name for name, info in {**others, **found}.items() if info.map != storage]:
            raise Blocked(f"the settings of {listed(differing)} list other nodes than this node's")
        token = hearing.generation(self._me, others)
        self._announce("waiting", token)  # An invitation now comes too late.
        self._set_folder_aside()
        self._turn.remember(cluster=token)
        peer_urls = {name: info.peer_url for name, info in others.items()} | {self._name: self._peer_url}
        return self._launch(Launch(peer_urls, token), token)

    def _require_later_nodes(self, others: Survey) -> None:
        """If its settings list nodes that its disk never knew, that may be from before they came.

        Most of those in its settings must then answer. All the later ones must, beside a silent node that
        the operator has not spoken for, since that may be the only earlier one with a sound disk.
        """
        me, own = self._me, self._me.settings.map.voters
        known = me.memory.known_urls.union(me.listing.map.everyone.values())
        later = {name: url for name, url in own.items() if url not in known}
        needed = len(own) if self._awaited(others) and self._may_pass_over(others) else majority(len(own))
        if self._wait.log.position and len(own) - len(later) < needed:
            silent = later.keys() - hearing.ask(self._turn, later).keys()
            if len(own) - len(silent) < needed or me.listing != self._me.listing:
                raise Blocked(
                    f"waiting for {listed(silent or later)}, which its disk has never known, in case that "
                    "is an old one: start them, or take them out of its settings"
                )

    @property
    def _excused(self) -> frozenset[str]:
        """The nodes whose logs may be given up. Only an operator's word excuses one."""
        return self._me.lost

    def _awaited(self, others: Survey) -> set[str]:
        return self._me.voters.keys() - {self._name, *others, *self._excused}

    def _with_relayed(self, others: Survey) -> Survey:
        """A link may be cut, so the nodes that answer are asked to call those that do not."""
        is_enough = suspension.voters_left(self._me.voters, self._reports(others), self._excused)
        is_early = self._me.now_s - self._wait.since_s < READING_S and not all(
            i.report for i in others.values()
        )
        missed = () if is_enough or is_early else self._awaited(others)
        relayed = hearing.through_others(self._turn, others, missed)
        others = {**others, **{name: info for name, (info, _) in relayed.items()}}
        relays = {name: url for name, (_, url) in relayed.items()}
        self._wait = replace(
            self._wait, misses_a_node=not is_enough and bool(self._awaited(others)), relays=relays
        )
        return others

    def _running_in_reach(self, others: Survey) -> list[NodeInfo]:
        return [info for name, info in others.items() if info.running and name not in self._wait.relays]

    def _free_a_place(self, others: Survey) -> None:
        """Members that ran on may hold every place, and not reach each other. A stop is always safe."""
        ran_on = [one for one in self._running_in_reach(others) if one.serving]
        needed = majority(len(self._me.voters))
        if len(ran_on) < needed or self._awaited(others) or self._me.now_s - self._wait.since_s < TURN_S:
            return
        for name, info in (found := self._ask_rolls(others)).items():
            if not (info.serving and info.report and info.report.roll):
                continue
            stopped = structs.replace(
                info.report, phase="waiting", position=info.report.roll.end, misses_a_node=True
            )
            if self._decision({**found, name: structs.replace(info, report=stopped)}).action == "start":
                rest = (one.name for one in ran_on if one.name != name)
                lives = [self._turn.do(Hands.call, info.url, messages.LIFE_OF, one, str) for one in rest]
                self._stop([info] if 1 + sum(map(bool, lives)) < needed else [])

    def _reports(self, others: Survey) -> dict[str, Report]:
        reports = {name: info.report for name, info in others.items() if info.report}
        return reports | {self._name: self._report("waiting")}

    def _decision(self, others: Survey) -> startup.Decision:
        me = self._me
        limit_s = self._me.settings.start_without_silent_s
        reports = self._reports(others)
        decision = suspension.decide(me.name, me.voters, reports, self._excused)
        if suspension.voters_left(me.voters, reports, self._excused):
            return decision
        if self._may_overlap(others) and overlap.fence(me.name, me.voters, reports):
            return startup.Decision("overlap")
        is_due = limit_s and me.memory.formed and me.now_s - self._wait.since_s >= limit_s
        if not (is_due and me.voters.keys() - reports.keys() - self._excused):
            return decision
        survivors = {
            name: silence.Survivor(reports[name], one.serving, one.reached, one.is_copy)
            for name in me.voters.keys() & reports.keys()
            for one in [others.get(name) or me]
        }
        if why := silence.objection(me.voters, survivors):
            return decision._replace(reason=f"{decision.reason}, since {why.words}", cause=why.cause)
        return suspension.decide(me.name, me.voters, reports, self._excused, passes_over=True)

    def _decide(self, others: Survey) -> tuple[str, Survey]:
        """The action, and the survey with all the rolls that it rests on."""
        if (log := self._wait.log).position and log.judged_by != (newness := self._me.listing.newness):
            log = log._replace(is_outgrown=outgrown.lacks_the_lists(self._turn), judged_by=newness)
            self._wait = replace(self._wait, log=log)
        self._require_one_history(others)
        others = self._with_rolls(others)
        if votes.would_lead_alone(self._report("waiting"), (i.report for i in others.values() if i.report)):
            self._wait = replace(
                self._wait, record=self._wait.record._replace(is_outgrown=True, replaces=True)
            )
        decision = self._decision(others)
        if decision.action == "stop others":
            self._stop([info for info in others.values() if info.running])
        if decision.action in ("copy", "note a change"):
            self._mend_the_log(others.get(decision.source))
        if decision.reason:
            raise Blocked(decision.reason, decision.cause)
        for name, info in others.items() if self._own_position else ():
            # Its etcd would tell this member that it was removed.
            if info.in_rescue and (
                info.starting or (info.running and info.follows != self._me.memory.follows)
            ):
                raise Blocked(f"waiting for {name} to give up its rescue")
        return decision.action, others

    def _mend_the_log(self, source: NodeInfo | None) -> None:
        """By a copy of that node's, or else by noting that its own last change of members is committed."""
        turn = self._turn
        record = self._wait.record
        self._announce("waiting")
        if source:
            turn.say(words := f"copying the ledger of {source.name}")
            turn.do(Hands.copy_folder, source.url)
            turn.remember(formed=True, cluster=source.cluster, follows=source.follows)
            record = Record()
        else:
            turn.disk(folder.note_the_last_change)
            words = "noting who votes"
        self._wait = Waiting(record, read_log(turn), self._me.now_s)
        raise Blocked(words)

    def _with_rolls(self, others: Survey) -> Survey:
        """Of the members that run too, if those can decide anything. Each has to read its whole log."""
        may_decide = self._may_pass_over(others) or self._me.settings.start_without_silent_s
        return self._ask_rolls(others) if may_decide or not self._awaited(others) else others

    def _may_pass_over(self, others: Survey) -> bool:
        """Whether the rolls could show that some silent node need not be heard."""
        return self._may_overlap(others) or any(one.proven_removals for one in self._reports(others).values())

    def _may_overlap(self, others: Survey) -> bool:
        me = self._me
        is_one_of_four = (
            len(me.voters) == overlap.VOTERS == len(self._reports(others)) + 1 and not self._excused
        )
        is_due = me.now_s - self._wait.since_s >= overlap.PATIENCE_S
        is_due = is_due and all(info.knows_of_suspension for info in others.values())
        return is_one_of_four and is_due and self._is_trusted and not roles.is_half_moved(me.listing.map)

    def _ask_rolls(self, others: Survey) -> Survey:
        found = dict(others)
        for name, info in others.items():
            if info.report and info.running and not info.in_rescue:
                try:
                    roll = self._turn.do(Hands.roll_at, info.url, name, self._wait.relays.get(name))
                except Unavailable as error:
                    if name in self._excused:
                        continue
                    raise Blocked(f"waiting for {name} to say who has a vote: {error}") from None
                found[name] = structs.replace(info, report=structs.replace(info.report, roll=roll))
        return found

    def _members(self, others: Survey) -> list[EtcdMember]:
        members = self._turn.do(Hands.members_at, min(i.peer_url for i in self._running_in_reach(others)))
        me = own_member(members, self._peer_url)
        self._wait = replace(self._wait, has_no_vote=not me or me.is_learner)
        return members

    def _stop(self, members: list[NodeInfo]) -> None:
        for info in members:
            if relay := self._wait.relays.get(info.name):
                self._turn.do(Hands.relay, relay, messages.Relayed(info.name, "/v1/restart", info.life), bool)
            else:
                self._turn.do(Hands.call, info.url, messages.RESTART, info.life, bool)
        if members:
            raise Blocked(f"waiting for {listed(info.name for info in members)} to restart etcd")

    # What both ways require.

    def _require_vote(self) -> None:
        hearing.require_membership(self._turn)
        if not self._me.is_voter:
            raise Blocked("the ledger has moved to machines of its own")

    def _require_own_url(self, others: Survey) -> None:
        me = self._me
        in_reach = {n: info for n, info in others.items() if n not in self._wait.relays}
        if len(me.voters) > 1 and (life := hearing.who_answers(self._turn, in_reach)) != me.life:
            closed = f"the other nodes cannot call {me.settings.url}: open it, or use this host's settings"
            raise Blocked(hearing.twin_words(me) if life else closed)

    def _leave_a_lost_history(self, others: Survey) -> None:
        if not (self._wait.log.position or self._wait.log.unreadable):
            return
        histories, voters, memory = list(_histories(others).values()), self._me.voters, self._me.memory
        # Once one node has served a rescue, the logs of those that were about to are of its history too.
        rivals = set(histories) - {memory.follows}
        histories += [
            i.follows for i in others.values() if i.in_rescue and _has_log(i) and i.follows in rivals
        ]
        if joins := self._decision(others).action == "join":
            histories += [info.follows for info in others.values() if info.running and info.in_rescue]
        heard = {self._name, *self._excused, *(name for name, info in others.items() if info.report)}
        served = [one for name, one in _histories(others).items() if others[name].has_served]
        is_lost = history.is_lost(memory.follows, histories, len(voters), len(voters.keys() - heard))
        if is_lost or history.is_overtaken(memory.follows, served, len(voters)):
            self._set_folder_aside()
            self._turn.disk(folder.keep_as_lost)
            self._turn.remember(follows=frozenset(), in_rescue=joins or memory.in_rescue)

    def _require_one_history(self, others: Survey) -> None:
        """One that is behind gives up its log once it sees this one, unless that has never been served."""
        own, has_served = self._me.memory.follows, not self._me.memory.in_rescue
        rivals = [n for n, other in _histories(others).items() if other - own or (has_served and own - other)]
        if self._wait.log.position and rivals:
            raise Blocked(
                f"its ledger and that of {listed(rivals)} were parted by a rescue. "
                "If this lasts, start those empty whose ledger was used less lately",
                "parted",
            )

    # What it knows of its folder, and says of it.

    def _set_folder_aside(self) -> None:
        record = self._wait.record._replace(is_outgrown=False)
        self._wait = replace(self._wait, record=record, log=Log(is_set_aside=True))
        self._turn.do(Hands.set_folder_aside)

    @property
    def _is_trusted(self) -> bool:
        """If not, it is replaced as soon as the others have a quorum."""
        record = self._wait.record
        return not (
            self._me.has_damaged_folder
            or record.replaces
            or record.folder_faults
            or record.unknown_faults > 1
        )

    @property
    def _is_broken(self) -> bool:
        """It counts as empty. Without the others, a log that has failed does so only for a while."""
        wait = self._wait
        has_failed = wait.record.folder_faults >= BROKEN and self._me.now_s - wait.since_s < RETRY_BROKEN_S
        return (has_failed or wait.record.is_outgrown) and not wait.log.is_set_aside

    @property
    def _own_position(self) -> Position | None:
        """Of a log that may start beside others."""
        return None if self._me.memory.in_rescue else self._wait.log.position

    @property
    def _is_down(self) -> bool:
        return bool(self._wait.log.unreadable) and self._name not in self._excused

    def _report(self, phase: messages.Phase) -> Report:
        memory, position = self._me.memory, None if self._is_broken else self._wait.log.position
        if memory.in_rescue and (position or phase == "running"):  # Its own has jumped ahead, with no write.
            position = memory.rescued_from
        elif position and self._wait.log.is_outgrown:
            position = position._replace(term=0)
        is_learner = memory.learner if phase == "running" or position else self._wait.has_no_vote
        return Report(
            phase,
            memory.formed,
            position,
            is_learner,
            original=False,
            damaged=self._is_broken,
            is_spared=memory.learner and not memory.may_vote,
            in_rescue=memory.in_rescue,
            misses_a_node=self._wait.misses_a_node,
            cut_from=self._wait.record.cut_from.union(self._wait.relays if phase != "running" else ()),
            # Without a log, nothing shows that its note is of the others' history.
            proven_removals=memory.proven_removals if position or phase == "running" else 0,
            peer_url=self._peer_url,
            roll=self._wait.log.roll if position and phase != "running" else None,
        )

    def _announce(self, phase: messages.Phase, launched_in: str = "") -> None:
        is_silent = phase == "waiting" and (self._is_down or self._wait.log.is_set_aside)
        self._turn.node(NodeState.announce, None if is_silent else self._report(phase), launched_in)
