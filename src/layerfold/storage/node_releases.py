"""Keeps a format out of a ledger whose nodes could not read it."""

from collections.abc import Iterable

from layerfold.errors import Fatal
from layerfold.protocol.operator import NodeHealth
from layerfold.protocol.wording import listed


def still_running(kind: str, names: Iterable[str]) -> Fatal:
    return Fatal(
        f"nothing was changed: an earlier release still runs on the {kind} {listed(sorted(names))}, and "
        "could not read what this one writes. Use that release, or upgrade every server as the changelog says"
    )


def require(nodes: Iterable[NodeHealth], ledger_format: int) -> None:
    """Call this before a ledger first gets that format. A silent node finds out when it returns."""
    if earlier := [node.name for node in nodes if node.answers and node.newest_format < ledger_format]:
        raise still_running("node", earlier)
