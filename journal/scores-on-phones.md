# Scores on the phones

`layerfold evaluate` needs every maker's raw text on one machine, which competitors will not give. Phones must score instead. A report has to
count once, cost almost nothing, and be useless to a liar and to a reader of the disks. All timings here are from a shared, busy machine.

## How a report travels

| Option | Why it lost |
|---|---|
| Its own route, with its own claims | A second exactly-once path, a further TLS request, and a ledger key a phone. Under privacy it would need its own count of turns. |
| Running sums in each commit | A commit of one phone shows that phone, and a dead aggregator's sums would need their own replay. |
| In the receipt | Receipts are kept for 7 days in files that storage nodes read, and makers fetch them. |
| **In the update's metadata, then sealed in its entry in the commit** | Chosen. |

These were reasoned, and only the last was built. It inherits the claim, the fence and the digest, so it has no recovery code. `Book.record`
takes the sealed bytes out of the receipt, and publishing deletes the commits. A report adds 76 bytes to a commit until then, and etcd's history
holds it, sealed, until compaction. Parsing, sealing, opening and summing take 41 microseconds a phone (`experiments/score_coverage.py`), which is
0.1% of a lean phone's 50 ms. The price: only phones whose updates count are heard, and a model that no phone can train on gives no scores.

The figures go in a blob that the manifest names, so the ledger keeps nothing for each version. A bad score is dropped or bounded, and never
refuses an update. NaN counts as the worst score, since dropping it would hide a broken candidate.

## Held-out text

"The base has not seen this round's text" is not enough: it saw the phone's text in an earlier round. Holding out the last tenth, or every tenth
window, fails when the text grows or the window changes. So a hash of the next 8 tokens cuts passages of about 64 and picks a tenth. No state is
needed, and a phrase that many phones share is held out on all. Known leaks: the last 7 tokens of a file may change sides as it grows, and so may the first
passage of a file that is cut at its front. Very repetitive text may have no held-out passage. The example's test found that, with 80 distinct runs of 8 tokens.

## Six bits

Each version shifts the 6-bit grid, so all phones of a round share one error that no sample of phones can show (`experiments/score_shift.py`; the
table is in `benchmarks/parts.md`). For Pythia-70M its deviation is 0.048 nats, against about 0.025 of sampling error for 500 phones. Some of that is particular
to the 2,000 tokens used. This changed two things. Comparisons fetch bfloat16, and the alarm had to learn the jitter.

## The alarm

[A later entry](one-watch-on-the-loss.md) has today's rule. The first form of `experiments/score_alarms.py` drew curves with a sampling deviation of 0.02. A week is 1,000 rounds of one maker.

| Rule | Flat weeks with an alarm, of 200 | The same, with a grid error of 0.05 | Rounds to see +0.2 nats | Rounds to see +0.002 a round |
|---|---|---|---|---|
| Three points above the best, by one margin | 200 | 200 | (alarms anyway) | (alarms anyway) |
| By two margins | 0 | 200 | 3 | 36 |
| **And a margin of at least the curve's jitter** | 0 | 5 | 3, or 5 with the grid error | 36, or 72 |

The second rule was on main before the grid error was measured. Jitter is the median second difference, which neither a trend nor one step moves.
The best level travels from each round's file to the next, so `status` reads one file, and still sees a drift that is too slow for a window of 20 versions.

## Comparisons

On real text (`experiments/score_coverage.py`: four corpora, one 32-token passage a phone, before and after 20 steps), pairing narrows the interval 3.3 to 6.0 times:
60 paired phones give 0.022 to 0.052 nats, where 60 unpaired give 0.11 to 0.17 for each version. Student's interval covered 93.6% to 95.7% in all 32 cases, from 5 to 500 phones.

- **One round, not a pool of rounds.** Pooling would count a small fleet's phones again on the same text, invite stopping at a lucky moment, and show groups below Q as the difference of two pools. The price is that a maker below Q in each round has no figures at all.
- **No group for small makers, and no overall mean.** Either would let one maker move others' numbers. The overall figure is the median of makers, and a verdict is a vote.
- **Few phones.** At Tallow's size an asked phone fetches 188 MB more and makes two more forward passes. 540 such phones add 100 GB to a lean round's 190 GB, once. Asking all 5,000 would add 940 GB. The first invited are asked, because they have the most time.
- **Against the release, not the base.** That would save one download, but would compare bfloat16 with 6 bits.

## Under privacy

A phone's row is its presence, three centred scores and the loss's square, weighted to norm 1, with a second part in a round with a comparison. Presence is in the row because having
held-out text depends on the text. For the same reason the metadata and the sealed report have one length. The centre is the maker's last published point, which halves the range and so the noise.
The spread of the accuracies is bounded, not measured, so their intervals are too wide.

A publisher that cannot read the last round's file releases no scores, since it would use another centre and draw other noise.

## On a cluster

`benchmarks/phone_scores.py`, one run of each. `benchmarks/parts.md` has the coverage of the loss.

- Without privacy, top-1 and top-3 were covered in 202 and 196 of 211 points, and in 94 and 90 of 98 comparisons. The curves' mean error was under 0.0001 nats. All 11 verdicts were "better", as the centre found, down to a gain of 0.007 nats. No alarm was raised.
- The paired differences were 0.0012 nats too low on average, a sixth of their half-width. The centre's own text is a sample, and it computes in float32 where phones use bfloat16 if their processor has it. Neither [turned out to matter](bugs/paired-scores-seemed-too-low.md).
- With ε = 8, all three verdicts were "unclear", for true gains of 0.002 or less. The curves were 0.13 nats too high on average, with half-widths of 1.0. That is too coarse for small makers. Pooling rounds would help, and is sound there because a phone's turns are far apart. It is not built.

Not tested: a real phone, scores under the fault injector (the simulated storms check every round's figures against what counted phones sent), and what a comparison's downloads do to a round of 5,000.

## How the best level is remembered

The watch looks back 1,000 rounds, and remembers one level in every 50.
