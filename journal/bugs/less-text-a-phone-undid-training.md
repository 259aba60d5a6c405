# Less text on each phone undid training

**Found by.** A model testing the learning rule on real servers.

**How it showed.** After 150 rounds with `recipe.steps=16`, 70 rounds with one step took the shipped loss from 2.21 to 2.31.

**Cause.** The floor fell for fewer phones, and not for less text on each. So layers went on at the rate that ample text had set.

**Fix.** A pace notes the text of its search. `rates.fullness` goes by that too, and now multiplies the step itself, where it used to lower the floor. The rise is now 0.037.

**Test.** `test_a_step_on_a_quarter_of_the_searchs_text_is_about_half_as_long` and the test after it, in `tests/learning/test_unequal_makers.py`. Two tests of `test_changes.py` wanted equally long steps after a change from 16 steps to one. They are about units, so they now lengthen the window to keep the text.

**Cost.** One new field in a pace, from ledger format 8. A cluster that is upgraded takes its text of that day for its search's.

**Tries.** Lowering only the floor left a rise of 0.08 on the grid, since the rate took 15 rounds to come down. Going only by the ratio of the texts made a head four times slower than its twin's after a change from 64 steps to four: with that much text, noise had not limited the search. So ample text now bears the whole step.

A rise of 0.03 to 0.045 is left. At the change, the trained weights are about that much worse than their average. Thin rounds are slow to mend them, and meanwhile the average moves to them. A longer average in thin rounds might cure that. It would change a formula that auditors check, and was not tried.
