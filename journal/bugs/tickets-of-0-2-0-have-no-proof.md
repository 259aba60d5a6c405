# A private round of release 0.2.0 answers a guessed digest

**Found by.** The model that [gave private tickets a proof](../private-tickets.md).

**How it shows.** Someone who reads the ledger or a backup makes a phone's ticket for such a round, and asks for the receipt of a guessed digest, such as that of zeros. The answer says whether the guess was right.

**Cause.** A ticket of 0.2.0 is a function of the ticket key and of fields that can be read or guessed: the round, the maker, the phone, its key's id, its profile and its layers.

**Why no fix is possible.** A phone of 0.2.0 that retries sends its ticket and its digest, and nothing else: no token and no certificate of its own. It is promised its receipt for that digest, and `conflict` for any other. The forger can send the same bytes. So any server that keeps that promise tells the forger as much. Storing the receipts another way changes nothing, since the server must still answer.

**What else was considered.**

| Way | Why not |
|---|---|
| Limit the guesses for each phone | The guess that matters is the first. A forger could also use up a real phone's tries. |
| Refuse the digest of zeros | A phone that sent zeros loses its receipt, and every other guess still works. |
| Refuse all such tickets | That breaks the promise of a receipt for every phone of those rounds. It is what `keys replace` does, at the operator's word. |

The gap closes by itself when those rounds' receipts expire, 7 days after the upgrade by default.

**Test.** `test_a_private_round_of_release_0_2_0_answers_no_guessed_digest` in `tests/known_issues/test_privacy_gaps.py`, an expected failure.
