# A restore beside a dead host led to a command that could not help

**Found by.** a model testing the operator's tools.

**How it showed.** Every disk had been emptied for a restore, and one host of three was gone. The others said `waiting for HOST`, for which the manual advised `nodes declare-lost`. That waited two minutes and said to run it again.

**Cause.** A new cluster needs every node, since a silent one may hold the old cluster. The nodes did not say that this was why they waited, and the command did not look.

**Fix.** The nodes say so. `declare-lost` refuses at once when every node that answers is empty, and names `certs --forget`, as the manual's steps for a restore now do.

**Test.** `test_empty_nodes_are_told_to_do_without_a_dead_host_by_their_settings` in `tests/storage/test_startup.py`.

**Cost.** None.

**Tries that failed.** Letting the word found a cluster was not taken. If the host came back with its disk, two clusters would share the settings.
