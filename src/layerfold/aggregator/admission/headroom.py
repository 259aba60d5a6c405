"""Makes downloads give way to commits, on a link that they share. It reads no clock.

TCP shares a full link by connections, and commits have a few against the downloads' hundreds. So the rate of
all downloads is cut while commits are late, and grows back while they are not. See journal/headroom.md.

Invariant: downloads keep `_LEAST_SHARE` of their rate, and get it all back once holding them has not helped.
"""

import math

_LATE_S = 1.6
_CUT, _GROWTH = 0.75, 1.06
"""For each second."""
_LEAST_SHARE = 0.4
"""Of what downloads moved before. Commits need about a third of a link."""
_LEAST_BYTES_PER_S = 2e6
"""One step of the lane a second."""
_IN_VAIN_S, _OVER_EXCUSED = 10.0, 1.5
_MEMORY_S = 5.0
_LONGEST_S = 600.0
"""Any limit is over after this much growth. A process may have been frozen for days."""


class Headroom:
    """Its rates are in bytes a second."""

    def __init__(self) -> None:
        self.downloads_bytes_per_s = math.inf
        self._usual = self._unheld = self._in_vain_s = 0.0
        self._excused_s = 0.0
        """What commits took even with downloads at their least. Holding those would only shrink the round."""

    def observe(self, sent: float, last_stored: tuple[float, int], commit_s: float, seconds: float) -> None:
        """Downloads that are `sent` more slowly than the last commit was stored are not in its way."""
        most, (last_s, last_bytes) = self.downloads_bytes_per_s, last_stored
        self._usual += (sent - self._usual) * min(1.0, seconds / _MEMORY_S)
        if most == math.inf:
            self._unheld = max(sent, self._usual)
        least = max(_LEAST_SHARE * self._unheld, last_bytes / (last_s or math.inf), _LEAST_BYTES_PER_S)
        self._in_vain_s = self._in_vain_s + seconds if last_s > _LATE_S and _CUT * most <= least else 0.0
        if is_in_vain := self._in_vain_s >= _IN_VAIN_S:
            self._excused_s = last_s
        elif last_s < _LATE_S / _OVER_EXCUSED:
            self._excused_s = 0.0
        if commit_s > max(_LATE_S, _OVER_EXCUSED * self._excused_s):
            most = max(least, _CUT**seconds * min(most, self._unheld))
        else:
            most *= _GROWTH ** min(seconds, _LONGEST_S)
        self.downloads_bytes_per_s = math.inf if is_in_vain or most > self._unheld / _CUT else most
