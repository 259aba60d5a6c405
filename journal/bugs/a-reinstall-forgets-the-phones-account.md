# A reinstall forgets the phone's own account

**Found by.** It was known from the design. A model testing the phones showed it.

**How it showed.** A phone with a bound of 4.5 trained a model of ε = 4, lost the library's folder, and trained another. They come to 5.9.

**Cause.** A missing file is an empty account.

**Fix, in part.** An app with a bound and no account says `lacks_account` in its check-in. The invitation then lists the other private models in whose open round the phone is counted, or from which it rests, and both clients charge those budgets. A new phone is told of none. With the default 1,000 rounds and three turns, that covers 334 rounds after each turn.

**A try that failed.** The server also listed every model of which it could not tell. That is the third row below: a phone that had never trained was refused too.

**Where the rest of the count can be.** A phone that has lost everything has the same inputs as a new one, so it must act as one does. The count has to be somewhere else.

| Where | Why not |
|---|---|
| The cluster | The count is there to guard against the operator, who would say "nothing". An honest one does not know either: `privacy/turns.py` answers only for phones that are still resting, and a deleted model's record goes with it. |
| Use only text that was typed since the account began | No text would then pass the bound. But a new phone looks the same, so every phone's first private turn would be zeros, and in a large fleet few get a second. |
| Charge a new phone for every model's whole budget | A bound of 4.5 would then afford neither model. |
| A record of every phone that was ever counted | 400 MB for each model of 50 million phones, on every aggregator, and kept after the model is deleted. |
| A file that the app backs up | An old backup gives budget back, and the app must opt in. |
| The maker's server, which signs tokens and is trusted anyway | Built: see below. |

**The rest of the fix.** A maker's server may list the models in the token's `counted_in`, and both clients charge them as they do the invitation's. We had thought that this needs a new call, but the phone fetches a token anyway, and the maker has its lists of receipts.
A list that cannot be read stops the turn, since taking it for empty would give budget back.
The claim names models and their budgets, and not one sum of what was spent. With a sum, a phone could never return to its own model, whose budget already covers its past.

**The limit.** A maker that keeps no count gets no gain, by the argument above. A reinstalled app also cannot know how often a lying operator invited it under masks.

**Test.** `test_the_makers_count_in_the_token_outlasts_a_reinstall` and `test_a_reinstalled_app_learns_where_it_was_counted` in `tests/client/test_own_account.py` and `tests/phone/test_private_turns.py`. `tests/known_issues/test_privacy.py::test_max_epsilon_outlasts_a_reinstall_with_no_count_in_the_token` shows the limit, and is expected to fail.

**Cost.** An invitation to a phone that says `lacks_account` looks it up in each other private model. That was not measured. A reinstalled app is charged those models' whole budgets, however few turns it took.
