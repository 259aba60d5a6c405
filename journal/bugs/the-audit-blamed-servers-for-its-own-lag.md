# The audit blamed servers for its own lag

**Found by.** A model running the audit of 0.3.0, ten runs at a time on a busy machine. Both seeds of `cramped-tls` stalled, with 14 flags of `exactly_once` and 114 receipts unchecked.
They were put down to the harness without proof, and passed once each run had a Unix session (`setsid`) of its own.

**How it showed.** The same source and seeds, with no such session, ran on three cores beside a soak and some tests. Both stalled again: 90 s without every `/readyz`, and one flag each.

**Cause.** Two faults of the audit, and none of the servers.

- *The stall.* The probe of `/readyz` had 3 s on the loop that also plays 80 phones with updates of up to 11 MB. In the stall even `latest` took a median of 2.6 and 2.7 s there, and a probe must pass on every node in turn.
  Meanwhile the released clients, in processes of their own, got 121 and 93 receipts from the same servers.
- *The flags.* A stall skipped the final reading, so the checker had no makers' lists, and knew a receipt only from an answer's body. Both flags were a `HEAD` that said 200, which has none.
  All 317 acknowledged updates, those two among them, were in their rounds' files of receipts on the storage disks, with the same digests. The first records are gone, so that their 14 flags were the same is an inference.

**Fix.** A thread times the probe, against the same 3 s. After a stall the run still fails, but it now tries the final reading, so that its receipts are judged. No check was changed.

**Test.** Both seeds were run once more in the same way, still with no session of their own, with this fix and the servers of that day. They passed, with 1,527 acknowledged updates, 21 faults and 99 versions.
`tests/audit/test_probe.py` holds the loop up for longer than the limit.

**Cost.** Each probe opens a connection.
