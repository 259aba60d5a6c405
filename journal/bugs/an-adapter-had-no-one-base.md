# An adapter's base was drawn anew at each load

**Found by.** A model trying other projects' bug reports.

**How it showed.** With `pissa_niter_4`, the same weights and text scored 3.52, 3.33 and 3.41.

**Cause.** PEFT takes a new random decomposition out of the base each time. By its source, CorDA, Astra and LoRA-GA need data for theirs, which no phone has.

**Fix.** `init`, `evaluate` and `kit` refuse all four, and name PEFT's conversion to plain LoRA. A fixed seed would give one base, but not the one that the adapter was trained on.

**Test.** `tests/models/test_unfit_models.py::test_an_adapter_whose_base_nobody_can_build_again_is_refused`.

**Cost.** Such an adapter must be converted, which doubles its rank.
