"""The way in for one of four voters, beside two that ran on. Part of `step.py`.

Any two majorities of four share two members. So while only one member may have forgotten, Raft needs no help,
and the fourth need not be heard. That is false of three or five, so the voters must surely be these four.
See journal/one-of-four.md.
"""

import contextlib

from layerfold.errors import Unavailable
from layerfold.storage import messages
from layerfold.storage.messages import NodeInfo, Position
from layerfold.storage.node.etcd import folder
from layerfold.storage.node.etcd.admin import EtcdAdmin
from layerfold.storage.node.etcd.hands import Hands
from layerfold.storage.node.etcd.states import Survey
from layerfold.storage.node.etcd.turn import Me, Turn

VOTERS = 4
READ_LOG_S = 20.0


def witnesses(turn: Turn, others: Survey) -> list[NodeInfo]:
    """The members beside which this node's log may start, however old it is. Empty if it may not."""
    ran_on = [info for info in others.values() if info.serving and info.running]
    if len(ran_on) < VOTERS // 2 or not all(_shares_its_past(turn.me, info) for info in ran_on):
        return []
    # If a change of four voters was committed, any two of them have it in a log.
    lists = {info.name: voters for info in ran_on if (voters := _steady_voters(turn, info))}
    if len(lists) < VOTERS // 2 or len(agreed := set(lists.values())) > 1:
        return []
    urls = {url for _, url in agreed.pop()}
    may_have_forgotten = {i.peer_url for i in others.values() if (i.starting or i.running) and not i.serving}
    if turn.me.settings.etcd_peer_url not in urls or may_have_forgotten & urls:
        return []
    return [others[name] for name in lists] if turn.disk(folder.has_steady_members) else []


def fence(turn: Turn, beside: list[NodeInfo]) -> None:
    """The fourth may hold this node's vote. It must not win with that and one that another forgets."""
    found = [turn.etcd(info.ledger_url, EtcdAdmin.own_status) for info in beside]
    turn.disk(folder.fence, Position(max(one.term for one in found), max(one.committed for one in found) + 1))


def _shares_its_past(me: Me, info: NodeInfo) -> bool:
    """A log that missed a rescue or a change of the nodes would count other majorities."""
    return info.follows == me.memory.follows and me.memory.listing.newness[:2] >= info.newness[:2]


def _steady_voters(turn: Turn, info: NodeInfo) -> frozenset[tuple[int, str]]:
    """By id and peer URL. Empty unless that member is one of four, and its log has no further change."""

    def voters() -> frozenset[tuple[int, str]]:
        members = turn.do(Hands.members_at, info.peer_url)
        found = {one.id: one.peer_urls[0] for one in members if not one.is_learner}
        return frozenset(found.items() if len(found) == VOTERS and info.peer_url in found.values() else ())

    with contextlib.suppress(Unavailable):
        if bool(voters()) and turn.do(Hands.call, info.url, messages.STEADY, None, bool, READ_LOG_S):
            return voters()  # It may have applied one meanwhile.
    return frozenset()
