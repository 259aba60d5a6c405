"""What storage nodes say to their clients and to each other."""

from collections.abc import Mapping
from typing import Literal, NamedTuple

from msgspec import UNSET, Struct, UnsetType, field

from layerfold.protocol.operator import Cause, Expiry, Fault
from layerfold.protocol.records import StorageMap
from layerfold.storage.listing import Listing, Newness

NODE = "/v1/node"  # GET: NodeInfo
LOST = "/v1/lost"  # POST a Word
INVITE = "/v1/invite"  # POST a cluster's id: a node that has never been in one may believe that one
GROWN = "/v1/grown"  # POST a Listing: the node takes it if that outgrows its own
RESTART = "/v1/restart"  # POST a `life`: stop the etcd member of that life, and start it by the rule
DOUBT = "/v1/doubt"  # POST: its copy of the ledger seems damaged, so compare it now
LEAD = "/v1/lead"  # POST: the caller has no leader, so take the lead if that reaches more members
WATCH = "/v1/watch"  # POST "" or the name of a voter that is about to stop: look at all the voters now
WALK = "/v1/walk"  # GET: whether its database is sound, by a walk through its tree now
ROLL = "/v1/roll"  # GET: the Roll of its member's log as that is now, or null
LEDGER_FILES = "/v1/ledger-files"  # GET: a LedgerFile for each file of its member, which must be stopped
LEDGER_BYTES = "/v1/ledger-bytes"  # POST [a LedgerFile's path, an offset]: up to a MiB from there
ETCD_ID = "/v1/etcd-id"  # GET: the number by which its member's log names their etcd cluster
LIFE_OF = "/v1/life-of"  # POST a node's name: the `life` that answers at that node's URL, or ""
RELAY = "/v1/relay"  # POST a Relayed: what that node answers now, for a caller whose own link to it is cut
FROZEN = "/v1/frozen"  # GET: the names of the etcd members that accept its calls and answer none
BLOBS = "/v1/blobs"  # POST: store the blobs that BATCH_HEADER lists. GET BLOBS/NAME: see WANT_HEADER.
COPY = "/v1/copy"  # POST a Copying: fetch those blobs from the other nodes, and store them as for BLOBS
SMALL = "/v1/small"  # POST a list of blob names: name -> bytes, for those up to SMALL_BYTES that it has
HELD = "/v1/held"  # POST a list of blob names: the copies and pieces of them that it vouches for
STORED = "/v1/stored"  # POST the same: all that it has of them, checked or not
DELETE = "/v1/delete"  # POST a list of blob names
CHECK = "/v1/check"  # POST a list of blob names: hash what it has of them, and set aside what is damaged
PUBLISHED = "/v1/published"  # GET: the names of the node's "published" blobs
MANIFESTS = "/v1/manifests"  # GET: the names of its manifests, or of their pieces
DECLARED = "/v1/declared"  # GET: the same for its "declared" blobs
RECEIPTS = "/v1/receipts/"  # GET, and a version: the same for that version's lists of receipts

CLUSTER_HEADER = "Layerfold-Cluster"
"""The id of the caller's cluster, if it knows it."""
CALLER_HEADER = "Layerfold-Caller"
"""NAME=URL of the node that calls, by its settings."""
STRANGER = "that node belongs to another cluster: stop it, or if it is the right one, restart this program"
BATCH_HEADER = "Layerfold-Blobs"
"""NAME:SIZE,NAME:SIZE,... in the order of the body."""
DELETE_HEADER = "Layerfold-Delete"
"""NAME,NAME,... with a write: blobs to delete even if it is refused. That saves each commit a request."""
TURN_HEADER = "Layerfold-Turn"
"""With a write whose body waits for GO_ON. It says how the sender's last write found the link."""
LINK_WAS_FULL, LINK_WAS_CLEAR, LINK_IS_UNKNOWN = "full", "clear", "unknown"
GO_ON, KEEP_WAITING = 100, 102
WANT_HEADER = "Layerfold-Want"
"""With "any", a node sends the blob or else all its pieces of it. With "pieces" it answers HAS_WHOLE for a
blob that it has whole."""
CAUGHT_UP_HEADER = "Layerfold-Caught-Up"
"""Present if the sender has refilled."""
FULL = "the disk is full"
KEPT_FOR_VERSIONS = f"{FULL}, but for the room that it keeps for the versions of the open rounds"
NO_INODES = f"{FULL}: it has no inodes left for more files, as `df -i` shows"
INODES_KEPT = f"{FULL}: its last inodes are kept for the versions of the open rounds"
CANNOT_WRITE = 507
"""With `FULL` in its words, if the disk lacks nothing but room."""
HAS_WHOLE = 409
OTHER_HASH = 422
"""The bytes that were sent are not those that the blob's name promises."""
SHARED_BYTES = 16 << 20
"""A version's files share a request up to this size. A larger one spends its time on its bytes."""
MAX_BATCH_BLOBS = 32
SMALL_BYTES = 64 << 10
ABSENT, SURELY_ABSENT = 404, 410
"""A node gives the second once it has refilled."""

