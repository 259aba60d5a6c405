# Gradient importance made training drift, so it was off

**Found by.** A model comparing the manual with the product's requirements saw that it was off. A model that turned it on saw the drift in the long study.

**How it showed.** The narrow model stopped gaining at round 1,200, and ended at 0.834 against 0.910. One maker's loss rose by 0.137.

**Cause.** A phone chose the layers on which its gradient was large, so each layer's mean was of a slightly different loss, and the layers pulled against each other.

**Fix.** A phone measures its norms against its own maker's usual ones, which the invitation now carries. Its odds are the root of that ratio, within a factor of 3. It multiplies each delta by its chance without importance over its chance with it. Importance is on for new clusters.
Phones of release 0.3.0 would take `importance: true` to mean the old rule, so invitations say false there and ask through `usual_norms`.

**Test.** `test_importance_changes_who_trains_a_layer_and_not_what_a_phone_adds_to_it` in `tests/learning/test_choice.py`, `test_by_default_a_makers_phones_are_told_its_own_usual_norms` in `test_makers.py`, and two in `tests/client/`.

**Cost.** An invitation grows by about 9 bytes a layer. A delta is no longer exactly the change in the phone's weights. `choose_and_train` goes by prices alone unless it is given `usual_norms`.

**Tries and wrong guesses.** [The decision's own page](../importance-by-default.md) has the runs. Inverse odds alone, which is the textbook cure, helped not at all.
