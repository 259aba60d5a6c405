"""Says why storage is not serving and what helps, from what each node says of itself. No I/O."""

from collections.abc import Sequence

from layerfold.protocol.operator import Cause, Fault, NodeHealth
from layerfold.storage.messages import majority

_UNSOUND: tuple[Cause, ...] = "unreadable", "damaged", "disputed", "parted"
_NECESSARY = (
    " The wait is necessary while a silent node has a vote, since no node can tell that its own disk has not "
    "been put back from a copy."
)


def _with(nodes: Sequence[NodeHealth], *faults: Fault) -> list[str]:
    return [node.name for node in nodes if node.fault in faults]


def kind_of(*nodes: NodeHealth) -> str:
    return "ledger node" if all(node.holds == "ledger" for node in nodes) else "storage node"


def unreached(nodes: Sequence[NodeHealth]) -> list[str]:
    """That a node is down is only the view of whoever asked it. All else is the node's own word."""
    return _with(nodes, "down", "stranger")


def reaches_most(nodes: Sequence[NodeHealth]) -> bool:
    """A full disk counts as reached, since it takes a leader to apply the retention that empties it."""
    storing = [node for node in nodes if node.holds != "ledger"]
    return len(storing) - len(unreached(storing)) >= majority(len(storing))


def most_can_write(nodes: Sequence[NodeHealth]) -> bool:
    storing = [node for node in nodes if node.holds != "ledger"]
    return len(storing) - len(_with(storing, "down", "stranger", "disk")) >= majority(len(storing))


def ledger_runs(nodes: Sequence[NodeHealth]) -> bool:
    voters = [node for node in nodes if node.holds != "blobs"]
    return sum(node.ready for node in voters) >= majority(len(voters))


def has_changed_hands(nodes: Sequence[NodeHealth]) -> bool:
    return len(_with(nodes, "stranger")) >= majority(len(nodes))


def one_is_cut_off(aggregator: str, nodes: Sequence[str]) -> str:
    return f"Aggregator {aggregator} cannot reach {', '.join(nodes)}, though others can: mend its network."


def one_misses(aggregator: str, nodes: Sequence[str]) -> str:
    """By that aggregator, which cannot know whether the others have looked since."""
    return (
        f"Aggregator {aggregator} cannot reach {', '.join(nodes)}, and others have not reported that. "
        "Start any that is down, or else mend its network."
    )


def cannot_store(nodes: Sequence[NodeHealth]) -> str | None:
    """What stops rounds although the ledger can be read, if anything does."""
    if why := _cannot_write(nodes):
        return why
    if reaches_most(nodes):
        return None
    return (
        "Rounds have stopped, because most storage nodes are out of reach, though the ledger has its "
        f"majority. Mend the network to {', '.join(unreached(nodes))}, and start any that is down."
    )


def cannot_commit(nodes: Sequence[NodeHealth]) -> str | None:
    """Why a round that lacks phones may get none. Other models' commits may still fit."""
    storing = [node for node in nodes if node.holds != "ledger"]
    full = [node.name for node in storing if node.cause == "full"]
    if not full or len(storing) - len({*full, *unreached(storing)}) >= majority(len(storing)):
        return None
    return (
        "The round lacks phones, and too few storage nodes have room for their updates. Make room on "
        f"{', '.join(full)}. `layerfold retention --versions N --thin` keeps fewer versions."
    )


def _cannot_write(nodes: Sequence[NodeHealth]) -> str | None:
    if alarmed := [node for node in nodes if node.fault == "ledger_full"]:
        return f"Rounds have stopped, because {alarmed[0].detail}."
    nodes = [node for node in nodes if node.holds != "ledger"]
    full, gone = _with(nodes, "disk"), unreached(nodes)
    if most_can_write(nodes):
        return None
    if not full and all(node.holds == "blobs" for node in nodes):
        return (
            f"Rounds have stopped, because most storage nodes are down. Start {', '.join(gone)}, or mend "
            "the network to them."
        )
    if not full:
        return None
    return (
        f"Rounds have stopped, because too few storage nodes can write. Make room on {', '.join(full)} or "
        "replace the disk. `layerfold retention --versions N --thin` keeps fewer versions."
    ) + (f" Or start {', '.join(gone)}." if gone else "")


def no_ledger_here(nodes: Sequence[NodeHealth]) -> str:
    """An aggregator's words name no node, since it can check no token. It may be the only one cut off."""
    if has_changed_hands(nodes):
        why = "Most nodes belong to another cluster now. After a restore, restart the aggregators."
    else:
        kinds = dict.fromkeys(sorted(map(kind_of, nodes))) or [kind_of()]
        why = " ".join(_reached([node for node in nodes if kind_of(node) == kind], kind) for kind in kinds)
    return (
        f"This aggregator cannot read the ledger. {why} "
        "Others may be serving: `layerfold status` asks every server, and says what helps."
    )


def _reached(nodes: Sequence[NodeHealth], kind: str) -> str:
    count = sum(node.fault != "down" for node in nodes)
    return f"It reaches {count} of {len(nodes)} {kind}s." if count else f"No {kind} answers it."


