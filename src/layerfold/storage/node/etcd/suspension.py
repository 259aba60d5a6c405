"""When a silent node's vote may be taken, and when a start may then pass over that node. No I/O.

etcd's leader removes the silent member. The node stays in the ledger's lists, so blobs and clients go on
counting it, and it joins as a learner when it is back.

A start without a quorum must hear from every node that could hold a write alone with lost disks. Take the
voters by the best log, and let their majority be more than the disks that may be lost. Once they have
committed one entry by themselves, a sound disk among them has all before it, and every later commit and
change of the voters. So hearing from them is enough. A node notes on its disk that it has seen such an entry.

A removed member may still run, and count by the old list. A log that knows of its removal ignores it, and any
other could help to elect it. So such a log does not start: it is first replaced by a copy of the best one.

`tests/storage/model_suspending.py` checks this. See journal/suspended-votes.md.
"""

from collections.abc import Collection, Mapping

from layerfold.storage.messages import Report, Roll, majority
from layerfold.storage.node.etcd import startup, votes
from layerfold.storage.node.etcd.startup import Decision


def outlasts_losses(nodes: int, voters: int) -> bool:
    """Whether every majority of so many voters has a sound disk, when any minority of the nodes is lost."""
    return majority(voters) > nodes - majority(nodes)


def may_suspend(nodes: int, voters: int) -> bool:
    """Whether one more vote may go. Rounds need a majority of the nodes, so fewer voters gain nothing."""
    return voters > majority(nodes) and outlasts_losses(nodes, voters - 1)


def voters_left(
    nodes: Collection[str], reports: Mapping[str, Report], lost: Collection[str]
) -> dict[str, Report] | None:
    """The voters' reports, if some vote has been taken and these are enough for a start. Otherwise None."""
    roll = reports[_best(reports)].roll
    if not (roll and roll.removals and len(roll.counted) < len(nodes)) or _is_rescue(reports):
        return None
    left = {name: one for name, one in votes.believed(reports).items() if one.peer_url in roll.counted}
    if not _is_everyone(roll, left) or startup.may_go_back(len(left), left.values()):
        return None
    is_enough = _is_proven(roll, reports) and outlasts_losses(len(nodes), len(roll.settled & roll.voters))
    return left if is_enough or all(name in reports or name in lost for name in nodes) else None


def decide(
    me: str,
    nodes: Collection[str],
    reports: Mapping[str, Report],
    lost: Collection[str],
    passes_over: bool = False,
) -> Decision:
    """As `startup.decide`, which decides alone unless a vote has been taken."""
    best = _best(reports)
    if _must_be_told(reports[best], reports) and not _is_rescue(reports):
        if best == me:
            return Decision("note a change")
        is_stopped = reports[best].phase == "waiting"
        return Decision("wait" if is_stopped else "stop others", f"waiting for {best} to note who votes")
    if _is_the_survivor(voter := _best_voter(reports), nodes, reports, lost):
        if not reports[voter].goes_alone and (running := _may_be_running(reports, reports)):
            return Decision("stop others", f"waiting for {_listed(running)} to restart etcd")
        return Decision("go on alone") if me == voter else Decision("wait", f"waiting for {voter} to start")
    if not (left := voters_left(nodes, reports, lost)):
        return startup.decide(me, nodes, reports, lost, passes_over)
    unfit = _unfit(left, reports)
    if active := _may_be_running(left, unfit):
        return Decision("stop others", f"waiting for {_listed(active)} to restart etcd")
    if me not in left:
        return Decision("wait", f"it has no vote: waiting for {_listed(left)} to make a ledger majority")
    if len(left) - len(unfit) >= majority(len(left)):
        if me in unfit:
            return Decision("wait", f"waiting for {_listed(left.keys() - unfit)} to make a ledger majority")
        aware = {name: votes.as_empty(one) if name in unfit else one for name, one in left.items()}
        return startup.decide(me, left, aware, lost)
    if me not in unfit:
        return Decision("wait", f"waiting for {_listed(unfit)} to copy the ledger")
    if reports[best].phase != "waiting":
        return Decision("stop others", f"waiting for {best} to stop etcd, so that its ledger can be copied")
    return Decision("copy", source=best)


def knows_the_removals(own: Roll | None, best: Roll | None) -> bool:
    """A node that has returned has a new identity, so the same voters' names would not be enough."""
    return bool(own and best and own.removals >= best.removals)


def _unfit(left: Mapping[str, Report], reports: Mapping[str, Report]) -> set[str]:
    """The voters whose logs may not start: all of them, if a removed member may hold a commit alone."""
    best = reports[_best(reports)]
    assert best.roll
    if max(map(votes.end_of, left.values())) < best.roll.end and not _is_proven(best.roll, reports):
        return set(left)
    return {name for name, one in left.items() if not knows_the_removals(one.roll, best.roll)}


def _is_the_survivor(
    name: str, nodes: Collection[str], reports: Mapping[str, Report], lost: Collection[str]
) -> bool:
    """Half of the voters have every write, but no quorum. On an operator's word their best log goes on alone.

    The suspended nodes then join it. It takes that word because the other half would not know, and beside old
    copies of these disks they would start without the suspended nodes.
    """
    roll = reports[name].roll
    silent = set(nodes) - reports.keys()
    if not (roll and roll.removals and len(roll.counted) < len(nodes)) or _is_rescue(reports):
        return False
    heard = [one for one in reports.values() if one.peer_url in roll.counted]
    is_half = 2 * len(heard) == len(roll.counted) and reports[name] in heard
    has_word = silent.issubset(lost) and len(reports) >= majority(len(nodes))
    return is_half and has_word and not startup.may_go_back(len(nodes), votes.believed(reports).values())


def _must_be_told(best: Report, reports: Mapping[str, Report]) -> bool:
    """The best log has every committed entry, but only a shorter one may know of its last change."""
    if not (roll := best.roll) or roll.voters == roll.settled:
        return False
    removals = roll.removals + len(roll.settled - roll.voters)
    known = (one.roll for one in reports.values() if one.roll)
    return removals > 0 and any((one.settled, one.removals) == (roll.voters, removals) for one in known)


def _is_proven(roll: Roll, reports: Mapping[str, Report]) -> bool:
    """Until the leader had applied a removal, it could commit a write with the removed member alone."""
    return any(one.proven_removals >= roll.removals for one in reports.values())


def _is_everyone(roll: Roll, heard: Mapping[str, Report]) -> bool:
    return roll.counted == {one.peer_url for one in heard.values()}


def _may_be_running(reports: Mapping[str, Report], names: Collection[str]) -> list[str]:
    return [name for name in names if reports[name].phase != "waiting"]


def _is_rescue(reports: Mapping[str, Report]) -> bool:
    return any(one.in_rescue for one in reports.values())


def _best(reports: Mapping[str, Report]) -> str:
    def rank(name: str) -> tuple[object, ...]:
        one = reports[name]
        return votes.end_of(one), one.roll.removals if one.roll else -1, name

    return max(reports, key=rank)


def _best_voter(reports: Mapping[str, Report]) -> str:
    """A learner's log may be as long as any voter's, or longer. No commit has rested on it."""
    best = reports[name := _best(reports)]
    if not (best.learner and (roll := best.roll) and roll.settled == roll.counted):
        return name
    voting = {other: one for other, one in reports.items() if one.peer_url in roll.counted}
    own = voting and voting[voter := _best(voting)].roll
    return voter if own and own.counted == roll.counted and knows_the_removals(own, roll) else name


def _listed(names: Collection[str]) -> str:
    return ", ".join(sorted(names))
