# An export rewrote a config of the user's own

**Found by.** A model testing the clients.

**How it showed.** A trained 16-bit model's `config.json` gained a `dtype` key, which its loader refused. An unrelated nested `"dtype": "uint16"` became `"float32"`.

**Cause.** Every `config.json` was treated as transformers', at every depth.

**Fix.** Only 16-bit float types are replaced. Without a `model_type`, that is done only at the top, and no key is added.

**Test.** `test_a_config_of_the_users_own_changes_only_in_a_type_at_its_top`, in `tests/models/test_export.py`.

**Cost.** None.
