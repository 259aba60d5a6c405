# Going back from an upgrade undid safeguards

**Found by** a model testing upgrades.

**How it showed.** A restore of the backup from before `upgrade finish` brought back a revoked key, a looser budget and Q = 1, although a later backup in the folder had them all.

**Cause.** An index of a later format counted as damaged. It also stopped all pruning, and would have made the next restore finish the upgrade.

**Fix.** Each index states its safeguards [in a fixed shape](../whose-word-counts.md#a-later-format), which 0.7.0 reads too. A later index is heeded, sent and kept. A restore takes the format of its own backup or of the newest.

**Test.** Two tests in `tests/operator/test_whose_word.py`, of which one runs the code of 0.7.0.

**Cost.** An index holds its verdicts twice. After going back to 0.7.0, that release's `--keep` still fails until the later indexes are deleted. Their safeguards then stay.
