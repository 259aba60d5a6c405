# A maker's page said "live" while its phones sat out

**Found by.** A model testing the web page in a browser.

**How it showed.** It did so through a pause, a spent budget, and the death of its own key holder. "Loss rising" had no figures. When its model was deleted, another's figures took its place unnamed.

**Cause.** A maker's figures had neither the model's name nor its state.

**Fix.** They have the name, and warnings that name no other maker, which `figures` prints too. The page announces a deletion.

**Test.** `test_a_maker_learns_its_model_its_command_a_pause_and_a_deletion` in `tests/operator/test_page.py`. Also `test_a_maker_and_the_operator_learn_of_dropped_buckets_and_a_dead_holder` in `tests/operator/test_page.py`.

**Cost.** In a masked model, each request for a maker's figures greets the holders, as a status does. That takes 2 s or more if one is frozen.
