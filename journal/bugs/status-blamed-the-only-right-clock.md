# `status` blamed the only right clock

**Found by.** A model changing nodes under stress.

**How it showed.** With most clocks wrong, the warning told the operator to mend the one that was right.

**Cause.** Each clock is held against the median. Nothing in a cluster knows the true date.

**Fix.** The warning says to mend the others if this one has the right date.

**Test.** Only words changed.

**Cost.** None.
