# A rollback skipped a change of precision

**Found by.** A model testing shipping.

**How it showed.** After `release 2` and `release 2 --precision int8`, `rollback` gave every phone version 1.

**Cause.** Earlier releases were known by their numbers alone.

**Fix.** A release is a version in a precision, so a version can be listed twice.

**Cost.** None.

**Test.** `test_a_rollback_undoes_a_change_of_precision`, in `tests/operator/test_shipping_history.py`.
