"""Says why storage is not serving and what helps, from what each node says of itself. No I/O."""

from collections.abc import Sequence

from layerfold.protocol.operator import Fault, NodeHealth
from layerfold.storage.messages import majority


def _with(nodes: Sequence[NodeHealth], *faults: Fault) -> list[str]:
    return [node.name for node in nodes if node.fault in faults]


def kind_of(*nodes: NodeHealth) -> str:
    return "ledger node" if all(node.holds == "ledger" for node in nodes) else "storage node"


def reaches_most(nodes: Sequence[NodeHealth]) -> bool:
    """A full disk counts as reached, since it takes a leader to apply the retention that empties it."""
    storing = [node for node in nodes if node.holds != "ledger"]
    return len(storing) - len(_with(storing, "down", "stranger")) >= majority(len(storing))


def cannot_store(nodes: Sequence[NodeHealth]) -> str | None:
    """What stops rounds although the ledger can be read, if anything does."""
    if alarmed := [node for node in nodes if node.fault == "ledger_full"]:
        return f"Rounds have stopped, because {alarmed[0].detail}."
    nodes = [node for node in nodes if node.holds != "ledger"]
    full, gone = _with(nodes, "disk"), _with(nodes, "down", "stranger")
    if len(nodes) - len(full) - len(gone) >= majority(len(nodes)):
        return None
    if not full and all(node.holds == "blobs" for node in nodes):
        return f"Rounds have stopped, because most storage nodes are down. Start {', '.join(gone)}."
    if not full:
        return _no_majority(nodes)
    return (
        f"Rounds have stopped, because too few storage nodes can write. Make room on {', '.join(full)} or "
        "replace the disk. `layerfold retention --versions N --thin` keeps fewer versions."
    ) + (f" Or start {', '.join(gone)}." if gone else "")


def no_ledger(nodes: Sequence[NodeHealth]) -> str:
    """For when the ledger does not answer."""
    if why := cannot_store(nodes):
        return why
    nodes = [node for node in nodes if node.holds != "blobs"]
    if all(node.ready for node in nodes if node.fault != "down") and any(node.ready for node in nodes):
        return (
            f"The ledger does not answer, though its {kind_of(*nodes)}s say that they are ready. "
            "If this lasts, look at the load on their disks, and at the network to their etcd ports."
        )
    if _with(nodes, "down", "stranger", "empty"):
        return _no_majority(nodes)
    return f"Rounds wait while the {kind_of(*nodes)}s form a majority. `layerfold nodes list` shows each one."


def _no_majority(nodes: Sequence[NodeHealth]) -> str:
    down, strangers, empty = (_with(nodes, fault) for fault in ("down", "stranger", "empty"))
    lost, kind = sorted(down + strangers + empty), kind_of(*nodes)
    if len(down) == len(nodes):
        return f"No {kind} answers. Start each with `systemctl start layerfold-storage`."
    if len(empty) == len(nodes):
        return f"No {kind} has a ledger. If this lasts, `layerfold nodes list` says why."
    if len(down) + len(empty) == len(nodes):
        return f"The {kind}s that answer are empty, and wait for the others. Start {', '.join(down)}."
    if lost == sorted(down) and len(down) < majority(len(nodes)):
        return (
            f"Once the ledger has stopped, it waits for every {kind}. Start {', '.join(down)}, or go "
            f"on without: `layerfold nodes declare-lost {' '.join(down)}` loses nothing beside sound disks."
        )
    whole = "the ledger" if kind == "ledger node" else "storage"
    said = [f"Rounds have stopped, because {whole} has no majority."]
    if strangers:
        said.append(f"Another cluster's node has the address of {', '.join(strangers)}: stop it.")
    if down or strangers:
        said.append(f"Start {', '.join(sorted(down + strangers))}.")
    if empty:
        said.append(f"There is no ledger on the disk of {', '.join(empty)}.")
    first = "start the nodes empty and " if down or strangers else ""
    said.append(f"If the data is gone for good, {first}run `layerfold nodes declare-lost {' '.join(lost)}`.")
    return " ".join(said)
