# The manual misled a new user

**Found by.** Two models: one following the manual from a wheel, and one listing its promises.

**How it showed.** The first found 15 wrong statements, and could make no kit with the README's install. The second found 18 places where two pages disagree. The tutorial said that `scores` shows how each version did. It shipped version 3, which had no score, and the others' intervals of 0.5 to 0.8 hid a gain of 0.09.

**Cause.** Pages stated a rule, and a later feature added an exception on another page. Tests install the `dev` extra, which hid what `kit` lacked.

**Fix.** Each rule now links to its exception. The `kit` extra brings `transformers` and `peft`. The tutorial runs `evaluate`, which gave 3.217 for version 0 and 3.125 for version 3, on 8 sequences in one run.

**Test.** `tests/deploy/test_tutorial.py` checks that the printed loss falls. `test_every_command_that_a_message_or_the_manual_advises_exists_with_its_options` is in `tests/operator/test_advice.py`. No test installs the `kit` extra alone: that was tried once, from a wheel.

**Cost.** None.
