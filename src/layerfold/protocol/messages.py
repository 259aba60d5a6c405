"""The JSON messages of the phone protocol. Their strings go into `docs/reference/messages.md`."""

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
MOST_SERVERS = 8
"""In an invitation."""

Index = Annotated[int, Meta(ge=0, le=65_535)]
Whole = Annotated[int, Meta(ge=0, le=10**18)]
"""One that a server can pass on to another."""


class Profile(Struct, frozen=True, gc=False):
    """What a phone says that it can afford. It informs prices and weights, and binds no upload."""

    budget: Annotated[int, Meta(ge=1, le=65_535)]
    """How many layers it can train, a head included."""
    reach: Index = 0
    """The lowest layer that it can train."""
    device_class: Annotated[int, Meta(ge=0, le=7)] = 0
    """Its hardware tier, 0 being the cheapest."""


class TurnReport(Struct, frozen=True):
    """How the last turn ended. A word that a server does not know counts as `other`, and is no error."""

    outcome: str = "other"
    """`finished`, `killed`, `late`, or [another failure](docs/phone.md#how-a-turn-ends) in lower case.
    Whatever the text can cause must be `finished`, with no stage."""
    stage: str = ""
    """`check_in`, `download`, `training` or `upload`."""
    app: str = ""
    """The app's version. It is cut to 32 characters, and counts as `other` past a maker's 48 rows a day."""
    model: str | UnsetType = UNSET
    """The name of the turn's model. Without one, the report counts for the model that invites the phone."""


class Offer(Struct, frozen=True, omit_defaults=True):
    """A model that the phone has text for."""

    model: str
    """Its name, or its id if the phone has seen a version. That of a deleted model stands for its name."""
    seen_version: Whole = 0
    profile: Profile | None = None
    """If it is not the check-in's."""


class CheckIn(Struct, frozen=True):
    profile: Profile
    seen_version: Whole = 0
    """The highest that the phone has seen. A server that knows no such version answers `behind`."""
    masks: bool | UnsetType = UNSET
    """It can take part in a masked round, which invites no other phone. Send it even if it is false: an app
    that leaves it out is taken to be too old for `int8` files, and is not asked to compare them."""
    last_turn: TurnReport | None = None
    """Send it until the phone is invited."""
    models: Annotated[tuple[Offer, ...], Meta(max_length=MOST_OFFERED)] | UnsetType = UNSET
    """Up to 16, of which the one that is shortest of phones answers. Those that are unknown, or that the
    token leaves out, are passed over. If none is left, the answer is `not_found` or `forbidden`. Without this
    field, the phone offers the first model."""
    terms_format: Whole | UnsetType = UNSET
    """With `masks`: the format of terms that it accepts, which is 2. Left out, it is 1. A masked round of a
    later format answers `forbidden`."""
    lacks_account: bool | UnsetType = UNSET
    """The app bounds its epsilon, and has no record of what it has spent. It is told `counted_in`."""
    homes: Annotated[tuple[str, ...], Meta(max_length=MOST_SERVERS)] | UnsetType = UNSET
    """The homes that the last answer named, if the phone has followed them."""


class FileRef(Struct, frozen=True):
    name: str
    size_bytes: int
    tensors: str | UnsetType = UNSET
    """For the weights that a version ships in float32, and for its frozen ones: a hash of each tensor's
    values, in the layout's order and between spaces. Verdicts know weights by these."""


class VersionRef(Struct, frozen=True, omit_defaults=True):
    version: int
    manifest: str
    """A file name. Every file's name ends in "." and the BLAKE3 hash of its bytes."""
    signature: str
    """By `manifest_key`, over the manifest's bytes."""
    model: str = ""
    """The model's id. Check it against the manifest's, which alone is signed."""
    runnable: FileRef | None = None
    """Only in a release: the version as [one ONNX file](docs/models.md#a-runnable-model)."""


class Origin(Struct, frozen=True):
    """A version of another model."""

    model: str
    version: int

    def __str__(self) -> str:
        return f"{name_of(self.model)}:{self.version}"


ComeBackReason = Literal["not_sampled", "already_counted", "maker_full", "round_closing", "paused"]


