"""How fast this server may invite, so that the line stands before the invitation. It reads no clock.

While it keeps uploads out, it invites a little faster than it lets them in, and slower the longer the line.
That limit outlasts the last refusal only by as long as the refusals went on. So a hiccup costs seconds, and
lasting overload is still known when the next round begins.
"""

import math

_PROBE = 1.5
_CAUTION = 0.4
"""A phone that is kept out tries many times, so the pace falls only with a root of the share let in."""
_MEMORY_S = 15.0


class Pace:
    def __init__(self) -> None:
        self.let_in = self.kept_out = 0.0
        """Uploads since the last look."""
        self.longest_hold_s = self._hold_s = 0.0
        self._in_per_s = self._out_per_s = self._carried_per_s = 0.0

    def lift(self) -> None:
        """The cause of the refusals has gone."""
        self.kept_out, self._hold_s, self._out_per_s = 0, 0.0, 0.0

    def per_s(self, seconds: float) -> float:
        """Phones that should return each second. `seconds` have passed since the last look."""
        news = 1 - math.exp(-seconds / _MEMORY_S)
        self._in_per_s += news * (self.let_in / seconds - self._in_per_s)
        self._out_per_s += news * (self.kept_out / seconds - self._out_per_s)
        self._hold_s = min(
            self.longest_hold_s, max(0.0, self._hold_s + (seconds if self.kept_out else -seconds))
        )
        share_out = self._out_per_s / (self._out_per_s + self._in_per_s + 1 / _MEMORY_S)
        # Only a server with a line shows its limit. One without shows a part of it.
        has_line = self.kept_out and share_out > 1 / 2
        self._carried_per_s = max(self._in_per_s, 0.0 if has_line else self._carried_per_s)
        self.let_in = self.kept_out = 0
        return float(_PROBE * self._carried_per_s * (1 - share_out) ** _CAUTION) if self._hold_s else math.inf
