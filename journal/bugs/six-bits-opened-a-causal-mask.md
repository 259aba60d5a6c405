# The 6-bit file opened a causal mask

**Found by.** A model testing learning and exports.

**How it showed.** A model kept its mask in a float buffer called `tril`, and tested it with `== 0`. The shifted grid moved the zeros, so phones saw the future. On random text, where nothing can beat 2.77, `scores` showed 0.10 and the export scored 6.75.

**Cause.** A checkpoint does not say which tensors are buffers, and `init` went by a list of names. The phone does know, and copied the rounded values into its buffer all the same.

**Fix.** There are three parts.

- `init` freezes a causal mask by its values, and knows the buffers of more of transformers' models by name.
- Values cannot show a position table or a fixed projection. So a download says which tensors came rounded, and `Binding.load` never copies one into a buffer. It keeps the module's own values if the download is a rounding of them, and otherwise raises by name. That also mends clusters whose layout is already fixed. In a private round the trainer raises before it trains, since the servers would add noise to the buffer.
- Reading for other ways to move a constant, we found that the average's float32 blend did. A value that equals its average now stays.

**Test.** `tests/models/test_constants.py`, `test_a_causal_mask_is_frozen_whatever_its_name` in `tests/models/test_sources.py`, and `test_the_average_of_a_constant_is_that_constant` in `tests/learning/test_optimiser.py`.

**Cost.** A cluster whose layers hold a buffer cannot run private rounds with `Trainer`. A phone whose module lacks such a buffer's values must load float32 once. A parameter that starts as a triangle of ones is frozen, unless it is called `weight`. Phones that do not use `Trainer`, or that copy the download into a mapping of their own, have only the first part.

**Tries and wrong guesses.** Two designs were dropped on paper. Refusing every layout with a buffer in a layer would have stopped sound clusters for good. Keeping the module's values whenever they are near the download's, without knowing whether that was rounded, would have kept a 1.0 where the checkpoint says 0.98.
