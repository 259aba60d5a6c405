"""Where an upgrade stands, and whether it may be finished. No I/O. See journal/rolling-upgrades.md."""

from collections.abc import Iterable, Sequence
from typing import Literal

from msgspec import Struct

from layerfold.protocol.operator import AggregatorHealth, HolderHealth, NodeHealth
from layerfold.protocol.records import Member
from layerfold.protocol.wording import listed


class Server(Struct, frozen=True):
    kind: Literal["node", "aggregator", "key holder"]
    name: str
    release: str
    """Empty up to release 0.6.0."""
    newest_format: int


def answering(
    nodes: Iterable[NodeHealth],
    members: Iterable[Member | AggregatorHealth],
    holders: Iterable[HolderHealth] = (),
) -> list[Server]:
    found = [Server("node", one.name, one.release, one.newest_format) for one in nodes if one.answers]
    found += [Server("aggregator", one.name, one.release, one.newest_format) for one in members]
    heard = (one for one in holders if one.release or not one.trouble)
    return found + [Server("key holder", one.name, one.release, one.newest_format) for one in heard]


def named(servers: Iterable[Server]) -> str:
    return listed([f"{one.kind} {one.name}" for one in servers])


def lacking(servers: Iterable[Server], ledger_format: int) -> list[Server]:
    return [one for one in servers if one.newest_format < ledger_format]


def in_words(servers: Sequence[Server], ledger_format: int, round_format: int) -> str:
    """Empty unless an upgrade is under way. Makers upgrade their key holders when they like."""
    own = [one for one in servers if one.kind != "key holder"]
    newest = max((one.newest_format for one in own), default=0)
    releases = {one.release or "an earlier release" for one in own}
    if newest > ledger_format > 0:
        if behind := lacking(servers, newest):
            return f"An upgrade is under way, and can still be undone. Not upgraded yet: {named(behind)}."
        return (
            f"Every server that answers can write format {newest}, and the ledger has {ledger_format}. "
            "You can still go back, until you run `layerfold upgrade finish`."
        )
    if round_format < ledger_format:
        return f"The upgrade is finished. This model takes format {ledger_format} with its next round."
    if len(releases) > 1:
        return f"The servers run {' and '.join(sorted(releases))}, which have the same format."
    return ""
