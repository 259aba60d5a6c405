"""The JSON messages of the phone protocol. `docs/protocol.md` is their reference."""

import hashlib
from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType, field, structs

from layerfold.protocol.layout import Layout
from layerfold.protocol.masking import Dropped
from layerfold.protocol.model_ids import MOST_OFFERED, in_receipts, name_of
from layerfold.protocol.privacy import Bound, Spending
from layerfold.protocol.recipe import Precision as Precision
from layerfold.protocol.recipe import Recipe

PROTOCOL_VERSION = 1
MANIFEST_FORMAT = 1

Index = Annotated[int, Meta(ge=0, le=65_535)]


class Profile(Struct, frozen=True, gc=False):
    """What a phone says that it can afford."""

    budget: Annotated[int, Meta(ge=1, le=65_535)]
    """How many layers it can train."""
    reach: Index = 0
    """The lowest layer that it can train."""
    device_class: Annotated[int, Meta(ge=0, le=7)] = 0
    """Its hardware tier, 0 being the cheapest."""


class TurnReport(Struct, frozen=True):
    """A value that a server does not know counts as "other", and never costs the phone its check-in."""

    outcome: str = "other"
    stage: str = ""
    app: str = ""
    """The app's version."""


class Offer(Struct, frozen=True, omit_defaults=True):
    """A model that the phone has text for."""

    model: str
    """Its name, or its id if the phone has seen a version. That of a deleted model stands for its name."""
    seen_version: Annotated[int, Meta(ge=0)] = 0
    profile: Profile | None = None
    """If it is not the check-in's."""


class CheckIn(Struct, frozen=True):
    profile: Profile
    seen_version: Annotated[int, Meta(ge=0)] = 0
    masks: bool = False
    """It can take part in a masked round."""
    last_turn: TurnReport | None = None
    models: Annotated[tuple[Offer, ...], Meta(max_length=MOST_OFFERED)] | UnsetType = UNSET
    """With none, it offers the first model."""


class VersionRef(Struct, frozen=True, omit_defaults=True):
    version: int
    manifest: str
    """A file name. Every file's name ends in "." and the BLAKE3 hash of its bytes."""
    signature: str
    """Ed25519 over the manifest's bytes, in hex."""
    model: str = ""
    """As in the manifest, which alone vouches for it."""


class Origin(Struct, frozen=True):
    """A version of another model."""

    model: str
    version: int

    def __str__(self) -> str:
        return f"{name_of(self.model)}:{self.version}"


ComeBackReason = Literal["not_sampled", "already_counted", "maker_full", "round_closing", "paused"]


class ComeBack(Struct, frozen=True, tag_field="status", tag="come_back"):
    reason: ComeBackReason
    after_s: float
    before_s: float


class Compare(Struct, frozen=True):
    """Versions for a phone to score on the same held-out text."""

    versions: tuple[VersionRef, ...]
    precision: str

    @property
    def known_precision(self) -> Precision:
        return Recipe(precision=self.precision).known_precision


class SignedKit(Struct, frozen=True):
    """The file from which the phone library trains this model."""

    name: str
    size_bytes: int
    signature: str = ""

    def statement(self, manifest: str) -> bytes:
        """It names the base, so a kit that was replaced cannot be offered for a later version."""
        return f"layerfold kit 1 {manifest} {self.name} {self.size_bytes}".encode()


class Invitation(Struct, frozen=True, tag_field="status", tag="invited"):
    ticket: str
    round: int
    base: VersionRef
    deadline_s: float
    """Seconds from now until the round's deadline."""
    prices: list[float]
    max_layers: int
    files_url: str
    """Put this before a file's name. It may be relative to the server that answered."""
    files_suffix: str = ""
    """And this after it, for a CDN that caches by extension. A file is also served without it."""
    recipe: Recipe = field(default_factory=Recipe)
    next_check_in_s: float = 0.0
    """Seconds from now until this phone is wanted again."""
    private_layers: tuple[int, ...] = ()
    """In a private round: the update must have exactly these. The prices say the same."""
    compare: Compare | None = None
    budget: Bound | None = None
    """None unless the round is private."""
    usual_norms: tuple[float, ...] = ()
    """Asks for gradient importance. By layer: the norm of a usual delta of this maker, or 0 if unknown."""
    sealed_url: str = ""
    """Where to try first for a file, in the form of `sealed_files`. Empty if there is no such place."""
    part_bytes: int = 0
    """If not 0, a larger file should be fetched in parts of this size, since the CDN would not cache it."""
    terms: str = ""
    """In a masked round: the name of the file of its terms."""
    kit: SignedKit | None = None

    @property
    def model(self) -> str:
        """Its name."""
        return name_of(self.base.model)