def no_ledger(nodes: Sequence[NodeHealth]) -> str:
    """For when the ledger does not answer."""
    if has_changed_hands(nodes):
        return (
            f"The nodes {', '.join(_with(nodes, 'stranger'))} belong to another cluster than the one that "
            "this program began with. If they have the right disks, as after a restore, restart the "
            "aggregators."
        )
    if why := _cannot_write(nodes):
        return why
    nodes = [node for node in nodes if node.holds != "blobs"]
    if (full := _with(nodes, "disk")) and len(nodes) - len(full + unreached(nodes)) < majority(len(nodes)):
        return (
            f"Rounds have stopped, because too few {kind_of(*nodes)}s can write. Make room on "
            f"{', '.join(full)} or replace the disk."
        )
    if unsound := [node for node in nodes if node.cause in _UNSOUND]:
        return _unsound(unsound[0], unreached(nodes))
    if all(node.ready for node in nodes if node.fault != "down") and ledger_runs(nodes):
        return (
            f"The ledger does not answer, though its {kind_of(*nodes)}s say that they are ready. "
            "If this lasts, look at the load on their disks, and at the network to their etcd ports."
        )
    if _with(nodes, "down", "stranger", "empty"):
        return _no_majority(nodes)
    if full:
        return (
            f"Once the ledger has stopped, it waits for every {kind_of(*nodes)}. Mend the disk of "
            f"{', '.join(full)}, or if this lasts, go on without: `layerfold nodes declare-lost "
            f"{' '.join(full)}` loses nothing beside sound disks."
        )
    return (
        f"Rounds wait while the {kind_of(*nodes)}s form a majority. `layerfold nodes list` shows each one. "
        "If two go on waiting for each other, mend the link between them."
    )


def _unsound(node: NodeHealth, down: Sequence[str]) -> str:
    """Going on without a node that is down could leave no sound copy."""
    remedy = "Mend that disk, or if it is past mending, stop the node and start it with an empty one."
    if node.cause == "disputed":
        remedy = "Stop the node whose disk you distrust, and start it with an empty one."
    said = f"Rounds have stopped, and {kind_of(node)} {node.name} says: {node.detail}."
    if down:
        return f"{said} Start {', '.join(down)}."
    return said if node.cause == "parted" else f"{said} {remedy}"


def _is_necessary(nodes: Sequence[NodeHealth], silent: int) -> bool:
    """Whether the silent nodes and disks that may be old could be a write's only holders."""
    may_be_old = min(len(nodes) - majority(len(nodes)), sum(node.is_starting for node in nodes))
    return silent + may_be_old >= majority(len(nodes))


def _no_majority(nodes: Sequence[NodeHealth]) -> str:
    down, strangers, empty = (_with(nodes, fault) for fault in ("down", "stranger", "empty"))
    lost, kind = sorted(down + strangers + empty), kind_of(*nodes)
    if untrusted := [node.name for node in nodes if node.cause == "tls"]:  # They run, so none is lost.
        others = [name for name in down if name not in untrusted]
        return (
            f"TLS fails with {', '.join(untrusted)}. If certificates have run out, run `layerfold certs "
            "FOLDER`. Then, or after a new authority, copy each host's folder to it, and restart its servers."
        ) + f" Start {', '.join(others)}." * bool(others)
    if len(down) == len(nodes):
        start = "Start each with `systemctl start layerfold-storage`, or a local cluster with `layerfold up`."
        return f"No {kind} answers. {start}"
    if len(empty) == len(nodes):
        return f"No {kind} has a ledger. If this lasts, `layerfold nodes list` says why."
    if len(down) + len(empty) == len(nodes):
        return f"The {kind}s that answer are empty, and wait for the others. Start {', '.join(down)}."
    if down and not empty and (knowing := [node for node in nodes if node.cause == "forgot"]):
        return (
            f"Rounds have stopped, and {kind} {knowing[0].name} says: {knowing[0].detail}. "
            f"Start {', '.join(down)}, since going on without could lose receipts."
        )
    if lost == sorted(down) and len(nodes) - len(down) >= majority(len(nodes)):
        return (
            f"Once the ledger has stopped, it waits for every {kind}. Start {', '.join(down)}, or go "
            f"on without: `layerfold nodes declare-lost {' '.join(down)}` loses nothing beside sound disks."
        ) + _NECESSARY * _is_necessary(nodes, len(down))
    whole = "the ledger" if kind == "ledger node" else "storage"
    said = [f"Rounds have stopped, because {whole} has no majority."]
    if strangers:
        said.append(f"Another cluster's node has the address of {', '.join(strangers)}: stop it.")
    if down or strangers:
        said.append(f"Start {', '.join(sorted(down + strangers))}.")
    if silent := [node.name for node in nodes if node.cause == "silent"]:
        said.append(f"Mend the network to {', '.join(silent)}, if they run.")
    if empty:
        said.append(f"There is no ledger on the disk of {', '.join(empty)}.")
    if full := _with(nodes, "disk"):
        said.append(f"Make room on {', '.join(full)}.")
    if not (strangers or full):  # Either may have a sound ledger, on a disk that is unmounted or full.
        first = "start the nodes empty and " if down else ""
        said.append(
            f"If the data is gone for good, {first}run `layerfold nodes declare-lost {' '.join(lost)}`."
        )
    return " ".join(said)
