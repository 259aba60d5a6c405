# After a killed `init` and a rescue, one model id published version 1 twice

**Found by** a model testing backup, restore and rescue.

**How it showed.** The surviving ledger had the model's name and no round. It was added again under the same id, and a phone that had seen version 4 could not check in.

**Cause.** The rescue left such a model in the list if it saw no marker of it, and `init` hands out a listed scope again.

**Fix.** It is lost, so the name gets a new scope.

**Test.** `test_a_model_that_was_being_added_gets_a_new_id_and_its_remains_take_no_hold_along` in `tests/operator/test_coming_back.py`.

**Cost.** A model whose `init` really never finished is named as lost too.
