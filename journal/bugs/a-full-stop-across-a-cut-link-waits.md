# After a full stop, one cut link kept three nodes from starting

- **Found by** the storm in `experiments/ledger_storm`, with seed 7110.
- **How it showed.** All three nodes restarted while the link between two was cut. No phone had a receipt until it was mended. Nothing was lost. Four nodes did the same after two quick changes of their certificate authority.
- **Cause.** A node had to hear from every other itself. Only the third could, and one is no majority.
- **Fix.** A third node makes the missing calls, and the best log starts beside nodes that can reach it. See [the design](../one-cut-link.md).
- **Test.** `tests/storage/test_cut_links.py`.
- **Cost.** A node that waits for a silent one asks the others to call it, at each look.
