# During a change of a maker's key, one emptied holder cost the new key's phones their updates

**Found by** a model checking a record of masked rounds against the promises.

**How it showed.** A maker had twelve receipts under its new key and one under the old, which four holders of nine had dropped. A fifth came back with an empty disk. All thirteen were dropped as `no_key`.

**Cause.** The close counted five holders that listed the old key, and so put its one phone into the others' bucket. One of the five could open nothing.

**Fix.** Only holders that still have the round's box key count.

**Test.** `test_a_holder_with_an_empty_disk_is_no_reason_to_mix_in_a_key_that_others_dropped` in `tests/simulation/test_holder_faults.py`.

**Cost.** None.
