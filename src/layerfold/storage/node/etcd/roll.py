"""Who has a vote, by one member's files. etcd shows only what it has applied, and only while it runs."""

from pathlib import Path

import msgspec
from msgspec import Struct, field

from layerfold.storage.messages import Position, Roll
from layerfold.storage.node.etcd import wal

_ADD_VOTER, _REMOVE, _ADD_LEARNER = 0, 1, 3


class _Member(Struct, rename="camel"):
    peer_urls: list[str] | None = field(name="peerURLs", default=None)
    is_learner: bool = False
    is_promote: bool = False


class _Node(Struct, rename="pascal"):
    value: str = ""
    children: "dict[str, _Node] | None" = None

    @property
    def below(self) -> "dict[str, _Node]":
        return self.children or {}


class _Store(Struct, rename="pascal"):
    root: _Node


def read(folder: Path) -> Roll | None:
    """None if there is no log. `LookupError` or `ValueError` if it is damaged."""
    taken_at, store = wal.last_snapshot(folder) or (Position(0, 0), b"")
    members, tail = _members_in(store) if store else {}, wal.tail_after(folder, taken_at)
    lists = list[frozenset[str]]()
    for change in tail.changes:
        if change.entry > tail.committed:
            lists.append(_voters(members))
        if change.kind == _REMOVE:
            members.pop(change.member_id, None)
        elif change.kind in (_ADD_VOTER, _ADD_LEARNER):
            if not (member := msgspec.json.decode(change.context, type=_Member)).is_promote:
                members.setdefault(change.member_id, member)
            elif change.member_id in members:
                members[change.member_id].is_learner = False
    lists.append(_voters(members))
    return Roll(tail.end, lists[-1], lists[0].union(*lists), lists[0]) if members else None


def _members_in(store: bytes) -> dict[int, _Member]:
    listed = msgspec.json.decode(store, type=_Store).root.below["0"].below["members"].below
    return {
        int(member_id, 16): msgspec.json.decode(node.below["raftAttributes"].value, type=_Member)
        for member_id, node in listed.items()
    }


def _voters(members: dict[int, _Member]) -> frozenset[str]:
    return frozenset(url for one in members.values() if not one.is_learner for url in one.peer_urls or ())