class ComeBack(Struct, frozen=True, tag_field="status", tag="come_back"):
    """Come back between `after_s` and `before_s` seconds from now. Even a bad token may get this answer."""

    reason: ComeBackReason
    after_s: float
    before_s: float
    homes: tuple[str, ...] | UnsetType = UNSET
    """Up to 8 base URLs, which say [where to check in next time](docs/protocol.md#which-server-to-ask). A
    phone may ignore them."""


class Compare(Struct, frozen=True):
    """Versions for a phone to score on the same held-out text."""

    versions: tuple[VersionRef, ...]
    precision: str
    """Which of their layers' files to score."""
    overdue_s: float = 10.0
    """If the invitation's `deadline_s` is 0, the comparison may take this long. The round waits as long."""

    @property
    def known_precision(self) -> Precision:
        return Recipe(precision=self.precision).known_precision


class SignedKit(Struct, frozen=True):
    """The file from which the phone library trains this model. It has no encrypted copy."""

    name: str
    size_bytes: int
    signature: str = ""
    """By `manifest_key`, over `layerfold kit 1 MANIFEST NAME SIZE`, where MANIFEST is the base's."""

    def statement(self, manifest: str) -> bytes:
        """It names the base, so a kit that was replaced cannot be offered for a later version."""
        return f"layerfold kit 1 {manifest} {self.name} {self.size_bytes}".encode()


class Invitation(Struct, frozen=True, tag_field="status", tag="invited"):
    ticket: str
    """Opaque. It is the credential for this round's upload, and for its receipt later."""
    round: int
    base: VersionRef
    """The version to train from."""
    deadline_s: float
    """Seconds from now until the round's deadline. A round that reaches its goal closes sooner."""
    prices: list[float]
    """By layer. Prefer cheap layers among those that the phone can afford."""
    max_layers: int
    """The most that an update may have."""
    files_url: str
    """Put this before a file's name. It may be relative to the server that answered."""
    files_suffix: str = ""
    """And this after it, for a CDN that caches by extension. A file is also served without it."""
    recipe: Recipe = field(default_factory=Recipe)
    next_check_in_s: float = 0.0
    """Seconds from now until this phone is wanted again, however this round goes."""
    private_layers: tuple[int, ...] = ()
    """In a private round the update must have exactly these. Their prices are 0, and the others' 10,000."""
    compare: Compare | None = None
    budget: Bound | None = None
    """None unless the round is private. An app that requires privacy must neither train nor upload unless
    both of its numbers are within the app's own limits."""
    usual_norms: tuple[float, ...] = ()
    """Unless it is empty, it asks for [gradient importance](docs/learning.md#gradient-importance). By layer:
    the norm of a usual delta of this maker, or 0 if unknown."""
    sealed_url: str = ""
    """Where a phone may try first for [encrypted files](docs/protocol.md#through-a-cdn), if not empty."""
    part_bytes: int = 0
    """If not 0, a larger file should be fetched in parts of this size, since the CDN would not cache it."""
    terms: str = ""
    """In a masked round: the name of the file of its terms."""
    kit: SignedKit | None = None
    counted_in: dict[str, Bound] | UnsetType = UNSET
    """For a phone that `lacks_account`: by name, the budget of each other private model in whose open round
    it is counted, or from which it rests."""
    servers: tuple[str, ...] | UnsetType = UNSET
    """Up to 8 base URLs, best first, of [the aggregators that serve this
    model](docs/protocol.md#which-server-to-ask). A phone may ignore them."""
    homes: tuple[str, ...] | UnsetType = UNSET
    """As in `ComeBack`."""

    @property
    def model(self) -> str:
        """Its name."""
        return name_of(self.base.model)


class CountedLayer(Struct, frozen=True, omit_defaults=True, gc=False):
    """How one layer of an update [entered the total](docs/reference/tensors.md#arithmetic).

    In a private round, `norm`, `multiplier` and `shift` are 0, and `weight` is 1.
    """

    layer: int
    norm: float
    weight: int
    multiplier: float
    shift: int
    agreement: int = 0
    """How far it points along the layer's earlier steps, from -10,000 to 10,000. 0 in a private round."""
    recent_agreement: int = 0
    """The same, along the latest rounds' updates."""
    cell: int = 0
    """In a masked round: which of its maker's sums of that layer it went into."""
    check: bytes = b""
    """Of a masked layer's codes. No answer has it."""


