# A layer with a faint gradient was written off

**Found by.** A model testing the fix for layers that get no gradient.

**How it showed.** With importance on, low layers whose gradient was 160 times below the others' stayed below Q, if phones had begun to use them late.

**Cause.** A phone's odds were its bare norms. A layer that had been taken for unused stays at the lowest price, which did not outweigh a factor of 160, so it went on looking unused.

**Fix.** The odds are of the norm over that layer's usual one, and within a factor of 3. That came with [the cure for the drift](importance-made-training-drift.md).

**Test.** `test_layers_with_a_small_gradient_are_filled_once_phones_begin_to_use_them`, in `tests/learning/test_steering.py`. Its phones now work out their odds as `Trainer` does.

**Cost.** None measured.
