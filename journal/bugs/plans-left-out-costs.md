# Plans left out a tied head and a private round's layers

**Found by.** A model testing the clients.

**How it showed.** With a trained head that is the embedding too, training held 5.5 MB where the plan said 2.79. In a private round, it used 1.69 times the battery.

**Cause.** The plan took the head for the top, though its gradient goes back through every block. And `plan_for` ignored `private_layers`, which `follow` trains whatever the profile.

**Fix.** `measure` notes the lowest block that runs after each layer's parameters, and the plan counts from there. The top layer is in every reach, so that alone would have shut small phones out under a recipe without `recompute`. A plan therefore recomputes if nothing else fits. In a private round it is for the named layers, or raises with the profile to use next time.

**Test.** `test_a_plan_holds_when_the_head_is_the_embedding_too`, `test_a_private_rounds_plan_is_for_the_layers_that_it_names` in `tests/client/test_training.py`.

**Cost.** None.
