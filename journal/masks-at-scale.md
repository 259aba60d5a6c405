# Masked rounds of 200,000 phones, and what they cost

## The targets

| | Release 0.6.0 | Target | During the work | Release 0.7.0 |
|---|---|---|---|---|
| 200,000 phones with a budget and TLS, an aggregator killed and two holders dead | Never run. With no fault and no TLS a close took 13 s. At 60,000 phones, two dead holders made it 55 s. | p99 3 s, a close in 10 s, no process over 4 GB | 2.4 s, 6.0 s, 1.5 GB, in one run | **Not shown.** With 24,000 phones: 2.6 s, 1.8 s, 0.3 GB |
| Core-seconds over a plain round's, flat out | 3.4 | 2.0 | 2.3 to 3.0 | **2.8: missed** |
| Lost to a hostile phone that keeps coming | Its maker's part | 1% | 0.75% | **0.79%** |
| [Rounding over the noise](room-by-share.md), computed | Up to 2.4 | 0.7 | | **0.65** with nine makers. **Missed** with three (0.77), with one (0.94), and with layers of 18,750 values (0.76) |
| 32 masked models, and every server killed | Never run | p99 3 s, a close in 10 s | 1.7 s, 32 and 60 s | **Missed:** 14 s and 22 s, at under a third of the pace and with no restart |

