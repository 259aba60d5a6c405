# Failed scratch disks on every aggregator took them all from the balancer

**Found by.** It was left by [the fix for invitations](failed-scratch-everywhere-stopped-invitations.md).

**How it showed.** Every `/readyz` was 503, so a balancer would also have cut off downloads, receipts, prompt uploads and the operator. None of those needs the disk.

**Cause.** Check-ins asked whether another server was well before they sent a phone to it, and `/readyz` did not.

**Fix.** Both ask. If none is, `/readyz` is 200 and names the disk under `failing`. `status` still says that an operator is needed.

**Test.** `tests/simulation/test_planted_errors.py`: `test_failed_scratch_disks_do_not_take_the_last_server_from_a_balancer`. The scratch case of `tests/operator/test_stalls.py` has one aggregator, and now requires 200 of it.

**Cost.** A monitor that reads only the status of `/readyz` misses the last disk's failure.

**What is left.** A disk that *stalls* makes its aggregator unready even then, since the manual has promised that since 0.2.0.
