"""What must not go backward, for each model."""

import msgspec

from layerfold.errors import LayerfoldError
from layerfold.masks.account import Turn
from layerfold.protocol import model_ids
from layerfold.protocol.messages import Offer, Profile

_LEAST_RESTORE_JUMP = 1000
"""A restore can bring a deleted model back, and numbers its releases from the time in milliseconds."""


class Marks(msgspec.Struct):
    version: int = 0
    release: int = 0


class Reserved(msgspec.Struct):
    """Invitations that raised a model's part of the bound, and that this client has not used."""

    rho_before: float
    tickets: list[str]


class Left(msgspec.Struct):
    """What the phone saw of a cluster that it has left."""

    marks: dict[str, Marks] = {}
    ids: dict[str, str] = {}
    left_under: dict[str, str] = {}


class Seen(msgspec.Struct):
    marks: dict[str, Marks] = {}
    """By scope. A model that takes a deleted one's name starts again at version 0."""
    ids: dict[str, str] = {}
    """By name, the last that was signed."""
    budgets: dict[str, float] = {}
    """By cluster and id, the rho that is set aside for a model without masks."""
    unused: dict[str, Reserved] = {}
    """By the keys of `budgets`."""
    turns: list[Turn] = []
    """A copy of the turns file, for a client that has no `masking`, or another file."""
    invited: dict[str, dict[str, Turn]] = {}
    """By turns file and model, the last masked invitation. Without that file it counts as taken."""
    has_account: bool = False
    """A server has told it of any turns that it may have forgotten."""
    too_dear: list[str] = []
    """The names whose invitations have just failed. Such a model needs phones most, so it gives way."""
    offered: list[str] = []
    """The names in the last check-in that was answered. Its wait says nothing of other models."""
    checked_in_at: float = 0
    """The Unix time of that check-in. If the date is earlier, it has been set back."""
    homes: tuple[str, ...] = ()
    """The homes that the answer to the last check-in named."""
    left_under: dict[str, str] = {}
    """By the id of each model that gave a release: the hash of the token under which a namesake then gave
    one, or nothing. A release is signed for its token, so one for a later token is no replay."""
    cluster: str = ""
    """The one that all but the privacy account is about."""
    pinned_key: str = ""
    """The app's `manifest_key` when a server last stated `cluster`."""
    elsewhere: dict[str, Left] = {}

    @classmethod
    def of_text(cls, saved: str | None) -> "Seen":
        try:
            return msgspec.json.decode(saved, type=cls) if saved else cls()
        except (ValueError, RecursionError) as error:
            raise LayerfoldError(f"the saved seen_models is damaged: {error}") from None

    @property
    def text(self) -> str:
        return msgspec.json.encode(self).decode()

    @property
    def first_id(self) -> str:
        return next((each for each in self.ids.values() if not model_ids.scope_of(each)), "")

    def move_to(self, cluster: str) -> bool:
        """Whether that is a move. The other cluster's marks are kept, in case the phone comes back."""
        left, self.cluster = self.cluster, cluster or self.cluster
        if left in ("", self.cluster):
            return False
        self.elsewhere[left] = Left(self.marks, self.ids, self.left_under)
        self.marks, self.ids, self.left_under = msgspec.structs.astuple(self.elsewhere.pop(cluster, Left()))
        self.has_account, self.too_dear, self.offered, self.homes = False, [], [], ()
        return True

    def of(self, model_id: str) -> Marks:
        return self.marks.get(model_ids.scope_of(model_id), Marks())

    def note(self, model_id: str, version: int, release: int = 0) -> None:
        old, self.ids[model_ids.name_of(model_id)] = self.of(model_id), model_id
        self.marks[model_ids.scope_of(model_id)] = Marks(max(old.version, version), max(old.release, release))

    def has_left(self, model_id: str, token_hash: str, release: int) -> bool:
        is_restored = release > self.of(model_id).release + _LEAST_RESTORE_JUMP
        return self.left_under.get(model_id) == token_hash and not is_restored

    def follow(self, model_id: str, token_hash: str) -> None:
        for other, under in self.left_under.items():
            if not under and model_ids.name_of(other) == model_ids.name_of(model_id):
                self.left_under[other] = token_hash
        self.left_under[model_id] = ""

    def give_way(self, name: str, others: list[str]) -> None:
        self.too_dear = [*(() if name in others else others), name]

    def offer(self, name: str, profile: Profile | None = None) -> Offer:
        if name not in self.ids:
            return Offer(name, 0, profile)
        return Offer(self.ids[name] or name, self.of(self.ids[name]).version, profile)


def name_in(name_or_id: str) -> str:
    """It is safe in an address or a path."""
    return model_ids.checked_name(model_ids.name_of(name_or_id))


def require_among(model_id: str, *names: str) -> None:
    """With no name, the first model is meant. An id stands for no namesake."""
    asked = set(names) - {""}
    if asked.isdisjoint((model_id, model_ids.name_of(model_id))) if asked else model_ids.scope_of(model_id):
        raise LayerfoldError(f"the answer is of the model {model_id!r:.60}, which was not asked for")
