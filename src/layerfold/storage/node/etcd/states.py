"""The states of a node's etcd member. `step.py` leads from each to the next.

    Stopped -> Waiting -> Passing (-> Queueing) -> Launching -> Joining -> Voting -> Stopping -> Stopped
                       -> Confirming            ->

A node that is Passing, Queueing or Confirming says "starting", and goes back to Waiting if it must not start.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from layerfold.storage.listing import Newness
from layerfold.storage.messages import NodeInfo, Obstacle, Position, Roll
from layerfold.storage.node.etcd.admin import EtcdMember
from layerfold.storage.node.etcd.child import Written
from layerfold.storage.node.etcd.wal import Identity

Survey = Mapping[str, NodeInfo]
BROKEN = 2
"""After this many faults of its own, a folder counts as empty."""


class Record(NamedTuple):
    """What has gone wrong since the member last served."""

    bad_starts: int = 0
    folder_faults: int = 0
    unknown_faults: int = 0
    replaces: bool = False
    """The folder is given up once the others have a quorum."""
    is_outgrown: bool = False
    """The folder has a ledger that the cluster left behind, so it counts as empty."""
    last: Obstacle | None = None
    cut_from: frozenset[str] = frozenset()
    """The nodes whose members its own could not call, when it last ran. See `cuts.py`."""

    def broken(self) -> "Record":
        """etcd cannot run on the folder."""
        return self._replace(bad_starts=self.bad_starts + BROKEN, folder_faults=self.folder_faults + BROKEN)


class Log(NamedTuple):
    """What a node knows of its stopped member's folder."""

    position: Position | None = None
    unreadable: str = ""
    """Why. It may hold the best log, so the node counts as down."""
    is_set_aside: bool = False
    """Until it is read again, that folder may come back."""
    is_outgrown: bool = False
    """It lacks the lists of `judged_by`. It ranks last, since its term may come from running on alone."""
    judged_by: Newness | None = None
    roll: Roll | None = None


class Launch(NamedTuple):
    peer_urls: Mapping[str, str]
    founding_token: str | None = None
    begins_rescue: bool = False
    empty_as: Identity | None = None
    """For a member that joins with no folder."""
    fence: Position | None = None
    """See `wal.fence`."""
    as_the_only_voter: bool = False
    """As in a rescue, but on a log that has every write."""


class Stop(NamedTuple):
    why: Obstacle
    replaces: bool = False
    same_life: bool = False
    written: Written | None = None
    """If it may start again in place."""


@dataclass(frozen=True)
class Stopped:
    record: Record


@dataclass(frozen=True)
class Attached:
    """The node only stores blobs, and has found its cluster's ledger."""


@dataclass(frozen=True)
class Waiting:
    record: Record
    log: Log
    since_s: float
    first_barrier_s: float | None = None
    has_no_vote: bool = False
    """By the list of a member that runs."""
    misses_a_node: bool = False
    relays: Mapping[str, str] = field(default_factory=dict)
    """The nodes that it heard only through a third at its last look, each with the URL of that third."""


@dataclass(frozen=True)
class _Announced:
    wait: Waiting

    @property
    def record(self) -> Record:
        return self.wait.record


@dataclass(frozen=True)
class Passing(_Announced):
    """It commits the barrier through the others."""

    others: Survey
    guide: NodeInfo
    is_rescue: bool


@dataclass(frozen=True)
class Queueing(_Announced):
    """It has passed the barrier, and is to start empty."""

    guide: NodeInfo
    members: list[EtcdMember]
    is_rescue: bool
    joins_anew: bool


@dataclass(frozen=True)
class Confirming(_Announced):
    """It has a place among the best logs, and asks everyone again."""


@dataclass(frozen=True)
class Launching:
    record: Record
    launch: Launch
    is_in_place: bool = False


@dataclass(frozen=True)
class Joining:
    """etcd runs, and has yet to have a vote and read the ledger."""

    record: Record
    glanced_s: float
    progressed_s: float
    progress: int = 0
    must_mark: bool = False
    """It begins a rescue."""
    has_claimed: bool = False
    """See `EtcdAdmin.claim_place`."""
    is_in_place: bool = False
    """It has kept its place through a restart. A stop would give that up."""


@dataclass(frozen=True)
class Voting:
    """It serves while its copy is found sound."""

    record: Record
    glanced_s: float
    compared_s: float = -math.inf
    frozen_glances: int = 0
    """In a row, at which its etcd took a connection and said nothing."""


@dataclass(frozen=True)
class Stopping:
    record: Record
    was_judged: bool
    stop: Stop | None = None
    """None if etcd has exited."""


Starting = Waiting | Passing | Queueing | Confirming
Running = Joining | Voting
State = Stopped | Attached | Starting | Launching | Running | Stopping


class Next(NamedTuple):
    state: State
    pause_s: float = 0.0
