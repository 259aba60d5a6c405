"""Holds the mean of a masked layer against its buckets, as the checker opened them."""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from layerfold.protocol.layout import Layer
from layerfold.sim.chaos.checker.arithmetic import Floats
from layerfold.sim.chaos.checker.optimisers import Doubles

_TOLERANCE = 1e-4
_NORM_UNIT = 2.0**-40
"""Phones state their norms in these parts of the clip."""


class Part(NamedTuple):
    """One bucket."""

    maker: str
    weight: int
    mean: Doubles
    rounding: float
    """Its deviation, in each value of the mean."""


def is_mean(
    layer: Layer, mean: Floats, parts: Sequence[Part], credits: Mapping[str, float], clip: float
) -> bool:
    weights = np.array([credits[one.maker] * one.weight for one in parts])
    if not (weights.sum() > 0 and (weights >= 0).all()):
        return False
    shares = weights / weights.sum()
    due = shares @ [one.mean for one in parts]
    length = float(np.linalg.norm(due))
    rounding = float(np.linalg.norm(shares * [one.rounding for one in parts]))
    unit, at = math.hypot(rounding, 1e-3 * length / math.sqrt(len(due))), 0
    for spec in layer.tensors:
        sides = [side for side in spec.shape if side > 1]
        rows = sides[0] if len(sides) > 1 else 1
        own = slice(at, at + spec.size)
        _clear_faint_lines(due[own].reshape(rows, -1), mean[own].reshape(rows, -1), unit)
        at += spec.size
    return bool(np.linalg.norm(due - mean) <= _TOLERANCE * length + _NORM_UNIT * clip)


def _clear_faint_lines(due: Doubles, mean: Floats, unit: float) -> None:
    """Those that the server cleared, if their energy is within six deviations of their rounding's."""

    def most(values: int) -> float:
        spread = 2 / (9 * values)
        return 1.01 * values * unit**2 * (1 - spread + 6 * math.sqrt(spread)) ** 3

    due[~mean.any(axis=1) & ((due**2).sum(axis=1) <= most(due.shape[1]))] = 0
    if len(due) > 1:
        due[:, ~mean.any(axis=0) & ((due**2).sum(axis=0) <= most(len(due)))] = 0
