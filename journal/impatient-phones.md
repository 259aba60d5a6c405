# Leaving a server before the body

## The problem

A frozen aggregator held each new upload for 4 to 6 s: 2 s for a `100 Continue` that never came, and then a silence. With placement that gets worse. An invitation names its model's servers a minute before the upload, so every phone goes on trying the frozen one first.

## Options

| Option | Verdict |
|---|---|
| Race two servers, and send to the first that asks for the body | Never worse for the phone. But the phone library's HTTP is one blocking call at a time, and two at once [double the protocol's states](client-time-outs.md). |
| Ask a second server 2.5 s after the last byte, in place of 4 | Not built. Such an upload has missed 3 s already, so this shortens only the longest wait. A busy server commits every 3 s, so under overload most phones would ask. |
| Scale the limit by the round trip that the phone has seen | A check-in waits up to 1.5 s for a poll, so it measures no link. A turn that is resumed has no measure at all. |
| **Leave, once, a server that has not asked for the body in 1 s** | Chosen. |

No byte of the body has gone by then, so a slow link cannot lose its start, and the next server needs no look-up first. The phone is hasty only if it has another address, and has had no run of time-outs. The short silence does not count as one.
So the cost is bounded: one second and one handshake an upload. A link whose three round trips take over 1 s always pays it, and so does a phone behind a proxy that drops `100 Continue`.

## What it gains

[`experiments/stress/`](experiments/stress) offers 300 small uploads a second for 28 s to four aggregators, with no TLS. Its phones are bare HTTP that follows the same rule. A fault lasts 12 s, and waits run from an upload's start.
Each row is one run on three cores of a shared Xeon, and every total was verified.

| Fault | Phones | Over 3 s, of about 8,500 | p99, s | Longest, s | Bodies sent for each upload |
|---|---|---|---|---|---|
| One is frozen | Patient | 818 | 5.9 | 6.2 | 0.98 |
| | Hasty | **58** | **2.9** | 4.6 | 1.00 |
| The leader runs a tenth of the time | Patient | 404 | 4.0 | 7.0 | 0.99 |
| | Hasty | **66** | **3.0** | 3.1 | 0.98 |

The last column is below 1 where uploads came after the close, and were refused unread. What is left over 3 s had sent its body before the freeze, and waits for the fence.

## Under overload

`layerfold bench --model small --lean --tls --phones 3000 --senders 1500 --processes 2 --aggregators 2 --storage-nodes 3 --no-churn` has the real client, and far more senders than three shared cores can serve. The runs alternated, and all were verified.

| Phones | The round, s | Servers' core-s | Receipt p99, s | Bytes sent over bytes counted |
|---|---|---|---|---|
| Patient | 7.6, 9.4, 8.5 | 9.1, 9.6, 8.0 | 3.2, 2.7, 2.3 | 1.00 |
| Hasty | 8.8, 10.0, 9.2 | 9.5, 9.1, 9.5 | 1.8, 3.3, 2.2 | 1.00 |

**So haste is not quite free:** each of those rounds was 7 to 16% longer. Phones and servers shared the cores, so that has the phones' own extra handshakes in it. No body was sent twice, and the cost cannot grow with the overload, since a phone leaves only once.

A sound server may take 0.5 s for its first word, since it [hears requests in batches](cost-of-waking.md). With 32 models and a load generator on three full cores, 656 of 4,400 uploads left a sound server. On such a machine the phone's own loop is what is late.

## With the servers on cores of their own

The runs above could not tell the servers' cost from the phones'. So these give each aggregator one core, and the phones the rest of a 32-core EPYC that ran nothing else:
`layerfold bench --model small --lean --tls --phones 9000 --senders 3000 --processes 16 --aggregators 2 --aggregator-cores 1 --storage-nodes 3 --no-churn`. The doors dropped about a sixth of the probes. The runs alternated, and all were verified.

| Phones | The round, s | Servers' core-s | ... in handshakes | Receipt p99, s | Bytes sent over bytes counted |
|---|---|---|---|---|---|
| Patient | 12.0, 11.5, 12.0 | 25.4, 24.4, 25.1 | 5.3, 4.9, 5.4 | 1.6, 1.4, 1.6 | 1.00 |
| Hasty | 13.6, 17.3, 12.5 | 24.9, 33.5, 22.7 | 5.4, 8.1, 4.9 | 1.5, 2.6, 1.3 | 1.00 |

The machine's host withheld 16 core-s during the second hasty run, and 15 during the first patient one. That may have fallen outside the rounds.

**So it is not shown that haste makes no overload worse.** In two pairs of three it cost the servers nothing, and no body was sent twice. But those rounds were still 0.6 and 1.6 s longer, and the third cost a third more.
Our guess is that a phone which leaves a full server loses its second in the queue, and that the last such phone ends the round. That would be a fixed second, and not a share. A round of several minutes would tell, and we did not run one.
