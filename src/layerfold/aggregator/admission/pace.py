"""How fast this server may invite, so that the queue stands before the invitation.

The rule: invite a little faster than the server has been seen to count, and slower the more uploads it has
to keep out. Until it keeps one out there is no limit, so a cold start and slow phones cost nothing.
"""

import math

from layerfold.aggregator.admission.load import Load

_PROBE = 1.5
_CAUTION = 0.4
"""A phone that is kept out tries many times, so the pace falls only with a root of the share let in."""
_LEAST_SHARE = 0.02


class Pace:
    def __init__(self, load: Load) -> None:
        self._load, self._totals = load, (0, 0, 0)
        self._let_in = self._kept_out = self._counted = 0.0
        """Uploads of late, each fading with time."""
        self._carried_per_s, self._kept_out_before = math.inf, 0

    def new_round(self) -> None:
        """Those who were kept out have gone. A limit is remembered until a round keeps nobody out."""
        if self._load.kept_out == self._kept_out_before:
            self._carried_per_s = math.inf
        self._kept_out, self._kept_out_before = 0.0, self._load.kept_out

    def per_s(self, most_per_s: float, seconds: float, memory_s: float) -> float:
        """Phones that should return each second. `seconds` have passed since the last call."""
        load, kept = self._load, math.exp(-seconds / memory_s)
        before, self._totals = self._totals, (load.let_in, load.kept_out, load.counted)
        self._let_in, self._kept_out, self._counted = (
            recent * kept + now - then
            for recent, now, then in zip(
                (self._let_in, self._kept_out, self._counted), self._totals, before, strict=True
            )
        )
        share_out = self._kept_out / (self._kept_out + self._let_in + 1)
        counted_per_s, carried_per_s = self._counted / memory_s, min(self._carried_per_s, most_per_s)
        # Only a server that keeps phones out shows its limit. One that does not shows a part of it.
        carried_per_s += (counted_per_s - carried_per_s) * (1 - kept) * share_out**2
        self._carried_per_s = max(carried_per_s, counted_per_s, _LEAST_SHARE * most_per_s)
        if self._carried_per_s >= most_per_s:
            self._carried_per_s = math.inf
        return float(_PROBE * self._carried_per_s * (1 - share_out) ** _CAUTION)
