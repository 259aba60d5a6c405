# `init` and `kit` did not ask whether aggregators had room

**Found by.** A model trying other projects' bug reports, and one testing releases.

**How it showed.** An adapter's kit took an aggregator to 1.18 GB of 0.7, and `status` said nothing. `init` announced an open round of a model that no aggregator would serve.

**Cause.** Both commands write to storage, past the check that `settings` meets. The sums for a refusal also left the kit out.

**Fix.** Those sums count it, and both commands ask an aggregator. `kit` refuses, and `init --from` copies no kit that does not fit. At first `init` asked only once the model was in the ledger, and warned. It now learns the smallest aggregator's room, works out the plan from the manifest with the aggregators' own code, and refuses before the first round opens. Before a cluster's first model no credential can be checked, so until then `/healthz` gives the room. An aggregator that is not running still judges for itself as it starts.

**Test.** `tests/operator/test_room.py::test_init_and_kit_say_what_an_aggregator_has_no_room_for`, and the one after it.

**Cost.** An aggregator that only fitted without its kit now needs a higher `memory_gb`.
