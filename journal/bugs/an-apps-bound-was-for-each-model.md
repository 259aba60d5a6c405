# Without masks, an app's bound was for each model

**Found by.** A model testing several models on one cluster.

**How it showed.** A client with `max_epsilon=4` trained three private models with a budget of 4 each, and so spent 7.39.

**Cause.** Each invitation's budget was compared with the bound by itself. Only masked turns were added up.

**Fix.** Both clients set aside the ρ of a model's whole budget, by its name, since a model takes over what a deleted namesake spent. Those, and the masked turns of other models, must fit the bound together. The masked turns must also fit by themselves, so no name that an operator writes weakens that guarantee.
Python sets it aside at the invitation, since `upload` may get only a ticket, and keeps it in `seen_models`, which an app of several models already saves. The library does so before the upload, in its file of turns.
A refused model needs phones most and would take every check-in, so Python now leaves it out of the next, as the library did.

**Test.** `test_max_epsilon_holds_across_models` in `tests/phone/test_models.py`, its twin in `tests/client/test_models.py`, and the last test of `tests/privacy/test_holders_noise.py`.

**Cost.** One turn costs a model's whole budget, since an invitation without masks states no schedule. An app whose bound equals one model's budget trains only the first model that invites it.
