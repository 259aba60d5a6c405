# A command reached a later model of its name

**Found by.** A model testing shipping and several models. Another, delaying commands, found the same.

**How it showed.** `settings --set privacy=off`, 2.3 s late, switched off the budget of a new model. A yes to deleting one version deleted six of a new model.

**Cause.** Every request named the model by its name.

**Fix.** A command learns the model's id with its mark, and sends that. So do a maker's `channel`, `kit` and `evaluate`.

**Test.** `test_a_command_never_reaches_a_later_model_of_its_name` in `tests/operator/test_overtaken.py`.

**Cost.** `evaluate` now ends when its model is deleted, and must be started again for the next one.

**Tries and wrong guesses.** None.
