# A node was ready before it had every published file

**Found by** models recording requests under faults, in three releases running.

**How it showed.** A node that had been frozen or cut off passed `/readyz` at once, and fetched what it had missed at leisure. Storms that took the other disks at that moment lost 27 versions in one run, and a list of receipts in another. That is beyond a minority, but the guarantees say that a node counts again from `/readyz`.

**Cause.** Readiness waited for a refill only after a start.

**Fix.** A node notes that it was away: its own timer was 3 s late, or it could not read the ledger. It is then not ready until a turn of its repair, begun afterwards, finds no version's file lacking. It copies at full speed meanwhile. A request that arrives before any loop has woken sees the late timer for itself.

We did not have `/readyz` read the ledger. That would be exact, but a node hears of a publication a second or so late, so every sound node of a busy cluster would flap.

**Test.** `tests/storage/test_away.py`.

**Cost.** A starved process is not ready for a moment after each long stall. A node that stayed in touch, and was only passed over as slow, is still ready while it fetches those files. They are whole on a majority without it.
