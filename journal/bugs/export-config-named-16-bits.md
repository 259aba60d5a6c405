# An exact export loaded in 16 bits

**Found by.** A model testing learning and exports.

**How it showed.** A checkpoint held float32 tensors, and its `config.json` said bfloat16. So did the export's, and `from_pretrained` rounded it by 8% of what had been learned.

**Cause.** The config was rewritten only if some layer had come in 16 bits.

**Fix.** A trained export also counts as widened if its config names another type at any depth, or names none while some tensor has 16 bits: transformers then goes by a tensor of the file.

**Test.** `test_float32_layers_load_unrounded_whatever_type_the_config_or_the_embedding_has`, in `tests/models/test_export.py`.

**Cost.** Such a model's frozen tensors load in float32 too.