Phase = Literal["waiting", "starting", "running"]
Reached = dict[str, int]
"""By URL, the last entry that each voter's member was seen to have applied."""


def majority(count: int) -> int:
    return count // 2 + 1


def misdirected(info: "NodeInfo") -> str:
    return f"its address leads to {info.name}, which is at {info.url}: correct the address"


def describe_batch(sizes: Mapping[str, int]) -> str:
    return ",".join(f"{name}:{size}" for name, size in sizes.items())


def read_batch(header: str) -> dict[str, int]:
    return {name: int(size) for name, _, size in (item.partition(":") for item in header.split(","))}


class Obstacle(NamedTuple):
    """What keeps a node from being ready. The words are only for showing."""

    words: str = ""
    cause: Cause | None = None


class Position(NamedTuple):
    """The last entry of a Raft log. Of two logs, the greater is the more up to date."""

    term: int
    entry: int


class Roll(Struct, frozen=True, array_like=True):
    """Who has a vote by one member's log, as peer URLs. Release 0.6.0 sends the first four, as an array."""

    end: Position
    voters: frozenset[str]
    """At its end."""
    counted: frozenset[str]
    """With those whose removal it does not know to be committed, which its etcd still counts."""
    settled: frozenset[str]
    """By what it knows to be committed. Its etcd asks these for their votes when it starts."""
    removals: int = 0
    """How many members it knows to have been removed. Its etcd ignores those."""


class Report(Struct, frozen=True):
    """What the start-up rule knows of one node."""

    phase: Phase = "waiting"
    formed: bool = False
    """It has been part of a working cluster."""
    position: Position | None = None
    """Of a waiting node's log. None if it has no usable one."""
    learner: bool = False
    """Its member has no vote yet."""
    original: bool = True
    """Its database has not come from another member's since all agreed."""
    damaged: bool = False
    """If its member runs, it votes and does not serve, until the others can spare it."""
    is_spared: bool = False
    """It passed the barrier to become a learner, and has yet to ask for a vote. No write rests on it."""
    in_rescue: bool = False
    """Its log may be from a rescue's first steps, when etcd had so few voters that one was a quorum."""
    misses_a_node: bool = False
    """So it cannot start by the second way, and loses every tie between logs."""
    cut_from: frozenset[str] = frozenset()
    """The nodes that it hears only through a third, or whose members its own could not call."""
    goes_alone: bool = False
    """Its member went on as the only voter, and too few have joined it yet. Its log may not show that."""
    proven_removals: int = 0
    """See `Memory.proof`."""
    peer_url: str = ""
    roll: Roll | None = field(default=None, name="roll_with_removals")
    """A member that runs gives its own only at ROLL, since its log grows.

    Under the name that release 0.6.0 knows, that would take this node for a silent one.
    """


class Word(Struct, frozen=True):
    """An operator's word to one waiting node, that it need not wait for these nodes' ledgers."""

    life: str = ""
    """The node's. Its etcd member starts once in a life, so the word cannot reach a later start."""
    lost: frozenset[str] = frozenset()


class LedgerFile(Struct, frozen=True):
    path: str
    """Within etcd's folder."""
    size_bytes: int
    """Without the zeros that etcd has set aside at a log's end."""
    mark: str
    """Changes when the file does."""


class Relayed(Struct, frozen=True):
    """A call for a node to make to another node of its own lists."""

    name: str
    route: Literal["/v1/node", "/v1/roll", "/v1/restart"]
    body: str | None = None


