# A dropped bundle was asked for until the download failed

**Found by.** A model testing the clients.

**How it showed.** Behind a proxy that dropped the bundle before its headers, the client asked about 35 times and gave up, though every layer could be had by name.

**Cause.** Failures before the headers were retried like any other.

**Fix.** After as many such failures as there are servers, it fetches by name.

**Test.** `test_a_bundle_that_is_dropped_before_its_headers_comes_in_parts` in `tests/client/test_transfers.py`.

**Cost.** None.
