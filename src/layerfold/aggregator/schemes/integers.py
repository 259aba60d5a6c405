"""The fold of the kinds whose updates an aggregator can read: one exact sum of integers for each layer."""

from layerfold.aggregator.state.scheme import Scheme
from layerfold.learning.sums import RunningSum
from layerfold.learning.total import Total


class IntegerScheme(Scheme[Total]):
    @property
    def has_wide_sums(self) -> bool:
        return self.hides_lengths or self.settings.recipe.wire != "int4"

    def new_sum(self, layer: int) -> RunningSum:
        return RunningSum(self.base.layout.layers[layer].size, self.hides_lengths, self.has_wide_sums)

    def new_total(self, layer: int) -> Total:
        return Total(self.base.layout.layers[layer].size)
