# `init` read other weights than transformers does

**Found by.** A model testing the operator's tools.

**How it showed.** `config.json` named its weights in `transformers_weights`. `init` took the `model.safetensors` beside them, and the export kept the key and did not load.

**Cause.** The key was never read.

**Fix.** `init` reads, and from the hub fetches, the named file. An export has the usual names, so it drops the key, also in clusters that already exist.

**Test.** `test_the_weights_that_a_config_names_are_read_and_their_export_loads`, in `tests/models/test_own_models.py`.

**Cost.** Such a config does not come back byte for byte.
