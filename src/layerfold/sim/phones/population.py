"""Millions of phones that cost no memory: each is derived from a seed and its index."""

import math
import random
from dataclasses import dataclass
from statistics import NormalDist

from layerfold.errors import LayerfoldError
from layerfold.protocol.messages import Profile
from layerfold.protocol.settings import RoundSettings

MAKER_SHARES = (0.24, 0.19, 0.15, 0.12, 0.10, 0.08, 0.06, 0.04, 0.02)
MAKER_TIERS = (-0.9, 0.2, 1.2, -0.4, 0.7, -1.3, 0.4, 1.5, -0.7)
"""How dear each maker's phones are. Weighted by share, the mean is near 0."""
MAKERS = tuple(f"maker-{index}" for index in range(len(MAKER_SHARES)))
MEDIAN_EXAMPLES = 24

_HARDWARE_NOISE = 0.6
_HARDWARE = NormalDist(0.0, 1.02)
_REACHABLE_SHARE = {2: 1 / 3, 3: 1 / 2, 4: 2 / 3, 5: 1.0, 6: 1.0}
_BOTTOM_COST = 4.5
_MASKED_PHONES = 110


@dataclass(frozen=True, slots=True)
class Phone:
    index: int
    maker: str
    """The label that the servers see."""
    true_maker: int
    """The index of the maker that sets its hardware and text. It differs from the label if shuffled."""
    hardware: float
    """Hidden from the servers: its rank among all phones, from 0 (the cheapest) to 1."""
    profile: Profile
    examples: int
    """How much text it holds."""
    uplink_bytes_s: float
    downlink_bytes_s: float
    seed: int
    """For whatever else is particular to this phone, such as its topics."""

    @property
    def name(self) -> str:
        return f"p{self.index}"


@dataclass(frozen=True)
class Population:
    size: int = 2_000_000
    seed: int = 0
    layers: int = 24
    """How many blocks the model has. Reach is a share of them."""
    shuffled: float = 0.0
    """The share of phones whose maker label is drawn afresh, and so says nothing about them."""
    recomputing: float = 0.0
    """The share of phones that recompute, and so reach every block."""
    makers: int = len(MAKERS)
    """With fewer, some labels stand for several makers' hardware and text."""

    def __post_init__(self) -> None:
        if self.size < 1 or self.layers < 1:
            raise LayerfoldError("a population needs at least one phone and one layer")
        if not 0 <= self.shuffled <= 1:
            raise LayerfoldError(f"the share of shuffled labels must be from 0 to 1, not {self.shuffled}")

    def phone(self, index: int) -> Phone:
        rng = random.Random(f"{self.seed}/{index}")
        true_maker, other_maker = rng.choices(range(len(MAKERS)), MAKER_SHARES, k=2)
        label = other_maker if rng.random() < self.shuffled else true_maker
        hardware = _HARDWARE.cdf(rng.gauss(MAKER_TIERS[true_maker], _HARDWARE_NOISE))
        budget = 2 + min(4, int(5 * hardware))
        reach = self.layers - math.ceil(self.layers * _REACHABLE_SHARE[budget])
        # A phone can only estimate its class, so the class tells less than the hidden score does.
        device_class = min(3, max(0, int(4 * rng.gauss(hardware, 0.1))))
        uplink_mbit_s = max(1.0, rng.lognormvariate(math.log(8 + 12 * hardware), 0.6))
        examples, seed = math.ceil(rng.lognormvariate(math.log(MEDIAN_EXAMPLES), 0.8)), rng.getrandbits(63)
        if rng.random() < self.recomputing:
            reach = 0
        return Phone(
            index=index,
            maker=MAKERS[label % self.makers],
            true_maker=true_maker,
            hardware=hardware,
            profile=Profile(min(budget, self.layers - reach), reach, device_class),
            examples=examples,
            uplink_bytes_s=uplink_mbit_s * 125_000,
            downlink_bytes_s=uplink_mbit_s * 125_000 * 5,
            seed=seed,
        )

    def sample(self, count: int, round_number: int) -> list[Phone]:
        """Distinct phones, drawn evenly and afresh for each round."""
        rng = random.Random(f"{self.seed}/round/{round_number}")
        return [self.phone(index) for index in rng.sample(range(self.size), count)]


def makers_for(settings: RoundSettings) -> int:
    """As many as can fill their own buckets, if rounds are masked. One alone would meet its cap."""
    return min(len(MAKERS), max(2, settings.goal // _MASKED_PHONES)) if settings.masking else len(MAKERS)


def battery_costs(layers: int) -> list[float]:
    """What each layer costs a phone, in the units of prices. Deeper layers need a longer backward pass."""
    return [_BOTTOM_COST * (1 - layer / max(1, layers - 1)) ** 0.82 for layer in range(layers)]


def skewed_layers(profile: Profile, layers: int, rng: random.Random) -> list[int]:
    """The choice of a phone that nobody steers. Of 24 layers, 70% train the top and under 1% the bottom."""
    costs = battery_costs(layers)
    ranked = sorted(range(profile.reach, layers), key=lambda i: rng.expovariate(1) * math.exp(costs[i]))
    return sorted(ranked[: profile.budget])
