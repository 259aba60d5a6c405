# A phone with no turn was told `already_counted`

**Found by.** A model testing keys and privacy.

**How it showed.** A phone that was counted in private round 1 heard `already_counted` in round 2, which had counted nobody.

**Cause.** `Desk.invite` gave one reason for both cases, and the test expected it.

**Fix.** It hears `not_sampled`, as the manual says.

**Test.** `tests/simulation/test_privacy.py`: `test_a_phone_rests_between_turns_on_a_server_that_never_saw_it`.

**Cost.** None.
