# A check-in outlived its model

**Found by** a model recording requests under faults, once, half a second after `models delete` under load.

**How it showed.** A check-in that was being passed on to its model's home got an internal error, and the aggregator logged `request_failed`. Nothing was lost.

**Cause.** The request chose its model, waited, and then asked for that model's servers. The code that passes requests on knew that the model could be gone by then, but the table of placement that it asked did not.

**Fix.** Both go through `Steward.aggregator`, which answers `unavailable`. The phone's next try hears that the model is gone.

**Test.** `test_a_request_whose_model_was_deleted_while_it_waited_is_told_to_try_again`. **Cost.** None.
