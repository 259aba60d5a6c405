# A lost model's name blocked `adopt`, and took another tokenizer

**Found by** a model testing the operator's tools.

**How it showed.** A model was added under a lost one's name. `adopt` into it asked for its id, and asked again when given that. And `init` took another tokenizer without a word.

**Cause.** `adopt` and `compare` looked the model up a second time, by name. Only `models delete` noted a tokenizer.

**Fix.** They go by the id. A rescue, and a restore that knows a model only from a backup that was cut short, note the tokenizer too.

**Test.** `test_a_model_adopts_though_a_lost_one_has_its_name` and the next in `tests/operator/test_coming_back.py`.

**Cost.** None.
