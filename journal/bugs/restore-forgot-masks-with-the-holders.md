# A restore from before the holders had seats went on without masks

**Found by** a model reading the code, and shown on real processes by a model testing secrecy.

**How it showed.** `resume` exited with 0, and an app that does not require masks sent its update in the clear.

**Cause.** `resume` asked only if the restored ledger had seats.

**Fix.** It also asks if a manifest had masks, or the operator's settings list holders.

**Test.** `test_resume_asks_about_masks_if_only_the_operators_settings_know_the_holders` in `tests/operator/test_coming_back.py`.

**Cost.** If the holders were seated only by command, and no backup followed, nothing that survives knows of them. Only apps that require masks are safe then.

**Tries and wrong guesses.** Always asking would close that too. It would make every operator who never had masks pass `--without-masks`, until the flag meant nothing.
