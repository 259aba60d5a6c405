"""Which of the listed nodes have a vote in etcd, for `startup.py`. No I/O. See journal/who-has-a-vote.md."""

from collections.abc import Collection, Iterable, Mapping, Set

from msgspec.structs import replace

from layerfold.storage.messages import Position, Report, Roll, majority


def believed(reports: Mapping[str, Report]) -> dict[str, Report]:
    """A node's word that it has no vote may be as old as its disk, so the best log can overrule it.

    If it never asked for that vote, its disk was put back, and counts as empty. If it did ask, it may only
    have yet to hear. But etcd has one learner at a time, so of several, all but one are voters. That one is
    the furthest of those whose own logs give them no vote.
    """
    usable = {name: one for name, one in reports.items() if not one.in_rescue}
    roll = best_roll(usable.values())
    voting = {name for name, one in usable.items() if not roll or one.peer_url in roll.voters}
    found, learners = dict(reports), []
    for name, one in usable.items():
        if one.is_spared and name in voting and one.phase != "running":
            found[name] = as_empty(one)
        elif one.is_spared and name in voting and roll:  # It has been started as an empty voter.
            found[name] = replace(one, learner=False, is_spared=False)
        elif one.is_spared or (one.learner and (one.position or one.phase == "running")):
            learners.append(name)
    learners.sort(
        key=lambda n: (n not in voting, _is_untold(usable[n]), end_of(usable[n]), usable[n].peer_url, n)
    )
    return found | {name: replace(usable[name], learner=False) for name in learners[:-1] if name in voting}


def _is_untold(report: Report) -> bool:
    return not (report.roll and report.peer_url in report.roll.settled)


def may_be_needed(own: Report, reports: Collection[Report], voters: int) -> bool:
    """Whether a log is to start though it has no place, since the members may not agree on who votes.

    A learner may have a vote and not know. Among an even number, the others would then be too few. And
    whatever list they count by, the best log can help to elect no worse one.
    """
    roll = best_roll(reports)
    may_make_even = own.learner and voters % 2 == 1
    if not roll or own.peer_url not in roll.counted:
        return may_make_even and not roll
    running = [one.roll for one in reports if one.phase == "running" and not one.is_spared]
    is_in_doubt = own.learner or any(one and one.settled != roll.voters for one in running)
    is_best = end_of(own) == roll.end and all(running)
    return (may_make_even and len(roll.counted) % 2 == 0) or (is_in_doubt and is_best)


def still_counted(
    voters: Collection[str], able: Mapping[str, Report], reports: Mapping[str, Report]
) -> list[str]:
    """Without those that etcd has removed or has yet to add. More than its bare majority would start.

    That is by the log of the member that will lead, which is the best of the `able`, or of those that hold
    a place already if they may hold all. A log that counts only a minority has been outgrown.
    """
    active = {name for name, one in able.items() if one.phase != "waiting"}
    candidates = [
        name
        for name in (active if len(active) >= majority(len(voters) - 1) else able)
        if not (own := able[name].roll)
        or (able[name].peer_url in own.counted and len(own.counted) >= majority(len(voters)))
    ]
    leader = max(
        candidates,
        key=lambda name: (end_of(able[name]), name in active, *rank_among_equals(able[name]), name),
        default=None,
    )
    if not (leader and (roll := able[leader].roll)):
        return list(voters)
    unheard = roll.counted - {one.peer_url for one in reports.values()}
    silent = [name for name in voters if name not in reports][: len(unheard)]
    return [*silent, *(name for name in voters if name in reports and reports[name].peer_url in roll.counted)]


def would_lead_alone(own: Report, others: Iterable[Report]) -> bool:
    """It would start as the only voter, and yet a log with a second has gone further. So it was put back."""
    if not own.roll or own.roll.settled != {own.peer_url} or own.in_rescue:
        return False
    return any(
        one.roll and {own.peer_url} < one.roll.voters and end_of(one) > own.roll.end
        for one in others
        if not one.in_rescue
    )


def escapes_a_barrier(roll: Roll | None, voters: Set[str]) -> bool:
    """Whether this log could make a majority of some earlier voters with members that missed the barrier.

    They could have lagged that far only if it has forgotten a promotion, or counts by an old list itself.
    """
    return roll is not None and (not voters <= roll.voters or len(roll.settled ^ voters) > 1)


def rank_among_equals(report: Report) -> tuple[bool, int]:
    """Of logs that end alike, the one whose node reaches most others is taken for the best."""
    return not report.misses_a_node, -len(report.cut_from)


def as_empty(report: Report) -> Report:
    return Report(report.phase, report.formed, peer_url=report.peer_url)


def best_roll(reports: Iterable[Report]) -> Roll | None:
    return max(reports, key=lambda one: (end_of(one), bool(one.roll)), default=Report()).roll


def end_of(report: Report) -> Position:
    """An outgrown log reports term 0, and ranks last."""
    is_outgrown = report.position and not report.position.term
    return report.roll.end if report.roll and not is_outgrown else report.position or Position(0, 0)
