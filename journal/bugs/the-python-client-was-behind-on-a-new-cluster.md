# The Python client was `behind` on a new cluster

**Found by** a model testing the clients.

**How it showed.** After a move, an app that kept `seen_models`, as one with `max_epsilon` must, ended every check-in with `behind` until the new cluster passed the old one's version.

**Cause.** The highest versions were by scope, and the first model's scope is empty on every cluster.

**Fix.** `seen_models` names its cluster. On another, the marks are put aside and the account stays. They come back if the phone does, so a server cannot make it forget them by naming another cluster. With `manifest_key` nothing signs the cluster's id, so a server's word counts only once the app pins a new key, and only for an app with a bound.

**Test.** `test_each_cluster_has_its_own_highest_version` in `tests/client/test_own_account.py`.

**Cost.** An app that gives neither `cluster` nor `keyring` fetches the keyring before its first call, and not during it. What release 0.7.0 saved names no cluster, so the app must run once on the old cluster before it moves.
