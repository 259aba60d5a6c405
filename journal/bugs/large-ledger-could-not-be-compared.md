# A large ledger could not be compared

- **Found by** a model reading the code before it tried the space alarm at a larger size. The failure itself was not run.
- **Cause.** A starting member read its whole ledger, and a witness's, each in one call with 20 s to answer. A ledger that has filled a real quota cannot be
  read so, and a restart is the manual's remedy for a full one.
- **Fix.** Members compare a page at a time, each page at its own revision: 64 commits, or 1,000 other records.
- **Measured** with `python -m journal.experiments.full_ledger 1024`, on three nodes and four overloaded cores. With 1 GiB of live records under the alarm,
  the nodes were ready 112, 76 and 48 s after their restarts with a higher quota. Once the records were deleted, writes landed after 24 s. The default of
  8 GiB was not tried.
- **Test.** `test_ledgers_are_compared_a_page_at_a_time`, in `tests/storage/test_damage.py`.
- **Cost.** At least three calls to each member, and not one.
