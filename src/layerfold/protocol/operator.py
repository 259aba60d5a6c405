"""The JSON messages of the operators' routes, under /v1/admin/."""

from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType

from layerfold.protocol.messages import Origin, Release
from layerfold.protocol.model_ids import UNNAMED
from layerfold.protocol.privacy import Spending
from layerfold.protocol.scores import ComparisonResult, Rise, Trend, VersionScores
from layerfold.protocol.scores import Score as Score
from layerfold.protocol.settings import Retention, RoundSettings
from layerfold.protocol.shipping import Shipping
from layerfold.protocol.turn_reports import Turns

REACHES_HEADER = "Layerfold-Reaches"
"""Of an aggregator without the ledger: a 1 or a 0 for each node, in the order of their names."""


class Evaluation(Struct, frozen=True, forbid_unknown_fields=True):
    version: int
    overall: Score
    makers: dict[str, Score]
    text: Annotated[str, Meta(max_length=64)] = ""
    """Marks the text that was scored. Only scores with the same mark can be compared."""
    unknown: dict[str, float] = {}
    """The share of a maker's text that the vocabulary lacks, if it lacks any."""


class EvaluationWatch(Struct, frozen=True):
    """What the watch on the loss knows of one text, as of the newest version that was scored on it."""

    text: str
    version: int
    trends: dict[str, Trend]


Fault = Literal["down", "stranger", "empty", "disk", "ledger_full"]
"""Those that call for different help. An "empty" node has no ledger, and waits for the others."""

Cause = Literal[
    "silent", "tls", "full", "mending", "rescue", "forgot", "unreadable", "damaged", "disputed", "parted"
]
"""What a node's `detail` is about, where anything is decided by that. The last four are of its ledger."""


Holds = Literal["both", "blobs", "ledger"]


class Expiry(Struct, frozen=True):
    """A certificate's end, in Unix seconds."""

    ends_at: Annotated[float, Meta(ge=0, le=253_402_300_799)]
    due_at: float
    """From then on it is warned of."""
    is_own: bool
    """The cluster's authority issued it, so `layerfold certs` renews it."""


class NodeHealth(Struct, frozen=True):
    name: str
    url: str
    ready: bool
    detail: str
    """Why it is not ready, or what it is doing."""
    free_bytes: int | None = None
    """What is left, beyond the reserve for etcd."""
    certificate_expires_at: float | None = None
    fault: Fault | None = None
    clock_ahead_s: float | None = None
    """Of the clock of whoever asked it."""
    recent_starts: int = 0
    """In the last ten minutes. Only a status has this."""
    holds: Holds = "both"
    cause: Cause | None = None
    etcd_version: str = ""
    newest_format: int = 0
    """The newest format of the ledger that it reads. Releases up to 0.6.0 do not say."""
    certificates: tuple[Expiry, ...] = ()
    free_files: int | None = None
    """The inodes that are left, beyond the reserve for etcd. None if its file system has no limit."""
    is_starting: bool = False
    """The node keeps the ledger, and waits to start its etcd member."""
    release: str = ""
    seen_format: int = 0
    """The highest format that it has known the ledger to have."""

    @property
    def answers(self) -> bool:
        return self.fault not in ("down", "stranger")


class AggregatorHealth(Struct, frozen=True):
    name: str
    incarnation: str
    leader: bool
    open_uploads: int
    trouble: str = ""
    clock_ahead_s: float | None = None
    peer_address: str = ""
    cut_off_from: tuple[str, ...] = ()
    """A few of the aggregators that cannot reach it there."""
    failing: tuple[str, ...] = ()
    """The jobs of its own that have lately failed."""
    release: str = ""
    newest_format: int = 0
    """Only the first model's status has these two."""
    in_pool: bool = False


class HolderHealth(Struct, frozen=True):
    name: str
    url: str
    keys: tuple[str, ...]
    trouble: str
    """Empty if it is ready."""
    certificate_expires_at: float | None = None
    certificates: tuple[Expiry, ...] = ()
    release: str = ""
    newest_format: int = 0


class Absence(Struct, frozen=True):
    """An aggregator that has gone, or cannot join."""

    name: str
    since: float
    why: str
    among: int = 1
    """How many had that name then. It is missed while fewer have it."""
    in_pool: bool = False
    """Then a scaler replaces it under another name, so it pages nobody and is soon forgotten."""


class LastBackup(Struct, frozen=True):
    taken_at: float
    version: int


class Reverted(Struct, frozen=True):
    version: int
    reverted_to: int
    at: float
    taken_from: Origin | UnsetType = UNSET
    """Set if that was another model's version."""


class RoundStatus(Struct, frozen=True, kw_only=True):
    number: int
    phase: Literal["open", "closing", "sealed"]
    elapsed_s: float
    invited: int
    counted: int
    by_layer: list[int]
    by_maker: dict[str, int]
    settings: RoundSettings
    quorum: int
    """Q. A privacy budget can raise it above the setting."""
    first_layer: int = 0
    """A private round trains no layer below this."""
    mask_bits: int = 0
    """Of each masked value. It can be more than the setting."""
    is_short: bool = False
    """A close now would not apply every update, or would leave a layer below Q."""
    format: int = 0
    """After an upgrade is finished, it is below the ledger's until the next round."""


class DroppedLayer(Struct, frozen=True):
    layer: int
    maker: str
    why: str
    phones: int


