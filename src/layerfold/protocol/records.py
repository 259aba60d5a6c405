"""What the ledger holds: every key, and the record under it, which is JSON unless it says otherwise.

The keys in `SHARED` are the cluster's. Each model has its own of all the others: the first model's are as
they stand here, and another's begin with `prefix_of(scope)`. `storage/scopes.py` hides the difference.
"""

import zlib
from typing import Literal

from msgspec import UNSET, Struct, UnsetType, field, json
from msgspec.structs import replace

from layerfold.protocol import formats
from layerfold.protocol.masking import Opening, Seat
from layerfold.protocol.messages import FileRef, LayerFiles, Origin, SignedKeyring, VersionRef
from layerfold.protocol.names import FIRST_SCOPE
from layerfold.protocol.operator import Expiry, Reverted
from layerfold.protocol.pace import Pace
from layerfold.protocol.privacy import Loss, Runs
from layerfold.protocol.scores import Comparison
from layerfold.protocol.settings import Retention, RoundSettings

LEDGER_FORMAT = 8
"""The newest that this release reads, and writes once an operator has finished the upgrade."""
OLDEST_WRITTEN_FORMAT = 7
"""This release can write that one too, and so run beside its servers. The next release keeps this at 7."""
FIRST_ROLLING_FORMAT = 7
"""No earlier one has `FORMAT`, or ran beside another. See journal/rolling-upgrades.md."""

# Small keys that a bookkeeper polls with one read. Other aggregators skip most of those of each incarnation.
LIVE = "live/"
ROUND = "live/round"  # Round
CONFIG = "live/config"  # Config
SECRETS = "live/secrets"  # Secrets
STORAGE = "live/storage"  # StorageMap
LEADER = "live/leader"  # the incarnation that leads, as a JSON string
RELEASE = "live/release"  # shipping.Shipping
CHANNELS = "live/channels"  # channels.Channels
PRUNED = "live/pruned"  # empty. Retention rewrites it with each change, so that caches notice.
SEAL = "live/seal"  # the fingerprint of the seal key, as a JSON string
CLOCK = "live/clock"  # Clock
DIGEST = "live/digest"  # the aggregator's digest.Digest, with more members than bookkeepers or one gone
PLAN = "live/plan"  # Plan
OVERDUE = "live/overdue"  # Overdue
PLACEMENT = "live/placement"  # Placement. Only the first model has it, and it is of them all.
DRAWN = "live/terms"  # the name of the file that TERMS holds, as a JSON string
RESCUE = "live/rescue"  # Rescue, the last one
ROSTER = "live/roster"  # nothing to read. It is rewritten whenever a member comes or goes.
MEMBER = "live/member/"  # + incarnation: Member. Deleting it fences the incarnation for good.
BEAT = "live/beat/"  # + incarnation: Beat
TRAFFIC = "live/traffic/"  # + incarnation: Traffic. It comes and goes with the beat.
SEQUENCE = "live/sequence/"  # + incarnation: the number of its last commit in this round

# The open round's work. Publishing deletes all of it, and SEQUENCE too.
WORK = "work/"
CLAIM = "work/claim/"  # only in a round that format 2 opened. + maker/phone: as CLAIMS, or the incarnation
SEATS = "work/seats/"  # + maker/incarnation: how many of the maker's phones it asks to count
COMMIT = "work/commit/"  # + round/incarnation/sequence: receipt_table.Table, in columns
COUNTED = "work/counted/"  # + incarnation: list[Count], what its receipts add up to in each layer
SUMS = "work/sums/"  # + incarnation/slot: list[Share]. Format 2 had + incarnation: list[Part]
LOG = "work/log/"  # + incarnation/sequence: the names of a commit's log. Format 2 had + incarnation
NOISE = "work/noise/"  # + a Drawer's name, and /strand after the first: a draw of that holder's noise
OF_HOLDER = "noise/"  # + the same: stands for a commit under ENVELOPES, and lists the blobs of that noise
ENVELOPES = "work/envelopes/"  # + incarnation/sequence: the name of a masked commit's envelopes, in a list
LATER_KEYS = "work/later-keys"  # list[vouching.LaterKey], which a masked round took after its terms
DROPPED_KEYS = "work/dropped-keys"  # list[vouching.Signer], whose cells a masked round's plan sets aside
VOTES = "work/votes"  # list[committee.Vote], which let a masked round's plan be opened
LOST = "work/lost/"  # only in format 2. + incarnation: the layers that its replayed sums lack updates of
SEATED = "work/seated"  # digest.Seated
FINAL = "work/final"  # digest.Final, once the round is sealed
REDUCED = "work/reduced/"  # + layer: Reduced

