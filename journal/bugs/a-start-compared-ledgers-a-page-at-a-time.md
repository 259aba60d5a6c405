# A start compared ledgers one page at a time

Found by a model cutting the power of sites on separate machines, at commit `ee54ea0d`. No receipt was lost.

## How it showed

One site of three had been dark for two minutes when the other two lost their power, in the middle of a round of 32 models. The first receipt came 78 s after their start, against a target of 30.
Both nodes said "catching up with the ledger" for a minute, though etcd had a leader within seconds.

## The cause

A node serves only once it has compared its whole ledger with another's. It read one page, then the witness's, and only then the next. Thirty-two models have hundreds of pages, and between sites each costs two round trips.
Every earlier test of a start had one model and no delay. We first guessed that etcd was replaying its log. Its metrics showed it idle, and timing each of the node's calls gave 31.4 s to `compare`.

## The fix

A node that is not serving reads 16 pages at once, and the next pages do not wait for the witness. One that serves still reads one at a time, so that its commits do not queue behind them.

On the same machines and disks, after the round, the comparison took 4.4 and 7.9 s where it had taken 31.4 and 31.5. The nodes were ready after 16 and 19 s, and not 40. That is one start each. We did not cut the power in mid-round again.
`test_a_start_compares_the_ledger_of_32_models_in_few_round_trips` counts over 500 round trips the old way, and under 60 now.