[The release's runs](#the-releases-runs) were all made on a crowded machine.

## The close

| Change | By itself |
|---|---|
| **Seven holders hear each envelope as it is counted,** and not six. A round bears two that are down, so five of the seven are always left. | No holder must be sent a round in its close. The holders' work grows by a sixth. A prototype told all nine in large rounds, which costs a half more and covers only failures that stop the votes anyway. |
| **A holder that was silent already is not waited for,** in the terms' greetings, the votes or the shares. | A frozen one delayed each round by over 2 s. In the simulated cluster it now costs under 0.5 s. |
| **Phones are sorted into cells as their commits come.** The plan cannot be final before the seal, since the last commit changes it. | The work after the seal fell from 3.0 s to 0.9 s, for 200,000 phones on one core. The 3 s that are spread over the round replace a pass that counted quorums. |
| **The leader passes on a lost aggregator's last envelopes,** and a holder is asked again only for the buckets that it lacked. | Not timed alone. One missing envelope used to make a holder add up a slot three times. |
| A holder adds rows 32 at a time. | 3.3 s to 3.2 s for 200,000 phones, which is within the noise. It no longer copies a bucket's rows whole. |

Over half of the 6 s is likely one holder's single thread: 3.2 s by a bare test, of which a third expands seeds. Running totals for each maker would remove that for a maker with one bucket. The benchmark's small layers give its makers 30, so we did not build them.

## The large runs

`python -m benchmarks.large_round --masked` first plays 1,500 phones, so that the measured round has rooms by share and takes noise back. It checks each layer's sum of codes to the bit. It then masks every draw again from its holder's secret, and holds the total against the momentum that the version stores, to within one part of the modulus for each value of each bucket.

| | Phones | Receipt p99, s | Longest upload, s | Close, s | Core-ms a phone | Aggregator, holder, GB |
|---|---|---|---|---|---|---|
| Small updates, 400 a second, on 32 quiet cores of an AMD EPYC | 200,237 | 2.4 | 10.5 | 6.0 | 11.2 | 1.5, 1.2 |
| Full size (`--shape tallow --phones 20000 --pace 150`), on such a machine | 20,013 | **22.5** | **175** | 1.3 | 75 | 2.2, 0.2 |
| Full size, with `--phones 5000 --pace 50 --speed 3`, on 16 shared cores of an Intel Xeon | 5,011 | 1.9 | 22 | 0.7 | 23 | 1.5, 0.1 |

Each is one run, and all were verified. Of the first's 2,234 core-seconds, the aggregators' loops took 683, their handshakes 442, and the holders 720. The longest uploads were those that the kill caught.

### Full size

The first run of 20,000 had two causes that we found, and at least one that we did not.

- **The uploads of 175 s were mostly the phones' links.** The slowest simulated phones have 1 Mbit/s, and one that the kill catches sends its body twice. In a run of 3,200, the longest upload took 76.9 s, and the slowest link needed 75.8.
- **[Memory for uploads refused phones that files could have taken](bugs/uploads-of-six-seconds-were-refused.md).** That held a server to about 16 phones a second.

With that mended, the same command took 262 s in place of 308, and counted about 120 phones a second of the 150 that came. **It still missed:** p99 36 s, the longest upload 157 s, a close of 1.6 s, 67 core-ms a phone, 2.5 GB. That is one verified run, on a host that kept the cores waiting for 640 s in all.
The servers refused 37,600 times as `overloaded`. Three quarters of the 212 GB went through scratch files, on the disk that the nodes and etcd also use, and a commit took 1.0 s against 0.2 in small runs. So the door of commits is the likely next wall, behind that disk or the working threads. We did not separate the two.

### A hostile phone

`python -m benchmarks.hostile_phone` sends garbage from the largest maker in every round, through real servers and holders, under ε = 8. With 10,000 small updates a round, and every sum of codes verified:

| Round | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Phones' layers that were lost | 19.1% | 0.73% | 0.75% | 0.75% |

So the target of 1% is met for a phone that keeps coming. The round that finds its maker whole loses all of that maker's part. The benchmark is a trial, so it may use all the draws that it wants, as a real round of that size may too.

### 32 models

They [still miss by far](bugs/overfull-loops-count-almost-nothing.md) on four aggregators, and the restart was never reached. With 12 models at 80 phones a second, code that only masks need had 17% of the loops' samples. A quarter of that greeted holders, once for each model, and a server's models now share those greetings.

**Eight aggregators carry them,** through the kill of one aggregator and then of every server. We stopped a first such run at 220 s, with 50,648 phones acknowledged and some round unpublished, and feared that it was stuck. Two more ran to the end, and published all 32 models:

`layerfold bench --models 32 --masked --aggregators 8 --seconds 150 --processes 14 --timeout 420 --timeline`, on 20 cores of a shared Intel Xeon.

| | First run | Second run |
|---|---|---|
| Phones counted, of a goal of 50,000 | 50,717 | 51,237 |
| Receipt p99 and longest, until every server was killed, s | 1.67, 6.43 | 1.75, 5.23 |
| From that kill to a new upload's receipt, first model and last, s | 21.7, 26.9 | 13.4, 18.0 |
| A whole close, median and worst, s | 24.8, 60 | 12.6, 31.8 |
| The last version, s from the start | 218 | 182 |
| Totals verified | Yes | Yes |

Watching disturbed the first: we listed the models throughout, and ran 21 `status` commands at once in the middle of its closes. The second had two. Its servers also came back from the kill with the new words for `status`, below.

**No round was stuck.** Three waits add up, and the first run's 218 s is about where we had stopped the earlier one. That run's state was not examined, so the same cause there is an inference.

1. The outage holds back the last tenth of the phones, so the nine largest models begin to close only at about the deadline, and together.
2. The small models, whose buckets are short, begin about 15 s later, which fits `quorum_wait_s` here. So nearly all closes overlap.
3. **The kill takes the nine holders too, and they keep envelopes only in memory.** The closes must send them nine tenths of 50,000 phones again, and each holder checks each envelope. That work is otherwise spread over the round. For 20 s of the second run, every holder used about 0.8 of a core, against 0.1 before, and the servers together 16 of the 20 cores. The largest model went from its seal to its version in 26 s and 45 s.

Meanwhile `status` [said that the holders did not answer](bugs/holders-that-caught-up-looked-down.md), which was wrong.

Holders now [keep what they have checked](holders-keep-what-they-checked.md) through a restart, which removes the third wait. A profile after a restart also showed 15% of the interpreters' samples in planning memory, since each model's first round plans every model again. One plan fell from 3.2 to 3.6 ms to 1.0 to 2.5 ms in a bare loop, by not trying parts that are ample already. We did not time that in a cluster.

### The release's runs

All are of `7317e268`, one run each, on a machine of 32 vCPUs that other checks kept full. Its host withheld 5 to 30% of their time. [The manual](../docs/performance.md#masks) has the commands. Every run that ended was verified.

**200,000 phones: stopped.** A later run showed that a phone cost 17 core-ms in the servers and 27 in the generators, so 400 a second need 18 cores, and we had 15. We had reckoned with half of that. The run counted about 240 a second until 155 s, and then 44 a second until we stopped it at 235 s. All four aggregators and all generators were busy throughout, and the logs had no fence and no error. We did not trace it. So [the door's fix](full-loops.md) **does not always keep an overfull cluster near its capacity.** Phones that are refused make new connections, which take cores from the servers when the two share a machine. That may be the cause, and would not apply to real phones.

**32 models: missed.** At 100 phones a second, the eight aggregators waited for a core 37% of the time. A third of their core-seconds went to handshakes, of which there were four for each counted phone. The round never had nine tenths of its phones, so nothing was restarted. The closes took 6.9 s at the median and 21.5 at most. Of the slowest, 13 s came before the seal, and up to 24 overlapped. So the run says nothing of the holders' new copy, which only [one model's runs](holders-keep-what-they-checked.md#what-it-gains) show.

**Was the full-size p99 of 36 s only too much load for four aggregators?** It seems so. We ran 4,000 phones at 60 a second with one seed. The first two runs shared nine cores with the whole test suite, and the third had 15 to itself, so the columns differ in cores too.

| Aggregators | 2 | 4 | 8 |
|---|---|---|---|
| Phones a second for each | 30 | 15 | 7.5 |
| Receipt p99, and the median, s | 58, 3.2 | 12.8, 1.4 | **1.7**, 0.8 |
| Refused as `overloaded` | 19,274 | 22 | 0 |
| Bytes that went through scratch files | 73% | 28% | 8% |
| A commit, s | 1.13 | 0.42 | 0.11 |

The run of 20,000 had 37 a second for each, and looks like the first column in every row. An aggregator's memory for uploads holds about 70 such bodies, and a typical one takes 6 s to arrive, which makes 12 a second. So **the shape that meets 3 s has about 8 phones a second for each aggregator,** and 150 a second would need 13 to 20 of them, or a larger `memory_mb`. We ran neither that pace nor 20,000 phones again.

## The cost

`layerfold bench --lean --tls --phones 5000 --senders 200 --processes 12`, with and without `--masked`, on 32 quiet cores of an AMD EPYC. The first two rows ran in turns. Every total was verified. The later rows also have all other work on the servers since.

| | Plain, core-s | Masked, core-s | Ratio |
|---|---|---|---|
| `4a9f2b9f`, before this work | 94, 76, 85 | 299, 273, 289 | 3.20, 3.58, 3.41 |
| `277d9d50` | 75, 74, 75 | 192, 199, 221 | 2.55, 2.68, 2.95 |
| Later, with our own TLS records | 63, 61 | 168, 158 | 2.66, 2.59 |

| Change | By itself |
|---|---|
| **A commit stores the cells that it changed, and no log,** once a cell is over 1 MB. A maker's phones go to the same aggregators. | 90 to 82 core-s for 2,000 phones, in one run each on four shared cores, while plain went from 38 to 34. That is no clear gain. A study of the two found 86 to 69 together, and nothing for either alone. |
| **One pass in C gives a body's hash, its checksums and its checks.** | 4.4 ms to 1.9 ms for a body of 11.2 MB. The hash alone takes 1.1 ms. |
| **A row's shape is worked out once for each round.** | Reading an envelope asked for it thirty times. A holder's 0.67 ms an envelope became 0.36 ms, in one run each. |
| [A cell's updates folded in pieces](experiments/masked_folds_in_pieces.patch), so that the cell passes through memory once | 1.9 ms to 1.7 ms a body, which is under 1% of a round. Reading the bodies is the limit. Not kept. |

A later profile found only small things. Each was timed alone on one shared core of an Intel Xeon, unless it says otherwise.

| Change | By itself |
|---|---|
| An envelope's offsets are worked out once, a body is parsed once, and a small layer's check skips its empty groups | A small body's check 715 to 271 µs, and a holder's envelope 325 to 268 µs |
| A fold fetches a page ahead | 2.2 to 1.8 ms a body in a bare loop. Smaller pieces for the hashes gave a tenth more, and were not taken. One core reads about 6.5 GB/s. |
| A layer is rotated back once, and the two directions of agreement forward | Three rotations in place of one for each maker. Not timed. |

With those, three pairs of 2,000 phones on four cores of a busy machine took 34, 29 and 27 core-s plain, and 91, 69 and 48 masked. All were verified. The ratios are 2.69, 2.39 and 1.78, but the machine's other load fell as they ran, so they show no gain. One verified pair of the command above, on 32 quiet cores of an AMD EPYC, took 80 and 180 core-s: **2.26, which still misses 2.0.** Both figures are higher than the earlier ones, so the hosts differ, and the lower ratio is not shown to be these changes' doing.

### Where the wall is

| Core-s, the mean of the last two runs | Plain | Masked | The least for masked | Why |
|---|---|---|---|---|
| Receiving | 10 | 28 | 28 | 2.7 times the bytes |
| The aggregators' working threads | 23 | 57 | About 35 | Two reads of each body take 16, and the step as much as in a plain round |
| Storage nodes | 10 | 29 | About 15 | Each commit stores up to a cell for each maker and layer |
| Holders | | 19 | 9 | Two signatures and one box for each phone, at seven holders |
| Loops, handshakes and etcd | 19 | 30 | 19 | The round lasts 2.5 times as long |
| **All** | **62** | **163** | **About 106, or 1.7** | |

The fourth column is an estimate. A plain round fell by a quarter during this work, so the target moved from 170 core-s to 124. The masked round now costs 1.9 times the plain round that the target was set beside.

The largest part that is left is storing, which is about 35 core-s over the nodes and the aggregators' sealing, coding and sending. A commit comes every 3 s and stores every cell that it touched, and there are nine times as many cells as a plain round has sums. So this cost follows the round's seconds, and not its phones. Under a budget only four layers have cells.
Longer commits would lower it and delay receipts. Not waking the two spare holders would save 5 core-s, and bring back the slow close. We did neither.

### The last attempt, and the release's figure

The release has [2.59, 2.80 and 2.78](figures-of-0.7.0.md#32-models-and-masks-many-one-masked-and-flat), so **the target is missed by more than the 2.26 above suggested.** That pair had a slow plain run. The masked round's 175 to 180 core-s lie within the earlier 158 to 180, and its nodes and holders cost what they did. We did not run the two commits in turns.

We profiled `bench --masked --lean --tls --phones 2000 --senders 200 --processes 3` with `perf` and `py-spy`, on five cores of a loaded AMD EPYC. It took 116 core-s, and the profile is flat. These figures include each process's start.

| Where | Core-s | Could it go? |
|---|---|---|
| The aggregators' Python | 16 | No function has over 6% of it. The largest that masks add is the pool's search for a gap among hundreds of cells, at about 1. |
| Their sockets, in the kernel | 11 | No: it is the bytes. |
| Touching fresh memory | 11 | Over half is the room for uploads, once in a process's life. The bench plays only a first round. |
| TLS and sealing | 10 | Cells are ciphertext already, so the seal's 1.6 could go, but a copy would take its place. |
| Folding and checking, and hashes | 4 and 4 | One of a stored cell's hashes repeats another, at under 1. It guards against a buffer that was reused. |
| Storage nodes | 25 | Only with fewer bytes. |
| Holders | 10 | Opening boxes has a third of their interpreters' samples. That is one call of the library. |

All that could go comes to under 5%, and 2.0 needs 28%, so we changed none of it. The one large lever is to store the cells less often. With `commit_interval_s` and `busy_commit_interval_s` both at 6, in turns with the defaults and with every total verified:

| Two runs each | Masked | Masked, a commit every 6 s | Plain |
|---|---|---|---|
| Core-s | 180, 146 | 131, 118 | 49, 46 |
| Of storage nodes | 52, 38 | 26, 22 | 7, 6 |
| Receipt p99, s | 8.5, 6.3 | 9.7, 9.4 | 5.1, 5.1 |

The machine's other load fell during these runs, so the second pair is the fairer one. It saves a fifth, at half as long a wait again, and **still misses 2.0.** A paced round could not use it at all, so it would have helped only the benchmark. Not taken.

**The wall is the phones' format.** A masked upload has 2.7 times the bytes, a byte costs the servers about what a plain one does, and sums of different makers may never be added before they are stored. The estimate of 1.7 needs every fixed cost to stay fixed and the stored bytes to halve. Only fewer bits a value, or fewer and larger cells, would do that.

## What I got wrong

- **The first full-size close took 28 s,** and I looked for the cause in the opening. The benchmark's wrapper had loaded NumPy before the server could limit BLAS to one thread.
- **The first check of the noise failed on two layers of four.** It added up each phone's codes as opened alone, and opening rounds to whole parts of the modulus. Thousands of equal payloads multiplied that error. It now opens each maker's sum once.
