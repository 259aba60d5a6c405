# A chain of `--tie` options lost a link

**Found by.** A model testing learning and exports.

**How it showed.** `--tie B=A --tie C=B` exited 0 with only C tied to B, so A and B were trained apart.

**Cause.** `find_ties` forgot any tie of the name that was tied to. That was meant only for turning round a tie that `init` had found.

**Fix.** A name is followed to its stored tensor, in either order, and also through names that the file leaves out. Giving one alias twice dropped the first tie in silence too, and is now an error.

**Test.** `test_a_chain_of_ties_is_one_tensor` and `test_a_declared_tie_joins_or_turns_round_one_that_was_found` in `tests/models/test_sources.py`, and `test_an_alias_cannot_be_tied_twice` in `tests/operator/test_initialise.py`.

**Cost.** None.
