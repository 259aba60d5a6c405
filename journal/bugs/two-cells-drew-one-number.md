# Two cells drew one number, and honest phones were dropped

**Found by** a model testing masked rounds.

**How it showed.** With 400 makers listed and buckets of 3 to 9, a round of 4,800 honest phones had buckets dropped as `too_large`. By the tester's estimate, nine makers and 200,000 phones would see that once in some hundreds of rounds.

**Cause.** Each cell's number was drawn at random from 2^28 / makers, with no check. Two cells with one number are one sum.

**Fix.** An aggregator counts each maker's cells on a layer up from one random start, so it never repeats a number. From ledger format 8 the numbers have 53 bits, and a list of receipts stores the upper halves in a new column.
By arithmetic, twelve aggregators with nine makers and 200,000 phones then overlap less than once in 10^10 rounds. Until `upgrade finish` the numbers keep 31 bits, and two aggregators can still meet.

**Not chosen.** Ranges that are reserved in the ledger would be exact. But a cell is dealt on a worker thread, before the commit, so every aggregator would need a write in each round before its first receipt, and a refusal for when its range ran out.

**Test.** `test_no_two_cells_have_one_number_and_receipts_keep_it` in `tests/masks/test_cells.py`.

**Cost.** Four more bytes for each layer of each masked receipt.
