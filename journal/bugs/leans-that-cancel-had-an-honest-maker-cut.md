# Leans that cancel between layers had an honest maker cut

**Found by.** A model running the long study after [the first fix](an-honest-maker-was-cut-for-its-reach.md).

**How it showed.** With no phone recomputing, the loss of the maker with the cheapest phones rose by 0.046 after round 600. With all cuts switched off it rose by 0.006.

**Cause.** That maker leans along the trace on one block and against it on the blocks below, by a root mean square of up to 0.020. A push of 0.7% of the clip measures 0.016, so no bound on that figure could tell them apart.
Their means over the layers are 0.002 and 0.015. The mean is about the change in the maker's own loss, so an honest one cannot keep it up.

**Fix.** The part of the leans that cancels counts half, and the free bound is 0.013 and not 0.015. That maker's loss then rose by 0.016.

**Test.** `test_leans_that_cancel_between_layers_count_for_less_than_a_push`, in `tests/learning/test_makers.py`.

**Cost.** A push on one layer, or along some and against others, can be about 1.7 times as large before it is cut.

**Tries and wrong guesses.** Credits printed every 200 rounds were all 1, and seemed to clear the cut. It came and went between them. Counting only the mean would leave such mixed pushes unbounded.

**Still open.** In the same run the smallest maker, whose text the model already knew, rose by 0.030. It also rose by 0.025 with cuts off, so that is the model forgetting its text.
A maker whose best weights lie far from the others' [is still cut, and must be](../pushes-that-cannot-be-told.md).
