# A verdict of harm missed the same tensors in another model

**Found by** a model that recorded requests under faults, and checked them against the promises.

**How it showed.** Two models had the very same files as version 0. One had loaded them from an export of another layout, and its phones found them worse. `release 0` in the other shipped unasked. So did a model that had loaded the same checkpoint with other layers frozen.

**Cause.** Weights were known by a hash of their files' names, and an export carried its source's hash along. A verdict was filed only under the oldest of these, which a model without that note did not know.

**Fix.** Weights are also known by [their tensors](../verdicts-by-content.md#weights-are-known-by-their-tensors), and a verdict is filed under every name that they have.

**Test.** `tests/operator/test_verdicts_by_tensors.py`.

**Cost.** 17 bytes of manifest for each tensor, and one more hash of each changed layer in a close.
