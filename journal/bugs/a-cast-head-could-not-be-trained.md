# A head that is cast as it loads could not be trained

**Found by.** A model that tried the architectures which the sweep could not build.

**How it showed.** Phones refused the head of `inkling2_text`, saying that the module computes its weights.

**Cause.** The trainer finds where values go by [sending their positions through the loading rule](../module-names.md). This rule cuts off padding and casts to the module's type, and any result in floats was taken for arithmetic.

**Fix.** For such a rule, positions go a byte at a time, which bfloat16 holds exactly. Random values then check that the rule only moves them. The sweep now builds both types of Inkling 2.

**Test.** `test_a_head_that_is_cut_and_cast_as_it_loads_can_be_trained` and `test_a_head_that_is_computed_as_it_loads_is_refused`, in `tests/client/test_training_names.py`.

**Cost.** Up to five more passes over such a tensor for each update. Other models take none.

**Tries and wrong guesses.** Rounding the floats back to integers would be wrong from position 257 in bfloat16, and from 17 million in float32.
