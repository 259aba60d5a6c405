"""When a node may start its etcd member. No I/O, so that a model can check it.

Raft assumes that a disk never forgets, and a node cannot tell whether its own has. So every start is treated
as a start from an old disk, and takes one of two ways in:

1. Commit one write, the barrier, through the other members while this one is still down. All that was ever
   committed is then on a majority without this node, and no candidate who lacks the barrier can win with a
   vote that this node forgot.
2. If the others have no quorum, hear from every node, and start just enough of the best logs to make a bare
   majority. An election then needs every one of them, the best log included. The rest take the first way.

This module decides the second. A node that is told to start says "starting", asks everyone again, and starts
only if it is told so again. Of two nodes that race for the last place, one then sees the other.

A learner has no vote, so it takes no place. Nor does a node that etcd lacks. `votes.py` says which those are.
A node that cannot read its log gives no report: it is down.

From five nodes up, a candidate can keep old votes and later win with this node's. So by the first way, every
running member must have seen the barrier, or else this node moves to a term beyond every such candidate's.
With no log to note that in, it catches up as a learner before it votes. By the second way, members that ran
on while another stopped must stop too.

With fewer than half of the logs there is only a rescue, on an operator's word. The best log starts as the
only voter of its etcd, and the ledger marks that it may have gone back. The other nodes give up their logs
and join as learners, and none serves until they are enough. A rescue that is cut short begins anew.
"""

from collections.abc import Collection, Mapping
from typing import Literal, NamedTuple

from layerfold.protocol.operator import Cause
from layerfold.storage.messages import Position, Report, majority
from layerfold.storage.node.etcd import cuts, votes

STALE_CAMPAIGNS_FROM = 5
NO_LEDGER = "no node has a readable ledger: restore a disk, or a backup into new folders"


class Decision(NamedTuple):
    action: Literal[
        "found",
        "start",
        "wait",
        "stop others",
        "rescue",
        "join",
        "copy",
        "note a change",
        "go on alone",
        "overlap",
    ]
    reason: str = ""
    cause: Cause | None = None
    source: str = ""
    """The node whose ledger is to be copied."""


def decide(
    me: str,
    nodes: Collection[str],
    reports: Mapping[str, Report],
    lost: Collection[str],
    passes_over: bool = False,
) -> Decision:
    """`reports` has one from each node that answered, `me` included. `lost` is an operator's word.

    `passes_over` is the word of `silence.py`, that the silent need not be waited for. It allows nothing else.
    """
    silent = sorted(name for name in nodes if name not in reports)
    if not any(report.formed for report in reports.values()):
        # Nothing is stored until every node has recorded that the cluster formed.
        awaited_words = f"a new cluster needs every node: waiting for {_listed(silent)}"
        return Decision("wait", awaited_words) if silent else Decision("found")
    if not passes_over and (awaited := [name for name in silent if name not in lost]):
        return Decision("wait", f"no ledger majority: waiting for {_listed(awaited)}")
    reports = votes.believed(reports)
    if may_go_back(len(nodes), reports.values()):
        return _rescue(me, nodes, reports, lost)

    reports = {name: _outside_a_rescue(report) for name, report in reports.items()}
    voters = [name for name in nodes if not (name in reports and reports[name].learner)]
    voters = votes.still_counted(voters, _counted(voters, reports, lost), reports)
    counted = _counted(voters, reports, lost)
    active = {name for name, report in counted.items() if report.phase != "waiting" and name != me}
    places = majority(len(voters)) - len(active)
    logs = {name: report.position for name, report in counted.items() if name not in active}
    empty = sorted(name for name, position in logs.items() if position is None)
    # A learner can leave an allowed loss with half of the voters. The other half then has every write.
    spared = {name for name, report in reports.items() if _is_spared(report)}
    is_allowed = spared and len({*empty, *silent} - spared) <= len(nodes) - majority(len(nodes))
    excused = _not_awaited(reports, lost)
    able = [name for name in logs if name not in empty or name in excused or is_allowed]
    if len(able) < places:
        # An empty node may be one that never joined. A quorum of the others is then one fewer.
        if len(voters) % 2 == 0 and empty and len(able) + 1 == places and logs.get(me):
            return Decision("start")
        return _too_few([*silent, *empty])
    cut_off = cuts.out_of_reach(counted) if len(counted) == len(voters) else set()
    able.sort(
        key=lambda name: (
            bool(logs[name]) and name not in cut_off,
            logs[name] or Position(-1, 0),
            votes.rank_among_equals(reports[name]),
            name not in spared,
            name,
        ),
        reverse=True,
    )
    chosen = able[: max(0, places)]
    useless = [name for name in cut_off if reports[name].phase == "running"]
    if me in chosen and (to_restart := _may_outvote(voters, reports, lost) or sorted(useless)):
        return Decision("stop others", f"waiting for {_listed(to_restart)} to restart etcd")
    own = reports[me]
    # Whoever has yet to take its place would stop it again. One with no log may never take it.
    is_too_soon = _may_vote_unplaced(own, voters) and (
        any(logs[name] for name in chosen) or any(reports[name].phase == "starting" for name in active)
    )
    is_needed = own.position and votes.may_be_needed(own, reports.values(), len(voters))
    if me in chosen or (is_needed and not is_too_soon):
        return Decision("start")
    return Decision("wait", f"waiting for {_listed(sorted([*active, *chosen]))} to make a ledger majority")


