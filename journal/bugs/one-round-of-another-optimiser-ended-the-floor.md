# One round of another optimiser ended the floor

**Found by.** A model testing learning, with a small network on real servers.

**How it showed.** After one round of Adam, or one private round, the next 140 gained half as much as a twin's.

**Cause.** Any change of optimiser dropped every pace. A search on a trained model only slows down, so the new anchors were low for good.

**Fix.** The learning state keeps each optimiser's paces while another is in use. A pace that is taken up again starts a new trace, since the stored one is the other optimiser's. Adam's variance may have begun again too, so its rate makes up for that bias.

**Cost.** Up to three more paces a layer in the learning state.

**Test.** `test_an_optimiser_takes_up_its_rates_again_even_under_another_recipe`, in `tests/learning/test_changes.py`.
