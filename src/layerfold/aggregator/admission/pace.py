"""How fast this server may invite, so that the line stands before the invitation. It reads no clock.

Invariant: while it keeps uploads out, it invites fewer than it lets in exactly when over half as many phones
join the line as get in. A phone joins once, however often it knocks. The limit outlasts the last refusal only
by as long as the refusals went on. So a hiccup costs seconds, and lasting overload is still known when the
next round begins.
"""

import math

_PROBE = 1.5
_MEMORY_S = 15.0


class Pace:
    def __init__(self) -> None:
        self.let_in, self.has_refused, self._kept_out = 0.0, False, 0.0
        """Since the last look."""
        self.longest_hold_s = self._hold_s = 0.0
        self._in_per_s = self._out_per_s = self._carried_per_s = 0.0

    def note_refusal(self, new_phones: float) -> None:
        self._kept_out += new_phones
        self.has_refused = True

    def lift(self) -> None:
        """The cause of the refusals has gone."""
        self.has_refused, self._kept_out, self._hold_s, self._out_per_s = False, 0.0, 0.0, 0.0

    def per_s(self, seconds: float) -> float:
        """Phones that should return each second. `seconds` have passed since the last look."""
        news = 1 - math.exp(-seconds / _MEMORY_S)
        self._in_per_s += news * (self.let_in / seconds - self._in_per_s)
        self._out_per_s += news * (self._kept_out / seconds - self._out_per_s)
        self._hold_s = min(
            self.longest_hold_s, max(0.0, self._hold_s + (seconds if self.has_refused else -seconds))
        )
        factor = _PROBE * (1 - self._out_per_s / (self._out_per_s + self._in_per_s + 1 / _MEMORY_S))
        # Only a server with a line shows its limit. One without shows a part of it.
        has_line = self.has_refused and factor < 1
        self._carried_per_s = max(self._in_per_s, 0.0 if has_line else self._carried_per_s)
        self.let_in, self.has_refused, self._kept_out = 0.0, False, 0.0
        return factor * self._carried_per_s if self._hold_s else math.inf
