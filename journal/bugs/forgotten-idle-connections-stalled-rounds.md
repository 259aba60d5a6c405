# A firewall that forgot idle connections stalled rounds

**Found by.** A model acting on users' reports.

**How it showed.** After a lull longer than a firewall's memory, no phone was counted for 90 s, with every server ready.

**Cause.** Up to 12 idle connections a node were kept for ever, with no keepalive. Each dead one cost 15 s, and then failed its call. The next call took the next dead one.

**Fix.** Blob connections send keepalive probes after 10 s, so a firewall keeps them, or the kernel ends them within 25 s. When an idle connection fails, all that node's idle ones are closed, and the call is made again on a new one.

**Test.** In `tests/storage/test_connections.py`: `test_a_read_gets_past_idle_connections_that_a_firewall_forgot`.

**Cost.** Two small packets every 10 s on each idle connection. A call to a node that has fallen silent may take twice 15 s to fail, though others are asked long before.

**Tries and wrong guesses.** An age limit would be simpler, but between sites every close would then begin on cold connections.
