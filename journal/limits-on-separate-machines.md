# The limits of 0.8.0 on separate machines

## The questions

One machine has left two questions. With 40 ms between its processes it needs a core for each 10 phones a second, phones included, so its 32 cores end near the rate that [a dozen servers](full-size-across-sites.md#a-dozen-servers) already carried. It has neither the 11 Gbit/s of full-size uploads, nor a disk for each node.

1. **At what load do a dozen servers break, and how?** Nine aggregators and three storage nodes stand in three sites, of which one is dark. They serve 32 models with updates a tenth the size, and an aggregator is killed at a crest. The last release carried 333 phones a second, and the aim is twice that, with 99% of receipts in 3 s. We step the rate past the break, see what gives first, and see whether the next round recovers.
2. **Does the code as it ships count all of 200,000 full-size uploads in ten minutes,** over 32 models with a site dark, and with a p99 of 12 s or less? The last release [counted 147,091](full-size-across-sites.md#full-size-again), since its nodes kept too much room. [That rule has changed](room-for-versions.md#the-rule-turned-round-in-080), and the bench's versions are now whitened.

The smallest clusters are those of the last release's runs, with the dark site's servers on one machine. Before the first, three machines measure whether packets of 1,500 bytes can carry it, and how much disk a node has for the second.

## The answers

1. **A dozen servers carry 666 phones a second, and break near 1,100. The aggregators' loops give first.** In a round of ten minutes past that point [they do not recover](bugs/a-crowd-at-the-door-kept-itself-going.md) until it ends. No run at 666 had 99% of receipts in 3 s: the best of this release took 3.5. **Release 0.7.0 carried 666 too,** so we have not shown twice the phones.
2. **Yes for first rounds: 202,152 were counted, with a p99 of 7.6 s.** Whitened versions of the same models do not fit these disks, so that round has no figure.

## The machines

They were AMD EPYC virtual machines, whose traffic goes through tunnels on their own cores. Their speeds differ by up to a factor of two, so compare only rows from one set. The live sites were 50 ms apart and 30 ms from the phones, and each path lost 0.05% of packets each way.
All rounds had seed 43, TLS, waves of 1.5 and no downloads. Each row is one run, and **every total was recomputed and matched,** but for the whitened round that we stopped. [The scripts](experiments/across_sites/rig.py) start the servers, sample them and play `layerfold bench slice`.

**Packets had 60,000 bytes, which flatters the servers.** With 1,500, plain TCP brought one machine 1.9 Gbit/s, so we tried them first. But hosts then stole up to 44% of a load machine's time, and at 500 phones a second two of those resent 11 and 20% of their packets. Those runs are set 1.

## A dozen servers

Six live aggregators and two live storage nodes had four cores each, or six and eight in set 1. Rounds lasted 120 s and were whitened, and an aggregator was killed at a crest and started 2 s later. The rate is the goal over the round's length. Uploads come a quarter faster in mid-round, and faster still at a crest. The rows of a set ran in this order.

| Set | Commit | Phones a second | Counted, of the goals | Receipts: typical, slowest 1%, longest, s | Slowest 1% of those open at the kill, s | Slowest close, s | Loop, ms a phone | Refused as `overloaded` |
|---|---|---|---|---|---|---|---|---|
| 1 | `af531e1e`* | 333 | 34,831 of 40,000 | 1.9, 17, 91 | 27 | 30 | 12.8 | 92,000 |
| 1 | `bd66985d`† | 500 | 53,862 of 60,000 | 2.9, 30, 92 | 42 | 23 | 8.0 | 66,000 |
| 2 | `bc4ae4a1`* | 333 | 37,156 of 40,000 | 1.5, 11.5, 41 | 22 | 10 | 6.3 | 50,000 |
| 2 | `bc4ae4a1`† | 666 | 79,975 of 80,000 | 1.8, 7.0, 37 | 25 | 8.5 | 3.6 | 9,400 |
| 2 | `bc4ae4a1`† | 333 | 40,300 of 40,000 | 1.5, 2.7, 6.3 | 6.3 | 11.8 | 4.7 | 600 |
| 2 | `c09aab49`*†‡ | 333 | 37,799 of 40,000 | 1.6, 14, 89 | 13 | 13.6 | 6.7 | 62,000 |
| 2 | `c09aab49`†‡ | 1,100 | **110,423** of 132,000 | 2.2, 13, 66 | 23 | 28 | 4.7 | 187,000 |
| 2 | `c09aab49`†‡ | 666 | 79,983 of 80,000 | 1.8, 4.0, 21 | 9.8 | 9.4 | 3.6 | 4,900 |
| 2 | 0.7.0, `01d19032` | 666 | 80,227 of 80,000 | 1.7, **3.2**, 30 | 17 | 16.7 | 4.8 | 10,500 |
| 3 | **`a7ab0010`** | 666 | 80,660 of 80,000 | 1.7, **3.5**, 8.7 | **5.2** | 9.2 | 2.8 | 2,700 |
| 3 | **`a7ab0010`** | 1,100 | 130,612 of 132,000 | 2.1, 5.5, 45 | 27 | 9.9 | 3.6 | 139,000 |
| 4 | **`a7ab0010`**, for ten minutes | 1,200 | **438,748** of 720,000 | 2.2, 21, 201 | 114 | 15 | 5.2 | 9,600,000 |

\* Spoilt by [our set-up](#a-false-alarm). † With [a thread that printed the windows](experiments/across_sites/observed.py). ‡ With the change that became `429bef68`. In the first five rows slices could begin up to 22 s late, and the kill then came earlier in the round.

**What gives first.** At 1,100 the busiest loop was ready or running for 69 to 78% of the time, and waited for a lock for 12 to 16% more. In set 2 the door made most of the refusals, and the window of commits 12,000. A storage node was about a fifth busy, took in 0.5 Gbit/s and used its disk a tenth of the time, and etcd took 0.2 of a core. The busiest load process's loop was at about 70%, which is the bench's own limit, so the phones' side may have added to these waits.

**What stands in the way of 3 s at 666.** The loops were 23 to 45% busy. A commit took 0.6 to 0.95 s, of which a node's write took 0.07, and a phone may wait for the interval and a commit more. Over half of the slowest 1% only waited for their commit, and a third were in the kill. Away from the kill, the p99 of each 12 s was 2.7 to 3.7 s in mid-round.

**Against 0.7.0,** on set 2, a phone cost the loops a quarter less, and the aggregators 7.9 core-ms in place of 9.2. The uploads that were open at the kill and the closes were quicker, and the p99 was not. We did not look for 0.7.0's own limit. The 333 of [its figure](full-size-across-sites.md#a-dozen-servers) was the rate that we had tried, on hosts that stole more.

**After a short overload the next round is sound.** The round of 666 that followed the 1,100 on the same processes met its goals.

### A false alarm

Three first rounds starved some models at only 333 phones a second. We blamed the new window of commits, since it gave the refusals, and [had made that mistake before](full-size-across-sites.md#the-first-try-collapsed). Printing the windows showed commits of three updates while seventy waited. The cause was [the small memory that we had given the dark aggregators](bugs/a-small-dark-aggregator-starved-large-models.md). With equal memory, the first rounds of 0.7.0 and `a7ab0010` starved none.
The printing also showed two real faults. Healthy servers were held to four times the others' commits, which `429bef68` ended. And a server that took over a dead one's model refused its resent uploads for up to 37 s, which `130cfabd` addressed.

### A power cut beside the dark site

On set 3, at 333 phones a second, all eight live servers lost their power and their unsynced writes 47 s into the round. They were started 2 s later. All 40,278 receipts held.

| Seconds from the start | 0.7.0's runs | `a7ab0010` | Target |
|---|---|---|---|
| The first receipt | 30 and 35 | **17.2** | 20 |
| The tenth, and the thousandth | | 20.4 and 24.5 | |
| The first for an upload that began after the cut: in the first model, and the last | | 20.7 and 24.7 | |
| The longest wait for a receipt | 94 and 122 | 47 | |

So the target is met by a handful of receipts, and the pace returns 1 to 5 s after it. The earlier runs had half this rate and other machines.

## Full size

Twelve live aggregators and fourteen live storage nodes had eight cores each, and four live ledger nodes two. The models have 0.88 billion values, which is the least of 60 seeds. A node had 25.5 GB free, once we had moved version 0 to its memory, as in the last release's runs.

### Whitened versions do not fit

A whitened version of these models takes 22.0 GB, and by arithmetic a node keeps about 22.6 for it. It also keeps what the two largest closes will free. We had guessed 2.1 GB for that, which would just have fitted.
On `e28e52f1` every node refused commits from 96 s on, with 19.7 GB free and about 17,000 phones counted. [A storm followed](bugs/refused-commits-made-a-storm.md), and we stopped the run at 340 s. The rule's bound for these models is about 27 GB, and more where a small model's logs outgrow its version. So with the version before it a node needs some 50 GB, and these machines have 34.

### First rounds fit

This is the round that counted 147,091: neither whitened nor averaged, with versions of 12.2 GB. The code was `a7ab0010`, unchanged. No node had refused a write when we looked at 362 s, and the least free space in the whole round was 10.1 GB.

| | 0.7.0 | 0.7.0 with an edited constant | `a7ab0010` | Target |
|---|---|---|---|---|
| Phones counted | 147,091 | 201,887 | **202,152** | 200,000 |
| Last byte to receipt: typical, slowest 1%, longest, s | 3.1, 40, 416 | 2.8, 12.2, 54 | 2.1, **7.6**, 26 | A p99 of 12 |
| The slowest 1% of the 2,659 uploads that were open when an aggregator lost its power, s | | 21 | 18.6 | 5 |
| The slowest close of a model of up to 18 million values, s | | 38 | **13.2** | 10 |
| The last version, s from the start | 935 | 707 | 677 | |

The machines were other ones than 0.7.0's, so not all of the gain in the waits is the code's. Their hosts stole 2 to 40% of a server's time. Sixteen of the 18 small models closed within 10 s. The slowest spent 7 s storing a version of 6 million values and 4 s publishing it, beside ten other closes and the large models' commits. A close's time leaves out its wait in the queue.

### Where the time went

| | Measured | Limit | How it is counted |
|---|---|---|---|
| Seconds | 677 | 648 | The last counted phone's last byte. The rounds are paced. |
| ... if phones were instant | | 405 | Each node took in 116 GB, and such links have carried 2.3 Gbit/s. |
| Core-seconds | 4,106 on aggregators and 2,142 on storage nodes | 1,301 | The bench's prices on one of these machines, for the next four rows. The ledger's nodes took about one core more. Tunnels are left out. |
| ... uploads | | 245 | 855 GB |
| ... commits | | 938 | 400 GB, stored 3.5 times |
| ... requests | | 85 | 695,000 handshakes, 519,000 checks and 202,152 signatures |
| ... closes | | 34 | 0.88 billion values |

| Seconds | Half | 90% | Last |
|---|---|---|---|
| Receipts, over phones | 299 | 493 | 649 |
| The last receipt, over models | 559 | 622 | 649 |
| Published | 563 | 649 | 677 |
| Closing to sealed | 1.1 | 2.4 | 3.2 |
| Sealed to reduced | 5.2 | 9.1 | 15 |
| Reduced to published | 1.0 | 2.6 | 4.3 |
| The whole close | 8.1 | 13.2 | 18.6 |

| Waits, s | Typical | Slowest 1% | Longest |
|---|---|---|---|
| From the last byte to the receipt | 2.1 | 7.6 | 26 |
| From the first try to the first byte | 0.37 | 2.2 | 16 |

| % of the time, until 90% of receipts | Aggregators | Storage nodes | etcd |
|---|---|---|---|
| Computing | 27.8 | 11.3 | 14.0 |
| Sending, and other kernel work | 10.8 | 9.2 | 5.7 |
| Waiting for a core | 7.8 | 1.4 | 13.9 |
| On disk | 0.0 | 9.1 | 1.9 |
| Waiting for others | 53.6 | 68.9 | 64.5 |

**The servers mostly waited, and for their links.** An aggregator took in 0.9 to 1.4 Gbit/s and sent 1.0 to 2.2, while its loop used 11 to 26% of a core. A node took in 1.45 Gbit/s. A commit took 0.8 to 1.7 s on average, and longest on the two machines whose hosts stole 40%.
Of the slowest 1% of receipts, 70% only waited for their commit, and 23% were in the power cut. The last tenth of the phones were last because they began last: they sent for 2.5 s and waited for 2.0, against 2.2 and 2.1. The two slowest closes were of large models, and spent 9 and 12 s storing their versions.