def may_go_back(size: int, reports: Collection[Report]) -> bool:
    """Whether a write that a majority had can be in none of these nodes' logs.

    A learner passed the barrier, so a majority of the others had all that it ever held. An empty node
    that has only found itself unlisted did not. A node whose vote was suspended lacks every later write.
    """
    usable = [one for one in reports if not one.in_rescue]
    voters = size - sum(map(_is_spared, usable))
    logs = [one.peer_url for one in usable if _has_log(one) and not one.learner]
    roll = votes.best_roll(usable)
    left = roll.counted if roll and roll.removals and len(roll.counted) < voters else frozenset()
    # However few the voters, clients believe a write only on more disks than may be lost.
    holders = max(majority(len(left)), size - majority(size) + 1)
    return len(left.difference(logs)) >= holders or len(logs) + majority(voters) <= voters


def rescuers_needed(size: int) -> int:
    """With fewer voters, etcd's quorum could be a minority of the nodes."""
    return max(majority(size), size - 1)


def _rescue(
    me: str, nodes: Collection[str], reports: Mapping[str, Report], lost: Collection[str]
) -> Decision:
    active = {name: one for name, one in reports.items() if one.phase != "waiting" and name != me}
    logs = {name: one.position for name, one in reports.items() if one.position and not one.learner}
    if not (logs or active):
        return Decision("wait", NO_LEDGER)
    if reports.keys() - _not_awaited(reports, lost):
        whole = {
            name for name, one in reports.items() if _has_log(one) and not (one.learner or one.in_rescue)
        }
        return _too_few(set(nodes) - whole)
    rescuers = {name: one.position or Position(0, 0) for name, one in active.items() if one.in_rescue}
    # A better log that returns before any node has served begins the rescue anew.
    if rescuers and (
        len(rescuers) < len(active) or max(rescuers.values()) >= max(logs.values(), default=Position(0, 0))
    ):
        return Decision("join", f"waiting to join the rescue beside {_listed(sorted(rescuers))}")
    if len(reports) < rescuers_needed(len(nodes)):
        silent = _listed(sorted(set(nodes) - set(reports)))
        return Decision("wait", f"waiting for {silent}: a rescue needs all but one started, if need be empty")
    if active:
        return Decision("stop others", f"waiting for {_listed(sorted(active))} to restart etcd")
    best = max(logs, key=lambda name: (logs[name], name))
    return Decision("rescue") if me == best else Decision("wait", f"waiting for {best} to begin the rescue")


def _not_awaited(reports: Mapping[str, Report], lost: Collection[str]) -> set[str]:
    """Once an operator has spoken, only a disk that may have yet to be mounted is waited for.

    A node that remembers the cluster has its disk, whatever has become of its log.
    """
    mounted = {
        name
        for name, one in reports.items()
        if one.formed or _has_log(one) or one.damaged or one.is_spared or one.in_rescue
    }
    return mounted.union(lost) if lost else set()


def _has_log(report: Report) -> bool:
    """A member that started empty does not say how far it has come."""
    return bool(report.position) or report.phase == "running"


def _may_outvote(voters: Collection[str], reports: Mapping[str, Report], lost: Collection[str]) -> list[str]:
    """Members that run with no place, and may have a vote. Beside one, the best log might not be needed.

    Those are learners, and one that started empty under an identity whose removal an old log lacks.
    """
    running = {name: one for name, one in reports.items() if one.phase == "running" and name not in lost}
    asked = [name for name, one in running.items() if _may_vote_unplaced(one, voters)]
    empty = {name for name, one in running.items() if not (one.learner or one.position or one.roll)}
    return sorted(empty.difference(voters).union(asked))


def _may_vote_unplaced(report: Report, voters: Collection[str]) -> bool:
    """A learner that has asked for its vote, where one more would let the rest do without the best log."""
    return report.learner and not report.is_spared and len(voters) % 2 == 0


def _is_spared(report: Report) -> bool:
    """Clients believe only members that serve, so nothing rests on one that has yet to hear of its vote."""
    return report.is_spared or (report.learner and _has_log(report))


def _outside_a_rescue(report: Report) -> Report:
    return votes.as_empty(report) if report.in_rescue else report


def _too_few(awaited: Collection[str]) -> Decision:
    return Decision(
        "wait",
        f"too few nodes have a ledger: waiting for the disks of {_listed(sorted(awaited))}. "
        "If those are gone, start the nodes empty and run `layerfold nodes declare-lost NAME...`",
    )


def _counted(
    voters: Collection[str], reports: Mapping[str, Report], lost: Collection[str]
) -> dict[str, Report]:
    """A node that is declared lost may answer and never vote, so it has a place only if it is needed."""
    heard = {name: reports[name] for name in voters if name in reports}
    kept = {name: report for name, report in heard.items() if name not in lost}
    able = sum(report.phase != "waiting" or bool(report.position) for report in kept.values())
    return kept if able >= majority(len(voters)) else heard


def to_stop(size: int, launched_in: Mapping[str, str], generation: str) -> list[str]:
    """Before anyone takes the second way: the running members that must stop, having outlived some other.

    Such a member may hold the vote of one that has stopped, and with it win beside fewer than a majority.
    """
    return [name for name, own in launched_in.items() if size >= STALE_CAMPAIGNS_FROM and own != generation]


def _listed(names: Collection[str]) -> str:
    return ", ".join(names)
