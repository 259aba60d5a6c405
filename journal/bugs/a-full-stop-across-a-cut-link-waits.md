# After a full stop, one cut link keeps three nodes from starting

- **Found by** the storm in `experiments/ledger_storm`, with seed 7110.
- **How it showed.** All three nodes restarted while the link between two was cut. No phone had a receipt until it was mended. Nothing was lost.
- **Cause.** A node must hear from every other itself. Only the third could, and one is no majority.
- **Not fixed, and not yet tried.** The wait is not necessary: the third could fetch each one's report for the other. `status` says to mend the link.
- **Test.** `test_three_nodes_start_after_a_full_stop_across_one_cut_link`, in `tests/known_issues/test_storage.py`, is expected to fail.
