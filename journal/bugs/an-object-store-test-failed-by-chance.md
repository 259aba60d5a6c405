# A test of the object store failed by chance

**Found by** CI, in one run of about six: `test_a_cut_download_is_tried_again_or_goes_on_at_the_next_run` could not make its first backup, before any link was cut. SeaweedFS had answered one `PUT` twice with "internal error".

**Cause.** SeaweedFS 4.18 sometimes closes a gRPC connection of its own while other writes are using it, and fails those writes. We started 18 fresh servers on one core, and sent each four writes at a time. Two of them failed one write each, within a second of their start, and logged `assign volume: ... the client connection is closing`.
A store may do that, which is why a backup tries each request five times. But the tests had cut that to two, to save the waits after a link that is cut for good.

Our first guesses were wrong. The server had not run out of volumes, and freezing it for 7, 12 and 25 s failed no write.

**Fix.** The tests use the product's five attempts, and their own client tries again too. Every assertion is as it was.

The failures came just after a server's start, so the fixture also waits until 64 writes, eight at a time, succeed with no retry. On one core, 40 writes with no retry then failed on none of seven fresh servers, and on one of seven without that wait. That is too few to prove it, and the fault itself is the store's.

**Cost.** Each cut for good takes about 7 s longer.