class CountedLayer(Struct, frozen=True, omit_defaults=True, gc=False):
    """How one layer of an update entered the total: `rint(value * multiplier) << shift`."""

    layer: int
    norm: float
    weight: int
    multiplier: float
    shift: int
    agreement: int = 0
    """How far it points along the layer's earlier steps, from -10,000 to 10,000. 0 in a private round."""
    cell: int = 0
    """In a masked round: which of its maker's sums of that layer it went into."""


class Receipt(Struct, frozen=True, omit_defaults=True, gc=False):
    round: int
    maker: str
    phone: str
    digest: str
    examples: int
    profile: Profile
    layers: tuple[CountedLayer, ...]
    signature: str = ""
    """Over `receipts.statement`. Only answers have it."""
    blinded: str = ""
    """In a private round this is stored and signed in place of the digest."""
    scores: bytes = b""
    """The phone's packed report, on its way to a commit. No answer has it."""
    envelope: bytes = b""
    mark: bytes = b""
    """The same of a masked update: its sealed keys, and what a plan must know of them."""
    model: str = ""
    """See `model_ids.in_receipts`. Only answers have it."""


class FileRef(Struct, frozen=True):
    name: str
    size_bytes: int


class LayerFiles(Struct, frozen=True):
    float32: FileRef
    bfloat16: FileRef
    state: FileRef | None = None
    """The server optimiser's state. Never served to phones."""
    steps: int = 0
    """How many rounds have changed this layer."""

    def stored(self) -> list[FileRef]:
        return [value for value in structs.astuple(self) if isinstance(value, FileRef)]

    int6: FileRef | None = None
    """None if release 0.1.0 stored the layer."""
    average: FileRef | None = None
    """The recent mean of the weights, in float32, which is what to ship. None while that is `float32`."""
    scales: FileRef | UnsetType = UNSET
    """The gains under which phones mask this layer, if a masked round made it."""
    int8: FileRef | UnsetType = UNSET
    """What to ship, in 8 bits. Releases up to 0.4.0 stored none."""

    def weights(self) -> list[FileRef]:
        files = self.float32, self.bfloat16, self.int6, self.average, self.scales, self.int8
        return [file for file in files if file]

    def file(self, precision: Precision) -> FileRef:
        if precision == "int8" and self.int8:
            return self.int8
        if precision in ("average", "int8"):
            return self.average or self.float32
        if precision == "int6" and self.int6:
            return self.int6
        return self.float32 if precision == "float32" else self.bfloat16


class LayerOutcome(Struct, frozen=True):
    """What the round that made a version did to one layer."""

    phones: int
    weight: int
    applied: bool
    clip: float
    unit_exponent: int
    total_hash: str | None
    """None when no phone trained the layer."""
    rate: float = 0.0
    """The rate that the server optimiser stepped with."""
    lost: int = 0
    """Phones whose share of this layer was on no disk any more. They are not in `phones`."""
    damping: float = 1.0
    """What the optimiser multiplied the mean by. It is under 1 when one maker began to push the layer."""
    shrinking: float = 1.0
    """What it first scaled its state by. It is under 1 when `recipe.rate` has fallen since the last step."""
    rising: float = 1.0
    """The most that Adam's spread was then scaled by. It is over 1 for a time after that rate has risen."""
    opened: int | UnsetType = UNSET
    """In a masked round: the phones whose buckets were opened and found sound. Q counts these."""
    dropped: tuple[Dropped, ...] | UnsetType = UNSET
    grid_exponent: int | None = None
    """Packed updates were rounded to multiples of 2 to this power. None if the round had no such grid."""

    @property
    def toward_quorum(self) -> int:
        return self.phones if self.opened is UNSET else self.opened


