"""What differs between kinds of round: how they invite, check, fold, release and record.

Claims, commits, replays, the close and the publishing are the same for all, and ask the round's scheme.
Every aggregator builds its own from the round's settings and base version, at any point in the round. So
two of them must give the same answers, and `finalise` and `release` must bear being done again by another.
Either may raise `Awaiting` while it needs another party: the close then waits, and `status` says why.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any, ClassVar, Generic, NamedTuple, Protocol, TypeVar

from msgspec.structs import replace

from layerfold.aggregator.state.commits import Receipts
from layerfold.aggregator.state.digest import Counts, Final
from layerfold.aggregator.state.view import View
from layerfold.errors import Missing
from layerfold.learning.fixed_point import Scaled, unit_exponent
from layerfold.learning.optimiser import Step, age_after
from layerfold.learning.policy import Policy
from layerfold.learning.state import LearningState
from layerfold.learning.sums import SumPart
from layerfold.privacy import worth
from layerfold.protocol.messages import CheckIn, Invitation, LayerOutcome, Manifest, Profile, Receipt
from layerfold.protocol.names import Bytes, matches
from layerfold.protocol.privacy import Spending
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.receipt_table import Table
from layerfold.protocol.records import Count, Kit, Reduced
from layerfold.protocol.scores import Figures, Trend
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.tickets import Ticket
from layerfold.protocol.tokens import Caller
from layerfold.protocol.update import Update, UpdateFormat
from layerfold.protocol.weights import Floats

T = TypeVar("T")


class Compute(Protocol):
    """Runs work on a thread."""

    async def __call__(self, work: Callable[[], T], /) -> T: ...


class BodyFormat(Protocol):
    max_bytes: int

    def parse(self, body: Bytes, /) -> Update:
        """A replay folds these layers as they were counted, with no second check."""


class Sent(NamedTuple):
    """A whole body, not yet hashed."""

    ticket: Ticket
    digest: str
    body: Bytes


Verdict = tuple[Receipt, list[Scaled]] | Exception


class LayerSum(Protocol):
    """One incarnation's updates to one layer. The order in which they are added must not matter."""

    def add(self, *updates: Scaled) -> None: ...

    def whole(self) -> list[SumPart]: ...

    def parts(self) -> dict[int, SumPart]:
        """Those that may have changed since the last call. Each replaces the stored one of its number."""


class LayerTotal(Protocol):
    """Parts of any sums of one layer, or of other totals, in any order."""

    def add(self, part: SumPart) -> None: ...

    def parts(self, may_narrow: bool) -> list[SumPart]: ...


TotalT = TypeVar("TotalT", bound=LayerTotal)


class Start(NamedTuple):
    """What a round begins from."""

    settings: RoundSettings
    base: Manifest
    learning: LearningState
    ledger_format: int
    """The round's."""
    failure: str = ""
    """Why the base's learning state is of no use. `learning` then stands in, only to end the round."""


class Guest(NamedTuple):
    """A phone that is about to be invited, and the round as it then stands."""

    maker: str
    phone: str
    profile: Profile
    by_layer: Sequence[int]
    short: Collection[int] | None
    """Once the round is due: the layers that need this maker's phones."""
    unfilled: Collection[int] = ()
    """Those of them on which its maker has begun a bucket."""


class Sealed(NamedTuple):
    """A sealed round, as a bookkeeper has it."""

    view: View
    counts: Counts
    receipts: Receipts
    is_withheld: bool
    """It may release nothing."""


class Released(NamedTuple):
    result: Reduced
    """The layer as it would carry over, with all that `outcome` needs to know of its total."""
    mean: Floats | None
    """What to step with. With None the layer carries over, even at Q."""


