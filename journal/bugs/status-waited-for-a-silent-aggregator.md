# Every `status` waited 8 s for a silent aggregator

- **Found by** a model using the product as an operator would.
- **How it showed.** With one aggregator frozen, `settings` took 0.5 s more and `status` 8.2 s.
- **Cause.** It waited for every address, even once another had answered and named that one as gone.
- **Fix.** A status names the aggregator that gave it. Once every member has answered, the other addresses have 0.5 s, and are then named in a warning.
- **Not taken:** 0.5 s after the first answer. A slow but sound aggregator would be called silent, and the first to answer may be the one that is cut off.
- **Test.** `test_status_does_not_wait_for_an_aggregator_that_the_cluster_has_given_up`, in `tests/operator/test_watching.py`.
- **Cost.** A status in the few seconds before the silent one is fenced still waits.
