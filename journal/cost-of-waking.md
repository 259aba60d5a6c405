# What the loop and the ledger cost when nothing much happens

## The problem

`layerfold bench --paced --tls --lean --phones 1700 --set invite_s=122 --seed 1` spent 47 of its 179 core-s on the event loops (23.7), handshakes (2.3) and etcd (20.6).
None of that is bytes. The aim was 25.

Unless it says otherwise, a figure here is from a Zen 5 virtual machine at a load of 25 to 75, where this work costs about 1.4 times what it does on an idle one. Only runs side by side compare.

## Which calls there were

We logged every call of a whole round. The design says that a claim and a commit in each interval leave no need for a poll. In fact **polls were 656 of the aggregators' 1,192 writes**.

| Cause | Change |
|---|---|
| Each `latest` brought the next read forward to `poll_s`, and the load generator asks twice a second. | In a paced round `latest` and `release` wait for the poll, as invitations do. |
| Twelve waiting check-ins made a crowd, which reads after 0.125 s. A server invites about twelve in 1.5 s. | For those callers a crowd is 100. |
| Polls began 0.5 s apart, and reached 1.5 s after a minute. | They start at 1.5 s once four phones a second check in to a paced round. A person who tries a new cluster still waits 0.5 s. |
| Polls were 0.5 s apart for the last 3% of the goal, which took half a minute. | They are so only once the last phones' uploads have begun. |
| Each storage node read the ledger every 3 s. | Reads are a fifth of the time since the last news apart, up to 9 s. A new version's files still bring one within 3 s. |
| Each node tried the others' peer ports every minute, on connections that had just timed out: 40 handshakes. | Every ten minutes, once it has reached them all. |

In the middle of a round that leaves 3.0 writes a second of 5.2, and 2.7 of those are claims and commits. The price is that a quiet cluster's nodes notice a lost majority or a slow etcd leader up to 6 s later.

**The first try made the round longer**, 249 s against 210, and with longer batches 313 s. Admission took a place only after the read, and places that were unused at a window's end lapsed. So the quicker reads
had been hiding a fault. A place is now taken at the offer.

## An idle etcd

Debian's binary has no symbols, so we named `perf`'s addresses from its Go line table. Shares of five members' time in the middle of a round:

| | % | Can it be set? |
|---|---|---|
| Raft's streams, written and read | 24 | The heartbeat can. Each of the 40 streams also has a fixed one of its own. |
| The JSON gateway, and gRPC behind it | 18 | Only by fewer calls. |
| Go's monitor thread | 13 | By timer slack. |
| Applying entries, and Raft itself | 11 | Fewer calls. |
| **TLS handshakes between members** | 10 | No. They fit etcd's prober, which calls each peer every few seconds on a transport that keeps no connection. |
| The log and the database, with their syncs | 8 | |
| A watchers' loop ten times a second, and leases | 4 | No, though we use neither. |
| Garbage collection | 2 | |

`experiments/etcd_idle.py`, five arms side by side in each of two runs. Cells are core-s idle in ten minutes, and ms a write.

| | First run | Second run |
|---|---|---|
| Timer slack 2 ms, as before | 28.9, 5.5 | 30.8, 8.4 |
| 20 ms | 23.9, 5.6 | 25.2, 7.3 |
| **50 ms** | | **21.8, 6.9** |
| 100 ms | 19.5, 5.6 | |
| 2 ms, heartbeat 400 ms | 24.8, 7.4 | |
| 20 ms, heartbeat 300 ms, `GOGC=400` | 22.7, 5.8 | |
| 50 ms, `GOGC=400` | | 19.7, 8.8 |
| 50 ms, heartbeat 300 ms | | 18.9, 7.8 |

We took 50 ms. Writes resumed 1.2 to 1.8 s after the leader was killed or paused, in ten trials, as before. The price is that a member's other work can wait up to 0.1 s behind a slow `fsync`, so a ledger on
machines of its own keeps 2 ms. A heartbeat of 300 ms would save one more core-s a round, and needs an election timeout that is half as long again. We kept the quicker failover.

With the slower polls, five idle nodes went from 9.0 core-s in ten minutes to 4.0, and their etcd from 25.1 to 15.3 (`python -m benchmarks.storage idle`, side by side).

## The loop

| Change | Gain by itself |
|---|---|
| Uploads, look-ups and whole downloads skip aiohttp | Its handler, task, request and response were 11% of the loop's samples. And a look-up used to hand a kept connection over for good, so a sixth of check-ins went the slow way. |
| Requests are heard every 0.5 s, and transfers every 0.2 s as before | Turning a phone away fell from 330 µs to 250, without its signature (runs in turn, timed by callback, and admission changed between them). With all at 0.6 s, the loop took 32.1 core-s for 31,289 check-ins, beside 31.5 for 24,918. |
| One visit to a thread hashes and checks a body | 1,750 fewer visits a round, at about 0.5 ms each by the profile. Not measured alone. |
| Chores and batches share one grid of times | 13 timers a second fire at 6 moments. Not measured alone. |

Longer batches for requests showed a hole that the short ones already had. A close gave an upload up 0.1 s after its socket was empty, though the loop might hear of its last byte only after 0.2 s. It now asks the lane.

## Tried, or worked out, and not taken

| Option | Why not |
|---|---|
| Ledger calls through the blobs' native link, in a thread (`experiments/ledger_transport.py`) | 1.70 ms a call against aiohttp's 1.99. Waking the thread takes back most of what it saves. |
| A claim at the upload's first byte, riding on the last commit, and good for a few commits only | That needs no release by a live holder. But uploads take about 2.4 s, so by our estimate a sixth would miss the ride, and six commits in ten would need their claim anyway. That saves about 1 core-s. |
| No read with the claim, since the commit's follows | The poll would then fall due just before the commit, and go alone about half the time. |
| Cheaper handshakes | A full one is 0.31 to 0.44 ms warm, and no tickets are sent. The rest is cold caches. |
| A newer etcd | conda-forge's is older than Debian's, and we built none. |

## The whole

Two rounds side by side, both verified. The new side also has the new admission, which checks a third fewer signatures and ends the round sooner.

| | Before | After |
|---|---|---|
| Event loops, core-s | 37.3 | 24.8 |
| Handshakes | 4.0 | 4.3 |
| etcd | 33.0 | 17.1 |
| **These three** | **74.3** | **46.2** |
| The aggregators' writes, and the nodes' reads | 1,422, 668 | 834, 386 |
| The round, s | 257 | 201 |
| Receipt p99, s | 2.05 | 1.99 |

Two earlier runs of the old code took 59.1 and 65.4 for the three, in rounds of 210 and 220 s.

On 32 idle Zen 3 vCPUs, one run of the new code took 18.0 core-s in the loops, 2.3 in handshakes and 13.5 in etcd, with a receipt p99 of 1.77 s and a round of 230 s. **That is 33.8 where it was 46.6, and 25 was missed.**
The 46.6 is a median of three runs on another machine of the same kind.

What is left of the loop is flat: check-ins 23%, invitations and transfers' requests 13%, signatures 11%, the ledger's calls 13%, asyncio's own turns 13%, and commits and the close most of the rest.

## The batches in figures

While an aggregator turns away 8 to 400 phones a second, it hears requests in batches, every `poll_s`, and the ends of transfers every two fifths of that.
One native thread of a set does all its work until it is 20 ms behind.