class Scheme(ABC, Generic[TotalT]):
    hides_lengths: ClassVar[bool] = False
    """No length of what is stored or sent may depend on the phones' values."""
    needs_proofs: ClassVar[bool] = False
    """Its tickets name layers, and carry a proof: `privacy/proofs.py`."""
    releases_any_total: ClassVar[bool] = False
    """Also that of a layer below Q."""
    bears_lost_shares: ClassVar[bool] = True
    """In a round that an operator ends, a layer goes on with the shares that are left."""
    needs_all_receipts: ClassVar[bool] = False
    """Every aggregator keeps books in a close, and calls `finalise` itself."""
    has_terms: ClassVar[bool] = False
    """What it asks of phones is fixed as it opens, a comparison included."""

    def __init__(self, start: Start) -> None:
        self.settings, self.base, self.learning, ledger_format, self.failure = start
        self.number = self.base.version + 1
        self.policy = Policy(self.learning, self.base.layout, self.settings, ledger_format)
        self.format: BodyFormat = UpdateFormat(self.base.layout, self.settings.max_layers)
        self.layers = range(len(self.base.layers))
        """Those that phones may train."""
        self.is_spent = False
        """The round takes no update, until its settings change."""
        self.is_too_dear = False
        """Spending that was declared since it opened leaves it no room. It then closes only if empty."""
        self.is_outdated = False
        """Phones may refuse its terms, or not be invited under them. It then closes if it is empty."""
        self.shut_keys: tuple[str, ...] = ()
        """The ids of the makers' keys whose phones it cannot take now, by the leader's beat."""
        self.found_shut: tuple[str, ...] | None = None
        self.is_void = False
        """Only the leader finds these two. It closes a void round if that is empty."""
        self.least_phones = 0
        """With fewer it waits, and if it is ended it is withheld."""
        self.gap, self.resting = 1, 0
        """A phone counts once in so many rounds, and so many phones have no turn in this one."""
        self.has_receipts = False
        self.may_idle = False
        """It would be out of turns if those were the whole fleet."""
        self.is_out_of_turns = False
        """Too few are left. A thin round then ends at its deadline, so that turns come back."""

    @property
    def is_prepared(self) -> bool:
        """Until then it takes no update."""
        return True

    async def prepare(self, view: View) -> bool:
        """The leader's work while it is not prepared. Return whether that changed the ledger."""
        return False

    def lead(self, view: View) -> None:
        """The leader's work while the round is open, at each of its steps. It must not wait."""

    def awaits(self, holder: str) -> bool:
        """Whether `lead` still needs that key holder's answer."""
        return False

    def warnings(self) -> list[str]:
        """For `status`."""
        return []

    def quorum(self, least_phones: int) -> int:
        """Q. A privacy budget can raise it above the setting."""
        return max(self.settings.quorum, worth.layer_quorum(least_phones, len(self.layers)))

    async def catch_up(self, view: View) -> None:
        """Read from the ledger what this view names, before its commits and before `follow`."""

    def follow(self, view: View) -> None:
        """Each view of its round, in order, before anything acts on it. It must not wait."""

    def end(self, leads: bool) -> None:
        """Another round has opened. It must not wait."""

    def require_learning(self) -> None:
        """Before any arithmetic that rests on it."""
        if self.failure:
            raise ValueError(self.failure)

    @property
    def mask_bits(self) -> int:
        return 0

    async def abandon(self) -> None:
        """Its model has been deleted."""

    # Invite

    def can_invite(self, caller: Caller, request: CheckIn) -> bool:
        return True

    def most_phones(self, maker: str, is_short: bool = False) -> int | None:
        """The maker's sums have room for no more. `is_short` says that the round is due and not enough."""
        return None

    def rounds_out(self, maker: str) -> int:
        """For how many, this one included, its phones sit out since they could not fill a bucket."""
        return 0

    def is_beyond(self, request: CheckIn) -> bool:
        """That app can take part in no round of this kind."""
        return False

    def kit(self, view: View) -> Kit | None:
        return view.config.kit

    def most_comparers(self, maker: str, asked: int) -> int:
        """How many of that maker's phones are asked to compare two versions, if the operator said so many."""
        return asked

    def public_file(self, name: str) -> bytes:
        """One that invitations name, and that is not in storage."""
        raise Missing(f"round {self.number} has no such file")

    async def rounds_of_rest(self, phone_key: str) -> int:
        """How many rounds the phone must still rest after its last private turn."""
        return 0

    @abstractmethod
    def invite(self, draft: Invitation, guest: Guest) -> Invitation:
        """Add what the phone is to train, and how. The ticket comes later, and names `private_layers`."""

    # Check

    def check_all(self, bodies: Sequence[Sent]) -> list[Verdict]:
        """On a thread."""
        return list(map(self.verdict_on, bodies))

    def verdict_on(self, sent: Sent) -> Verdict:
        try:
            return self.check_sent(*sent)
        except Exception as error:
            return error

    def check_sent(self, ticket: Ticket, digest: str, body: Bytes, /) -> tuple[Receipt, list[Scaled]]:
        """As `check`, of a body not yet hashed. The hash comes first, since other refusals are final."""
        if not matches(digest, body):
            raise Refusal(Reason.DIGEST_MISMATCH, "the body's hash is not the digest in the address")
        return self.check(ticket, digest, body)

    @abstractmethod
    def check(self, ticket: Ticket, digest: str, body: Bytes, /) -> tuple[Receipt, list[Scaled]]:
        """On a thread. Return the receipt to store if the update is committed, and its layers.

        A `Refusal` is final, so it must be every aggregator's verdict on these bytes. The body may be
        checked again, or never counted.
        """

    # Fold

    @abstractmethod
    def new_sum(self, layer: int) -> LayerSum: ...

    @abstractmethod
    def new_total(self, layer: int) -> TotalT: ...

    def to_store(self, running: LayerSum, number: int, part: SumPart) -> SumPart:
        """On a thread. It raises `Unavailable` rather than let a spoiled part take the place of logs."""
        return part

    async def sift(self, layer: int, total: TotalT, compute: Compute) -> bool:
        """Takes out whatever is not what the receipts say, and returns whether all was."""
        return True

    @property
    def is_logged(self) -> bool:
        """Whether a commit may store a log in place of the sums that it changed."""
        return True

    def can_merge(self, updates: Sequence[Scaled]) -> bool:
        """Whether some of one layer's updates add up to one that is no larger, and so make a shorter log."""
        return False

    def merge(self, updates: list[Scaled]) -> list[Scaled]:
        """On a thread."""
        return updates

    def phones_in(self, updates: Sequence[Scaled]) -> int:
        return len(updates)

    @property
    def has_wide_sums(self) -> bool:
        """Whether a sum usually outgrows its 32 bits."""
        return False

    def sum_bytes(self, layer: int) -> int:
        """About what a sum takes to store."""
        return 4 * self.base.layout.layers[layer].size

    def pooled_bytes(self, layer: int) -> int:
        """How much of that must be in memory."""
        return self.sum_bytes(layer)

    def committed(self, receipts: Sequence[Receipt]) -> None:
        """This aggregator's, as `check` gave them. It must not wait."""

    def count(self, commit: Table, counts: Counts) -> None:
        """Given each commit once, when it is in `counts`. It adds what only the scheme can tell."""

    def closed_layers(self, maker: str) -> Collection[int]:
        """Those that its phones are not asked to train."""
        return ()

    # Release

    @abstractmethod
    async def finalise(self, sealed: Sealed, compute: Compute) -> Final:
        """What reducers need of the receipts. Every bookkeeper works it out, and the others read it."""

    @abstractmethod
    async def release(
        self, final: Final, layer: int, total: TotalT, counted: Count, blank: Reduced, compute: Compute
    ) -> Released:
        """The only way out for a total. `blank` is the result of a layer that has none."""

    @abstractmethod
    def step(
        self, final: Final, layer: int, weights: Floats, mean: Floats, state: Mapping[str, Floats]
    ) -> Step | None:
        """On a thread. None if an operator has passed over what it needs."""

    def age(self, layer: int, stepped: Step) -> int:
        """The count that sets the length of the layer's average, after that step."""
        return age_after(self.base.layers[layer].known_age, stepped.pace)

    # Record

    def noise_secret_to_keep(self, made: Manifest) -> str:
        """For the record of the round after the one that made this version."""
        return ""

    async def gather_figures(self, compute: Compute) -> None:
        """The leader awaits this before `figures`."""

    @abstractmethod
    def figures(
        self,
        sealed: Sealed,
        reports: Mapping[str, Sequence[bytes]],
        trends: Mapping[str, Trend] | None,
    ) -> dict[str, list[Figures | None]] | None:
        """By maker: of the base version, and then of any comparison. None to store no scores at all.

        `trends` are the makers' recent figures, or None if the last round's file was not found.
        """

    def has_read_reports(self, view: View) -> bool:
        """False if `figures` lacks some that enough phones sent."""
        return True

    @abstractmethod
    def advance(self, receipts: Table) -> LearningState:
        """As far as the receipts decide it. This runs while the layers are reduced."""

    def learnt(self, advanced: LearningState, results: Mapping[int, Reduced]) -> LearningState:
        """With what the layers' results add."""
        paces = advanced.paces | {layer: one.pace for layer, one in results.items() if one.pace}
        return replace(advanced, paces=dict(sorted(paces.items())))

    def outcome(
        self, final: Final | None, layer: int, honoured: Count, result: Reduced | None, quorum: int
    ) -> LayerOutcome:
        """`honoured` are the layer's updates that were not lost. It has no `result` if it had no update."""
        result, clip = result if honoured.phones else None, self.policy.clip(layer)
        rescaling = result.pace.rescaling if result and result.pace else 1.0
        return LayerOutcome(
            phones=honoured.phones,
            weight=honoured.weight,
            applied=bool(result and honoured.phones >= quorum and not result.failed),
            clip=clip,
            unit_exponent=unit_exponent(clip),
            shrinking=min(1.0, rescaling),
            rising=max(1.0, rescaling),
            whitening=result.pace.whitening if result and result.pace else 0.0,
            total_hash=(result.total_hash or None) if result else None,
            rate=result.rate if result else 0.0,
        )

    def spending(self, sealed: Sealed) -> tuple[Spending | None, dict[str, bytes]]:
        """The account after this round, with the new files that it names. None without a budget."""
        return None, {}

    def spent(self) -> Spending | None:
        """The account before this round, for `status`."""
        return self.base.privacy


AnyScheme = Scheme[Any]
