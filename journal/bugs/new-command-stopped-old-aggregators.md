# A newer release's command stopped older aggregators

**Found by.** A model testing the operator's tools.

**How it showed.** With the new release on the operator's machine only, `keys adopt` exited with 0, and every aggregator of 0.1.0 or 0.2.0 exited.

**Cause.** It wrote the config straight to the ledger, with settings that those releases refuse, and never looked at the ledger's format.

**Fix.** `keys adopt` and `keys replace-all` refuse until an aggregator of their release has raised the format.

**Test.** `test_the_config_of_an_older_release_is_not_rewritten` in `tests/operator/test_own_keys.py`.

**Cost.** None.

**Since.** That test went in `49d0b121`, with the code that served only older programs.
