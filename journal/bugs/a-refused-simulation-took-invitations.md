# A refused `simulate --train` first took invitations

**Found by** a model using the product as a new operator would.

**How it showed.** On a model that is not the stand-in, the refusal came after about 35 s, and the round then waited for 37 phones that had been invited.

**Cause.** The model was checked by the first phone that downloaded it.

**Fix.** The command reads the stand-in's file of its shape before it starts any phone.

**Test.** `test_training_another_model_than_the_standin_is_refused_before_any_check_in`, in `tests/sim/test_fleet.py`.

**Cost.** None.
