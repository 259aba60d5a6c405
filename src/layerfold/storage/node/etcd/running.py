"""When a member that runs gets its vote, serves, or must stop. Part of `step.py`."""

import contextlib
import math
from dataclasses import replace

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.protocol.operator import Cause
from layerfold.storage import listing, messages
from layerfold.storage.client.identity import is_stranger
from layerfold.storage.messages import Obstacle, majority
from layerfold.storage.node.datadir import Proof
from layerfold.storage.node.etcd import folder, hearing, outgrown, startup, votes
from layerfold.storage.node.etcd.admin import EtcdAdmin, EtcdMember, own_member
from layerfold.storage.node.etcd.child import Written
from layerfold.storage.node.etcd.hands import Hands
from layerfold.storage.node.etcd.hearing import listed
from layerfold.storage.node.etcd.states import Joining, Next, Record, Running, Stop, Stopping, Survey, Voting
from layerfold.storage.node.etcd.turn import Me, Turn
from layerfold.storage.node.state import NodeState

JOINING_S, WATCH_S, SETTLED_WATCH_S = 0.1, 0.5, 2.0
CATCH_UP_S = 60.0
"""A member that can call a working cluster, and takes in nothing for this long, is replaced."""
GLANCE_EVERY_S = 9.9
"""Between comparisons of the live keys with one other member's. Just under five looks."""
CALM_AFTER_S, CALM_GLANCE_EVERY_S = 60.0, 29.9
"""For a member that has served this long with no doubt. Every client's call compares members as well."""
FROZEN_GLANCES = 3
"""About 20 s from the first to the last, so that a pause or a busy machine costs no start."""
RECOMPARE_S = 3.0
"""The least time between comparisons of the whole ledger that end badly or that others ask for."""
CATCHING_UP = "catching up with the ledger"
LAST_COPY = "its copy of the ledger is damaged, and no node has a sound one: take a backup, and restore it"
FULL_RESCUE = "the ledger is full, so the rescue waits: if this lasts, raise etcd_quota_mb on every node"


class _MustStop(Exception):
    def __init__(
        self,
        words: str,
        cause: Cause | None = None,
        *,
        replaces: bool = False,
        same_life: bool = False,
        written: Written | None = None,
    ):
        self.stop = Stop(Obstacle(words, cause), replaces, same_life, written)


def step(turn: Turn, state: Running) -> Next:
    watch, stop = _Watch(turn, state), None
    if not turn.me.ending:
        try:
            return watch.look()
        except _MustStop as must:
            stop = must.stop
    turn.node(NodeState.set_serving, False)
    return Next(Stopping(watch.state.record, _was_judged(watch.state), stop))


def may_pause(me: Me, was_judged: bool) -> bool:
    """Whether the member may restart in place, if its log is whole."""
    return was_judged and not (me.memory.in_rescue or me.has_damaged_folder)


def _was_judged(state: Running) -> bool:
    return isinstance(state, Voting) and state.compared_s > -math.inf


