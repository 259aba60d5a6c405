# The test of a planted zombie could fail with sound code

- **Found by** CI, once. The cause was only inferred then, and a first repair left the test able to fail.
- **How it showed.** `test_the_checker_catches_a_planted_bug[zombie_live_sum]` ended with no violation.
- **Cause.** The plant counted as felt once the zombie had *handed over* a wrong sum. A reducer that gets that sum too late rightly takes the share from
  storage, the total is right, and the checker has nothing to find. With the first rounds' live sums made late, the old plant failed at once. A second way,
  read and not seen: one layer in fifty is sent at a scale of 1e-9, which has a norm and can still round to zero.
- **What did not show it.** 36 runs, six at a time on two busy cores, were all caught. So this is a cause, and the one failure in CI may have had another.
- **Fix.** The zombie marks each share that is surely wrong, and reducers mark each share that they take from storage. The run makes zombies until a round is
  published with a wrong share that nobody took from storage. The checker must still catch that one, and has no part in deciding it.
- **A wrong first try** bounded the zombies by time. Each one holds its close for 24 s, so the bound is a count, of 20.
- **Test.** `test_a_miscount_is_caught_though_the_first_closes_take_its_shares_from_storage`, in `tests/chaos/test_chaos.py`.
- **Cost.** That test takes over a minute.