# The leader deletes those of earlier rounds, a few at a time.
CLAIMS = "claim/"  # + round/bucket/maker/phone: [the incarnation, its first commit that may list the phone]
BUCKETS = 256
"""etcd walks all of a span to give its first page. Buckets cut a round's claims into even, known parts."""

TERMS = "terms"  # the aggregator's drawing.Drawn, of the last masked round
OPENED = "opened/"  # + a Drawer's name: the holders' Certificate of the last round whose plan had its noise
VERSION = "version/"  # VersionEntry
COMMANDS = "commands/changes"  # list[commands.Done], the last few
SCORINGS = "commands/scores"  # the same, of those that record a version's scores
ORDERS = "commands/makers/"  # + maker: the same, of those that change its channel
SEARCHED = "searched"  # the first version of release 0.3.0 whose scores may hold an unfiled comparison
# 0.6.0 had "judged", and filed a result under one identity only. So its results are filed again.
# No backup keeps it. Without it, or with an older one after a rescue, the same results are filed again.
JUDGED = "filed"  # the last round up to which VERDICTS has the results of this model's comparisons
EVALUATION = "evaluation/"  # operator.Evaluation

# What only `status` reads. No decision rests on these.
ABSENT = "note/absent/"  # + an aggregator's name: operator.Absence
STARTS = "note/starts/"  # + a storage node's name: the dates of its last few starts
BACKUP = "note/backup"  # operator.LastBackup
TURNS = "note/turns/"  # + a maker's name: list[turn_reports.Day]
WATCH = "note/watch"  # operator.EvaluationWatch

RESTORE = "restore"  # a mark that is present while a restore fills the ledger, which takes many transactions
RESCUES = "rescues/"  # + a rescue's id: empty. It keeps a late node from marking that one again.
EARLY_MAKERS = "makers"  # as Config.makers: those admitted before the first round, which takes them over
RESCUED = "rescued"  # the id of the last rescue that has finished with this model. Not in the first scope.
RESHAPED = "storage/reshaped"  # name -> URL of the last node to leave. Each change of the nodes writes it.
CHANGING = "storage/changing"  # empty. A change of the nodes has begun, and no learner has asked for a vote.
MODELS = "live/models"  # Models. Only the first model reads it with its live keys.
VERDICTS = "verdict/"  # + weights/model: list[scores.Judged], what that model's phones found against them
FORMAT = "format"  # the number of the format that servers may write. It only rises. Every read checks it.
# A backup notes it in its index, and a restore writes it again. A rescue takes the highest on any disk.
SCOPES = "model/"  # + scope/key: the keys of the models beside the first

SHARED = STORAGE, RESHAPED, CHANGING, RESCUE, MODELS, BACKUP, RESCUES, STARTS, VERDICTS, FORMAT
"""Those that end in a slash stand for every key that begins so."""
MOST_MODELS = 60
"""One call to the ledger can then name two keys of each."""


def prefix_of(scope: str) -> str:
    return f"{SCOPES}{scope}/" if scope else ""


def commit_key(round_number: int, incarnation: str, sequence: int) -> str:
    return f"{COMMIT}{round_number}/{incarnation}/{sequence}"


def claims_of(round_number: int) -> str:
    return f"{CLAIMS}{round_number:018d}/"


def log_key(incarnation: str, sequence: int) -> str:
    return f"{LOG}{incarnation}/{sequence:018d}"


def version_key(version: int, prefix: str = VERSION) -> str:
    return f"{prefix}{version:018d}"


