# Leaving a silent server

When a server died silently its phones waited 63 to 78 s, the sum of the client's limits. The aim is 10 s, without cutting off phones on slow links.

| Option | Verdict |
|---|---|
| Short fixed limits | A slow link, or a proxy that buffers, would be cut at the same point for ever. |
| Probe the server on a second connection | Behind a load balancer the probe reaches another server. |
| TCP keep-alives | They do not notice a frozen process, or anything behind a proxy. |
| **Start at 4 s, and double with every third time-out** | Chosen. A needless cut is cheap, because a look-up now ends the silent upload and gives its offset. |

Progress is what the other end has acknowledged, from `TCP_INFO`. A write says little: the kernel may hold half a minute of a slow phone's bytes.
After a silence the phone asks the same server first, since more often its own link dropped and the bytes are still there. That second limit is half of the wait.

`benchmarks/failover.py`, seconds until an open upload is sending to another server, in three runs of about 30 on a busy machine:

| | Median | Last |
|---|---|---|
| Killed | 0.3, 0.2, 0.3 | 0.3, 0.7, 0.8 |
| Packets lost | 8.2, 8.2, 8.2 | 9.7, 9.7, 9.7 |
| Frozen | 10.7, 10.7, 10.9 | 14.8, 15.7, 14.7 |

A frozen process's kernel goes on acknowledging until its buffer is full, which is the extra time. We did not shrink that buffer, because fast links need it.

## From 11 s toward 6

A phone on a frozen server paid for two silences there, 5 s and 4 s, and then for a poll and a commit interval at the next. The cluster had fenced that server after 3.

| Option | Verdict |
|---|---|
| Shorter limits | A healthy receipt may take 3 s. |
| Ask a second server while the first request stays open | The quickest. But two requests at once would double the states of a protocol that is written in two languages. |
| Never go back if every byte was acknowledged | Our first plan. A proxy on the phone acknowledges everything at once, so a slow link behind one would lose its start at each time-out. |
| Go back with a short limit | A busy server would cost its phones their starts. |
| **Ask the next server first, and let it say whether one was lost** | Chosen, and the only one built. In a healthy cluster a silence costs one more look-up, and no bytes. |

For 12 s after a member has gone, a server sets `Layerfold-Server-Lost` on `not_received`, hears requests without batches, reads the ledger four times as soon for them, and commits five times as soon while a resend waits.
A phone whose own link falls silent in those 12 s sends its start again. The client also dated the receipt's limit from when it noticed the last acknowledgement, up to 0.5 s late. It now asks the kernel when that was.

From [the large round](large-round.md): seconds from an upload's start to its receipt, for those open when the leader froze. Each is one run.

| | p99 | Longest |
|---|---|---|
| Before, at half the pace. This row also has the uploads of the next 5 s. | 13.7 | 14.1 |
| Now, privacy off | 6.3 | 6.6 |
| Now, privacy on | 8.1 | 9.0 |

So the slowest still miss 6 s, on eight crowded cores. Commits became more frequent between the rows too, and the parts were not timed apart. Phones of 0.4.0 still wait out both silences.

A slow server now [answers in time](dark-site-on-machines.md#a-slow-receipt-sent-its-phone-round-the-dark-servers), so a receipt's limit went from 5 s to 4. We then traced each request of the slow phones, in a round of 10,000 on five cores.
Those that we read took 5.0 to 5.6 s from their start: 4.4 at the frozen server, up to 0.5 for the look-up and up to 0.7 to be counted. The slowest took 6.8 s, and one of 6.3 had been cut and resumed before the freeze.
In [whole rounds](large-round.md#the-restart-and-the-close-profiled) on those cores the slowest took 8.7 and 15.4 s.
