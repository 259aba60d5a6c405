# A token that named no cluster worked on all

**Found by.** It was known from [the design](../cluster-ids.md). A model testing the phones showed it.

**How it showed.** One token got a receipt from each of two clusters that trusted its maker's key.

**Cause.** The claim `cluster` was optional for every key, so that an upgrade would stop no phone.

**Fix.** The ledger notes each key that this release admits, in `Config.bound_keys`. A cluster that real phones can reach refuses such a key's tokens unless they name it, and says which claim to add. Makers' commands ask the server for its id, and name it.

**Test.** `tests/operator/test_own_keys.py::test_a_public_cluster_takes_a_new_keys_tokens_only_if_they_name_it`.

**Cost.** A maker must add the claim before it changes its key. Makers' commands make one more call.

**What stays as it was, on purpose.** Keys from before the upgrade, since their phones would all stop. Trials on loopback or with `simulated_phones`, and the keys in `maker_keys`, which only a test cluster has. So a token can still pass from any cluster to a trial, and no longer from a trial to a real one. A server that lies about its id still gets a maker's command to sign for another.

**A try that failed.** Passing a test cluster's own keys through the checks of `makers add` refused the simulation's, which shares one key.
