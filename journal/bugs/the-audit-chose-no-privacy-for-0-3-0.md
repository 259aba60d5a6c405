# The upgrade drills made no privacy choice for release 0.3.0

**Found by.** A model running the audit from each earlier release.

**How it showed.** With an even seed, `upgrade` and `busy-upgrade` from 0.3.0 never got version 1.

**Cause.** From 0.3.0 a public cluster invites nobody until privacy is chosen, and the drills set only a budget, for odd seeds.

**Fix.** They pass `privacy=off` when they have no budget. No check changed.

**Test.** Those drills, with seed 4.

**Cost.** None.
