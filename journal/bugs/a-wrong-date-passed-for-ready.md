# A server with a wrong date passed for ready, and refused its operator

**Found by** a model trying to break [the fix for wrong dates](wrong-date-shut-a-model.md).

**How it showed.** One aggregator of three was six minutes ahead. It answered all 25 check-ins `unavailable`, while `/readyz` said 200, so a balancer kept sending it phones. Before that fix it had invited them. Two days ahead, it still failed `pause` and `resume` with the final refusal `bad_token`.

**Cause.** The list of ailments for giving way stood in two places, and the date was added to only one. And only the phones' routes turned `bad_token` into `unavailable`.

**Fix.** There is one list, `BETTER_THAN_NONE`. Every answer of the other routes passes the same `Fitness.doubting`.

**Test.** `tests/aggregator/test_wrong_date.py`.

**Cost.** A balancer drops a server that is only a little over five minutes off, as long as another is well.
