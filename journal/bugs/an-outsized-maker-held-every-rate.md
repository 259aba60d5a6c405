# One maker's outsized norms held every rate for good

**Found by.** A model testing learning and exports.

**How it showed.** One maker of nine sent noise of 1,500 times the usual norm. After 80 rounds every layer was at its first rate, and the others kept 5% of their gain. At 500 times they kept 45%.

**Cause.** No rate rises until an outsized maker has under a tenth of its share, but its weight was only cut by `1000 × usual / norm`, here to two thirds. The hold also beat the floor. Below 1,000 times nothing was cut, and each of its phones counted at the clip, which is three usual ones.

**Fix.** An outsized maker's weight is multiplied by `usual / norm`. From 10 times the usual norm it is a third. The hold gives way to the floor, and outsized norms hold nothing under `weights = "examples"`, where no cut would come.

**Test.** `test_a_maker_whose_app_sends_huge_noise_costs_the_others_little` and `test_outsized_norms_hold_no_rate_for_good_where_no_weight_is_cut`, in `tests/learning/test_makers.py`.

**Cost.** An honest app whose deltas are over 10 times the others' now counts as much as theirs, and not three times as much.

**Tries and wrong guesses.** The first test passed without the fix: its layer's first rate was already near the best. On a layer whose rate must climb, the others gain 0.80 in 30 rounds with no fault.
At 500 and 1,500 times they gained 0.60 and 0.25 before the fix, and 0.73 and 0.76 after it. With under half that signal they keep only about 80%, of which a ninth is the lost maker's own.
