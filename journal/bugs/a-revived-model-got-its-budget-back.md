# A first model that got weights again got its budget back

**Found by** a model testing the operator's tools.

**How it showed.** Two models had spent ε = 4.84 together. After a rescue, `init --from` and a true `resume --spent`, `models` said 4.34.

**Cause.** The new weights' cost was in the account before the lost rounds were paid for, and `resume` took the larger of the two in place of their sum.

**Fix.** The loss notes what came with the weights, and `resume` adds the operator's figure to it.

**Test.** `test_the_cost_of_a_first_models_new_weights_is_not_taken_for_its_own` in `tests/operator/test_coming_back.py`.

**Cost.** If the model had adopted from the same source before, and no manifest is left to show it, that part counts twice.
