# Neither the page nor a command named the dropped buckets

**Found by.** Three models: one testing the web page, one following the manual, and one testing masked rounds.

**How it showed.** A maker whose every layer was dropped saw its phones counted, and nothing else. The operator saw a total for one round, and `status` called a layer starved when its buckets were being dropped.

**Cause.** Only the JSON had them.

**Fix.** `status`, `figures` and both pages print the same lines, with the maker, the layers and the reason. The map's cells have them too, and a layer that had its phones is said to be held still. `figures` also gives the phones' reports of failed turns.

**Test.** `test_a_maker_and_the_operator_learn_of_dropped_buckets_and_a_dead_holder` in `tests/operator/test_page.py`. Also `test_a_layer_whose_buckets_are_dropped_is_not_called_starved` in `tests/simulation/test_diagnosis.py`.

**Cost.** A status has an entry for each maker and layer that a round dropped. Its size was not measured.