class VersionSummary(Struct, frozen=True, kw_only=True):
    version: int
    published_at: float
    close_s: float
    phones: int
    quorum: int
    by_layer: list[int]
    """Of a masked round, the phones whose buckets were opened."""
    dropped: dict[str, int] = {}
    """How many phones' layers were in buckets that it did not apply, by reason."""
    dropped_layers: list[DroppedLayer] = []
    first_layer: int = 0
    evaluation: Evaluation | None
    reverted_to: int | None = None
    taken_from: Origin | None = None
    recovered_from: int | None = None
    """The version whose weights a restore or a rescue gave this number."""
    rates: list[float] = []
    """What the optimiser stepped each layer with. 0 for a layer that carried over."""
    new_bytes: int = 0
    """What its weights added to each storage node."""
    record_bytes: int = 0
    """What its receipts, scores and manifest added."""
    new_files: int = 0
    """How many files those two figures are of."""


class Baseline(Struct, frozen=True):
    """What changes in the loss are measured from: the release, or version 0 while there is none."""

    version: int
    scores: VersionScores | None
    evaluation: Evaluation | None


class Deletions(Struct, frozen=True):
    versions: int
    """How many would lose their weights."""
    kept: int
    receipt_rounds: int


class OverallPrivacy(Struct, frozen=True, kw_only=True):
    """What the private rounds of all models, deleted ones included, can tell of one phone."""

    epsilon: float
    """If it took part in all of them."""
    epsilon_in_all: float
    """The same."""
    delta: float
    unprotected: tuple[str, ...]
    """The models that had, or may have had, rounds without privacy. No figure covers those rounds."""
    unsettled: tuple[str, ...] = ()
    """The models whose lost rounds are not paid for. They count with their whole budgets."""
    epsilon_known: float = 0.0
    """Without those lost rounds."""
    was_recovered: bool = False
    """So there may have been models of which nothing is known."""


ModelState = Literal["training", "stalled", "paused", "waiting", "unfinished", "lost"]
"""A "waiting" model needs a privacy choice, or a word on lost rounds."""


class ModelRow(Struct, frozen=True):
    name: str
    id: str
    state: ModelState
    """An unfinished or lost model has none of the fields below."""
    version: int | None = None
    published_at: float | None = None
    released: int | None = None
    """To every phone, or to those of the maker that asks."""
    has_masks: bool = False
    budget: float | None = None
    epsilon: float | None = None
    """What it has spent. Only an `Overview` has this."""
    is_unsettled: bool = False
    """It may have spent more, in rounds that were lost."""
    spending: str = ""
    """The last three in words."""


class Overview(Struct, frozen=True):
    models: list[ModelRow]
    privacy: OverallPrivacy | None
    """None if a manifest cannot be read now, or if the token is only for some models."""
    privacy_lines: list[str] = []


class Status(Struct, frozen=True, kw_only=True):
    model: str = UNNAMED
    overview: Overview | None = None
    """None if the cluster has never had another model."""
    version: int
    layers: list[str]
    round: RoundStatus
    waiting_for: str
    """One sentence: why the round has not been published yet."""
    state: ModelState = "training"
    """As the table of models has it."""
    stalled: bool = False
    """The round is unlikely to end until an operator acts."""
    warnings: list[str]
    paused: bool
    next_settings: RoundSettings
    retention: Retention
    release: Release | None
    shipping: Shipping = Shipping()
    held: dict[str, Shipping] = {}
    """What the makers that do not follow `shipping` have in its place."""
    on_trial: list[int] = []
    """The versions that some phones have on trial, the operator's or a maker's."""
    shipping_lines: list[str] = []
    dropped_lines: list[str] = []
    """The buckets that the rounds of `history` dropped, in words."""
    reverts: list[Reverted] = []
    """The last few, oldest first, however long ago."""
    disks_full_in_s: float | None = None
    """At this model's recent pace. None if the retention prevents it, or it is too soon to say."""
    makers: dict[str, list[str]]
    """Maker -> its key ids."""
    history: list[VersionSummary]
    """The newest versions, oldest first."""
    scores: list[VersionScores] = []
    """From the phones, oldest first. A version is scored by the round that trains from it.

    Each median, and the baseline's, is of the makers of the newest. There is none where one is missing.
    """
    baseline: Baseline | None = None
    rises: list[Rise] = []
    evaluated_rises: list[Rise] = []
    """The same of the evaluator's scores. Their mean is under the name "all makers"."""
    comparison: ComparisonResult | None = None
    privacy: Spending | None = None
    """As of the latest version. None if no round was ever private."""
    unprotected: tuple[tuple[int, int], ...] = ()
    unsettled: bool = False
    refusals: dict[str, int]
    last_turns: dict[str, list[Turns]] = {}
    """By maker: how the phones that were invited today or yesterday said that their last turn ended."""
    kit: str | None = None
    aggregators: list[AggregatorHealth]
    absent: list[Absence] = []
    storage: list[NodeHealth]
    holders: list[HolderHealth] = []
    ledger_format: int = 0
    upgrade: str = ""
    """Where an upgrade stands, in words, while one is under way."""
    backup: LastBackup | None = None
    answered_by: str = ""
    """The aggregator's name. Which nodes are down is its own view."""
    date: float = 0.0
    """By the clock of the aggregator that answers."""
    certificates: dict[str, float] = {}
    """When each one's first certificate runs out: the aggregator that answers, nodes and key holders."""
    renewals: dict[str, tuple[Expiry, ...]] = {}
    """For each of those: the first that is due of the cluster's certificates, and of any other issuer's."""
