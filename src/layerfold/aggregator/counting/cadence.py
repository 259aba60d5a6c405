"""When a commit starts, given how long the last one took. No clocks and no I/O.

Commits never overlap, so on slow storage they follow each other at once and grow until they keep up.
See journal/longer-commits-first.md.
"""

from layerfold.aggregator.settings import AggregatorSettings

_WAIT_IN_INTERVALS = 4 / 3
"""A phone waits for the next commit to start, and then to end. With the usual interval, this is 2 s."""
_LEAST_FOLDING_S, _LEAST_JOINT_FOLDING_S = 0.25, 0.75
_LONGEST_UNCLAIMED_S = 3.0
"""A phone soon asks another server for its receipt, and sends its body again unless that finds a claim."""


def interval_s(settings: AggregatorSettings, waiting: int, last_s: float, is_paced: bool) -> float:
    """The least time between the starts of two commits. A round that is not paced puts cost before waits."""
    usual_s = chosen_s = settings.commit_interval_s
    if usual_s and waiting >= settings.busy_updates:
        chosen_s = max(usual_s, settings.busy_commit_interval_s)
    return min(chosen_s, _WAIT_IN_INTERVALS * usual_s - last_s) if is_paced else chosen_s


def folding_s(last_s: float, beside_other_models: bool = False) -> float:
    """How long a commit waits for updates that are being claimed and folded, which else wait a whole one."""
    return max(_LEAST_JOINT_FOLDING_S if beside_other_models else _LEAST_FOLDING_S, last_s / 2)


def unclaimed_s(settings: AggregatorSettings, last_s: float) -> float:
    """How long a claim waits for the next commit. Updates that are folded together make the smallest log."""
    return max(settings.commit_interval_s, min(2 * last_s, _LONGEST_UNCLAIMED_S))
