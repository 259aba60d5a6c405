# A piped core dump ignored the limit of 0

**Found by.** A model reading core(5) and Debian's settings for `systemd-coredump`. It was not run.

**How it showed.** Where dumps go to a pipe, a crash would have stored keys, shares and updates.

**Cause.** The kernel applies no limit to a pipe, with one exception: at a limit of exactly 1 it makes no dump.

**Fix.** The units, the compose file and the chart set 1, which is also too small for a file. A pod under a hard limit of 0 cannot, and empties its `coredump_filter`. `PR_SET_DUMPABLE` would not have covered etcd, since `exec` resets it.

**Test.** `test_servers_get_the_one_limit_that_stops_a_piped_core_dump` in `tests/deploy/test_chart.py` checks the limit. No test crashes a server under a pipe, since `core_pattern` belongs to the whole machine.

**Cost.** None.
