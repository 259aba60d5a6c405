# A model with no whole version was resumed, and could then never be mended

**Found by** a model testing the operator's tools.

**How it showed.** After a rescue, `status` advised `resume --name`, which published a version that no phone could download. After a restore, such a model was even called restored. `init --from` was refused from then on.

**Cause.** Only a `resume` without a name looked at the mark of a broken model. A restore set that mark only if the manifest itself was lost.

**Fix.** A restore sets it whenever no version's weights are whole, and says so. `resume` refuses, and it and `status` advise `init --from`. If every model is broken, a new one can be added after `keys replace`, since none could be resumed first.

**Test.** `test_a_broken_first_model_waits_for_weights_and_then_keeps_no_broken_version` and the next in `tests/operator/test_coming_back.py`.

**Cost.** None.
