"""How much work each model brings, for `plan.py`. No I/O."""

from collections.abc import Mapping

from layerfold.aggregator.state.reads import State

_VALUES_AS_DEAR_AS_A_PHONE = 15e6
"""A phone of a model with so many values costs twice what one of a tiny model does."""
_MASKED_TIMES = 2
_UNSEEN_SHARE = 0.02
"""Of its planned pace, for a model that no phone asks for. At a start that is all there is to go by."""
_OF_ANY_MODEL = 0.2
"""For its polls and its closes."""
_SHORTEST_ROUND_S = 60.0
_HALF_LIFE_S = 600.0


def load_of(state: State | None) -> float:
    """In phones of a tiny model a second. It is above 0 even for a model that cannot be read."""
    if state is None:
        return _OF_ANY_MODEL
    view, book = state
    settings = book.settings
    planned_per_s = settings.goal / max(settings.invite_s, _SHORTEST_ROUND_S)
    seen_per_s = 0.0 if view.config.paused else sum(told.check_ins_per_s for told in view.traffic.values())
    if settings.invite_s:
        seen_per_s = min(seen_per_s, settings.goal / settings.invite_s)
    cost = 1 + sum(layer.size for layer in book.base.layout.layers) / _VALUES_AS_DEAR_AS_A_PHONE
    per_s = max(seen_per_s, _UNSEEN_SHARE * planned_per_s)
    return _OF_ANY_MODEL + per_s * cost * (_MASKED_TIMES if settings.masking else 1)


class Peaks:
    """A model's load rises at once and falls slowly, so that a lull between rounds moves nothing."""

    def __init__(self) -> None:
        self._peaks: dict[str, float] = {}
        self._at_s = 0.0

    def after(self, loads: Mapping[str, float], now_s: float) -> dict[str, float]:
        kept = 0.5 ** ((now_s - self._at_s) / _HALF_LIFE_S)
        self._peaks = {scope: max(load, kept * self._peaks.get(scope, 0.0)) for scope, load in loads.items()}
        self._at_s = now_s
        return self._peaks
