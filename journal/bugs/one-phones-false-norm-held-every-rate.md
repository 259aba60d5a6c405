# One phone's false norm held every layer's rate

**Found by** a model testing [the fix for false norms](one-phones-false-norm-erased-its-maker.md), which caused it. No release had it.

**How it showed.** Three makers had ten masked phones each, and one phone stated a far too high norm in every round. No layer's rate rose again, where it rose 26 times without the lie. The other makers' loss after ten rounds was 3.93 in place of 2.85.

**Cause.** A layer's rate may not rise while a maker with outsized norms carries weight, and the wait ends when that maker is cut. The fix bounded the norms that decide the cut, but a layer's step still read the stated ones. So the maker was outsized for the rate, and never for the cut.

**Fix.** `norms.for_its_rate` applies the same bound before the step. It leaves a norm up to the clip alone, since the bucket's sum really is scaled by that. A layer steps before the others are opened, so only other makers and other buckets can bear a norm out there. The same case now has rates that rise 26 times, and a loss of 2.85.

**Test.** `test_one_phones_false_norm_keeps_no_rate_from_rising` in `tests/simulation/test_masked.py`.

**Cost.** A maker that really is outsized, and has one bucket on a layer, no longer holds that rate in the rounds before its cut. Its deltas are clipped all the same.
