"""The privacy budget, as an operator gives it and as a manifest accounts for it. See `docs/privacy.md`."""

import math
from typing import Annotated, Literal

from msgspec import Meta, Struct

MAX_EPSILON = 50
DEFAULT_DELTA = 1e-7

Runs = tuple[tuple[int, int], ...]
"""The first and the last number of each run of rounds."""


def shown(epsilon: float) -> str:
    """Never less than was spent, since operators give it back to `resume --spent`."""
    return f"{math.ceil(epsilon * 100) / 100:.2f}"


class Budget(Struct, frozen=True, kw_only=True):
    """The operator's privacy settings, as a phone reads them."""

    epsilon: Annotated[float, Meta(ge=0.1, le=MAX_EPSILON)]
    """The most that may ever be spent, earlier periods included. Raising it allows more, and gives nothing
    back."""
    delta: Annotated[float, Meta(ge=1e-12, le=1e-4)] = DEFAULT_DELTA
    """It must be below one over `fleet`. From 10 million phones, a new budget takes the largest power of ten
    that is."""
    rounds: Annotated[int, Meta(ge=1, le=100_000)] = 1000
    """What is left of the budget is spread over this many rounds, called a *period*."""
    turns: Annotated[int, Meta(ge=1, le=1000)] = 3
    """A phone counts at most this often in a period, and at least `rounds / turns` rounds apart. The fleet
    must have `goal × rounds / turns` phones to fill every round."""
    layers: Annotated[int, Meta(ge=1, le=65_535)] = 4
    """How many of the top layers are trained. Each gets the same noise, and they share the phones."""
    scores_share: Annotated[float, Meta(ge=0, le=0.9)] = 0.05
    """The part of the budget that pays for the [phones' scores](docs/scores.md#under-privacy)."""
    spent_at_least: Annotated[float, Meta(ge=0, le=MAX_EPSILON)] = 0.0
    """An epsilon to count as spent, for rounds that this cluster does not know of."""


class BudgetSettings(Budget, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """As an operator writes it."""


class Bound(Struct, frozen=True):
    """What an invitation promises: the cluster spends no more in all, until an operator raises it."""

    epsilon: float
    delta: float


class Period(Struct, frozen=True, kw_only=True):
    """The rounds that share one plan. Any change to the budget begins another."""

    budget: Budget
    first_version: int
    first_layer: int
    gap: int
    """The fewest rounds from one of a phone's turns to its next."""
    decay: int
    """The share of each round's noise that the next takes back, in 1024ths."""
    norm: int
    shift: int
    """An update is rounded to integers whose norm is at most `norm`, and then shifted left by this."""
    values: int
    """How many get noise in a round."""
    rho_before: float
    score_rho: float
    """What the scores of one turn cost."""


class TurnFile(Struct, frozen=True):
    """Who was counted in some rounds of a period, from its round `first`, counting from 0."""

    first: int
    name: str


class Spending(Struct, frozen=True, kw_only=True):
    """All that this version and those before it can tell of one phone's text in private rounds."""

    epsilon: float
    delta: float
    rho: float
    """The same in zero-concentrated privacy, which adds up."""
    private_since: int | None
    """Every round from this one on was private. None if the last was not."""
    period: Period | None = None
    """None if the last round was not private."""
    rounds: int = 0
    """How many of the period's are done."""
    noise_id: str = ""
    """Tells the noise that the round drew from any other. It is no secret, and does not give that noise."""
    noise_key: str = ""
    """That key's fingerprint. Empty if release 0.3.0 or an earlier one wrote this."""
    turns: tuple[TurnFile, ...] = ()
    """Never served to phones."""
    unprotected: Runs | None = None
    """The runs of rounds that had no budget, or were lost and may have had none, each as `[first, last]`.
    Round 0 stands for those of the cluster that exported version 0. None if release 0.2.0 wrote this."""
    salt: str = ""
    """Set by release 0.3.0 once round numbers had been used twice, so that nothing keyed by them repeats."""


class Settlement(Struct, frozen=True):
    """The version that `round` publishes states at least this much."""

    round: int
    rho: float
    delta: float
    salt: str = ""
    in_doubt: Runs = ()
    """The lost rounds that may have had no budget."""
    carried: dict[str, float] = {}
    """Beside `rho`: what other models of this name had spent, by their ids."""


Standstill = Literal["", "paused", "unchosen", "broken"]


class Loss(Struct, frozen=True, kw_only=True):
    """The ledger has gone back, so rounds may have run that it does not know of."""

    version: int
    """The last that is known to have been published."""
    manifest: str
    """It has the account as of that version."""
    open_budget: BudgetSettings | None
    next_budget: BudgetSettings | None
    """Of the round after that version, and of those after it."""
    settings_version: int | None = None
    """The version as of which those budgets are known, if that is an earlier one."""
    repeats_numbers: bool = False
    """The open round may have been published once already. Only a rescue by release 0.3.0 left it open."""
    is_rescue: bool = False
    replaced_key: str = ""
    """The ledger's manifest key, if later versions or backups show that it was replaced."""
    is_repeated: bool = False
    """An earlier loss was not paid for yet, or for another reason counting the rounds will not do."""
    standstill: Standstill = ""
    """Why a word that names no model does not start this one."""
    had_masks: bool = False
    """By a manifest, though the settings may not know."""
    taken_rho: float = 0.0
    """What came with another model's weights since, and so is not in what the operator says was spent."""
    settlement: Settlement | None = None

    @property
    def sure_version(self) -> int:
        """The last that the ledger itself knew. A rescue finds later ones, but not their settings."""
        return self.version if self.settings_version is None else self.settings_version


BUDGET_IS_SPENT = (
    "The privacy budget is spent, so no phone is invited. To spend more, raise it with "
    "`layerfold settings --set privacy.epsilon=N`."
)
UNCHOSEN = Loss(version=0, manifest="", open_budget=None, next_budget=None)
"""Nothing was lost, but a new cluster waits in the same way until an operator chooses a budget or none."""
