# `evaluate` scored a model with its own code as the stock class

**Found by.** A model testing the clients.

**How it showed.** A Llama with one more matrix in each block, and its own class in `auto_map`, was recorded at 1.579. Its loss was 0.445.

**Cause.** With a `model_type` that it knows, transformers builds its own class when remote code is off, and drops the other tensors.

**Fix.** A model, or an adapter's base, whose `auto_map` names a model or a config is refused.

**Test.** `test_a_model_with_its_own_code_is_not_scored_as_the_stock_one`, in `tests/operator/test_evaluator_text.py`.

**Cost.** A model that transformers has since adopted, and whose config still has an `auto_map`, is refused too. Remove that key before `init`.

**Tries and wrong guesses.** Looking for dropped tensors, or comparing class names, would miss code that changes only the forward pass.
