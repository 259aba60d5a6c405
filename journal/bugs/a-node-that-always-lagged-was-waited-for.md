# Writes waited for ever for a node that was always a few times slower

- **Found by** the model that wrote [the rule for late writes](../late-writes.md), in its fluid model of the links.
- **How it showed.** With one node of five taking 4 s and the rest 1 s, every write took 4 s for as long as that lasted.
- **Cause.** A write was late only at five times a sound node's time. The multiple is that high because one slow write on full links is often chance.
- **Fix.** Eight slow writes running are no chance. A node whose last eight each took over twice a sound node's time is late at twice, in its trials too, until one is quicker.
- **Test.** `test_writes_stop_waiting_for_a_node_that_is_always_slow_until_it_is_well`, in `tests/storage/test_spread.py`.
- **Cost.** In `python -m journal.experiments.late_writes`, one run each, the even links are as before. Fifteen uneven nodes that are offered 450 MB/s carry 426 where they carried 405, with a p99 of 14.0 s for 17.4.
  Five uneven nodes in overload carry the same, and send 2.13 bytes for a byte in place of 2.08. It was not run on real TCP.
- **Tried.** Sixteen writes running gained almost nothing in that model (409 MB/s).
