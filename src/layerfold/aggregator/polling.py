"""How long an aggregator leaves between two reads of the ledger.

Every call wakes all of etcd's members, whatever it asks. So reads are far apart when nothing is about to
change, and then a claim and a commit in each interval leave no need for any other call.
A cluster that nobody calls dozes. The first to get a request wakes the others: journal/idle-cluster.md.
"""

import math

from layerfold.aggregator.closing import rules
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.tracker import is_paced

_CLOSING_SPEED_UP = 8
_CLOSING_READS_PER_S = 120
"""By all aggregators together."""
_LEADERS_SPEED_UP = 4
_LONGEST_CLOSING_IN_POLLS = 2
_LONGEST_IN_POLLS, _LONGEST_IN_FENCINGS = 3, 0.6
_DOZE_IN_POLLS, _LONGEST_DOZE_S = 12, 6.0
"""A call to a silent ledger fails after 5 s more, and `/readyz` is promised within 12."""
_DOZES_A_DEEP_ONE = 4
"""For a model beside the first, whose polls watch the ledger and the nodes for the whole server."""
_SPACINGS_A_ROUND = 40
"""A check-in waits for the next read, which a round of a few seconds would feel."""
_FLEET_CHECK_INS_PER_S = 4
"""With fewer, the caller may be a person who is trying a new cluster out."""
_LAST_PHONES, _LAST_SHARE = 3, 0.03
"""With so few of the goal to come, the close is near, if their uploads have begun."""
_RUSH_PER_S, _RUSH_SPEED_UP = 50, 4
"""An unpaced round that counts so many is over in seconds, and its end waits for several polls in a row."""


def may_doze(state: State, doze_s: float, now_s: float) -> bool:
    """Whether the round will stay as it is for the next two dozes, unless someone calls."""
    view, book = state
    is_held = rules.hold(view, book, math.inf if book.is_due(now_s + 2 * doze_s) else None)
    return bool(view.round.phase == "open" and view.leader and is_held)


def doze_s(settings: AggregatorSettings, is_deep: bool = False) -> float:
    usual_s = max(settings.poll_s, min(_DOZE_IN_POLLS * settings.poll_s, _LONGEST_DOZE_S))
    return usual_s * (_DOZES_A_DEEP_ONE if is_deep else 1)


def spacing_s(
    settings: AggregatorSettings, state: State, leads: bool, has_company: bool, now_s: float
) -> float:
    """`has_company` says that the server's other models poll in time with this one."""
    (view, book), poll_s = state, settings.poll_s
    longest_s, goal = (
        min(_LONGEST_IN_POLLS * poll_s, _LONGEST_IN_FENCINGS * settings.fence_after_s),
        book.settings.goal,
    )
    if view.round.phase == "open" and any(beat.awaits_turn for beat in view.beats.values()):
        return poll_s
    if view.round.phase != "open" or rules.hold(view, book, 0.0 if book.is_due(now_s) else None) is None:
        crowd_s = len(view.members) / _CLOSING_READS_PER_S / (_LEADERS_SPEED_UP if leads else 1)
        return min(_LONGEST_CLOSING_IN_POLLS * poll_s, longest_s, max(poll_s / _CLOSING_SPEED_UP, crowd_s))
    is_rushed = not is_paced(book) and book.counted > _RUSH_PER_S * max(1.0, book.elapsed_s(now_s))
    if is_rushed and rules.is_nearly_due(book, now_s) and not view.config.paused:
        return min(poll_s, max(poll_s / _RUSH_SPEED_UP, len(view.members) / _CLOSING_READS_PER_S))
    # Only a bookkeeper has every beat, and a count that is up to date.
    coming = sum(beat.open_uploads for beat in view.beats.values()) if view.is_booked else math.inf
    left = goal - book.counted
    is_near = left <= _LAST_PHONES + min(coming, _LAST_SHARE * goal) or book.is_due(now_s + longest_s)
    if view.leader is None or (is_near and book.counted and not view.config.paused):
        return poll_s
    has_a_fleet = any(told.check_ins_per_s >= _FLEET_CHECK_INS_PER_S for told in view.traffic.values())
    if is_paced(book) and (has_a_fleet or has_company):
        return max(poll_s, longest_s)
    return max(poll_s, min(longest_s, (now_s - book.first_seen_s) / _SPACINGS_A_ROUND))
