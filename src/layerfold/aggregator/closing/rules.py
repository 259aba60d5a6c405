"""The decisions of a close. The caller supplies the times, and does the I/O."""

import itertools
import math
import statistics
from collections.abc import Collection, Mapping, Sequence
from typing import Literal

from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.view import View

Hold = Literal["paused", "spent", "phones", "any_quorum", "quorum"]

_NEARLY_ALL, _SOON_S = 0.95, 10.0
_COMMITS_A_FLUSH = 3
_LONGEST_FLUSH_S = 60.0
_REDUCERS_A_FLUSH = 4
_VALUES_A_FLUSH = 4_000_000
_SLOW_SHARE, _ENOUGH_UPDATES, _MEMBERS_A_SPARED = 0.75, 100, 5
_LEAST_EXCESS = 2
"""Handing over fewer fetches saves less than the second hop takes."""
MOST_SHARED_REPLAYS = 2
"""Each takes a model's worth of memory and of sending from every reducer. More are replayed one each."""


def hold(view: View, book: Book, due_for_s: float | None) -> Hold | None:
    """What keeps an open round from closing. `due_for_s` is the time since its goal or deadline."""
    starved = len(book.shortfalls())
    if view.is_ended:
        return None
    if view.config.paused:
        return "paused"
    if book.is_spent:  # Settings are fixed for a round, so a new budget needs the next.
        return "spent" if view.config.settings.privacy == book.settings.privacy else None
    if due_for_s is None:
        return "phones"
    if starved == len(book.open_layers):
        return "any_quorum"
    if starved and due_for_s < book.settings.quorum_wait_s:
        return "quorum"
    return None


def is_nearly_due(book: Book, now_s: float) -> bool:
    return book.counted >= _NEARLY_ALL * book.settings.goal or book.is_due(now_s + _SOON_S)


def unflushed(view: View) -> list[str]:
    """The members that may still commit something to a closing round."""
    return [one for one, beat in view.beats.items() if not (beat.round == view.round.number and beat.flushed)]


def may_seal(view: View, quiet_s: float, flush_s: float) -> bool:
    """`quiet_s` is the time since the round began to close, or since a commit last landed in it."""
    commits_s = [view.beats[member].commit_s for member in unflushed(view)]
    return not commits_s or quiet_s >= flush_s + min(_LONGEST_FLUSH_S, _COMMITS_A_FLUSH * max(commits_s))


def patience_s(largest_values: int, flush_s: float) -> float:
    return flush_s * max(1.0, largest_values / _VALUES_A_FLUSH)


def is_stuck(view: View, largest_values: int, quiet_s: float, flush_s: float) -> bool:
    """Whether the leader should do the others' work, `quiet_s` after they last finished any.

    Redoing the layers of reducers that are only slow would slow them further, and nothing is heard from one
    until it has finished a whole layer. In a crowd, that is nearly all of its work.
    """
    crowd = 2 if len(view.round.reducers) > _REDUCERS_A_FLUSH else 1
    return quiet_s >= crowd * patience_s(largest_values, flush_s)


