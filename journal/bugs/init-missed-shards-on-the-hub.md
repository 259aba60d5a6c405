# `init` did not download shards with unusual names

**Found by.** A model testing the operator's tools.

**How it showed.** A hub model with shards such as `model.safetensors-00001-of-00002.safetensors` failed with a missing file.

**Cause.** The download asked for `model-*.safetensors`, and did not read the index.

**Fix.** A second request, for the same commit, fetches what the index lists.

**Test.** `test_a_hub_model_comes_with_the_shards_that_its_index_lists`, in `tests/models/test_sources.py`.

**Cost.** One more request for a sharded model.
