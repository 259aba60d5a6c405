# The epsilon that `status` showed gave budget back

**Found by** the longer seeded series in `tests/simulation/test_long_recovery.py`, which saw rho lose its last bit, and by a model that then looked for larger errors.

**How it showed.** The manual says to give `resume --spent` the last epsilon that `status` showed. That was rounded to the nearest hundredth, so the account could fall by up to 0.005.

**Fix.** The commands and the page round up, and `resume` allows for the last bit.

**Test.** `test_the_epsilon_that_was_shown_gives_nothing_back` in `tests/privacy/test_losses.py`.

**Cost.** None.
