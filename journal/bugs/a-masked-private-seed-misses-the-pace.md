# A masked, private seed misses chaos's pace (open)

**Found by.** A model running chaos on new seeds.

**How it shows.** `layerfold chaos --masked --private --seed 71004` stalled twice on four cores that other tests were using: 12 rounds took over 45 s while a storage node kept restarting. Every receipt was checked, with no violation. Alone on those cores it passed, but its 12 rounds still took about 47 s, since the limit is looked at only between restarts.

**Cause.** Traced only in part. Alone, these rounds take about 2.7 s each, and the limit allows 3.75. Holders' faults run at the same time. Version 10 took 11 s alone, and 12 s in the first run, where that was just the time for which two of nine holders were dead. Why it waited for them was not traced.

**Fix.** None was tried. The limit is unchanged.

**Test.** Only that command.

**Cost.** None, since it is open.
