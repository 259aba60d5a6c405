# `--freeze` did not let in a buffer with an infinity

**Found by.** A model testing learning and exports.

**How it showed.** `init` refused an additive mask called `attn_bias`, with or without `--freeze`.

**Cause.** The check wanted a buffer's name as well as a frozen tensor.

**Fix.** Causal masks, and what `--freeze` names, count as buffers. A tensor called `weight` never does, so freezing a block does not hide its overflow. The refusal names the remedy.

**Test.** `test_freeze_lets_in_a_buffer_with_an_infinity_but_no_such_weight`, in `tests/models/test_sources.py`.

**Cost.** None.
