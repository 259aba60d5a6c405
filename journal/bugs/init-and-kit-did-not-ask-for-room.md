# `init` and `kit` did not ask whether aggregators had room

**Found by.** A model trying other projects' bug reports, and one testing releases.

**How it showed.** An adapter's kit took an aggregator to 1.18 GB of 0.7, and `status` said nothing. `init` announced an open round of a model that no aggregator would serve.

**Cause.** Both commands write to storage, past the check that `settings` meets. The sums for a refusal also left the kit out.

**Fix.** Those sums count it, and both commands ask an aggregator. `kit` refuses, and `init --from` copies no kit that does not fit. `init` can ask only once the model is stored, since the need follows from its manifest. It keeps the model, which is served as soon as the memory is raised, and says so.

**Test.** `tests/operator/test_room.py::test_init_and_kit_say_what_an_aggregator_has_no_room_for`.

**Cost.** An aggregator that only fitted without its kit now needs a higher `memory_gb`.
