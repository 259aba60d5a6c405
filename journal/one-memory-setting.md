# One setting for an aggregator's memory

## The problem

`memory_mb` bounded transfers and nothing else. Two drafts were each as large as the sums, served files could take three versions in every precision, and the close had four constants of its own.
For a billion parameters that came to 27 GB by arithmetic, and no setting changed it. `benchmarks/large_model.py` measured 6.8 GB at 351M, with no fault.
Sums, drafts and served files also took fresh pages every round, and clearing pages was 11% of all servers' time in a profile of short rounds.

## Ways to bound it

| Way | Verdict |
|---|---|
| Make `memory_mb` mean the whole | Every file that sets it would then cramp or stop its aggregator. So the whole is `memory_gb`, and the old name caps the transfers' part. |
| Map what does not fit onto the scratch disk | It bounds anything, and was our first design. But Linux may drop a page whose write failed, and a sum has no hash until it is stored. A bad disk could change a total unseen. |
| One semaphore of bytes for all | A layer waits for a replay, which would wait for that layer's bytes. |
| **A plan for each round, and one pool of that size** | Nothing waits for memory that it did not wait for before. The price is room that stands idle until a fault. |

The default is four fifths of the machine or control group. A fixed 6 GB would have stopped large clusters at their upgrade. With that much, every part has about what its constant gave it.

## The plan

`aggregator/memory.py` knows the least and the useful most of each part, and lets them grow in turn. For 351M parameters in 24 layers, in GB:

| | Least | Why |
|---|---|---|
| The program and the kernel's buffers | 0.64 | |
| Sums | 1.4 | Three times that if they are not on the 4-bit grid. |
| A replay | 1.7 | A second set of sums, and a log, sealed and open. |
| Served files | 0.64 | The round's download, and the last round's. The round's own are never refused. |
| Bodies and drafts, or else the close | 0.96 | One is freed at the seal, when the other begins. A layer takes 38 bytes a value. |

With 3% for gaps, the server asks for 5.5. Growing all parts evenly was wrong by arithmetic: on a 4 GB host the 45M model's file cache would have taken the room that commits need to store sums in place of bodies.
So what sets a round's pace grows first.

- A commit is bounded by charging each body against the limit that already kept its receipts within a transaction. At 6 GB that is 70 MB, which is too little for own sums to pay.
- A bundle with no room is refused as absent, and every released client then asks for each layer. Our simulated phones did not, and stalled a round until they were mended.
- A squeezed sum had been given room for its unsqueezed size. Untouched pages were free, but a pool's addresses are not, so the rest now goes back at once.

The 45M model at or near its least, with 150 phones and downloads, one run each. All verified.

| | Setting, GB | Largest aggregator |
|---|---|---|
| Lean, one killed | 1.2 | 0.78 |
| Sealed files | 1.4 | 0.79 |
| Private | 1.7 | 0.41 |
| Masked | 2 | 0.69 |
| Float32 uploads, one killed | 2.1 | 0.92 |

## What is outside it

It is a plan and not a fence: a buffer that finds no gap is taken anyway, and counted in a metric. That stayed at 0 in every run of the large model. It will not when two peers die in one close.
[Other cases](bugs/aggregators-passed-memory-gb.md) were mended later. Connections' own buffers are not in the plan.
`init` asks the aggregators that are running, and each also judges for itself before it joins.

## The disks

The forecast of full disks ran to zero free bytes. A large model stops well before that: three aggregators of 351M can keep 19 GB of logs and sums on each of three nodes, and a new version is there in pieces and whole at once.
Under a retention the forecast even said "never". It now keeps that room back, which counts an open round's logs twice. The only page came at 10 GB free, less than one such round, so another comes half a day ahead.
It still needs one published round to know the pace.
