# An upload could go unanswered for ten seconds

**Found by.** Three models, testing the core, the stress limits and a record of requests.

**How it showed.** With storage or the ledger away, a `PUT` for another round got no word for 5 to 21 s, where the manual promises 3.

**Cause.** Only look-ups ran under `Patience`. An upload's ticket, its wait for an earlier attempt and its screening each had their own waits.

**Fix.** One limit covers everything until the body is asked for. A body that was already on its way is remembered, so the close waits for its phone to send again.
After the body, the wait for the commit counts from the last byte, and the last look-up has 10 s. Those waits could add up to over a minute, which may be why some uploads were once answered 47 to 71 s after a kill. That run was not repeated.

**Test.** `tests/simulation/test_answers.py`.

**Cost.** A timer for each upload. The time was not measured.

**Tries and wrong guesses.** A plain limit would have turned a wait into a lost update, since a body that waits for the ledger is promised a place. The first try at remembering it missed: a ticket for a round that the server has not seen is refused before its phone is known.
