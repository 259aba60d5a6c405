# A model whose turns all failed took every phone from the others

**Found by.** A model reviewing the aggregator, which then showed it on real servers.

**How it showed.** 60 phones offered two models, and training on one gave NaN. The sound one published 7 versions in 20 s alone, and none in 40 s beside it.

**Cause.** A model that had invited a phone in its open round outranked every other, so that a retry would lead to the same model. A round with no updates never ends and keeps inviting, so it collected the fleet.

**Fix.** That claim lasts for `phone_s`, and at least 5 s. After that the model comes last among those with a place. The same case then published 4 versions in 20 s alone and 12 in 40 s beside the experiment, on a busy machine.
One model's failed read no longer fails a check-in that another could answer.

**Test.** `test_a_model_whose_turn_came_to_nothing_lets_the_phone_go_to_another` in `tests/aggregator/test_several_models.py`.

**Cost.** None was measured. The failing model still gets a phone that no other wants, since a phone that merely crashed may be the one that its round lacks.
