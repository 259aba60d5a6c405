# The recipe offered `int8`, which is worse than `int4`

**Found by.** A model measuring the codes.

**How it showed.** On GPT-2 the mean of `int8` uploads was off by 0.3 to 0.8 of its norm, against 0.03 to 0.09 for `int4` ([the table](../packed-codes.md#how-to-round-an-upload)).

**Cause.** `int8` has one scale for a whole layer, so a few large values drown the rest.

**Fix.** No invitation asks for it. A stored or typed `recipe.wire = "int8"` is read as `int4`. Servers still count `int8` from apps that send it.

**Test.** `test_a_stored_recipe_no_longer_asks_for_int8`, in `tests/client/test_recipe.py`.

**Cost.** An app that knows only `int8` and follows the recipe now sends float32, which is four times the bytes.

**Tries and wrong guesses.** Rounding to the nearest halves the error and no more. A scale for each group would be a new format with twice the bytes of `int4`.
