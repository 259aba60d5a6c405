# `certs` handed out a withdrawn seal key, and gave one to a storage node

**Found by.** A model testing keys and privacy, and a model that followed its leads.

**How it showed.** After `replace-seal-key`, the next `certs` told the operator to copy a folder that still had the old key, and the aggregator was barred at its next start. A host that had been an aggregator kept `seal.key` in its folder as a storage node.

**Cause.** `certs` only ever added files, and never compared the copies. With the operator's copy moved away, it would also have drawn a new key for a new aggregator.

**Fix.** Copies that differ are refused before anything is written, since the folder cannot tell which is in use. A new aggregator gets whichever copy there is. A host that is no aggregator has an aggregator's files moved to `set-aside/`.

**Test.** `test_a_withdrawn_seal_key_is_not_handed_out_again` and the two tests after it in `tests/trust/test_certs.py`.

**Cost.** None.
