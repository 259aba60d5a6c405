# `certs` deleted or overwrote what the operator had put there

**Found by.** Three models: one testing the operator's tools, one running the system as a user, and one reading leads.

**How it showed.** The yearly `certs` deleted a public certificate and its key that were saved as `phones.crt` and `phones.key`. It also reset an edited `seal_key` path and an edited list of aggregators, and dropped a CDN's authority from `ca.crt`. A host that was forgotten and listed again on another port went on listening on the old one.

**Cause.** Any other issuer was taken for a replaced authority of its own. And with no record of what it had written, it could not tell an edit from a value that was out of date: it always overwrote some keys and never the others.

**Fix.** A certificate that no Layerfold authority issued is left alone with its key, and `certs` and `keys replace-all` name it. Other authorities stay in `ca.crt`. `applied.toml` keeps the hosts as last written, and each settings file changes only by the difference.

**What did not work.** The first version took the last list of hosts as the base of a forgotten host's file too, and left a stale URL in it. Such a file now gets its addresses anew.

**Test.** `test_the_operators_own_certificates_are_left_alone`, `test_edited_paths_and_addresses_stay` and `test_a_host_that_comes_back_on_another_port_listens_there` in `tests/trust/test_certs.py`.

**Cost.** One more file in the folder.
