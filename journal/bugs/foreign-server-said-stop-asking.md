# Another cluster's aggregator said `no_longer_known` of a counted update

**Found by.** A model testing whether one caller or one fault can shut the others out.

**How it showed.** A look-up with an added model's ticket reached the wrong cluster, and got 410. The first model's ticket got `bad_ticket`.

**Cause.** Any scope that was not served passed for a deleted model. Its key has gone with it, so the ticket cannot be checked.

**Fix.** That answer needs a scope that the cluster lists, deleted or lost ones included, or a restore or rescue in the cluster's past. Anything else is `bad_ticket`.

**Test.** `test_a_ticket_of_a_model_that_the_cluster_never_had_is_not_called_forgotten` in `tests/aggregator/test_several_models.py`.

**Cost.** A cluster that was ever restored still says `no_longer_known` of such a ticket. It may have forgotten a whole model, so it cannot tell.
