"""What a training is asked to do, and what it found."""

from typing import Literal

import numpy as np
from msgspec import Struct

from benchmarks.server import Plan
from layerfold.protocol.privacy import Budget
from layerfold.protocol.recipe import RecipeSettings
from layerfold.sim.phones.population import MAKER_SHARES


class Run(Plan, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    model: str = "standin"
    """Or `small`, `narrow`, or one of `subjects.HUB`."""
    width: int = 16
    """The narrow model's."""
    text: str = "first"
    change_at: int = 0
    """After this round every maker writes another text's language. 0 is never."""
    seed: int = 0
    rounds: int = 300
    phones: int = 1024
    windows: int = 1
    """Each phone's, of 32 tokens, or 16 on the narrow model. It takes one step on all of them."""
    threads: int = 0
    """0 is the run's share of `--workers`. Sums are rounded differently for each number."""
    score_every: int = 10
    scored_windows: int = 128
    """Each maker's."""
    choice: Literal["importance", "priced", "random", "all"] = "importance"
    """By prices, battery and each phone's own gradient, by the first two, by luck, or every layer."""
    codes: bool = False
    """The default recipe's 4-bit uploads and 6-bit downloads."""
    recomputing: float = float(RecipeSettings().recompute)
    shuffled: float = 0.0
    """These two are `Population`'s."""
    push: float = 0.0
    """The share of the clip that each phone of one maker adds along the trace."""
    push_after: int = 0
    push_until: int = 10**9
    push_every: int = 1
    """In which rounds it does."""
    push_swings: bool = False
    """It pushes to and fro along one fixed direction instead, to set off the limit on swings."""
    epsilon: float = 0.0
    """The budget for all of `rounds`. This and the rest are only for private rounds."""
    budget_rounds: int = 0
    """If the budget is to last longer than the run."""
    cohort: int = 0
    """How many real phones `phones` stand for, if more."""
    turns: int = Budget(epsilon=8).turns
    open_layers: int = Budget(epsilon=8).layers


_PLAIN = {"optimiser": "adam", "weights": "examples", "clip_factor": 0, "first_clip": 1000, "reach_power": 0}
BASELINE = {"warm_up": 50, "fade": True, "learning": _PLAIN}
FEDADAM = BASELINE | {"choice": "all"}
"""Changes to the fields of `Run`. Both still need a `fixed_rate`."""


class Leak(Struct):
    """What a version tells of planted phrases, on average over those with so many holders."""

    holders: int
    exposure_bits: float
    """The log of the guesses that ranking them by loss saves. Chance gives 1.4, and first place 10."""
    deviations: float
    """How far its loss is below that of a guess."""
    recited: float
    """The share of its tokens that are the likeliest, after those before them."""


class Curve(Struct):
    """The lists have one entry for each scored round, the first being the pre-trained model."""

    rounds: list[int] = []
    losses: list[list[float]] = []
    """Of the weights that a release would have: held-out nats a token, by maker."""
    raw_losses: list[list[float]] = []
    """Of the weights that phones train from, before any code."""
    uploaded_bytes: list[int] = []
    moved: list[list[float]] = []
    """By layer: how far the first kind moved since the last entry, over their length at the start."""
    rates: list[list[float]] = []
    fewest: list[list[int]] = []
    """By layer: the fewest phones that it had in a round since the last entry."""
    passes: list[float] = []
    """By maker: how many times its phones have been through its text."""
    named: dict[str, int] = {}
    """For how many rounds `status` would have named each maker as steering."""
    epsilon: float | None = None
    leaks: list[Leak] = []

    @property
    def overall(self) -> np.ndarray:
        return np.array(self.losses) @ np.array(MAKER_SHARES)

    def gains(self, since: int, until: int) -> np.ndarray:
        return np.subtract(*(self.losses[self.rounds.index(number)] for number in (since, until)))

    def gain(self, since: int = 0, until: int = 0) -> float:
        return float(self.gains(since, until or self.rounds[-1]) @ MAKER_SHARES)

    def rises(self, since: int) -> np.ndarray:
        """By maker: the most that its loss stood above its best from that round on."""
        losses = self.losses[self.rounds.index(since) :]
        return (losses - np.minimum.accumulate(losses)).max(axis=0)
