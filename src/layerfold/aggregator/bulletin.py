"""Decides which beats carry an aggregator's `Traffic`. Nothing here does I/O or reads a clock."""

import math

from layerfold.protocol.records import Traffic


def _news(traffic: Traffic) -> object:
    """What changes at most once a window, and would be missed if the next window replaced it untold."""
    return traffic.round, traffic.early, traffic.winners, traffic.limit, traffic.failing


class Bulletin:
    def __init__(self, window_s: float) -> None:
        self._window_s = window_s
        self._written_s = -math.inf

    def to_write(self, traffic: Traffic, stored: Traffic | None, now_s: float) -> Traffic | None:
        """`stored` is what the last read found, so a write that was lost or overtaken is made again."""
        if traffic == stored:
            return None
        if stored and _news(traffic) == _news(stored) and now_s < self._written_s + self._window_s:
            return None
        self._written_s = now_s
        return traffic
