"""Which of the listed nodes have a vote in etcd, for `startup.py`. No I/O. See journal/who-has-a-vote.md."""

from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from layerfold.storage.messages import Position, Report, majority


def are_plain(size: int, reports: Collection[Report]) -> bool:
    """Whether no roll is needed. Of an odd number, a majority is the same with one voter fewer."""
    whole = [one for one in reports if (one.position or one.phase == "running") and not one.learner]
    return size % 2 == 1 and len(whole) == size


def believed(reports: Mapping[str, Report]) -> dict[str, Report]:
    """A node's word that it has no vote may be as old as its disk, so the best log can overrule it.

    If it never asked for that vote, its disk was put back, and counts as empty. If it did ask, it may only
    have yet to hear. But etcd has one learner at a time, so of several, all but the furthest are voters.
    """
    usable = {name: one for name, one in reports.items() if not one.in_rescue}
    roll = max(usable.values(), key=lambda one: (_end(one), bool(one.roll)), default=Report()).roll
    voting = {name for name, one in usable.items() if not roll or one.peer_url in roll.voters}
    old = {n: as_empty(usable[n]) for n in voting if usable[n].is_spared and usable[n].phase != "running"}
    learners = [n for n, one in usable.items() if one.learner and (one.position or one.phase == "running")]
    learners = sorted(set(learners) - old.keys(), key=lambda n: (n not in voting, _end(usable[n]), n))
    promoted = {name: replace(usable[name], learner=False) for name in learners[:-1] if name in voting}
    return {**reports, **old, **promoted}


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
        key=lambda name: (_end(able[name]), name in active, not able[name].misses_a_node, name),
        default=None,
    )
    if not (leader and (roll := able[leader].roll)):
        return list(voters)
    unheard = roll.counted - {one.peer_url for one in reports.values()}
    silent = [name for name in voters if name not in reports][: len(unheard)]
    return [*silent, *(name for name in voters if name in reports and reports[name].peer_url in roll.counted)]


def would_lead_alone(own: Report, others: Iterable[Report]) -> bool:
    """By its log it is the only voter, and yet a second has gone further. So its disk was put back."""
    if not own.roll or own.roll.voters != {own.peer_url} or own.in_rescue:
        return False
    return any(
        one.roll and {own.peer_url, one.peer_url} <= one.roll.voters and _end(one) > own.roll.end
        for one in others
        if not (one.learner or one.in_rescue)
    )


def as_empty(report: Report) -> Report:
    return Report(report.phase, report.formed, peer_url=report.peer_url)


def _end(report: Report) -> Position:
    """An outgrown log reports term 0, and ranks last."""
    is_outgrown = report.position and not report.position.term
    return report.roll.end if report.roll and not is_outgrown else report.position or Position(0, 0)
