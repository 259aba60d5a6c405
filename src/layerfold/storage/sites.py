"""The one rule of placement: without any one site, the rest of the nodes must be a majority. No I/O.

The Helm chart has the same rule in `_sites.tpl`, and a test holds the two together.
"""

from layerfold.storage.messages import majority
from layerfold.storage.node.etcd.suspension import may_suspend

USUAL_SITES = 3


def most_in_a_site(nodes: int) -> int:
    """A site may hold one of three or four nodes, and two of five or six. Half is already too many."""
    return nodes - majority(nodes)


def sites_needed(nodes: int) -> int | None:
    """The fewest sites on which this many nodes outlast the loss of one. None if no number will do."""
    most = most_in_a_site(nodes)
    return -(-nodes // most) if most else None


def can_suspend_a_site(voters: int) -> bool:
    """Whether the fullest of the usual three sites can lose all its votes, so that the rest start alone."""
    return may_suspend(voters, voters + 1 - -(-voters // USUAL_SITES))


def caution(nodes: int, kind: str, are_voters: bool) -> str | None:
    """Words for a number of nodes that the usual three sites cannot hold safely. `kind` is singular."""
    needed = sites_needed(nodes)
    if needed is None:
        counted = f"one {kind}" if nodes == 1 else f"{nodes} {kind}s"
        return f"With {counted}, rounds stop whenever one is down. Use three or more for real phones."
    if needed > USUAL_SITES:
        better = "3 or 6" if are_voters else f"{nodes - 1} or {nodes + 1}"
        return (
            f"{nodes} {kind}s outlast the loss of a site only on {needed} sites, since the rest must be a "
            f"majority. On {USUAL_SITES} sites, use {better}."
        )
    if are_voters and not can_suspend_a_site(nodes):
        return (
            f"With {nodes} {kind}s on {USUAL_SITES} sites, a power cut beside a lost site can wait for an "
            "operator. Give the ledger 3 or 6 nodes, with as many on each site."
        )
    return None
