# A late answer from the ledger erased the log's record of a change

**Found by.** A model that read the system from outside, for faults that other services have had.

**How it showed.** With one answer of etcd held back for 2 s, `settings` was logged with no changes, and a `revert` and a published version were not logged at all. All three took effect.

**Cause.** The ledger's client sends a slow write again. If the first copy had landed, the second said that its guards failed, and callers could not tell that from a rival's write. By reading, `resume --last-version` and `replace-seal-key` would then exit with 1, and `keys replace` would replace twice.

**Fix.** A transaction may name a *witness*: a key to which nobody else would put the same bytes. When more than one copy was sent and the answer is no, the client reads that key. Every transaction that is logged or reported has one. A command also finds its own id in the record of commands.

**Test.** `test_a_write_whose_first_answer_is_lost_is_known_to_have_landed` in `tests/storage/test_ledger.py`.

**Cost.** One more read, only after a write that was sent twice and refused.

**A witness that is written again** before that read, as a closing round's is by its seal, still hid the first write's line. A leader whose close or seal was refused now reads the round, and if that has got further, it logs the line with `perhaps_by_another`. The test is the last in `tests/simulation/test_ending.py`.
A command already found its own id in that case, unless its next read failed. It now logs `operator_unconfirmed` then.
