# A name that was used again trained on the old tokenizer's ids

**Found by.** A model testing the phones.

**How it showed.** `en` was deleted and added again, with 200 ids that meant other words. The same app's next turn was `ok`.

**Cause.** Apps ask by name and bring their own ids, and nothing tied a name to a tokenizer.

**Fix.** The list of models keeps a hash of a deleted model's vocabulary files, and `init` refuses another under that name unless given `--new-tokenizer`. Refusing on the phone was the other option. It misses a fresh install of the old app, and shuts out an app that has been updated.

**Test.** `tests/client/test_models.py::test_a_name_is_not_used_again_with_another_tokenizer`.

**Cost.** One optional field in the ledger. The same vocabulary in other bytes needs the option too. Nothing is known of a model that had no tokenizer's files, that 0.5.0 deleted, or whose manifest was lost.
