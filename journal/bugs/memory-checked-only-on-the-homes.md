# `settings` asked only a model's homes whether they had the memory

**Found by** a model testing the operator's commands.

**How it showed.** A change was accepted that a smaller aggregator had no room for. After a restart, that aggregator left a model out.

**Cause.** The check read the model's members. So did the limit on the size of logs, which a standby may have to replay.

**Fix.** Every look for the smallest aggregator includes all of the cluster's servers: `Pot.servers` in `aggregator/memory.py`.

**Test.** `test_a_check_of_memory_counts_the_servers_that_only_visit_the_model`.

**Cost.** A model's logs are sized for the smallest server, even if that only visits it.
