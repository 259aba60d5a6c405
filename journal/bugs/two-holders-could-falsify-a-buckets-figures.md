# Two key holders could change a rival's scores unseen

**Found by.** A model reading the masks' design.

**How it showed.** Two of the six holders asked shifted their shares along a polynomial that was 0 at the other four. All six agreed, and the bucket's loss was whatever the two chose.

**Cause.** Nothing but agreement vouched for the figures.

**Fix.** Phones sign [commitments](../commitments.md), and only figures that fit them are believed. Otherwise more holders are asked.

**Test.** `test_up_to_four_holders_cannot_change_a_figure` in `tests/masks/test_opening.py`. Its case of two among six was an expected failure until then.

**Cost.** About 3 kB more in an upload of 11 MB, and a few milliseconds on the phone. A round that 0.5.0 left open has no commitments, and keeps the old rule.
