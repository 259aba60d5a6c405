# After a restore or a rescue, the new keyring vouched for a withdrawn key

**Found by** a model testing the operator's tools, as a lead. It was then shown on real processes.

**How it showed.** A key was replaced in round 2, and a backup or a disk from before that came back. After the manual's `keys replace`, the root vouched for the old key in rounds 3 and 4 and in the first new round, so its thief could sign receipts for them. A restore of an older backup also let `resume` and `keys endorse --never-leaked` take a key that a newer backup listed as replaced, and a second rescue forgot what the first had seen.

**Cause.** A retired key was good up to the open round, whose number had jumped over everything that was lost.

**Fix.** A key that came back is good only up to the last round that a disk or a backup shows to be its own. The new key takes the rounds after that. A restore looks for the key among those that the folder's backups have retired, the finding outlasts a second loss, and `endorse` heeds it as `resume` does.

**Test.** `test_a_key_that_was_withdrawn_in_the_lost_rounds_is_vouched_for_no_further` in `tests/simulation/test_backups.py`. The next test there keeps the key for the rounds that it did sign.

**Cost.** A true receipt of a round that was lost checks only under the keyring of its day. Such a round has no record to check it against.

**Tries and wrong guesses.** Always ending the key at the old ledger's open round is simpler, but after a plain rescue a retry would get its receipt with another signature. The first fix still went too far in three cases, which `tests/simulation/test_long_recovery.py` found: the newest backup was of another line of history, the backup was taken before `resume`, and an earlier rescue had signed the versions anew. A second lead, that a version which a lost `revert` made has no verdicts, did not show in four cases on real processes: [verdicts go by weights](verdict-filed-by-number.md), and a rescue reads those from each manifest.

A model that tried to break the fix found that it took two losses for one if the second disk was from the first round after `resume`, and so disowned kept receipts. Losses are now joined when they happen, and only while the first is unpaid. It also ran `resume` before `keys replace`. The old key was then good up to that later change, lost rounds included, because the bound came from the loss, which `resume` deletes. The secrets keep the lost runs, so each now leaves a gap in `earlier_keys`, beyond its last kept version. `test_a_key_that_is_replaced_only_after_resume_is_not_vouched_for_in_the_lost_rounds` shows that. The simulated operator of `test_long_recovery.py` now dates a change of budget by the highest version, since a rescue's own number can be lower until `resume`.
