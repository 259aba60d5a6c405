# Layers with no gradient starved the low layers above them

**Found by.** A model testing learning saw it in a simulation, and one following leads showed it on real processes.

**How it showed.** The lowest 12 of 24 layers never had a gradient, as a vision tower under text. The lowest used layer reached Q in under a third of the rounds.

**Cause.** The unused layers kept their share of the deep phones' slots in the targets. Their prices fell to -5, and centring pushed the others against +5, where they no longer differed.

**Fix.** A layer that gets under half its target at a price below -4 is left out of the targets and of the centring, and stays at -5. This is decided afresh in every round, so it needs no state, and ends once phones begin to use the layer.

**Test.** `test_layers_on_which_phones_have_no_gradient_take_nothing_from_the_others` and `test_layers_that_phones_begin_to_use_are_filled_too`, in `tests/learning/test_steering.py`.

**Cost.** Targets are computed twice in such a round. When phones begin to use such layers, they crowd onto them until the prices follow.

**Tries and wrong guesses.** Leaving out only the layers that no phone trained would miss a tower that a few phones use.