def reducers(view: View, book: Book) -> tuple[str, ...]:
    """The leader's choice at the seal. A slow member must still send its sums, but need fetch none.

    Admission steers phones from a slow machine whatever ails it, so its commits are the smaller. The leader
    has the receipts to list, and is left out too if there are more members than layers.
    """
    rates = {
        one: len(book.committed_by[one]) / book.sequences[one] for one in view.members if book.sequences[one]
    }
    usual = statistics.median(rates.values() or [0])
    is_clear = usual * statistics.median([book.sequences[one] for one in rates] or [0]) >= _ENOUGH_UPDATES
    slow = sorted(
        (one for one in rates if is_clear and rates[one] < _SLOW_SHARE * usual), key=rates.__getitem__
    )
    chosen = view.members.keys() - slow[: len(view.members) // _MEMBERS_A_SPARED]
    return tuple(sorted(chosen - {view.leader} if len(chosen) > len(book.by_layer) else chosen))


def assignments(book: Book, reducers: Sequence[str]) -> dict[int, str]:
    """Layer -> reducer, for each layer that some phone trained. The largest go first, to the least loaded."""
    load = dict.fromkeys(reducers, 0)
    layers, shares = book.base.layout.layers, {}
    for layer in sorted(
        (i for i, phones in enumerate(book.by_layer) if phones), key=lambda i: -layers[i].size
    ):
        shares[layer] = min(load, key=load.__getitem__)
        load[shares[layer]] += layers[layer].size
    return shares


def groups(
    layers: Mapping[int, str], sizes: Sequence[int], reducers: Sequence[str], owners: Sequence[str]
) -> dict[int, dict[str, tuple[str, ...]]]:
    """Layer -> helper -> the owners whose shares it adds up for that layer's reducer.

    Whole layers do not divide evenly among reducers. So those with more than the mean to fetch hand shares to
    those with less. A group of the helper and n others moves n fetches.
    """
    fetches, load = max(0, len(owners) - 1), dict.fromkeys(reducers, 0)
    for layer, reducer in layers.items():
        load[reducer] += sizes[layer] * fetches
    mean, found = sum(load.values()) / len(load), {}
    for layer, reducer in layers.items():
        size, left, wanted = sizes[layer], [one for one in owners if one != reducer], dict[str, int]()
        for helper in sorted(load, key=load.__getitem__):
            free = len(left) - sum(wanted.values()) - len(wanted) - 1
            moved = min(free, int((load[reducer] - mean) / size), math.ceil((mean - load[helper]) / size))
            if moved > 0 and load[reducer] - mean >= _LEAST_EXCESS * size:
                wanted[helper] = moved
                load[helper], load[reducer] = load[helper] + moved * size, load[reducer] - moved * size
        others = (one for one in left if one not in wanted)
        found[layer] = {
            helper: (*[helper] * (helper in owners), *itertools.islice(others, moved))
            for helper, moved in wanted.items()
        }
    return found


def runs(sequences: Collection[int], helpers: Sequence[str]) -> dict[str, tuple[int, ...]]:
    """Helper -> the logs that it replays. They are dealt in turn, since the oldest have few layers owed."""
    ordered = tuple(sorted(sequences))
    return {helper: ordered[i :: len(helpers)] for i, helper in enumerate(helpers[: len(ordered)])}


def out_of_reach(view: View, owners: Collection[str]) -> list[str]:
    """The owners of a sealed round whose live sums are gone, or may hold what no commit lists."""
    return [one for one in owners if one not in view.members or one in view.round.unsettled]


def layers_to_reduce(view: View, left: dict[int, str], me: str, stuck: bool) -> list[int]:
    """Its own, and then its part of those of the fenced. The leader also takes any that are stuck."""
    if mine := [layer for layer, owner in left.items() if owner == me]:
        return mine
    if stuck and view.leader == me:
        return list(reversed(left))
    heirs = [one for one in view.round.reducers if one in view.members] or [view.leader or ""]
    everyone = len(view.round.reducers)
    return [
        layer
        for layer, owner in left.items()
        if owner not in view.members and heirs[-1 - layer // everyone % len(heirs)] == me
    ]


def logs_to_replay(view: View, owners: Collection[str], me: str, stuck: bool = False) -> list[str]:
    """Of the incarnations that have logs, those whose logs this member should turn into sums now."""
    if stuck and view.leader == me:
        return list(owners)
    sealed = view.round.phase == "sealed"
    # One that gave up during the close has a new id, so it is not asked twice.
    able = sorted(one for one in view.members if not sealed or one in view.round.reducers) or [
        view.leader or ""
    ]
    return [
        one for one in owners if (sealed or one not in view.members) and able[int(one, 16) % len(able)] == me
    ]