class _Watch:
    """Lives for one step. A call that fails is made again in a later one."""

    def __init__(self, turn: Turn, state: Running) -> None:
        self._turn, self.state = turn, state
        self._url, self._peer_url = turn.me.settings.etcd_client_url, turn.me.settings.etcd_peer_url

    @property
    def _me(self) -> Me:
        return self._turn.me

    def look(self) -> Next:
        if self._me.is_asked_to_stop and self._may_stop():
            raise _MustStop("the ledger lost its majority, and every member starts again")
        # A retired voter runs on until etcd drops it, since that may need its vote.
        if not self._me.is_voter and not self._me.serving:
            if self._has_left():
                raise _MustStop("this node was retired")
            return Next(self.state, WATCH_S)
        with contextlib.suppress(Unavailable, OSError):
            if isinstance(self.state, Joining):
                if self._join(self.state, self._survey()):
                    return Next(Voting(self.state.record, self.state.glanced_s))
            else:
                hearing.ask(self._turn, {})  # Without a quorum, it cannot read a newer list itself.
                self._require_not_outgrown()
                if self._is_comparison_due(self.state):
                    self._compare(self.state, self._survey())
                    return Next(self.state)
        if self._me.now_s - self.state.glanced_s > self._glance_every_s():
            self.state = replace(self.state, glanced_s=self._me.now_s)
            self._require_to_answer()
            with contextlib.suppress(Unavailable):
                self._glance()
            with contextlib.suppress(Unavailable):
                self._require_the_links()
        me = self._me
        return Next(self.state, SETTLED_WATCH_S if me.is_settled else WATCH_S if me.serving else JOINING_S)

    def _may_stop(self) -> bool:
        """A rescue's members all stop or all serve. Otherwise its history might have no majority.

        One that has been asked cannot end the rescue. So this asks the others, and then sees if any has.
        """
        turn = self._turn
        if not self._me.memory.in_rescue or (isinstance(self.state, Joining) and self.state.must_mark):
            return True
        for info in (one for one in self._fellows() if one.in_rescue):
            with contextlib.suppress(Unavailable):  # As after a power cut, the rescue may need to begin anew.
                turn.do(Hands.call, info.url, messages.RESTART, info.life, bool)
        if all(info.in_rescue for info in self._fellows()) or not self._has_quorum():
            return True
        turn.node(NodeState.ask_to_stop, "")
        return False

    def _fellows(self) -> list[messages.NodeInfo]:
        """The other members that run in this one's history."""
        me = self._me
        found = hearing.ask(self._turn, {name: url for name, url in me.voters.items() if name != me.name})
        ours = (info for info in found.values() if not is_stranger(info, me.memory.cluster))
        return [info for info in ours if info.running and info.follows == me.memory.follows]

    def _survey(self) -> Survey:
        if self._founding_failed(others := hearing.survey(self._turn)):
            raise _MustStop("another founder restarted", same_life=True)
        return others

    def _glance_every_s(self) -> float:
        state, me = self.state, self._me
        is_calm = isinstance(state, Voting) and me.is_settled and me.now_s - state.compared_s > CALM_AFTER_S
        return CALM_GLANCE_EVERY_S if is_calm else GLANCE_EVERY_S

    def _has_left(self) -> bool:
        """Have etcd drop this member, even as a learner, whose promotion may be under way."""
        turn, me = self._turn, self._me
        # One that is renamed starts again at once, and a rescue that loses its quorum begins anew.
        if me.settings.url in me.voters.values() or me.memory.in_rescue:
            return True
        for info in hearing.ask(turn, me.voters).values():
            if info.running and not is_stranger(info, me.memory.cluster):
                with contextlib.suppress(Unavailable):
                    turn.etcd(info.ledger_url, EtcdAdmin.ping)  # Its list of members is then up to date.
                    if not (own := own_member(turn.etcd(info.ledger_url, EtcdAdmin.members), self._peer_url)):
                        return True
                    if me.settings.url not in turn.etcd(info.ledger_url, EtcdAdmin.voters).values():
                        turn.etcd(info.ledger_url, EtcdAdmin.remove, own)
                        return True
        return False

    def _join(self, state: Joining, others: Survey) -> bool:
        """Whether the member has a vote and can read the ledger."""
        turn, me, memory = self._turn, self._me, self._me.memory
        if memory.in_rescue and self._is_needless(others, state.must_mark):
            raise _MustStop("enough disks have come back, so there is no rescue")
        if self._is_spare(others):
            self._require_the_lists()
        voting = [i for i in others.values() if i.running and i.follows >= memory.follows and not i.learner]
        closed = turn.do(Hands.closed_peer_ports, others)
        if len(voting) + 1 < majority(len(me.voters)) and not memory.in_rescue:
            turn.say(hearing.no_majority(me, [me.name, *(info.name for info in voting)]))
        elif closed:
            turn.say(f"it cannot call the etcd peer port of {listed(closed)}")
        is_excused = bool(closed) or self._is_only_waiting(state, others)
        if (progress := turn.disk(folder.last_change_ns)) != state.progress or is_excused:
            self.state = replace(state, progress=progress, progressed_s=self._me.now_s)
        elif self._me.now_s - state.progressed_s > CATCH_UP_S:
            raise _MustStop("its etcd member did not join the others", replaces=True)
        if memory.learner and voting:
            url = max(me.shuffled(voting), key=lambda info: info.serving).ledger_url
            if (own := own_member(turn.etcd(url, EtcdAdmin.members), self._peer_url)) and own.is_learner:
                self._ask_for_vote(url, own)
        turn.etcd(self._url, EtcdAdmin.ping)  # A learner fails this. The guide's list may be old.
        turn.remember(learner=False, may_vote=False)
        turn.node(NodeState.amend_report, learner=False, is_spared=False)
        if state.must_mark:
            self._mark_rescue(state, others)
        return not memory.in_rescue or self._has_rescuers()

    def _ask_for_vote(self, url: str, own: EtcdMember) -> None:
        assert isinstance(self.state, Joining)
        if not (self.state.has_claimed or self._me.memory.in_rescue):
            if not own.name:  # A change of the lists would overlook it.
                return
            self._turn.etcd(url, EtcdAdmin.claim_place, self._me.settings.url)
            self.state = replace(self.state, has_claimed=True)
        self._turn.remember(may_vote=True)
        self._turn.node(NodeState.amend_report, is_spared=False)
        self._turn.etcd(url, EtcdAdmin.promote, own)

    def _is_spare(self, others: Survey) -> bool:
        """Whether a majority serves without this member, so that it can start again through them."""
        return sum(info.serving for info in others.values()) >= majority(len(self._me.voters))

    def _is_only_waiting(self, state: Joining, others: Survey) -> bool:
        if self._me.memory.in_rescue:  # If it has lost its quorum, it must begin anew.
            return self._has_quorum()
        if self._is_spare(others):
            return False
        return state.is_in_place or not self._turn.do(Hands.has_frozen_member)

    def _founding_failed(self, others: Survey) -> bool:
        memory = self._me.memory
        if memory.formed or not memory.cluster:
            return False
        if formed := {info.cluster for info in others.values() if info.formed}:
            return memory.cluster not in formed
        everyone = len(others) + 1 == len(self._me.voters)
        return everyone and hearing.generation(self._me, others) != memory.cluster

    def _is_needless(self, others: Survey, is_unmarked: bool) -> bool:
        own = self._me.memory.follows
        left = {
            n: one.report for n, one in others.items() if one.report and (is_unmarked or one.follows != own)
        }
        return not startup.may_go_back(len(self._me.voters), votes.believed(left).values())

    def _mark_rescue(self, state: Joining, others: Survey) -> None:
        """The others then give up their logs."""
        turn = self._turn
        has_rival = any(info.report and info.report.position and not info.learner for info in others.values())
        if has_rival and turn.do(Hands.has_bad_checksums):
            self.state = replace(state, record=state.record.broken())
            raise _MustStop("its copy of the ledger is damaged, so another must begin the rescue", "damaged")
        if turn.etcd(self._url, EtcdAdmin.status).is_out_of_space:
            turn.say(FULL_RESCUE)
            turn.do(Hands.make_room)
        turn.do(Hands.mark_rescue)
        turn.say(CATCHING_UP)
        turn.remember(follows=turn.etcd(self._url, EtcdAdmin.marked_rescues))
        turn.node(NodeState.amend_report, phase="running")
        self.state = Joining(state.record, state.glanced_s, self._me.now_s)

    def _has_rescuers(self) -> bool:
        joined = {one.name for one in self._turn.etcd(self._url, EtcdAdmin.members) if not one.is_learner}
        if are_few := len(joined) < startup.rescuers_needed(len(self._me.voters)):
            self._turn.say(f"waiting for {listed(self._me.voters.keys() - joined)} to join the rescue")
        return not are_few

    def _require_not_outgrown(self) -> None:
        """Its ledger may be of old disks that make a quorum among themselves."""
        heard, memory = self._me.listing, self._me.memory
        if memory.in_rescue or not heard.outgrows(memory.listing):
            return
        with contextlib.suppress(OSError):
            outgrown.note(self._turn)
        try:
            snapshot = self._turn.etcd(self._url, EtcdAdmin.barrier)
        except Unavailable:
            self._require_the_lists()
            raise
        has_lists = records.STORAGE in snapshot.entries and not listing.may_be_old(snapshot)
        if has_lists and heard.outgrows(listing.Listing.read(snapshot)):
            self.state = replace(self.state, record=self.state.record._replace(is_outgrown=True))
            raise _MustStop(listing.OUTGROWN, replaces=True)

    def _require_the_lists(self) -> None:
        """Without a quorum it cannot be shown that its ledger is another. So it stops, and keeps its log."""
        if outgrown.lacks_the_lists(self._turn, is_running=True):
            raise _MustStop(listing.OUTGROWN)

    def _is_comparison_due(self, state: Voting) -> bool:
        me = self._me
        is_wanted = not me.serving or me.is_doubted or (me.has_damaged_folder and len(me.voters) > 1)
        is_wanted = is_wanted or self._turn.do(Hands.has_new_database)
        return me.now_s - state.compared_s > (RECOMPARE_S if is_wanted else me.settings.scrub_interval_s)

    def _compare(self, state: Voting, others: Survey) -> None:
        """Serve if this member's copy is sound. If not it votes on, since its log has checksums."""
        turn = self._turn
        turn.do(Hands.walk)
        verdict, differing = turn.do(Hands.compare, others)
        self.state = state = replace(state, compared_s=self._me.now_s)
        # Where no node has a better copy, its records are served for as long as they can be read.
        is_best = verdict == "sound" and sum(one.damaged for one in others.values()) + 1 == len(
            self._me.voters
        )
        is_damaged = verdict == "damaged" or self._me.has_damaged_folder
        turn.node(NodeState.amend_report, damaged=is_damaged)
        if verdict == "sound" and (is_best or not is_damaged):
            return self._serve(state, others)
        turn.node(NodeState.set_serving, False)
        if not is_damaged:
            words = f"its ledger differs from that of {listed(differing)}, and no other node's can decide"
            return turn.say(words, "disputed")
        damage = "its copy of the ledger is damaged, or differs from the other nodes'"
        turn.say(f"{damage}: it is replaced once they have a majority without it", "damaged")
        if self._steps_back():
            raise _MustStop(damage, "damaged", replaces=True)

    def _serve(self, state: Voting, others: Survey) -> None:
        turn, memory = self._turn, self._me.memory
        cluster = next((i.cluster for i in others.values() if i.formed and i.cluster), memory.cluster)
        marked = memory.follows | turn.etcd(self._url, EtcdAdmin.marked_rescues)
        served = {"formed": True, "learner": False, "cluster": cluster, "follows": marked}
        if not memory.in_rescue:
            turn.remember(**served)
        elif not turn.node(NodeState.end_rescue, **served):
            return
        outgrown.inherit_former_voters(turn, others.values())
        self._inherit_proof(others)
        turn.node(NodeState.amend_report, formed=True, learner=False, cut_from=frozenset())
        self.state = replace(state, record=Record())
        turn.node(NodeState.set_serving, True)
        turn.say(*(Obstacle(LAST_COPY, "damaged") if self._me.has_damaged_folder else Obstacle()))
        turn.disk(folder.delete_set_aside)

    def _inherit_proof(self, others: Survey) -> None:
        """Once this node is ready, the disk that has the only note of a suspension may be the next to go."""
        memory = self._me.memory
        reports = (info.report for info in others.values() if info.follows == memory.follows)
        if (
            removals := max((one.proven_removals for one in reports if one), default=0)
        ) > memory.proven_removals:
            self._turn.remember(proof=Proof(memory.follows, removals))
            self._turn.node(NodeState.amend_report, proven_removals=removals)

    def _steps_back(self) -> bool:
        """Hand on the lead, which spreads damage. Return whether the others can spare this member."""
        turn = self._turn
        others, status = hearing.survey(turn), turn.etcd(self._url, EtcdAdmin.status)
        sound = [name for name, info in others.items() if info.serving and not info.damaged]
        heirs = [one for one in turn.etcd(self._url, EtcdAdmin.members) if one.name in sound]
        if heirs and status.leader == status.header.member_id:
            turn.etcd(self._url, EtcdAdmin.hand_lead_to, self._me.shuffled(heirs)[0])
        # One that has yet to be judged may be about to fail on this member's database.
        voting = [info for info in others.values() if info.running and (info.serving or info.damaged)]
        is_first = not any(info.damaged and info.name < self._me.name for info in voting)
        return bool(heirs) and is_first and len(voting) >= majority(len(self._me.voters))

    def _glance(self) -> None:
        """Ask one other member whether it holds the same live keys, and finds this node at its URL."""
        turn, me = self._turn, self._me
        asked = me.shuffled([(name, url) for name, url in me.voters.items() if name != me.name])[:1]
        found = hearing.ask(turn, dict(asked))
        found = {n: i for n, i in found.items() if not is_stranger(i, me.memory.cluster)}
        if hearing.who_answers(turn, found) not in (me.life, ""):
            raise _MustStop(hearing.twin_words(me))
        for witness in found.values():
            # One that has no quorum may still say that it serves.
            if witness.follows - me.memory.follows and not (witness.in_rescue or self._has_quorum()):
                raise _MustStop("the others have rescued the ledger without it")
            if (
                witness.has_served
                and me.serving
                and me.memory.follows - witness.follows
                and not self._has_quorum()
            ):
                raise _MustStop("the others have gone on from their own disks, without its rescue")
        if self._me.serving:
            turn.do(Hands.glance, [witness for witness in found.values() if witness.serving])

    def _require_to_answer(self) -> None:
        """A frozen member keeps its vote and its place in a start, since its node still speaks for it."""
        if isinstance(state := self.state, Voting):
            is_frozen = not self._me.is_settled and self._turn.do(Hands.has_frozen_member)
            self.state = replace(state, frozen_glances=state.frozen_glances + 1 if is_frozen else 0)
            if self.state.frozen_glances < FROZEN_GLANCES:
                return
            written = self._turn.do(Hands.written) if may_pause(self._me, _was_judged(state)) else None
            # Any other start might wait for a dead node, long after the freeze would have passed.
            if written or self._is_spare(hearing.survey(self._turn)):
                raise _MustStop("its etcd member has stopped answering", written=written)

    def _require_the_links(self) -> None:
        """Leave its place to a node that waits, if those that have the places cannot call each other."""
        turn, me = self._turn, self._me
        if me.is_settled or me.memory.in_rescue or me.memory.learner or not me.memory.formed:
            return
        others = hearing.survey(turn)
        running = {name: info for name, info in others.items() if info.running}
        waiting = [info for info in others.values() if info.report and not info.running]
        if not waiting or len(running) + len(waiting) + 1 < len(me.voters):  # A start would then wait.
            return
        if (cut := turn.do(Hands.cut_off, running)) and not self._has_quorum():
            self.state = replace(self.state, record=self.state.record._replace(cut_from=frozenset(cut)))
            raise _MustStop(f"it cannot call the etcd peer port of {listed(cut)}")

    def _has_quorum(self) -> bool:
        try:
            self._turn.etcd(self._url, EtcdAdmin.ping)
        except Unavailable:
            return False
        return True
