# A log that ended within a record dropped a rescue's term

**Found by.** A model testing the fixes to the storage nodes.

**How it showed.** A node rejoined, its disk filled, and it was the survivor of a rescue. In 2 of 4 runs the ledger came back in term 4, and not above 2^52. A fence would have gone the same way. No lost receipt was shown.

**Cause.** A log that the node begins itself has no room set aside, so a full disk can cut a record short. We knew a torn record only by its zeros, and appended inside it. etcd's repair dropped both.

**Fix.** A record that passes the end of the file ends the log.

**Tried.** Setting room aside would not be enough, since a fence already cuts the file to its records.

**Test.** `tests/storage/test_cut_log.py`.

**Cost.** None.
