"""Which logs start when some nodes hear each other only through a third. For `startup.py`. No I/O.

A bare majority elects nobody without the best log, whichever other logs it has. So beside a cut link, the
other places go to nodes that can reach the best log's. See journal/one-cut-link.md.
"""

from collections.abc import Mapping

from layerfold.storage.messages import Report, majority
from layerfold.storage.node.etcd import votes


def out_of_reach(voters: Mapping[str, Report]) -> set[str]:
    """The voters that are to leave their places to others, because they cannot call the best log's node."""
    logs = {name: one for name, one in voters.items() if one.position or one.roll}
    if not (any(one.cut_from for one in logs.values()) and _count_alike(voters)):
        return set()
    best = max(logs, key=lambda name: (votes.end_of(logs[name]), *votes.rank_among_equals(logs[name]), name))
    cut = {name for name in logs if name in logs[best].cut_from or best in logs[name].cut_from} - {best}
    return cut if len(logs) - len(cut) >= majority(len(voters)) else set()


def _count_alike(voters: Mapping[str, Report]) -> bool:
    """Two logs that count by an older list of members could elect one of themselves, without the best."""
    rolls = [one.roll for one in voters.values() if one.position or one.roll or one.phase != "waiting"]
    listed = frozenset(one.peer_url for one in voters.values())
    return all(roll and roll.settled == roll.voters == roll.counted == listed for roll in rolls)
