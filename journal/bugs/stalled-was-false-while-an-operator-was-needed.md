# `stalled` was false while the cluster waited for a command

- **Found by** a model using the product as an operator would.
- **How it showed.** After an `init` with no word on privacy, or a restore, the cluster paused itself and named the command that it waited for. `stalled` and
  its metric were false, and the pause silenced the other rules, so no alert about rounds could fire.
- **Cause.** `is_stalled` listed its own few causes, and never looked at the loss in the config.
- **Fix.** An unsettled loss or choice of privacy is a stall, and so is a cluster in which no maker has a key. The JSON of an outage has `stalled` too. A pause
  that an operator asked for is still none.
- **Test.** `test_a_round_that_waits_for_a_command_is_stalled`, in `tests/simulation/test_status.py`.
- **Cost.** None.
