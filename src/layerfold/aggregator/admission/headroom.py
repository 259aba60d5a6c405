"""Makes downloads give way to commits, on a link that they share. It reads no clock.

TCP shares a full link by connections, and commits have a few against the downloads' hundreds. So the rate of
all downloads is cut while commits are late, and grows back while they are not. See journal/headroom.md.
"""

import math

_CUT, _GROWTH = 0.75, 1.06
"""For each second."""
_LEAST_SHARE = 0.4
"""Of what downloads moved before. Commits need about a third of a link, and may be late for another cause."""
_LEAST_BYTES_PER_S = 2e6
"""One step of the lane a second."""
_IN_VAIN_S = 10.0
"""After so long at the least share, downloads run free for a moment, since they may want far more by now."""
_MEMORY_S = 5.0
_LONGEST_S = 600.0
"""Any limit is over after this much growth. A process may have been frozen for days."""


class Headroom:
    """Its rates are in bytes a second."""

    def __init__(self) -> None:
        self.downloads_bytes_per_s = math.inf
        self._usual = self._unheld = self._in_vain_s = 0.0

    def observe(self, sent: float, stored: float, commits_are_late: bool, seconds: float) -> None:
        """Downloads that are `sent` more slowly than the last commit was `stored` are not in its way."""
        most = self.downloads_bytes_per_s
        self._usual += (sent - self._usual) * min(1.0, seconds / _MEMORY_S)
        if most == math.inf:
            self._unheld = max(sent, self._usual)
        least = max(_LEAST_SHARE * self._unheld, stored, _LEAST_BYTES_PER_S)
        self._in_vain_s = self._in_vain_s + seconds if commits_are_late and most <= least else 0.0
        if commits_are_late:
            most = max(least, _CUT**seconds * min(most, self._unheld))
        else:
            most *= _GROWTH ** min(seconds, _LONGEST_S)
        is_over = most > self._unheld / _CUT or self._in_vain_s >= _IN_VAIN_S
        self.downloads_bytes_per_s = math.inf if is_over else most
