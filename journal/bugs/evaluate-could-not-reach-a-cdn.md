# `evaluate` scored nothing behind a CDN

**Found by.** A model testing the clients.

**How it showed.** With `files_url` on a CDN that has a public certificate, every download failed its TLS check.

**Cause.** The operator's tools trust the cluster's authority alone, and the evaluator followed `files_url`.

**Fix.** It downloads from the aggregators, through the client's new `use_cdn=False`.

**Test.** `test_evaluate_needs_no_cdn`, in `tests/operator/test_evaluator_text.py`.

**Cost.** One more download of each version from the aggregators.

**Tries and wrong guesses.** Trusting the system's authorities as well would have let any of them vouch for a server that gets the operator's token.
