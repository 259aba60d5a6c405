"""Whom a node asks, and whose answers it believes. Part of `step.py`."""

import contextlib
from collections.abc import Collection, Iterable, Mapping

from layerfold.errors import Unavailable
from layerfold.protocol import names
from layerfold.storage import messages, roles
from layerfold.storage.client.identity import Asker, chosen_cluster, is_stranger
from layerfold.storage.messages import NodeInfo
from layerfold.storage.node.etcd.hands import Hands
from layerfold.storage.node.etcd.states import Survey
from layerfold.storage.node.etcd.turn import Blocked, Me, Turn
from layerfold.storage.node.state import NodeState


def survey(turn: Turn) -> Survey:
    """The other voters of this cluster that answer. Takes the newest lists of nodes that any has."""
    me, memory, own = turn.me, turn.me.memory, turn.me.settings.map
    # Until it has seen the ledger's lists, it cannot know where the ledger is.
    asked = {**(own.voters if memory.formed and me.listing.newness.epoch else own.everyone), **me.voters}
    asked.pop(me.name, None)
    answers = ask(turn, asked)
    if asked and not answers and me.listing.map.ledger_nodes:  # All may have been replaced while it was down.
        asked |= {name: url for name, url in me.listing.map.nodes.items() if name != me.name}
        answers = ask(turn, asked)
    # A new node has an id once `nodes add` has invited it.
    is_known = memory.formed or any(i.formed and i.cluster == memory.cluster for i in answers.values())
    ours = (is_known and memory.cluster) or _chosen(me, asked, answers)
    if not ours and (more := _further_witnesses(turn, answers)):
        asked, answers = asked | {name: info.url for name, info in more.items()}, answers | more
        ours = _chosen(me, asked, answers)
    found = {name: info for name, info in answers.items() if not is_stranger(info, ours)}
    if answers and not ours and found != answers:
        raise Blocked("no one cluster has most of the other `nodes`: start them, or correct the list")
    if answers and not found:
        raise Blocked(f"{me.settings.data_dir} belongs to another cluster than the other nodes' disks")
    _learn(turn, found.values())
    require_membership(turn)
    return {info.name: info for name, info in found.items() if turn.me.voters.get(info.name) == asked[name]}


def through_others(turn: Turn, others: Survey, names: Collection[str]) -> dict[str, tuple[NodeInfo, str]]:
    """The named voters that answer some other node, each with the URL of that node."""
    relays = [info for info in others.values() if info.formed and info.cluster]
    if not (names and relays):
        return {}
    found = turn.do(Hands.ask_through, sorted(names), [info.url for info in relays])
    ours = {name: one for name, one in found.items() if not is_stranger(one[0], relays[0].cluster)}
    _learn(turn, (info for info, _ in ours.values()))
    voters = turn.me.voters
    return {name: one for name, one in ours.items() if (one[0].name, one[0].url) == (name, voters.get(name))}


def _chosen(me: Me, asked: Mapping[str, str], answers: Survey) -> str:
    by_url = {url: answers.get(name) for name, url in asked.items()}
    return chosen_cluster(by_url, len(by_url), Asker(me.name, me.settings.url, me.memory.formed))


def _further_witnesses(turn: Turn, answers: Survey) -> dict[str, NodeInfo]:
    """Old settings may lead to only one node that lists this one. That node's lists lead to others."""
    me, named = turn.me, [info for info in answers.values() if info.formed and info.cluster]
    if len({info.cluster for info in named}) != 1:
        return {}
    lists = (info.map for info in named if info.map.everyone.get(me.name) == me.settings.url)
    rest = {n: url for one in lists for n, url in one.voters.items() if n != me.name and n not in answers}
    return {
        n: info for n, info in ask(turn, rest).items() if info.formed and info.cluster == named[0].cluster
    }


def ask(turn: Turn, nodes: Mapping[str, str]) -> dict[str, NodeInfo]:
    """By the names asked for. It also hears the nodes that have called it and that its list lacks.

    A node that was added or renamed may be the only one that knows of it.
    """
    if not (urls := sorted({*nodes.values(), *turn.me.unlisted_callers.values()})):
        return {}
    found, memory = turn.do(Hands.ask, urls), turn.me.memory
    _learn(
        turn,
        (one for one in found.values() if memory.formed and one.formed and one.cluster == memory.cluster),
    )
    answers = ((name, found[url]) for name, url in nodes.items() if url in found)
    return {name: info for name, info in answers if info.name in (name, roles.leaving(name))}


def _learn(turn: Turn, believed: Iterable[NodeInfo]) -> None:
    newest = max(believed, key=lambda info: info.newness, default=None)
    if newest and newest.newness > turn.me.listing.newness:
        turn.node(NodeState.learn_nodes, newest.listing)


def require_membership(turn: Turn) -> None:
    if not (turn.me.is_voter or turn.me.only_stores):
        turn.node(NodeState.require_membership)


def who_answers(turn: Turn, others: Survey) -> str:
    """The `life` that another node finds at this one's URL, or "" if none finds any.

    Raft's streams are opened by their receiver, so a second host with this node's settings could vote for
    it though nobody can call that host. Its own call would prove nothing: behind NAT it may fail.
    """
    me = turn.me
    knowing = [info for info in others.values() if info.map.everyone.get(me.name) == me.settings.url]
    for info in sorted(me.shuffled(knowing), key=lambda info: not info.serving):
        with contextlib.suppress(Unavailable):
            if life := turn.do(Hands.call, info.url, messages.LIFE_OF, me.name, str):
                return life
    return ""


def generation(me: Me, others: Survey) -> str:
    """Changes whenever any member stops. It also names a new cluster, since a founder can forget a vote."""
    return names.digest(" ".join(sorted([me.life, *(info.life for info in others.values())])).encode())[:16]


def twin_words(me: Me) -> str:
    return f"another node answers at {me.settings.url}: stop it, or use this host's settings"


def no_majority(me: Me, present: Collection[str]) -> str:
    return f"no ledger majority: waiting for {listed(me.voters.keys() - set(present))}"


def listed(nodes: Iterable[str]) -> str:
    return ", ".join(sorted(nodes))
