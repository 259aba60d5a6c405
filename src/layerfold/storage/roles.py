"""The one-node steps by which the lists of storage nodes and ledger nodes change. No I/O."""

from collections.abc import Collection, Mapping

import msgspec

from layerfold.errors import LayerfoldError
from layerfold.protocol.records import RESHAPED, StorageMap
from layerfold.storage.interfaces import Snapshot
from layerfold.storage.messages import majority

MOST_WITH_LEDGER = 7
"""Above this many storage nodes, the ledger is better on machines of its own."""
LEDGER_MACHINES = 6
"""Two on each of three sites. Of five, a lost site of two would keep one of its votes."""
MOST_TO_MOVE_FROM = 6
"""With more, some step of any move has three storage voters, and a minority of each kind is most voters."""


def usual_ledger_nodes(storage_nodes: int) -> int:
    return LEDGER_MACHINES if storage_nodes > MOST_WITH_LEDGER else 0


def is_half_moved(storage: StorageMap) -> bool:
    """Both kinds of node vote, so a minority of each may be lost, which can be half of the voters."""
    return not storage.ledger_nodes.keys().isdisjoint(storage.nodes)


def _without(nodes: Mapping[str, str], name: str) -> dict[str, str]:
    return {other: url for other, url in nodes.items() if other != name}


def last_retired(snapshot: Snapshot) -> dict[str, str]:
    """The name and URL of the node that left the lists last, if any has."""
    entry = snapshot.entries.get(RESHAPED)
    return msgspec.json.decode(entry.value, type=dict[str, str]) if entry and entry.value else {}


def leaving(name: str) -> str:
    """What a node is called while another takes over its name, so that both can be listed."""
    return f"{name[: 55 if len(name) < 64 else 253]}.leaving"  # Stored lists have the shorter ones cut so.


def is_listed(member: str, voters: Collection[str], members: Collection[str]) -> bool:
    """etcd knows a member by its old name until it has started under the new one.

    Only then is its heir added, so beside a member of the new name, the old name is the heir's.
    """
    return member in voters or (leaving(member) in voters and leaving(member) not in members)


def added(storage: StorageMap, name: str, url: str, is_ledger_machine: bool) -> StorageMap:
    if storage.everyone.get(name, url) != url:
        raise LayerfoldError(
            f"{name} is already at {storage.everyone[name]}: "
            f"use `layerfold nodes replace {name} {name} {url}`"
        )
    if name in storage.everyone:
        return storage
    if there := [other for other, listed in storage.everyone.items() if listed == url]:
        raise LayerfoldError(f"{url} is {there[0]}'s: use `layerfold nodes replace {there[0]} {name} {url}`")
    if not is_ledger_machine:
        return checked(StorageMap({**storage.nodes, name: url}, storage.ledger_nodes))
    if not storage.ledger_nodes:
        raise LayerfoldError(
            "the storage nodes keep the ledger: use `layerfold nodes move-ledger NAME=URL...`"
        )
    return checked(StorageMap(storage.nodes, {**storage.ledger_nodes, name: url}))


def retired(storage: StorageMap, name: str) -> StorageMap:
    if list(storage.nodes) == [name]:
        raise LayerfoldError(f"{name} is the only storage node")
    if list(storage.ledger_nodes) == [name]:
        raise LayerfoldError(f"{name} is the only ledger node")
    return checked(StorageMap(_without(storage.nodes, name), _without(storage.ledger_nodes, name)))


def replaced(
    storage: StorageMap, old: str, name: str, url: str, is_ledger_machine: bool, old_works: bool
) -> StorageMap:
    """The next step. A node that works leaves last. A dead one would only raise the size of a majority."""
    if old == name and storage.everyone.get(name, url) != url:
        return _renamed(storage, old) if old_works else retired(storage, old)
    old = leaving(old) if old == name else old
    if old in storage.everyone and (storage.everyone.get(name) == url or not old_works):
        return retired(storage, old)
    return added(storage, name, url, is_ledger_machine)


def _renamed(storage: StorageMap, name: str) -> StorageMap:
    if leaving(name) in storage.everyone:
        raise LayerfoldError(
            f"an earlier replacement has not ended: run it again, or retire {name} if its new host is gone"
        )
    return StorageMap(*(with_leaving(nodes, name) for nodes in (storage.nodes, storage.ledger_nodes)))


def with_leaving(nodes: Mapping[str, str], name: str) -> dict[str, str]:
    """A node's settings may still list the one that it replaced."""
    rest = _without(nodes, leaving(name))
    return {leaving(name) if other == name else other: url for other, url in rest.items()}


def toward(storage: StorageMap, machines: Mapping[str, str]) -> StorageMap:
    """The next step of moving the ledger to these machines: first they join, then the storage nodes leave."""
    voters = storage.voters
    if joining := [name for name in machines if name not in voters]:
        return StorageMap(storage.nodes, {**voters, joining[0]: machines[joining[0]]})
    going = [name for name in voters if name in storage.nodes]
    return StorageMap(storage.nodes, _without(voters, going[-1])) if going else storage


def check_move(storage: StorageMap, machines: Mapping[str, str]) -> None:
    """Refuse before the first step a move that would be unsafe at a later one, and name a safe way."""
    nodes, voting = len(storage.nodes), len(storage.voters.keys() & storage.nodes.keys())
    joined, count = (
        len(storage.voters) - voting,
        len(machines.keys() | storage.voters.keys() - storage.nodes.keys()),
    )
    if count < (least := min(3, nodes)):
        raise LayerfoldError(f"the ledger needs three machines or more, and {LEDGER_MACHINES} are usual")
    choices = range(max(least, joined), max(count, LEDGER_MACHINES) + 1)
    safe = [other for other in choices if _is_safe_move(nodes, voting, joined, other)]
    if count in safe or (joined and not safe):  # The ledger may hold a move that 0.3.0 began. It must end.
        return
    if safe:
        best = min(safe, key=lambda other: abs(other - count))
        way = f"Move it to {best} machines, and then use `nodes {'add' if best < count else 'retire'}`"
    else:
        way = (
            f"Retire all but {MOST_TO_MOVE_FROM} storage nodes, move it to 4 machines, and add the rest after"
        )
    raise LayerfoldError(
        f"on the way from {nodes} storage nodes to {count} machines, the ledger would not outlast "
        f"the loss of a minority of each. {way}"
    )


def _is_safe_move(nodes: int, voting: int, joined: int, machines: int) -> bool:
    way = [(voting, count) for count in range(joined + 1, machines + 1)]
    way += [(count, machines) for count in range(voting)]
    return all(_outlasts(nodes, voting, machines, joined) for voting, joined in way)


def _outlasts(nodes: int, voting: int, machines: int, joined: int) -> bool:
    """Of the storage nodes, `voting` vote, and of the machines, `joined` do.

    A minority of one kind must leave a majority of voters. Minorities of both must leave half, since every
    write is on more than half. More is impossible: the last storage voter and a minority of three are half.
    """
    voters = voting + joined
    lost = min(voting, nodes - majority(nodes)), min(joined, max(0, machines - majority(machines)))
    return voters - max(lost) >= majority(voters) and sum(lost) < majority(voters)


def _is_safe(storage: StorageMap) -> bool:
    voting = len(storage.voters.keys() & storage.nodes.keys())
    machines = len(storage.voters) - voting
    return _outlasts(len(storage.nodes), voting, machines, machines)


def checked(storage: StorageMap) -> StorageMap:
    if not _is_safe(storage):
        raise LayerfoldError("the ledger is half moved, and this would put it at risk: finish the move first")
    return storage
