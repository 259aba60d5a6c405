# A node that was added again was ready too soon

**Found by.** A model testing with real disks.

**How it showed.** A retired node ran on and was added again. It passed `/readyz` without the eight versions that it had missed.

**Cause.** Leaving the list reset its epoch, and not its word on its blobs.

**Fix.** Both are reset together.

**Test.** In `tests/storage/test_holding.py`: `test_a_node_that_is_added_again_is_not_ready_until_it_has_refilled`.

**Cost.** None.
