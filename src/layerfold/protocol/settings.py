"""The settings of a round. They are copied into the round when it opens."""

from typing import Annotated, Literal

from msgspec import Meta, Struct, field

from layerfold.errors import LayerfoldError
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.masking import LEAST_RATE, MOST_PHONES, MaskSettings
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.recipe import RecipeSettings
from layerfold.protocol.scores import Measure

Count = Annotated[int, Meta(ge=1, le=10_000_000)]
Seconds = Annotated[float, Meta(ge=0, le=30 * 86_400)]
Share = Annotated[float, Meta(gt=0, le=1)]


class RoundSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`init` and `settings` take these, with `--set NAME=VALUE` or `--settings FILE`. A change applies from
    the next round."""

    goal: Count = 5000
    """The round closes when this many phones are counted."""
    deadline_s: Seconds = 600.0
    """Or this long after it opened."""
    quorum: Count = 20
    """Q: a layer changes only if this many phones trained it. It may not be above `goal`."""
    quorum_wait_s: Seconds = 60.0
    """How much longer a round that could close waits for layers below Q."""
    invite_s: Seconds = 360.0
    """Invitations are spread over this time, or less if the last round's phones were slow. 0 invites the
    whole cohort at once. Uploads are then taken as they come and downloads never give way, however long
    receipts take."""
    phone_s: Seconds = 180.0
    """How long nearly all phones need from invitation to receipt."""
    return_rate: Share = 0.85
    """The share of invited phones that is expected to upload."""
    max_layers: Count = 8
    """The most layers in one update."""
    max_maker_share: Share = 0.5
    """The largest share of the goal that one maker's phones may fill. If too few makers take part, each may
    fill an even share instead, as [this example](docs/architecture.md#a-makers-share) shows. The setting
    also limits a maker's share of the invitations, and of the weight in a layer's step."""
    fleet: Annotated[int, Meta(ge=0, le=10**10)] = 0
    """About how many phones are enrolled. Off loopback a [privacy budget](docs/privacy.md) needs it. 0 if
    nobody has said."""
    simulated_phones: bool = False
    """Lets a test cluster off loopback take a budget that is useless. Off, because real phones would spend
    theirs for nothing: journal/useless-budgets.md. The seal key alone then gives old rounds' noise."""
    # Words are off, since a small cluster would seldom get a verdict by them. Turn them on once the margins
    # of `compare` for words are smaller than the changes that matter. See journal/judging-by-words.md.
    judge_by: Measure = "loss"
    """The test of [a comparison](docs/scores.md#the-verdict), and so of `promote` and `release`: the loss, or
    how often the next word is the first suggested (`word1`), or among three (`word3`). Words are what people
    see, but need many more phones for a clear verdict. A change applies from the next `compare`."""
    learning: LearningSettings = field(default_factory=LearningSettings)
    """How the servers [weigh updates and step](docs/learning.md)."""
    recipe: RecipeSettings = field(default_factory=RecipeSettings)
    """How phones train. Every invitation carries it, so a change needs no app release."""
    privacy: BudgetSettings | Literal["off"] = "off"
    """A budget bounds what versions can tell of any one phone's text.

    Only a trial on loopback trains under this default. Elsewhere a cluster waits for a budget or "off",
    since that choice is the consortium's, and a budget costs accuracy: journal/private-learning.md.
    """
    masks: MaskSettings | Literal["off"] = "off"
    """With masks, servers see [only sums](docs/masks.md#who-can-learn-what) of phones' updates.

    Off, because they need a key holder from each maker, make an upload over twice as large, and let one
    phone spoil its maker's bucket. Turn them on unless the makers trust the operator with updates:
    journal/masks.md.
    """

    @property
    def masking(self) -> MaskSettings | None:
        return None if self.masks == "off" else self.masks

    @property
    def budget(self) -> BudgetSettings | None:
        return None if self.privacy == "off" else self.privacy


def check_reachable(settings: RoundSettings) -> None:
    """For settings that an operator gives. Stored ones must still open, so this is not in the class."""
    if settings.quorum > settings.goal:
        raise LayerfoldError(
            f"quorum ({settings.quorum:,}) is above goal ({settings.goal:,}), so a full round could change "
            "no layer: lower quorum or raise goal"
        )
    if settings.masking and settings.masking.least_phones > settings.goal:
        raise LayerfoldError(
            f"masks.least_phones ({settings.masking.least_phones}) is above goal ({settings.goal}), so a "
            "full round could open no bucket: raise goal"
        )
    if settings.masking and not settings.budget and settings.masking.most_phones > MOST_PHONES:
        raise LayerfoldError(f"no sum has room for a masks.most_phones of over {MOST_PHONES:,}: lower it")
    check_maskable(settings)


def check_maskable(settings: RoundSettings) -> None:
    """Also for stored settings, before a round under them invites anyone."""
    if settings.masking and settings.recipe.rate < LEAST_RATE:
        raise LayerfoldError(
            f"phones refuse a masked round whose recipe.rate is under {LEAST_RATE}: raise it"
        )
    if settings.masking and not settings.budget and settings.learning.weights == "examples":
        raise LayerfoldError(
            "under masks the phones of a bucket count alike, so that none can be singled out. They cannot "
            "give the mean of clipped updates weighted by examples: set learning.weights=device, or masks=off"
        )


def check_seated(settings: RoundSettings, seats: int) -> None:
    if settings.masking and not seats:
        raise LayerfoldError(
            "masks need key holders: give them seats with `layerfold holders add MAKER URL KEY`"
        )


class Retention(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    versions: Count | None = None
    """How many of the newest versions keep their weights. None keeps all."""
    thin: bool = False
    """Also keep as many multiples of 2, of 4 and so on, so that some old version is left to revert to.

    Off, because `versions` alone is a fixed bound on the disk. Turn it on unless that bound is tight:
    journal/keeping-versions.md.
    """
    receipt_days: Annotated[float, Meta(ge=0, le=36_500)] = 7.0
