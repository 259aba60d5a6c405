"""What a privacy budget buys: for how long, on which layers, and under how much noise."""

import math

from msgspec import Struct

from layerfold.privacy import accounting, gaussian, worth
from layerfold.protocol.layout import Layout
from layerfold.protocol.privacy import Spending
from layerfold.protocol.settings import RoundSettings

_NAMED_LAYERS = 6


class BudgetPlan(Struct, frozen=True, kw_only=True):
    epsilon: float
    delta: float
    rounds: int
    days: float
    """If each round lasts until its deadline."""
    layers: list[str]
    """The layers that will train."""
    all_layers: int
    phones: int
    """In a round."""
    least_phones: int
    gap: int
    """The fewest rounds from one of a phone's turns to its next."""
    noise_multiplier: float
    """The deviation of one draw of noise on each value of a total, over the length of one phone's update."""
    taken_back: float
    """The share of a round's noise that the next round takes back."""
    is_masked: bool
    draws: int
    """Under masks each maker adds one. It is 0 while no maker is known."""

    @classmethod
    def of(
        cls, settings: RoundSettings, spent: Spending | None, layout: Layout, makers: int
    ) -> "BudgetPlan | None":
        """None without a budget, or if nothing is left of it."""
        budget = settings.budget
        is_masked = bool(settings.masking)
        if not (budget and (period := accounting.plan(budget, spent, layout, 0))):
            return None
        return cls(
            epsilon=budget.epsilon,
            delta=budget.delta,
            rounds=budget.rounds,
            days=budget.rounds * settings.deadline_s / 86_400,
            layers=[layer.name for layer in layout.layers[period.first_layer :]],
            all_layers=len(layout.layers),
            phones=worth.phones_a_round(settings),
            least_phones=worth.least_phones(period, is_masked),
            gap=period.gap,
            noise_multiplier=math.sqrt(gaussian.VARIANCE) / (period.norm << period.shift),
            taken_back=period.decay / accounting.DECAY_ONE,
            is_masked=is_masked,
            draws=makers if is_masked else 1,
        )

    def lines(self) -> list[str]:
        names = self.layers if len(self.layers) <= _NAMED_LAYERS else [self.layers[0], "...", self.layers[-1]]
        masked = " Under masks each maker adds that much" + (
            f", so {self.draws} make it {self.noise_multiplier * math.sqrt(self.draws):,.2f}."
            if self.draws > 1
            else "."
        )
        return [
            f"The budget of epsilon {self.epsilon:g}, at delta {self.delta:g}, buys this:",
            f"  Days:   {self.rounds:,} rounds, which take {self.days:,.2f} days if each lasts until its "
            "deadline. Training then stops.",
            f"  Layers: {len(self.layers)} of {self.all_layers} will train ({', '.join(names)}).",
            f"  Noise:  on each value of a round's total, {self.noise_multiplier:,.2f} times the length of "
            f"one phone's update. The next round takes {self.taken_back:.0%} of it back."
            + masked
            * self.is_masked,
            f"  Phones: {self.phones:,} a round, which is {self.phones / self.least_phones:,.1f} times the "
            f"{self.least_phones:,} that the noise would drown. "
            f"Each counts at most once in {self.gap:,} rounds.",
        ]
