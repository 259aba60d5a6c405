# A reinstall forgets the phone's own account (open)

**Found by.** It was known from the design. A model testing the phones showed it.

**How it showed.** A phone with a bound of 4.5 trained a model of ε = 4, lost the library's folder, and trained another. They come to 5.9.

**Cause.** A missing file is an empty account.

**Why it is open.** A phone that has lost everything has the same inputs as a new one, so it must act as one does. The count has to be somewhere else. None of these was built.

| Where | Why not |
|---|---|
| The cluster | The count is there to guard against the operator, who would say "nothing". An honest one does not know either: `privacy/turns.py` answers only for phones that are still resting, and a deleted model's record goes with it. |
| Use only text that was typed since the account began | No text would then pass the bound. But a new phone looks the same, so every phone's first private turn would be zeros, and in a large fleet few get a second. |
| Charge a new phone for every model's whole budget | A bound of 4.5 would then afford neither model. |
| A file that the app backs up | An old backup gives budget back, and the app must opt in. |
| The maker's server, which signs tokens and is trusted anyway | This would work. It is a new call that every maker must serve. |

**Test.** `tests/known_issues/test_privacy.py::test_max_epsilon_outlasts_a_reinstall` is expected to fail.
