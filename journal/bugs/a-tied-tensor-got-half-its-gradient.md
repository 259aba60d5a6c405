# A tied tensor got half its gradient

**Found by.** A model testing the phones.

**How it showed.** An adapter saved whole copies of a tied base's embedding and head. `init` tied them, and the phone's module held them apart. The delta was the head's gradient alone, 69% off, and was applied to both.
With LoRA on both and `ensure_weight_tying`, phones refused the model with a false message about its shapes.

**Cause.** Changes were filed under the stored name, so the last parameter's replaced the first's. And an adapter's tensors were found by address, which a matrix shares with its transpose.

**Fix.** The changes of distinct parameters are added. Tensors are found by address, shape and strides. That would have let the cluster train a matrix and its transposed view apart, so phones refuse those and say what to freeze.

**Test.** `test_a_tied_tensor_gets_the_gradient_of_each_of_its_uses_once` and `test_an_adapter_whose_head_is_a_view_of_its_embedding_must_freeze_both`, in `tests/client/test_training_names.py`.

**Cost.** None. During a phone's few steps the two copies still move apart, by as little as those steps are long.

**Tries and wrong guesses.** Refusing the first case too was not tried, since the sum is the tied tensor's gradient.