def verdict_key(weights: str, model: str = "") -> str:
    return f"{VERDICTS}{weights}/{model}"


class Round(Struct, frozen=True, kw_only=True):
    """The round that will publish version `base.version + 1`."""

    format: int = OLDEST_WRITTEN_FORMAT
    """Of all that the round stores and sends. It follows `FORMAT` only as the next round opens."""
    base: VersionRef
    settings: RoundSettings
    maker_count: int = 1
    """How many makers had a phone counted in the round before, or else how many have keys."""
    phase: Literal["open", "closing", "sealed"] = "open"
    opened_at: float
    """A date for people. No decision rests on it."""
    service_age_s: float = 0.0
    """The length of all earlier rounds on monotonic clocks. A jump of the date cannot age receipts."""
    seal_salt: str = ""
    """Random, and part of the key of its logs and sums. It must never leave TLS, or go into a backup."""
    last_noise_secret: str | UnsetType = UNSET
    """That of the last noise, which this round takes back. It is guarded like the salt, and goes with it."""
    reducers: tuple[str, ...] = ()
    """Set by the seal: the incarnations that share out the layers, the fastest first."""
    unsettled: tuple[str, ...] = ()
    """Those of them that were still saving updates."""
    least_phones: int = 0
    """Set by the seal. With fewer, a private round releases nothing and costs nothing."""
    is_dropped: bool = False
    """Set by the seal. It does so with any number, because it is being reverted."""
    is_upgraded: bool = False
    """Only formats 3 and 4 wrote this, for `opened_in=2`."""
    opened_in: int = 0
    """The format that it was opened in, if it has been upgraded since. Its claims keep that one's keys."""
    was_sealed_at_upgrade: bool = False
    """An earlier release may then have stored files of its version."""
    steady_since: int = 0
    """The rounds from that one to this had one budget, and nothing else moved the account. 0 if unknown.

    It lets a rescue price rounds whose manifests are gone. A restore or a rescue leaves it 0.
    """

    @property
    def number(self) -> int:
        return self.base.version + 1

    @property
    def first_format(self) -> int:
        return 2 if self.is_upgraded else self.opened_in or self.format

    def claim_key(self, phone: str) -> str:
        if self.first_format < 3:
            return CLAIM + phone
        bucket = f"{zlib.crc32(phone.encode()) % BUCKETS:02x}/" if self.first_format >= 5 else ""
        return claims_of(self.number) + bucket + phone

    def stub_key(self, incarnation: str, number: int) -> str:
        """Of one batch of claims. It is the claim of a phone with no maker, so it goes wherever they go."""
        return self.claim_key(f"/{incarnation}/{number}")


def decode_round(data: bytes) -> Round:
    """Read this before any other key: its format is that of the model's other records."""
    return formats.decode(data, Round, LEDGER_FORMAT, "the ledger")


class Models(Struct, frozen=True, omit_defaults=True):
    """Those beside the first. A scope is drawn at random, so a name that is used again gets another."""

    scopes: dict[str, str] = {}
    """By name. One is listed before its first file is written."""
    deleted: tuple[str, ...] = ()
    """Nodes sweep all of these scopes. One that is merely unknown may be newer than a rescued ledger."""
    lost: dict[str, str] = {}
    """Scope -> name, of those of which a rescue found no whole version. What is left of them stays."""
    relisted: tuple[str, ...] = ()
    """Those of them whose versions' entries say what is left, so that nodes can mend and refill it."""
    spent: dict[str, float] = {}
    """A model's id -> the rho of its own rounds, so that the account outlasts the model.

    It also has what each name's weights had inherited: see `across_models.last_account`.
    """
    unprotected: tuple[str, ...] = ()
    """The names of such models that had, or may have had, rounds without privacy."""
    holds: dict[str, tuple[str, ...]] = {}
    """By name: the makers that held its channel. Phones ask by name, so they hold the next one's too."""
    signers: dict[str, tuple[tuple[str, int], ...]] = {}
    """By scope: the public keys that signed such a model's receipts, each with its last round."""
    tokenizers: dict[str, str] = {}
    """By name: a hash of the tokenizer of the last such model that had one."""

    @property
    def every_scope(self) -> list[str]:
        return [FIRST_SCOPE, *self.scopes.values()]


