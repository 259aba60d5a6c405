# An empty masked round stayed open for a key that it could not take

**Found by** a model testing masked rounds under faults.

**How it showed.** After `makers add`, none of that key's phones was counted in 45 s, with a deadline of 10. `status` named no key.

**Cause.** A round was outdated only if every key of every maker was gone.

**Fix.** An empty round ends at its deadline if new terms would take another key. `status` names the keys that sit out.

**Test.** `test_a_key_is_taken_once_every_holder_lists_it_and_an_empty_round_then_makes_way` in `tests/simulation/test_holder_faults.py`.

**Cost.** Not measured.
