"""Keeps today's format out of a ledger whose nodes could not read it."""

from collections.abc import Iterable

from layerfold.errors import Fatal
from layerfold.protocol import records
from layerfold.protocol.operator import NodeHealth
from layerfold.protocol.wording import listed


def still_running(kind: str, names: Iterable[str]) -> Fatal:
    return Fatal(
        f"nothing was changed: an earlier release still runs on the {kind} {listed(sorted(names))}, and "
        "could not read what this one writes. Use that release, or upgrade every server as the changelog says"
    )


def require_this_one(nodes: Iterable[NodeHealth]) -> None:
    """Call this before writing a round. A silent node finds out when it returns."""
    answering = (node for node in nodes if node.fault not in ("down", "stranger"))
    if earlier := [node.name for node in answering if node.newest_format < records.LEDGER_FORMAT]:
        raise still_running("node", earlier)