class Rescue(Struct, frozen=True):
    """The ledger started without most of its disks, so it may have gone back."""

    id: str
    has_nodes: bool = False
    """Until then its list of storage nodes may be an old one."""
    is_finished: bool = False
    """Until then it may lack versions that the storage nodes hold, and its open round may be an old one."""
    number: int = 0
    """Rises with `has_nodes`. Epochs go back in a rescue, so lists of nodes are ordered by this first."""


NO_MODEL = "the cluster has no model yet: run `layerfold init MODEL`"
UNFINISHED_RESCUE = "a rescue has begun: `layerfold nodes declare-lost NAME...` must run to its end"


def is_being_rescued(rescue: Rescue | None) -> bool:
    return rescue is not None and not rescue.is_finished


COPY_IS_LATE = "the round that those files were copied for is over"


class Revert(Struct, frozen=True):
    """An operator's word that `round` publishes the weights of `target`. It says nothing to later rounds."""

    id: str
    """Chosen by the caller, so that a retry does not revert a second round."""
    round: int
    target: VersionRef
    """If it is another model's, its manifest is that of a copy, whose files are named for `round`."""
    last: tuple[Reverted, ...] = ()
    """The last few, ending with this one, for operators to see."""

    def up_to(self, version: int) -> "Revert":
        """For a cluster that goes on from `version` under a new number, so that a later one never happens."""
        return Revert(
            self.id, self.round, self.target, tuple(one for one in self.last if one.version <= version)
        )


class Kit(Struct, frozen=True):
    name: str
    size_bytes: int
    window: int
    """The `recipe.window` that it was made for."""
    stamp: str = ""
    """Drawn each time that one is stored."""
    follows: int = 0
    """The ledger's revision just before that."""


class Config(Struct, frozen=True, kw_only=True):
    """What operators change."""

    settings: RoundSettings
    """For the next round."""
    retention: Retention = field(default_factory=Retention)
    paused: bool = False
    ended_round: int = 0
    """The round that an operator has told to close with what it has."""
    hurried_round: int = 0
    """The round that an operator has told to close early, but only if that gives up no update."""
    revert: Revert | None = None
    comparison: Comparison | None = None
    release_floor: int = 0
    """Release numbers start above this. A restore raises it past any that the backup missed."""
    kept_through: int = -1
    """A rescue may have lost pins and releases, so versions up to this stay until a retention is set anew."""
    makers: dict[str, dict[str, str]] = {}
    """Maker -> key id -> Ed25519 public key in hex."""
    holders: dict[str, Seat] = {}
    """The key holders of masked rounds, by name."""
    operators: dict[str, str] = {}
    """Key id -> Ed25519 public key in hex."""
    loss: Loss | None = None
    """While there is one, the cluster stays paused."""
    privacy_choice: Literal["none", "unjudged", "fresh", "settled"] = "settled"
    """Only a trial on loopback has the first two. It is "fresh" until `resume`: `privacy/choice.py`."""
    is_public: bool = False
    """Phones on other machines can reach it, or once could."""
    kit: Kit | None = None
    declared_rho: float = 0.0
    """The most that earlier settings have said was spent. It only ever rises."""
    bound_keys: tuple[str, ...] = ()
    """The ids of the makers' keys whose tokens must name a public cluster. Not among them are those that
    release 0.5.0 or an earlier one admitted, and a test cluster's own."""


class RetiredKeys(Struct, frozen=True):
    """Kept so that a retry of an old update still gets its receipt, with the same signature."""

    ticket_key: bytes
    manifest_key: bytes
    last_round: int

    def __repr__(self) -> str:
        return "RetiredKeys(...)"


