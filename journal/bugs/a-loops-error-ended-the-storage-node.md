# A loop's error ended the storage node

**Found by.** A model testing under stress.

**How it showed.** With a limit of 1,024 files and 1,100 idle connections, the scrub's listing failed, and the node exited.

**Cause.** Any loop's error ended all of them. The cap of 4,096 connections ignored the process's limit.

**Fix.** The loops run under the supervisor, which starts one again and shows its error in `/readyz`. Connections that have a thread are capped at a quarter of the limit on files.

**Test.** In `tests/storage/test_holding.py`: `test_a_loop_that_fails_is_shown_and_started_again`.

**Cost.** A node is not ready for 15 s after a loop's error. Under a limit of 1,024 files it serves 256 connections.
