"""Carries the layers' paces across a change of optimiser.

A search on a trained model only ever slows down, so what an optimiser's first search found is kept for it.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from layerfold.learning import rates
from layerfold.learning.optimiser import method
from layerfold.learning.state import LearningState
from layerfold.protocol.layout import Layer
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.pace import Pace

_WITH_FEEDBACK = "momentum", "adam", "muon"


def set_aside(state: LearningState, optimiser: str) -> dict[str, dict[int, Pace]]:
    """The paces that rest after a round under `optimiser`. A private period's are of no use to the next."""
    resting = dict(state.resting)
    if state.optimiser in _WITH_FEEDBACK:
        resting[state.optimiser] = {
            layer: replace(pace, probe=None, resumed_at=pace.steps) for layer, pace in state.paces.items()
        }
    return {name: paces for name, paces in sorted(resting.items()) if name != optimiser}


def paces_for(state: LearningState, settings: LearningSettings, layers: Sequence[Layer]) -> dict[int, Pace]:
    """Those that a round under these settings begins with, each in the unit of its layer's stored state."""
    if settings.optimiser not in _WITH_FEEDBACK:
        return {}
    alike = (
        (index, pace)
        for name, paces in state.resting.items()
        for index, pace in paces.items()
        if method(name, layers[index]) == method(settings.optimiser, layers[index])
    )
    found = dict(sorted(alike, key=lambda each: each[1].steps))  # A head may have rested under two names.
    for index, last in state.paces.items() if state.optimiser in _WITH_FEEDBACK else ():
        layer, unit = layers[index], last.unit or state.median_norms[index]
        if (own := method(settings.optimiser, layer)) == method(state.optimiser, layer):
            found[index] = replace(last, unit=unit)
        else:
            pace = found.get(index) or Pace(rates.range_of(own, layer).first)
            found[index] = rates.converted(pace, *rates.measured(pace, unit, True), own == "momentum")
    return found
