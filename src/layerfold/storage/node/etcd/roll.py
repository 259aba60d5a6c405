"""Who has a vote, by one member's files. etcd shows only what it has applied, and only while it runs."""

import functools
import time
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct, field

from layerfold.storage.messages import Position, Roll
from layerfold.storage.node.etcd import wal

_ADD_VOTER, _REMOVE, _ADD_LEARNER = 0, 1, 3
_AT_REST_NS = 2_000_000_000
"""A file's times are coarse, so one that has just changed may change again unseen."""


class Replay(NamedTuple):
    roll: Roll | None
    ids: dict[str, int]
    """Of the members at the log's end, by peer URL."""
    last_change: int
    """The entry of the last change of members since the snapshot, or 0."""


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
    return replay(folder).roll


def replay(folder: Path) -> Replay:
    """Waiting nodes ask again and again, so the last answer is kept for as long as the files are the same."""
    paths = [*wal.log_files(folder), *sorted(folder.glob("member/snap/*.snap"))]
    marks = tuple((path, (one := path.stat()).st_ino, one.st_size, one.st_ctime_ns) for path in paths)
    is_at_rest = all(time.time_ns() - mark[-1] > _AT_REST_NS for mark in marks)
    return _replayed(folder, marks) if is_at_rest else _replayed.__wrapped__(folder, marks)


@functools.lru_cache(1)
def _replayed(folder: Path, _: object) -> Replay:
    taken_at, store = wal.last_snapshot(folder) or (Position(0, 0), b"")
    members, removals = _members_in(store) if store else ({}, 0)
    tail = wal.tail_after(folder, taken_at)
    lists = list[frozenset[str]]()
    for change in tail.changes:
        if change.entry > tail.committed:
            lists.append(_voters(members))
        if change.kind == _REMOVE:
            removals += members.pop(change.member_id, None) is not None and change.entry <= tail.committed
        elif change.kind in (_ADD_VOTER, _ADD_LEARNER):
            if not (member := msgspec.json.decode(change.context, type=_Member)).is_promote:
                if not _is_refused(member, members.values()):
                    members.setdefault(change.member_id, member)
            elif change.member_id in members:
                members[change.member_id].is_learner = False
    lists.append(_voters(members))
    roll = Roll(tail.end, lists[-1], lists[0].union(*lists), lists[0], removals) if members else None
    ids = {url: member_id for member_id, one in members.items() for url in one.peer_urls or ()}
    return Replay(roll, ids, tail.changes[-1].entry if tail.changes else 0)


def _is_refused(added: _Member, members: Iterable[_Member]) -> bool:
    """etcd checks an addition only as it applies it, so its log keeps one that it has refused."""
    urls = set(added.peer_urls or ())
    return any(
        (added.is_learner and one.is_learner) or urls.intersection(one.peer_urls or ()) for one in members
    )


def _members_in(store: bytes) -> tuple[dict[int, _Member], int]:
    """With the number that have been removed."""
    cluster = msgspec.json.decode(store, type=_Store).root.below["0"].below
    members = {
        int(member_id, 16): msgspec.json.decode(node.below["raftAttributes"].value, type=_Member)
        for member_id, node in cluster["members"].below.items()
    }
    return members, len(cluster.get("removed_members", _Node()).below)


def _voters(members: dict[int, _Member]) -> frozenset[str]:
    return frozenset(url for one in members.values() if not one.is_learner for url in one.peer_urls or ())
