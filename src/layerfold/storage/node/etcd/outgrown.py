"""A disk from before the cluster doubled, which could make a quorum with its like. Part of `step.py`.

Its settings may be as old, so it may know only from a call: see `node/herald.py`.
"""

from collections.abc import Iterable

from layerfold.storage.messages import NodeInfo, majority
from layerfold.storage.node.etcd import folder
from layerfold.storage.node.etcd.turn import Blocked, Me, Turn

LISTEN_S = 2.0
"""Twice `herald.EVERY_S`."""


def require_to_have_listened(me: Me) -> None:
    if me.now_s - me.listening_since_s < LISTEN_S:
        raise Blocked("listening for nodes that its disk may not know")


def is_suspected(me: Me) -> bool:
    """A sound node is too, between hearing of newer lists and reading them."""
    return bool(me.memory.nodes) and not me.memory.in_rescue and me.listing.outgrows(me.memory.listing)


def note(turn: Turn) -> None:
    """Whoever told it may be gone by its next start."""
    if is_suspected(turn.me) and turn.me.memory.heard != turn.me.listing:
        turn.remember(heard=turn.me.listing)


def inherit_former_voters(turn: Turn, others: Iterable[NodeInfo]) -> None:
    """So that they are still called when no node is left that was listed beside them."""
    turn.remember(left_urls=turn.me.memory.former_voters.union(*(info.former_voters for info in others)))


def lacks_the_lists(turn: Turn, is_running: bool = False) -> bool:
    """Whether its member surely has no entry from the lists that it has heard of, or from after them.

    What the node has noted cannot tell, since it notes lists later than its log takes them.
    """
    if not is_suspected(me := turn.me) or me.memory.learner:
        return False
    # Until a rescue's command has written the newest lists, only etcd's own records name those that joined.
    signs = [(f'"{url}"', f'"name":"{name}"') for name, url in me.voters.items()]
    found = turn.disk(folder.mentioned, [sign for pair in signs for sign in pair], is_running)
    return sum(not found.isdisjoint(pair) for pair in signs) < majority(len(signs))
