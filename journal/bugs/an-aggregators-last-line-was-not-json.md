# An aggregator's last line was not JSON

**Found by.** A model testing rescues.

**How it showed.** An aggregator that exited because the ledger had gone back ended its log in plain text. With several models it also logged `KeyError`, and phones heard "this server failed".

**Cause.** The error reached the command line's printer. And a model's routes were removed whenever its task ended, though in a stop requests still come.

**Fix.** It logs `exiting`. Routes go only once their model is no longer served.

**Test.** `tests/aggregator/test_several_models.py::test_an_aggregator_that_exits_for_a_ledger_that_went_back_logs_only_json`.

**Cost.** None.