class Receipt(Struct, frozen=True, omit_defaults=True, gc=False):
    """Says that an update is in that round's totals exactly once."""

    round: int
    maker: str
    phone: str
    digest: str
    examples: int
    """As the update stated. It is 1 in a private round."""
    profile: Profile
    layers: tuple[CountedLayer, ...]
    signature: str = ""
    """Over the receipt's [statement](docs/protocol.md#receipts). Only answers have it."""
    blinded: str = ""
    """In a private round, a keyed and salted hash that is stored and signed in place of the digest. A maker's
    list then has it as `digest` too."""
    scores: bytes = b""
    """The phone's packed report, on its way to a commit. No answer has it."""
    envelope: bytes = b""
    """A masked update's encrypted keys. No answer has it."""
    mark: bytes = b""
    """What a plan must know of those keys. No answer has it."""
    model: str = ""
    """The model's id, unless it is the first. Only answers have it."""


class LayerFiles(Struct, frozen=True):
    """One layer as safetensors files. A layer that did not change keeps its files."""

    float32: FileRef
    bfloat16: FileRef
    state: FileRef | None = None
    """The server optimiser's state. Never served to phones."""
    steps: int = 0
    """How many rounds have changed this layer."""

    def stored(self) -> list[FileRef]:
        return [value for value in structs.astuple(self) if isinstance(value, FileRef)]

    int6: FileRef | None = None
    """[Packed](docs/reference/tensors.md#packed-tensors), to train from. Without it, take `bfloat16`."""
    average: FileRef | None = None
    """The recent mean of the weights in float32, to ship and never to train from. Without it, take
    `float32`."""
    scales: FileRef | UnsetType = UNSET
    """Gains, which only masked rounds of release 0.5.0 made and used."""
    int8: FileRef | UnsetType = UNSET
    """What to ship, in 8 bits. Releases up to 0.4.0 stored none: take `average` then."""
    age: int | UnsetType = UNSET
    """The count that sets [the length of `average`](docs/reference/formulas.md#the-average), if it is not
    `steps`."""

    @property
    def known_age(self) -> int:
        return self.steps if self.age is UNSET else self.age

    def counted(self, steps: int, age: int) -> "LayerFiles":
        return structs.replace(self, steps=steps, age=UNSET if age == steps else age)

    def without_state(self) -> "LayerFiles":
        """The optimiser starts afresh, and the average goes on."""
        return structs.replace(self, state=None).counted(0, self.known_age)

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
    """If false, the layer carried over, though its phones were counted. They were fewer than `quorum`, or the
    round was reverted, or it was ended with the layer in `failed` or with a share of a private layer
    `lost`."""
    clip: float
    unit_exponent: int
    total_hash: str | None
    """None when no phone trained the layer, or fewer than `quorum` without masks."""
    rate: float = 0.0
    """The rate that the server optimiser stepped with."""
    lost: int = 0
    """Phones whose share of this layer was on no disk any more. They are not in `phones`."""
    damping: float = 1.0
    """What the optimiser multiplied the mean by. It is under 1 when one maker began to push the layer."""
    shrinking: float = 1.0
    """What it first scaled its state by. It is under 1 when the phones' deltas have become shorter."""
    rising: float = 1.0
    """The most that Adam's spread was then scaled by. It is over 1 when they have become longer."""
    whitening: float = 0.0
    """The share of the step that was [whitened](docs/reference/formulas.md#whitening), from 0 to 1."""
    opened: int | UnsetType = UNSET
    """In a masked round: the phones whose buckets were opened and found sound. Q counts these."""
    dropped: tuple[Dropped, ...] | UnsetType = UNSET
    grid_exponent: int | None = None
    """Packed updates were rounded to multiples of 2 to this power. None if the round had no such grid."""
    keyed_hash: str | UnsetType = UNSET
    """Below `quorum`, with no masks or budget, it [stands for](docs/reference/tensors.md#arithmetic)
    `total_hash`, by which anyone could test a guess at so few phones' text."""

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
    """Q: the fewest phones that change a layer."""
    optimiser: str
    layers: tuple[LayerOutcome, ...]
    receipts: tuple[FileRef, ...]
    """Shards of the round's receipts. Never served to phones."""
    receipt_lists: tuple[str, ...] = ()
    """The hash of each maker's receipts, by which it can check them without seeing the others'."""
    ended: bool = False
    """An operator ended the round, or it ended by itself because it could change nothing."""
    unhonoured: FileRef | None = None
    """A list of `Unhonoured`, kept as long as the receipts."""
    scores: FileRef | None = None
    """The means of the phones' scores. Never served to phones."""
    failed: tuple[str, ...] = ()
    """What could not be computed, and was passed over by an operator: "layer N", "scores" or "learning"."""
    recipe: Recipe | None = None
    """What the round's invitations asked for. None up to release 0.4.0."""
    goal: int | UnsetType = UNSET
    """This and `fleet` are the settings for which a budget was judged. A rescue takes them from here."""
    fleet: int | UnsetType = UNSET
    least_phones: int | UnsetType = UNSET
    """The same for `masks.least_phones`."""


