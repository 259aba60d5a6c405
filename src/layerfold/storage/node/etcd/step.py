"""All that a node decides about its etcd member, as one pure function. `tests/storage/model.py` checks it.

This file has the states around a start and a stop, `joining.py` those of the wait before a start, and
`running.py` those of a member that runs.
"""

import contextlib
from collections.abc import Sequence

from layerfold.errors import LayerfoldError
from layerfold.storage.messages import Obstacle, majority
from layerfold.storage.node.etcd import folder, hearing, joining, outgrown, running
from layerfold.storage.node.etcd.hands import Hands
from layerfold.storage.node.etcd.states import (
    Attached,
    Joining,
    Launch,
    Launching,
    Next,
    Record,
    Running,
    State,
    Stop,
    Stopped,
    Stopping,
    Waiting,
)
from layerfold.storage.node.etcd.turn import Answer, Call, Me, Turn, Unanswered
from layerfold.storage.node.state import NodeState

ATTACH_S = 0.5
RETIRED_S = 3.0
RETRY_S = 1.0
STARTS_BEFORE_REST = 3
OTHERS_START_S = 15.0


def step(state: State, me: Me, answers: Sequence[Answer]) -> Call | Next:
    """The next call to make in this state, or the next state once `answers` has all that it asked."""
    try:
        return _from(state, Turn(me, answers))
    except Unanswered as unanswered:
        return unanswered.call


def _from(state: State, turn: Turn) -> Next:
    if isinstance(state, Attached):
        if turn.me.only_stores:
            return Next(state, RETIRED_S)
        turn.node(NodeState.attach, False)
        return Next(Stopped(Record()))
    try:
        if isinstance(state, Stopped):
            return _prepare(turn, state.record)
        if isinstance(state, Launching):
            turn.say(running.CATCHING_UP)
            turn.do(Hands.launch, state.launch)
            now_s, must_mark = turn.me.now_s, state.launch.begins_rescue
            return Next(Joining(state.record, now_s, now_s, 0, must_mark, is_in_place=state.is_in_place))
        if isinstance(state, Running):
            return running.step(turn, state)
        return _stop(turn, state) if isinstance(state, Stopping) else joining.step(turn, state)
    except (LayerfoldError, OSError) as error:
        if isinstance(state, Launching | Running | Stopping):
            turn.do(Hands.halt)
        turn.node(NodeState.announce, None)
        turn.say(str(error))
        return Next(Stopped(state.record), RETRY_S)


def _prepare(turn: Turn, record: Record) -> Next:
    # A second host with a node's settings may be the only voter or none. See `hearing.who_answers`.
    if any(info.life != turn.me.life for info in turn.do(Hands.ask, [turn.me.settings.url]).values()):
        raise LayerfoldError(hearing.twin_words(turn.me))
    if turn.me.only_stores:
        return _attach(turn)
    turn.do(Hands.require_usable_machine)
    return Next(Waiting(record, joining.read_log(turn), turn.me.now_s))


def _attach(turn: Turn) -> Next:
    """Find the cluster of a node that has no etcd member."""
    serving = [info for info in hearing.survey(turn).values() if info.serving]
    if not turn.me.only_stores:
        return Next(Stopped(Record()))
    if len(serving) < majority(len(turn.me.voters)):
        turn.say(hearing.no_majority(turn.me, [info.name for info in serving]))
        return Next(Stopped(Record()), ATTACH_S)
    turn.remember(formed=True, learner=False, cluster=serving[0].cluster)
    outgrown.inherit_former_voters(turn, serving)
    turn.disk(folder.delete_both)  # from before the ledger moved
    turn.node(NodeState.attach, True)
    return Next(Attached(), RETIRED_S)


def _has_only_paused(turn: Turn, state: Stopping) -> bool:
    """A member that provably forgot nothing needs no start-up rule. See journal/restart-in-place.md."""
    written = cause.written if (cause := state.stop or turn.me.ending) else None
    if not (written and running.may_pause(turn.me, state.was_judged)):
        return False
    turn.do(Hands.pause)
    turn.do(Hands.require_usable_machine)
    return turn.disk(folder.has_all, written)


def _stop(turn: Turn, state: Stopping) -> Next:
    record, ending = state.record, turn.me.ending
    stop = state.stop or Stop(Obstacle(ending.words if ending else ""))
    turn.say(*stop.why)
    if _has_only_paused(turn, state):
        turn.do(Hands.log_stop, stop.why.words)
        launch = Launch({turn.me.name: turn.me.settings.etcd_peer_url})
        return Next(Launching(record, launch, is_in_place=True))
    turn.do(Hands.halt, stop.same_life)
    if ending and ending.blame and not state.was_judged:
        blame = ending.blame if turn.do(Hands.has_usable_disk) else "machine"
        record = record._replace(
            bad_starts=record.bad_starts + 1,
            folder_faults=record.folder_faults + (blame == "folder"),
            unknown_faults=record.unknown_faults + (blame == "unknown"),
        )
    why = stop.why
    if not state.was_judged and (stop.replaces or record.bad_starts):
        with contextlib.suppress(OSError):  # A disk that cannot be read is down, and not empty.
            if turn.disk(folder.has_damaged_database):
                record, why = record.broken(), why._replace(words=f"etcd's database is damaged. {why.words}")
    turn.do(Hands.log_stop, why.words)
    replaces = record.replaces or stop.replaces
    record = record._replace(replaces=replaces, last=why if replaces or record.bad_starts else None)
    limit_s = turn.me.settings.start_without_silent_s
    if limit_s and ending and record.bad_starts - record.folder_faults >= STARTS_BEFORE_REST:
        # It gives no report meanwhile. Its log would take a place again, and the others would never start.
        return Next(Stopped(record), limit_s + OTHERS_START_S)
    return Next(Stopped(record), joining.POLL_S * min(record.bad_starts, 10))
