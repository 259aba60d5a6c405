# `models delete` never landed beside a model that published quickly

**Found by** a chaos run, and then a model testing overload.

**How it showed.** With the operator 150 ms from storage and a version each second, the command had not ended after 120 s.

**Cause.** The write is guarded by the model's round, since its last account of privacy rests on that. One try takes several calls, and the round changed within each.

**Fix.** Once a try has been outrun, the command pauses the model, by a write that does not depend on the round. Its own pause does not count as a rival's change.

**Test.** `test_a_model_whose_rounds_are_shorter_than_one_try_is_deleted_all_the_same`.

**Cost.** A delete that is interrupted or overtaken after that leaves the model paused.

**Tries and wrong guesses.** Dropping the guard would lose what the last round spent. `kit` has the same guard, but gives up soon and advises `pause`, so it was left.
