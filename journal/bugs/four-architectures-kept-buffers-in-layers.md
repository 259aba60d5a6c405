# Four architectures kept buffers in their layers

**Found by.** A model that tried private rounds on every causal architecture.

**How it showed.** Phones refused private rounds of Apertus, `deepseek_v4`, `ergo` and `zaya`, unless `init` had been given `--freeze`.

**Cause.** A file does not say which tensors are buffers, and `init` did not know these names. Two are renamed as they load, so the name that it did know was not in the file.

**Fix.** `init` has a table of such names by `model_type`. `benchmarks/architectures.py` now fails on any buffer in a layer. The table also has eight types that transformers' source shows to have the same buffers, and of which a model testing this fix found three.

**Test.** `test_the_buffers_of_apertus_are_frozen`, in `tests/models/test_constants.py`. The benchmark failed on all four before.

**Cost.** None. A cluster keeps the layout that it began with.

**Tries and wrong guesses.** Adding them to the general pattern would freeze real parameters: `ffn.gate.bias` and `act_fn.beta` are likely names in anyone's own model.
