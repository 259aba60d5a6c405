"""Who does what in a close. The leader ranks the reducers, and each works out the rest from that."""

import itertools
import math
import statistics
from collections import Counter
from collections.abc import Mapping, Sequence

from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.view import View

_SLOW_SHARE, _MEMBERS_A_SPARED = 0.75, 5
_LEADERS_SHARE = 0.8
"""Of its speed, since it also has the receipts to list."""
_FETCHES_A_STEP = 7
"""A layer's step and the storing of its files take about as long as fetching this many shares of it."""
_LEAST_EXCESS = 2
"""Handing over fewer fetches saves less than the second hop takes."""


def reducers(view: View, book: Book) -> tuple[str, ...]:
    """The fastest first. A slow or troubled member must still send its sums, but need fetch none.

    The leader is left out too if there are more members than layers.
    """
    told = {one: beat.stores_bytes_per_s for one, beat in view.beats.items() if beat.stores_bytes_per_s}
    usual = statistics.median(told.values() or [1])
    well = [one for one in view.members if one not in view.beats or not view.beats[one].trouble]
    speeds = {one: told.get(one, usual) / usual for one in well or view.members}
    slow = sorted((one for one in speeds if speeds[one] < _SLOW_SHARE), key=speeds.__getitem__)
    chosen = speeds.keys() - slow[: len(speeds) // _MEMBERS_A_SPARED]
    if len(chosen) > len(book.by_layer):
        chosen -= {view.leader}
    if view.leader in told and view.leader in speeds:
        speeds[view.leader] *= _LEADERS_SHARE
    return tuple(sorted(chosen, key=lambda one: (-speeds[one], one)))


def assignments(book: Book, reducers: Sequence[str]) -> dict[int, str]:
    """Layer -> reducer. Of those that phones may train, the largest go first, to the least loaded."""
    load = dict.fromkeys(reducers, 0)
    layers, shares = book.base.layout.layers, {}
    for layer in sorted(range(len(layers)), key=lambda i: (i not in book.open_layers, -layers[i].size)):
        shares[layer] = min(load, key=load.__getitem__)
        load[shares[layer]] += layers[layer].size
    return shares


def groups(
    layers: Mapping[int, str], sizes: Sequence[int], reducers: Sequence[str], owners: Sequence[str]
) -> dict[int, dict[str, tuple[str, ...]]]:
    """Layer -> helper -> the owners whose shares it adds up for that layer's reducer.

    Whole layers do not divide evenly among reducers. So those with more than the mean to do hand shares of
    their last layers to those with less. A group of the helper and n others moves n fetches. A reducer's last
    step is not counted, since it cannot begin before the helpers are done.
    """
    fetches, load, taken = max(0, len(owners) - 1), dict.fromkeys(reducers, 0), Counter[str]()
    for layer, reducer in reversed(list(layers.items())):
        load[reducer] += sizes[layer] * (fetches + _FETCHES_A_STEP * bool(taken[reducer]))
        taken[reducer] += 1
    mean, found = sum(load.values()) / len(load), {}
    for layer, reducer in reversed(list(layers.items())):
        size, left, wanted = sizes[layer], [one for one in owners if one != reducer], dict[str, int]()
        for helper in sorted(load, key=load.__getitem__):
            free = len(left) - sum(wanted.values()) - len(wanted) - 1
            moved = min(free, int((load[reducer] - mean) / size), math.ceil((mean - load[helper]) / size))
            if moved > 0 and load[reducer] - mean >= _LEAST_EXCESS * size:
                wanted[helper] = moved
                load[helper], load[reducer] = load[helper] + moved * size, load[reducer] - moved * size
        # Each reducer begins after itself, or the same few owners would be in every group.
        others = iter(sorted((one for one in left if one not in wanted), key=lambda one: one < reducer))
        found[layer] = {
            helper: (*[helper] * (helper in owners), *itertools.islice(others, moved))
            for helper, moved in wanted.items()
        }
    return found