class Secrets(Struct, frozen=True, omit_defaults=True):
    ticket_key: bytes
    manifest_key: bytes
    """The 32 bytes of an Ed25519 private key."""
    retired: tuple[RetiredKeys, ...] = ()
    """Oldest first."""
    keyring: SignedKeyring | None = None
    may_be_replaced: bool = False
    """These came back with a backup or an old disk, so the root must not vouch for them unasked."""
    salt: str = ""
    """For the cluster's whole life. It keeps its tickets' proofs apart from another's under one seal key."""
    lost_rounds: Runs = ()
    """Their tickets may have been issued under keys that a restore or a rescue has forgotten."""

    def was_lost(self, round_number: int) -> bool:
        return any(first <= round_number <= last for first, last in self.lost_rounds)

    def lost(self, open_round: int, number: int, unpaid: Loss | None) -> "Secrets":
        """The cluster goes on from `number`. Losses with no `resume` between them count as one."""
        runs = self.lost_rounds
        if unpaid and runs and runs[-1][1] + 1 == open_round:
            runs, open_round = runs[:-1], runs[-1][0]
        return replace(self, lost_rounds=(*runs, (open_round, number)))

    def came_back(self, open_round: int, number: int, unpaid: Loss | None) -> "Secrets":
        """From a backup or an old disk, on which that round was open."""
        return replace(self.lost(open_round, number, unpaid), may_be_replaced=True)

    @property
    def first_key(self) -> bytes:
        """The same for a cluster's whole life, restores included."""
        return self.retired[0].manifest_key if self.retired else self.manifest_key

    def __repr__(self) -> str:
        return "Secrets(...)"


class StorageMap(Struct, frozen=True, omit_defaults=True):
    """The nodes. The revision of this key is the storage epoch: any write to it is a bump."""

    nodes: dict[str, str]
    """Name -> URL of those that hold blobs."""
    ledger_nodes: dict[str, str] = {}
    """Those that keep the ledger, unless the storage nodes do. Only during a move is a node in both."""

    @property
    def voters(self) -> dict[str, str]:
        return self.ledger_nodes or self.nodes

    @property
    def everyone(self) -> dict[str, str]:
        return self.nodes | self.ledger_nodes

    def holds(self, name: str) -> Literal["both", "blobs", "ledger"]:
        if (name in self.nodes) == (name in self.voters):
            return "both"
        return "blobs" if name in self.nodes else "ledger"


class Member(Struct, frozen=True, omit_defaults=True):
    name: str
    address: str = ""
    """Where other aggregators fetch its sums."""
    certified_name: str = ""
    """A name in the certificate that it shows there."""
    memory_bytes: int = 0
    in_pool: bool = False
    """A scaler starts and stops it."""
    site: str = ""
    url: str = ""
    """Where phones reach this very server."""
    voucher: str = ""
    """The seal key's word for the addresses. Only the first model's members have these three."""
    release: str = ""
    newest_format: int = 0
    """Nor has another model's member these two."""


class Place(Struct, frozen=True, array_like=True):
    """The names of the servers that one model lives on."""

    homes: tuple[str, ...]
    standby: str = ""

    @property
    def servers(self) -> tuple[str, ...]:
        return (*self.homes, self.standby) if self.standby else self.homes


Placement = dict[str, Place]
"""By scope. A model that is not in it lives on every server. It is only a hint, so no backup keeps it, and
after a restore or a rescue the first model's leader writes it afresh."""


class Clock(Struct, frozen=True):
    """How long the round has been served, by the leaders' monotonic clocks. Their dates may be wrong."""

    round: int
    age_s: float
    due_at_s: float | None = None
    """Its age when it reached its goal or its deadline."""
    read_at: int = 0
    """The ledger's revision that its writer had seen. A beat can land late, over a newer one."""
    served_s: float = 0.0
    """Its age, with the time for which it was paused."""


class Overdue(Struct, frozen=True):
    """A phone was invited after the round's deadline, and told that the round would wait while it compares.

    The record says nothing of any other round. So no backup keeps it, and a rescue, which drops the open
    round, leaves it without meaning.
    """

    round: int
    ready_at_s: float | None = None
    """The round's age when nothing else held it any more. The wait is counted from then."""


