"""The one-node steps by which the lists of storage nodes and ledger nodes change. No I/O."""

from collections.abc import Mapping

from layerfold.errors import LayerfoldError
from layerfold.protocol.records import StorageMap
from layerfold.storage.messages import majority

MOST_WITH_LEDGER = 7
"""Above this many storage nodes, the ledger is better on machines of its own."""
LEDGER_MACHINES = 5


def usual_ledger_nodes(storage_nodes: int) -> int:
    return LEDGER_MACHINES if storage_nodes > MOST_WITH_LEDGER else 0


def _without(nodes: Mapping[str, str], name: str) -> dict[str, str]:
    return {other: url for other, url in nodes.items() if other != name}


def added(storage: StorageMap, name: str, url: str, is_ledger_machine: bool) -> StorageMap:
    if storage.everyone.get(name, url) != url:
        raise LayerfoldError(f"{name} is already at {storage.everyone[name]}: use `layerfold nodes replace`")
    if name in storage.everyone:
        return storage
    if there := [other for other, listed in storage.everyone.items() if listed == url]:
        raise LayerfoldError(f"{url} is {there[0]}'s: use `layerfold nodes replace {there[0]} {name} {url}`")
    if not is_ledger_machine:
        return checked(StorageMap({**storage.nodes, name: url}, storage.ledger_nodes))
    if not storage.ledger_nodes:
        raise LayerfoldError("the storage nodes keep the ledger: use `layerfold nodes move-ledger`")
    return StorageMap(storage.nodes, {**storage.ledger_nodes, name: url})


def retired(storage: StorageMap, name: str) -> StorageMap:
    if list(storage.nodes) == [name]:
        raise LayerfoldError(f"{name} is the only storage node")
    if list(storage.ledger_nodes) == [name]:
        raise LayerfoldError(f"{name} is the only ledger node")
    return checked(StorageMap(_without(storage.nodes, name), _without(storage.ledger_nodes, name)))


def toward(storage: StorageMap, machines: Mapping[str, str]) -> StorageMap:
    """The next step of moving the ledger to these machines: first they join, then the storage nodes leave."""
    voters = storage.voters
    if joining := [name for name in machines if name not in voters]:
        return StorageMap(storage.nodes, {**voters, joining[0]: machines[joining[0]]})
    leaving = [name for name in voters if name in storage.nodes]
    return StorageMap(storage.nodes, _without(voters, leaving[-1])) if leaving else storage


def check_move(storage: StorageMap, machines: Mapping[str, str]) -> None:
    """Refuse before the first step a move that would be unsafe at a later one."""
    if len(machines) < min(3, len(storage.voters)):
        raise LayerfoldError(f"the ledger needs three machines or more, and {LEDGER_MACHINES} are usual")
    while (following := checked(toward(storage, machines))) != storage:
        storage = following


def checked(storage: StorageMap) -> StorageMap:
    """While storage nodes and other machines both vote, a minority of the first may be most of the voters."""
    at_risk = min(len(storage.voters.keys() & storage.nodes.keys()), (len(storage.nodes) - 1) // 2)
    if at_risk >= majority(len(storage.voters)):
        raise LayerfoldError(
            f"on the way, a minority of the {len(storage.nodes)} storage nodes would hold most of the "
            f"ledger: move it to {(len(storage.nodes) - 1) // 2} machines, and then retire the spare ones"
        )
    return storage
