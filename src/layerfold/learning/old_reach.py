"""Reach as release 0.7.0 reckons it, for rounds that it may help to close.

Reach enters a layer's damping. One server states that in the manifest, and another may have stepped with it.
"""

from collections.abc import Mapping

import numpy as np

from layerfold.learning.cohort import Reals
from layerfold.learning.votes import MEMORY, Maker, absences

CROWD_PHONES, CROWD_SHARE = 20.0, 0.02
"""A whole vote on reach needs so many recent phones, and such a share of all makers'."""


def _says(makers: Mapping[str, Maker]) -> Reals:
    """How much of a vote each has: less without a crowd, and less for each round that it has missed."""
    phones = np.array([maker.reaching[-1] for maker in makers.values()])
    crowd = max(CROWD_PHONES, CROWD_SHARE * phones.sum())
    says = np.minimum(1, phones / crowd) * MEMORY ** np.array(list(absences(makers).values()))
    return np.asarray(says / says.max())


def reach(makers: Mapping[str, Maker], layer_count: int) -> Reals:
    """The share of phones that can reach each layer: the makers' mean, without the highest and lowest vote.

    Of fewer than three whole votes, only what exceeds two is left out at each end.
    Where the highest is alone, or nearly, that would be nothing. So it keeps its own part of the plain mean.
    """
    if not makers:
        return np.ones(layer_count)
    shares = np.array([np.divide(maker.reaching, maker.reaching[-1]) for maker in makers.values()])
    order, says = np.argsort(shares, axis=0, kind="stable"), _says(makers)
    ranked, total = np.take_along_axis(shares, order, axis=0), says.sum()
    left_out = np.clip(total - 2, 0, 1)
    counted = np.diff(
        np.clip(says[order].cumsum(axis=0), left_out, total - left_out), axis=0, prepend=left_out
    )
    trimmed = (counted * ranked).sum(axis=0) / counted.sum(axis=0)
    return np.asarray(np.maximum(trimmed, (says[:, None] * shares).max(axis=0) / total))
