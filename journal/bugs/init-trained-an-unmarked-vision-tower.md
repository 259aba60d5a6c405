# `init` took an unmarked vision tower for layers

**Found by.** A model that built 111 composite architectures and [read which stacks became layers](../what-init-can-know.md).

**How it showed.** The image blocks of `cosmos3_omni` became layers, which text gives no gradient.

**Cause.** Towers are known by their names. This model's files drop the module's `model.visual.`, and call the tower plain `blocks`, as other models call their text stack.

**Fix.** A table by `model_type` names such towers. A tiny model of that type, saved by transformers, now has only its two text blocks and its head as layers.

**Other ways.** One pass of text through the model would find any unused tensor. It needs PyTorch and the whole model in memory, and `init` needs neither. It was not built, so the next such architecture needs a line in the table, or `--freeze`.

**Cost.** None.

**Test.** The case `blocks.0` of `test_a_block_that_text_never_reaches_is_frozen_unless_it_is_named`, in `tests/models/test_unfit_models.py`.
