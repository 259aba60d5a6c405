# A check of masked sums that adds

**The problem.** A masked sum looks random whether it is right or wrong, and a hostile phone can make it open to garbage. So a server that [spoiled a sum](bugs/scratch-damage-changed-a-masked-version.md) published it, or [blamed the phones](bugs/servers-fault-dropped-a-bucket.md).

**The choice.** As an update arrives, each layer's codes are folded into 61 groups of 512. Eight lanes then add up fixed subsets of those, modulo the codes' own range: all of them, and seven random halves. That is 16 bytes, and it is linear, so the check of a sum is the sum of the checks, whatever phones sent and at any number of bits. It is committed with the receipt.

A cell is held against it three times: before it is stored in place of older copies and logs, when the close has gathered it, and in the copy that is opened. A mapped file may give other bytes at each read, so what is stored or opened is a copy in memory.

| Option | Why not |
|---|---|
| A hash of each cell after each change | It vouches for whatever the cell held, so it misses a wrong fold. Not built. |
| The check in each record's label, and not in the ledger | No new field, but nothing ties a sum to its receipts. Not built. |
| One group of 512 codes as the check | 704 bytes at 11 bits. A commit of 400 phones with four layers could pass 1 MB, and at 8 or 16 bits any two pages could swap unseen. |
| A check at the close only | By then the spoiled cell may have replaced the sound one in storage. |

**What it misses.** One wrong code never passes. A lost page passes once in 2^(8 × bits). Damage that changes only top bits passes once in 256, and so does not matter for disks, whose smallest unit spans eight planes. Runs that swap at a multiple of 61 groups pass. It is no defence against a hostile server. Updates that release 0.5.0 counted have no check, and their cells are taken by their count alone.

**Cost.** For a layer of 1,875,000 values on one core of a shared machine, in ms, three runs of 40 bodies each:

| Bits | The check | One fold, for scale |
|---|---|---|
| 8 | 0.69, 0.66, 0.65 | 0.26, 0.26, 0.24 |
| 11 | 0.49, 0.46, 0.45 | 0.41, 0.35, 0.33 |
| 12 | 0.49, 0.48, 0.48 | 0.39, 0.37, 0.36 |

It is paid once for each uploaded layer, and a few times for each cell. A commit grows by 16 bytes for each layer of each phone. A whole round was not measured.
