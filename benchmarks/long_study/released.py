"""The rule of release 0.2.0, as today's with what has been added taken out again."""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from unittest import mock

from benchmarks.server import Server
from layerfold.learning import optimiser, rates, steering
from layerfold.learning.cohort import Cohort, Reals
from layerfold.learning.policy import Policy
from layerfold.protocol.messages import Receipt


class ReleasedPolicy(Policy):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self._meters = {}

    def rules(self, receipts: Sequence[Receipt]) -> list[rates.Rule]:
        least = (
            rates.range_of(optimiser.method(self._learning, layer), layer).least for layer in self._layers
        )
        with mock.patch.object(rates, "FADE_POWER", 0):
            rules = super().rules(receipts)
        return [replace(rule, least=each, calm=math.inf) for rule, each in zip(rules, least, strict=True)]

    def _targets(self, cohort: Cohort, unused: Sequence[int] = ()) -> Reals:
        return steering.targets(cohort, self._quorum, self._learning.coverage_slope)


class Released(Server):
    make_policy = ReleasedPolicy

    def close(self, receipts: Sequence[Receipt], each: Callable = map) -> None:
        with mock.patch.multiple(
            optimiser,
            MUON_MOMENTUM=(0.8, 0.8),
            _borne_out=lambda layer, mean, state: state,
            averaged=lambda *_: None,
            _orthogonalise_evenly=optimiser._orthogonalise,
        ):
            super().close(receipts, each)
