# A privacy budget was spent on a block that nothing uses

- **Found by** a model that tried failures from other projects' reports.
- **How it showed.** Qwen3.5's drafting block was one of four private layers. It got zeros from every phone, and noise.
- **Cause.** `init` ranked it on top, and phones accepted a layer of which they had no parameter.
- **Fix.** [`init` freezes such blocks, and phones refuse them](../what-init-can-know.md#blocks-that-the-loss-never-uses).
- **Test.** `tests/models/test_unfit_models.py`.

**Cost.** It was not recorded.
