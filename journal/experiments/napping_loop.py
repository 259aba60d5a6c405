"""An event loop that lets sockets' events gather, so that they share one wake-up and warm caches.

In `cli/aggregator.py`, run with `asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(Napping()))`.
"""

import select
import selectors
import time

NAP_S = 0.01


class Napping(selectors.EpollSelector):
    woke_s = 0.0
    urgent = None
    """The loop's own pipe, which it registers first. A thread that finishes ends the nap."""

    def select(self, timeout=None):
        self.urgent = self.urgent or [next(iter(self.get_map()))]
        if (ready := super().select(0)) or timeout == 0:
            return ready
        ends_s = time.monotonic() + (timeout or 3600)
        select.select(self.urgent, [], [], max(0, min(ends_s, self.woke_s + NAP_S) - time.monotonic()))
        ready = super().select(max(0, ends_s - time.monotonic()))
        self.woke_s = time.monotonic()
        return ready