class Tokenizer(Struct, frozen=True):
    """Tells a model's tokenizer from others, however it was saved."""

    ids: str
    """A hash of its vocabulary, and of the ids that it gives for some texts."""
    files: tuple[str, ...]
    """The `assets` that it is made of."""


class Manifest(Struct, frozen=True, kw_only=True):
    """The signed description of a version, which names all of its files."""

    format: int = MANIFEST_FORMAT
    """Refuse any other value."""
    version: int
    previous: str | None
    """The name of the manifest before this one."""
    layout: Layout
    layers: tuple[LayerFiles, ...]
    frozen: FileRef | None
    """One safetensors file of the tensors that are never trained, in their own types."""
    assets: dict[str, FileRef] = {}
    """The checkpoint's other files, such as `config.json`."""
    tokenizer: Tokenizer | UnsetType = UNSET
    """Absent if `init` could not run one."""
    learning: FileRef
    """The learning state that the next round starts from. Never served to phones."""
    round: RoundRecord | None
    """None for a version that was loaded or restored, not trained."""
    reverted_to: int | None = None
    """Set if an operator had this version take that one's weights. Its round then applied no layer, and
    `steps` start again from 0."""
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
    exported_as: dict[str, tuple[str, ...]] | UnsetType = UNSET
    """The hash of weights that were loaded from an export -> the others that the export noted for them."""
    model: str | UnsetType = UNSET
    """Its id, unless that is empty."""
    ledger_format: int | UnsetType = UNSET
    """The format of the servers' records when this version was made, if above 7. Phones ignore it."""

    @property
    def is_private(self) -> bool:
        return self.privacy is not None and self.privacy.private_since is not None

    def layer_files(self, precision: Precision) -> list[FileRef]:
        return [layer.file(precision) for layer in self.layers]


class Release(Struct, frozen=True, omit_defaults=True):
    """The version that the operator, or the phone's maker, wants the phone to use."""

    number: int
    """It only rises. During a trial, phones get different targets under one number."""
    target: VersionRef
    signature: str = ""
    """Over the release's [statement](docs/protocol.md#the-release). Only the answer to a phone has it."""
    files_url: str | None = None
    """This and the next three are as in an invitation. None stands for the server that answered."""
    files_suffix: str = ""
    sealed_url: str = ""
    part_bytes: int = 0
    int8_signature: str = ""
    """Present if the release ships in 8 bits. A phone that ignores it gets float32."""
    runnable_signature: str = ""
    """The signed statement says which runnable model the target has, or that it has none."""

    def runnable_statement(self, token: str) -> bytes:
        file = self.target.runnable
        return (
            self.statement(token)
            + f" runnable {f'{file.name} {file.size_bytes}' if file else 'none'}".encode()
        )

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
    """A `Keyring` in JSON."""
    signature: str
    """By the root key, over `layerfold keyring`, a line feed and `text`."""


class DeletedModel(Struct, frozen=True):
    rho: float
    """The privacy that its own rounds spent in all."""


class ServerInfo(Struct, frozen=True):
    protocol: int
    manifest_key: str
    """The key that signs manifests. Nothing signs this field, so believe only the keyring's."""
    keyring: SignedKeyring | None = None
    files_url: str | None = None
    """As in a release, and so are `files_suffix`, `sealed_url` and `part_bytes`."""
    files_suffix: str = ""
    countersignature: str = ""
    """After a change of keys: by `manifest_key`, over `layerfold earlier keys`, a line feed and the keyring's
    `text`. By it a phone that pins that key can believe `earlier_keys`."""
    cluster: str = ""
    """What tokens name. A phone believes only the keyring's word for it."""
    sealed_url: str = ""
    part_bytes: int = 0
