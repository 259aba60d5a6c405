# A private round of release 0.2.0 answered a guessed digest

**Found by.** The model that [gave private tickets a proof](../private-tickets.md).

**How it shows.** Someone who reads the ledger or a backup makes a phone's ticket for such a round, and asks for the receipt of a guessed digest, such as that of zeros. The answer says whether the guess was right.

**Cause.** A ticket of 0.2.0 is a function of the ticket key and of fields that can be read or guessed: the round, the maker, the phone, its key's id, its profile and its layers.

**Why no fix is free.** A phone of 0.2.0 that retries sends its ticket and its digest, and nothing else: no token and no certificate of its own. It is promised its receipt for that digest, and `conflict` for any other. The forger can send the same bytes. So any server that keeps that promise tells the forger as much. Storing the receipts another way changes nothing, since the server must still answer.

**What else was considered.**

| Way | Why not, or why |
|---|---|
| Limit the guesses for each phone | The guess that matters is the first. A forger could also use up a real phone's tries. |
| Refuse the digest of zeros | A phone that sent zeros loses its receipt, and every other guess still works. |
| Refuse all such tickets | Chosen in 0.5.0. Phones of those rounds lose their retry's receipt, and their maker can still list it. Until then we had left that to `keys replace`, but a leak must not wait for a command. |

**Fix.** Every private ticket needs a proof. The answer is `no_longer_known`, in the open round too: `bad_ticket` is final, and would deny an update that 0.2.0 counted.

**Test.** `test_a_stored_private_period_goes_on_with_the_same_noise_turns_and_account`, in `tests/test_stored_clusters.py`, on the cluster that 0.2.0 stored.

**Cost.** It was not recorded.
