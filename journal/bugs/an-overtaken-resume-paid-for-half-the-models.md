# An overtaken resume paid for half the models

**Found by** a model testing upgrades.

**How it showed.** Fourteen models were restored, and one was paused while `resume` asked. It said that it had changed nothing, and twelve had paid ε = 7.74.

**Cause.** So many models take a transaction each, and a retry forgot those that were done.

**Fix.** It looks for a pause again after the question. Models that are paid for stay in the result through retries, any failure names them, and so does a later run.

**Test.** `test_a_resume_of_more_models_than_one_transaction_holds_says_what_it_paid` in `tests/operator/test_whose_word.py`.

**Cost.** One more read for each model. A pause between two of the transactions still leaves some paid, and the command says which.
