"""A third way in, for four voters of which one is silent. No I/O.

Two majorities of four share two voters, and only one disk may be lost. So any three that elect a leader have
every commit on a sound disk, and nobody needs to be heard for that. What is left to rule out is a log that
counts other voters, and a vote that this node has forgotten. See journal/a-fourth-voter.md.
"""

from collections.abc import Collection, Mapping

from layerfold.storage.messages import Position, Report, Roll

VOTERS = 4
PATIENCE_S = 5.0
"""In an ordinary start of all nodes, the last one is heard sooner."""


def fence(me: str, nodes: Collection[str], reports: Mapping[str, Report]) -> Position | None:
    """If this node may start now: the entry beyond whose elections it must first move. See `wal.fence`."""
    own = reports[me].roll
    if not (own and len(nodes) == VOTERS and len(reports) == VOTERS - 1):
        return None
    if not all(_agrees(one, own) for one in reports.values()):
        return None
    return max(one.roll.end for one in reports.values() if one.roll)


def _agrees(report: Report, own: Roll) -> bool:
    """A change of the voters is on three logs, so one of these would show it."""
    if not (roll := report.roll) or report.learner or report.in_rescue:
        return False
    is_settled = roll.settled == roll.counted == roll.voters and len(roll.voters) == VOTERS
    is_outgrown = bool(report.position and not report.position.term)
    is_the_same = (roll.voters, roll.removals) == (own.voters, own.removals)
    return is_settled and is_the_same and report.peer_url in roll.voters and not is_outgrown
