# The page mislabelled events and figures

**Found by.** A model testing the web page in a browser.

**How it showed.** An adoption was a "revert", a restore did not say whose weights it had, and a comparison that never ran "cannot be read". The disks were full in 9, 18 or 24 days, by the model chosen. On a phone, the table of models broke names and cut off the spending. Idle models showed a dead aggregator as leader.

**Cause.** The page was older than adoptions and several models. Each model misses an aggregator by its own polls, which are 24 s apart when it is idle.

**Fix.** Events have their own names and sources. The forecast says that it counts one model, and the alert already counted all. The table is narrower, with the worst case above it. A status also believes the first model's absences, unless that aggregator has beaten since.

**Test.** `test_an_adoption_has_its_own_name` in `tests/operator/test_page.py`. Others there, and `test_an_idle_models_status_misses_an_aggregator_as_soon_as_the_first_does` in `tests/simulation/test_dozing.py`.

**Cost.** One or two more reads of the ledger for a later model's status.