class Copying(Struct, frozen=True):
    blobs: list[str]
    source: str
    """The URL of a node that has them whole. It is asked first, if it is a listed one."""
    size_bytes: int = 0
    """Of them all."""
    patience_s: float | UnsetType = UNSET
    """About how long the writer waits. It is only a hint, which release 0.7.0 neither sends nor reads."""


class NodeInfo(Struct, frozen=True, kw_only=True):
    name: str
    url: str
    """Its own, by its settings."""
    ready: bool
    detail: str
    ledger: Literal["etcd", "sqlite"]
    ledger_url: str
    serving: bool
    """Clients may use `ledger_url`."""
    peer_url: str
    nodes: dict[str, str]
    ledger_nodes: dict[str, str] = {}
    elsewhere: dict[str, str] = {}
    """Listed names under which a node has lately called it that has another URL. Only for showing."""
    is_ledger_machine: bool = False
    """By its own settings, which say what it is to be added as."""
    epoch: int
    """The storage epoch at which it last read `nodes`. 0 if they come from its settings."""
    rescued: int = 0
    """The number of the ledger's last rescue, at that time."""
    reshaped: int = 0
    synced_epoch: int
    """It does its part, by the rule, for every blob that the ledger named when this epoch began."""
    is_refilling: bool = False
    """It began with an empty disk, and has not caught up since. So what it lacks proves nothing."""
    stranded_blobs: int = 0
    """Those that no listed node can give, and that the silent node which left the list last may have."""
    life: str
    """Changes whenever its etcd member stops, or ends a rescue."""
    launched_in: str
    """The generation in which its member started, unless that was through a barrier."""
    cluster: str
    formed: bool
    report: Report | None
    """None until it has read its disk."""
    free_bytes: int | None = None
    """What is left, beyond the reserve for etcd."""
    is_out_of_reserve: bool = False
    """So little is left of that reserve that etcd might not start again."""
    certificate_expires_at: float | None = None
    certificates: tuple[Expiry, ...] = ()
    free_files: int | None = None
    fault: Fault | None = None
    cause: Cause | None = None
    date: float | None = None
    uptime_s: float = 0.0
    etcd_version: str = ""
    newest_format: int = 0
    release: str = ""
    seen_format: int = 0
    """The newest format of the ledger that it reads. Releases up to 0.6.0 do not say."""
    follows: frozenset[str] = frozenset()
    """The rescues that its ledger has marked."""
    reached: Reached | None = None
    """Only under `start_without_silent_s`."""
    is_copy: bool = False
    """The same: its files were copied since it last served."""
    is_hung: bool = False
    """Its disk or its loop has stopped, so all else that it says may be long out of date."""
    former_voters: frozenset[str] = frozenset()
    """Their URLs, which newcomers take over. See `node/herald.py`."""
    has_served: bool = False
    """This process has served the history that it follows. So it took part in no rescue since."""

    @property
    def map(self) -> StorageMap:
        return StorageMap(self.nodes, self.ledger_nodes)

    @property
    def newness(self) -> Newness:
        """Of `map`."""
        return Newness(self.rescued, self.reshaped, self.epoch)

    @property
    def listing(self) -> Listing:
        return Listing(self.map, self.newness)

    @property
    def knows_of_suspension(self) -> bool:
        """Up to 0.6.0, nodes kept none of the rules for starting without a silent one."""
        return self.newest_format > 0

    @property
    def is_sound(self) -> bool:
        """Ready, or it would be with more room."""
        return self.ready or self.is_full

    @property
    def is_full(self) -> bool:
        """And nothing else is wrong. A disk that fills by itself stops a little above the reserve."""
        return self.cause == "full"

    @property
    def is_mending(self) -> bool:
        return self.cause == "mending"

    @property
    def in_rescue(self) -> bool:
        return bool(self.report and self.report.in_rescue)

    @property
    def starting(self) -> bool:
        return self.report is not None and self.report.phase == "starting"

    @property
    def learner(self) -> bool:
        return self.report is not None and self.report.learner

    @property
    def damaged(self) -> bool:
        return self.report is not None and self.report.damaged

    @property
    def running(self) -> bool:
        return self.report is not None and self.report.phase == "running"
