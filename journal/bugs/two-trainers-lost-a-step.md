# Two trainers in one process lost steps

**Found by.** A model following up leads.

**How it showed.** With reentrant checkpoints and two threads, 19 to 38 of 800 deltas were off by up to 26%, with no error.

**Cause.** The trainer found a checkpoint that cuts off its gradients by turning PyTorch's warning into an error. Warning filters belong to the process, and the other thread's `catch_warnings` took the filter away.

**Fix.** The function that gives the warning, `check_backward_validity`, is replaced by one that raises inside a trainer's forward pass, by a context variable, and otherwise calls the original. A lock would not have kept out other users of `catch_warnings`, and hooks on modules miss a checkpointed function that uses a parameter directly.

**Test.** `test_another_threads_warning_filters_cannot_hide_a_reentrant_checkpoint` in `tests/client/test_training.py`.

**Cost.** It depends on a name inside PyTorch. The test fails if that is no longer called.
