# A fresh LoRA adapter never trained under masks

**Found by.** A model testing the sums of masked rounds.

**How it showed.** Rounds 2 to 6 were dropped at 16 bits, and the loss went from 4.02 to 4.01. Without masks it reached 2.74.

**Cause.** A has next to no gradient while B is zero, so it got [a quiet tensor's gain](a-woken-tensor-froze-its-masked-layer.md) and woke in round 2.

**Fix.** [Every phone sends one length](../masks-one-length.md), which follows from the bits and the largest bucket. The same case now drops nothing, and reaches 2.77.

**Test.** `tests/masks/test_honest_sums.py::test_no_honest_bucket_is_dropped_or_wraps`.

**Cost.** That of [the new terms](../masks-one-length.md#what-it-costs).