class Unhonoured(Struct, frozen=True):
    """A receipt with layers that are in no total, because more than a minority of disks was lost."""

    maker: str
    phone: str
    digest: str
    layers: list[int]


class RoundRecord(Struct, frozen=True):
    phones: int
    quorum: int
    optimiser: str
    layers: tuple[LayerOutcome, ...]
    receipts: tuple[FileRef, ...]
    """Shards of the round's receipts. Never served to phones."""
    receipt_lists: tuple[str, ...] = ()
    """The hash of each maker's receipts, by which it can check them without seeing the others'."""
    ended: bool = False
    """An operator ended the round."""
    unhonoured: FileRef | None = None
    """A list of `Unhonoured`, kept as long as the receipts."""
    scores: FileRef | None = None
    """A `scores.RoundScores`. Never served to phones."""
    failed: tuple[str, ...] = ()
    """What could not be computed, and was passed over by an operator: "layer N", "scores" or "learning"."""
    recipe: Recipe | None = None
    """What the round's invitations asked for. None up to release 0.4.0."""


class Manifest(Struct, frozen=True, kw_only=True):
    format: int = MANIFEST_FORMAT
    version: int
    previous: str | None
    """The name of the manifest before this one."""
    layout: Layout
    layers: tuple[LayerFiles, ...]
    frozen: FileRef | None
    assets: dict[str, FileRef] = {}
    """The checkpoint's other files, such as `config.json`."""
    learning: FileRef
    """The learning state that the next round starts from. Never served to phones."""
    round: RoundRecord | None
    """None for a version that was loaded or restored, not trained."""
    reverted_to: int | None = None
    """Set if an operator had this version take that one's weights. Its round then applied no layer."""
    taken_from: Origin | UnsetType = UNSET
    """The same, if the weights were another model's."""
    privacy: Spending | None = None
    """None until the first private round."""
    salt: str = ""
    """Drawn whenever weights are loaded or restored, so that no two histories share noise or blinding."""
    began_unprotected: bool = False
    """Version 0 came from another cluster's rounds without privacy. They are listed as round 0."""
    inherited: dict[str, float] | UnsetType = UNSET
    """Another model's id -> the part of the account's rho that came from its rounds."""
    model: str | UnsetType = UNSET
    """Its id, unless that is empty."""

    @property
    def is_private(self) -> bool:
        return self.privacy is not None and self.privacy.private_since is not None

    def layer_files(self, precision: Precision) -> list[FileRef]:
        return [layer.file(precision) for layer in self.layers]


class Release(Struct, frozen=True, omit_defaults=True):
    number: int
    target: VersionRef
    signature: str = ""
    """Over `statement`. Only the answer to a phone has it."""
    files_url: str | None = None
    """As in an invitation. None for the server that answered."""
    files_suffix: str = ""
    sealed_url: str = ""
    part_bytes: int = 0
    int8_signature: str = ""
    """Over `int8_statement`, if the release ships in 8 bits. A phone that ignores it gets float32."""

    def int8_statement(self, token: str) -> bytes:
        return self.statement(token) + b" int8"

    def statement(self, token: str) -> bytes:
        """It names who asked, because during a trial one number has two targets."""
        asker, target = hashlib.sha256(token.encode()).hexdigest(), self.target
        text = f"layerfold release 1 {self.number} {target.version} {target.manifest} {asker}"
        return (f"{text} {target.model}" if in_receipts(target.model) else text).encode()


class SignedKeyring(Struct, frozen=True):
    root_key: str
    """For people. A phone uses the one that it shipped with."""
    text: str
    """A `keyring.Keyring` in JSON."""
    signature: str


class ServerInfo(Struct, frozen=True):
    protocol: int
    manifest_key: str
    """The Ed25519 public key that signs manifests, in hex."""
    keyring: SignedKeyring | None = None
    files_url: str | None = None
    """As in a release."""
    files_suffix: str = ""
    countersignature: str = ""
    """`manifest_key`'s, of the keyring. By it a phone that pins that key learns the earlier ones."""
    cluster: str = ""
    """What tokens name. A phone believes only the keyring's word for it."""
    sealed_url: str = ""
    part_bytes: int = 0
