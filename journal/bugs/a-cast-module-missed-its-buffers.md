# A module that was cast missed the buffers of later loads

**Found by.** A model testing the clients.

**How it showed.** An app made a `Trainer`, called `module.bfloat16()` and then `load`. A batch norm kept its old statistics, the outputs were 91% from the version's, and the update was counted.

**Cause.** The trainer kept the tensors that it had found at first. A cast keeps parameters and replaces buffers.

**Fix.** Each load looks buffers up again, in the submodule that held them. Binding the whole module again was shorter, but would follow a PEFT model to whichever adapter is then active.

**Test.** `tests/client/test_training_names.py::test_a_load_reaches_the_buffers_of_a_module_that_has_been_cast_since`.

**Cost.** None known.