class Plan(Struct, frozen=True):
    """The reducers that the leader means to name at the seal, so that they can fetch old weights ahead."""

    round: int
    roster_revision: int
    reducers: tuple[str, ...]


Limit = Literal["downloads", "uploads", "commits", "trips", "starting"]
"""Only format 2 said "starting"."""


class Room(Struct, frozen=True):
    """What decides whether an aggregator could serve one more model. It is not stored."""

    name: str
    memory_bytes: int
    memory_mb: int
    sealed_url: str
    taken_bytes: int
    """The least that its models need."""


class Beat(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """An incarnation's sign of life, and all that a close must know of it. It rides on claims and commits."""

    round: int = 0
    process: str = ""
    """The same for every incarnation of one process."""
    date: float | None = None
    rest_s: float = 0.0
    """How much later than usual the next beat may come. It is 0 with a claim."""
    is_dozing: bool = False
    """The aggregator's polls are far apart, since nothing is going on. One who has work greets it."""
    trouble: str = ""
    """What is wrong with the aggregator's machine."""
    is_stalling: bool = False
    """Its process keeps stopping for a moment. If that is its `trouble` too, it has stepped aside."""
    is_departing: bool = False
    """It is leaving its pool, and serves only until its models have other homes."""

    # What a close waits for.
    invited: dict[str, int] = {}
    """Process/maker -> its invitations in `round`."""
    open_uploads: int = 0
    is_leaving: bool = False
    """The model has moved to other servers, and this one holds no body."""
    flushed: bool = False
    """The aggregator saw `round` closing, and has committed all that arrived before."""
    unsaved: tuple[str, ...] = ()
    """The last few phones whose bodies arrived here in time, and are not counted yet."""
    awaits_resends: bool = False
    """Bodies that had arrived in time were lost. A closing round then takes uploads, on every aggregator."""
    awaits_turn: bool = False
    """It leads, and `round` would close if other models' closes left its server room."""
    commit_s: float = 0.0
    """How long a commit is expected to take, which is at least as long as any body here has waited."""

    # How a close shares out its work.
    stores_bytes_per_s: int = 0
    """How fast commits have gone here of late. 0 until they have had enough bytes to tell."""
    cut_off_from: tuple[str, ...] = ()
    """A few of the aggregators that cannot reach this one, by name."""
    misses_storage: bool = False
    """In this close, the storage nodes have not been seen to answer this aggregator promptly."""

    # What holds a close up. These are nearly always empty.
    lost_blob: str = ""
    """What storage said of a blob that this round's close needs and no node has."""
    failed_step: str = ""
    """What this round's close needs and cannot compute."""
    awaits: str = ""
    """Whose word this round's close needs and has not had."""
    refills_holders: bool = False
    """Key holders lack envelopes of this round, and are taking them from this aggregator."""
    silent_holders: tuple[str, ...] = ()
    """The key holders that this aggregator waits for and does not hear."""
    shut_keys: tuple[str, ...] = ()
    """Of makers: too few key holders could open their phones' buckets in this round."""


class Traffic(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """An incarnation's hints for admission, and its figures for `status`. No promise rests on any of them.

    They are written with a beat, but only when they have changed, and about once a window of admission.
    No backup keeps them, and a rescue deletes them with the members.
    """

    round: int = 0
    process: str = ""
    away: dict[str, int] = {}
    """Maker -> about how many of its phones this process has told to come back later."""
    fleet: dict[str, int] = {}
    """Maker -> about how many of its phones are away, where `away` has come to add up to far fewer."""
    early: dict[int, float] = {}
    """Of a few phones that just came too soon: a keyed hash -> the seconds that it was told to wait."""
    winners: dict[int, float] = {}
    """The same of a few that were just invited."""
    let_in: tuple[int, ...] = ()
    """A hash of each phone that has just begun its upload here, the newest first."""
    waiting: tuple[int, ...] = ()
    """In a private round that may pass idle, a hash of each phone with a turn that it was first to see."""
    check_ins_per_s: float = 0.0
    limit: Limit | None = None
    """Why this aggregator invites fewer phones than the round wants."""
    trip_s: float = 0.0
    """The mean time from the invitation to the last byte, of the `trips` that ended here in `round`."""
    trips: int = 0
    receipt_s: float = 0.0
    """What a commit has taken here of late, from its start to its receipts. 0 if there was none."""
    commits_grow: bool = False
    """Only 0.7.0 says it, and only 0.7.0 reads it."""
    refusals: dict[str, int] = {}
    failing: tuple[str, ...] = ()
    """The aggregator's own jobs that have lately failed, and were started again."""
    renewals: tuple[Expiry, ...] = ()
    """Its certificates that are due, if it is one of a pool. An operator's commands ask none of those."""


class Part(Struct, frozen=True):
    """A blob of little-endian integers. A layer's total is the sum of its parts, each `<< shift`."""

    layer: int
    name: str
    dtype: Literal["<i4", "<i8", "cells", "~i4"]
    """The last is the first, squeezed. "cells" are a masked round's labelled sums."""
    shift: int
    sealed: bool = False
    """Only format 1 stored parts in the clear."""


class Count(Struct, frozen=True, array_like=True):
    """The updates in a sum of one layer."""

    phones: int = 0
    weight: int = 0

    def __add__(self, other: "Count") -> "Count":
        return Count(self.phones + other.phones, self.weight + other.weight)

    def __str__(self) -> str:
        return f"{self.phones} phones of weight {self.weight}"


class Share(Struct, frozen=True, omit_defaults=True):
    """One incarnation's stored sum of one layer. Its updates of later commits are in their logs."""

    owner: str
    layer: int
    through: int
    """The last commit whose updates it holds."""
    count: Count
    """Of what was folded into it."""
    parts: tuple[Part, ...]
    lacks: tuple[int, ...] = ()
    """The commits whose logs were on no node when it was replayed. Only in a round that an operator ended."""


class Reduced(Struct, frozen=True):
    """One attempt at one layer. Its weights and state are published together or not at all."""

    epoch: int
    """Its files were durable in this storage epoch."""
    total_hash: str
    files: LayerFiles
    rate: float
    lost: tuple[str, ...] = ()
    """The incarnations whose share of the layer was on no node. Only in a round that an operator ended."""
    pace: Pace | None = None
    failed: bool = False
    """Its step could not be computed, so it carries over. Only in a round that an operator ended."""
    lost_commits: dict[str, tuple[int, ...]] = {}
    """For those in `lost` of which only some commits are missing."""
    opening: Opening | None = None
    """Only in a masked round."""
    evenness: float = 0.0
    """Of its mean, for the next round's grid. 0 leaves that as it is."""


class VersionEntry(Struct, frozen=True, kw_only=True):
    """A published version. Retention only ever clears the flags, and deletes what `scored` does not list."""

    ref: VersionRef
    published_at: float
    service_age_s: float = 0.0
    close_s: float = 0.0
    """From the seal to the publishing transaction."""
    has_weights: bool = True
    has_receipts: bool = True
    has_state: bool = True
    """The optimiser's state, which goes with the weights or sooner."""
    first_version: int | None = None
    """The first that had its weights. Releases up to 0.3.0 left it out."""
    taken_from: Origin | UnsetType = UNSET
    comparisons: tuple[Comparison, ...] = ()
    """Those that are `filed_under` it, oldest first. The last of all is in the config."""
    has_scores: bool = True
    """Only a rescue clears this, when the file went with the lost disks."""
    unhonoured: FileRef | None = None
    """Of a version that a rescue published: the receipts that it knew in the round that it dropped."""
    kit: Kit | None = None
    """The config's, when it was published. Storage nodes keep it for as long as the optimiser's state."""
    runnable: FileRef | UnsetType = UNSET
    """Added later, under the number of the round that was then open. It is kept and backed up with the
    weights. A backup or a rescue that finds it lost leaves it out, since it can be made again."""

    @property
    def to_ship(self) -> VersionRef:
        return replace(self.ref, runnable=self.runnable or None)


def decode_entry(data: bytes) -> VersionEntry:
    return json.decode(data, type=VersionEntry)
