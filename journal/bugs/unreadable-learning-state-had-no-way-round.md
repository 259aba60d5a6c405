# A stored learning state that gave no policy had no way round

**Found by.** The model that planted errors in the close, by reading. No input is known that stores such a state.

**How it showed.** With an error planted in `Policy`'s constructor, no aggregator opened the round. So `status`, `end-round` and `revert` all got `unavailable`, for good.

**Cause.** Every route needs the round's book, and the book was built with the policy.

**Fix.** The book then opens on a stand-in that keeps only the clips, and says why. It invites nobody and takes no update, and every step that rests on the state fails by name. `end-round` or `revert` publishes with no layer applied and `learning` in `round.failed`.

**Test.** `tests/simulation/test_planted_errors.py`: `test_a_stored_state_that_gives_no_policy_is_named_and_an_operator_passes_it`.

**Cost.** After `end-round`, prices, makers' standing and rates are found afresh.

**Tries and wrong guesses.** Going on unasked with the stand-in was rejected: it would forget which makers had been cut, and nobody would know.
