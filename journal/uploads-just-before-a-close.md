# Uploads that began just before a close, and ended `stale`

**Problem.** In [two storms](independent-record-of-upgrades-and-pools.md#the-storms), four uploads began 0.2 to 1.5 s before a close and were not counted. The guarantees promise to count one whose [*last byte* had reached a server](../docs/guarantees.md#what-a-close-waits-for) by then. The records could not say whether that was broken.

## What the records lacked

| Gap | Why it matters | Now |
|---|---|---|
| They had a request's start, and not when its body left. | A body waits for its handshake, and an app's also for `100 Continue`. On full cores, one of those below took 0.8 s. | Every request notes its last byte. |
| An app reported only its last answer. | An app that hears `maker_full` waits 10 s, asks again, and is then told `stale`. That refusal is an exception to the promise, but it looked like a plain `stale`. | `app.py` notes every try. |
| A close was dated by its line in the log. | That line follows the ledger's answer, so the close began earlier. | The line has `write_s`, and the checker dates the close by the write's start. |

## The storms again

Each is `experiments/masked_storm/placed_storm.py` on three cores of a loaded machine, which were 1 to 5% idle. Apps of this release and of 0.6.0 took part. The checker now lists every uncounted upload that began before a close, however shortly.

| Seed | Kind | Receipts | Last byte left in the second before a close | Begun before a close, and not counted |
|---|---|---|---|---|
| 8109 | A pool, an upgrade, and aggregators stopped, killed, slowed or cut off | 2,470 | 206 | Two whose bodies left 0.1 and 0.8 s *after* the close began. One heard `draining`. The close waited 8 s, and the phone's next tries heard `maker_full`. |
| 8108 | Four nodes and a pool. Faults at closes, beside a crowd | 2,472 | 274 | One app that heard `maker_full`, and 10 s later `stale` |

**So no upload broke the promise,** and both innocent explanations were seen. We took the line out of the README's known issues.

## What is not shown

- The first four cannot be traced, since their records lack these times. That they were of the same kinds is an inference.
- An earlier run of 8108, in which only apps noted their last bytes, had two more such uploads of bare HTTP, begun 0.2 and 0.8 s early. They are untraced for the same reason. Four others there had gone to a dark server, and one app had heard `maker_full`.
- A body that left while the close's own write was under way is not judged, since nobody knows which came first.
