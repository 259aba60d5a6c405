# The Java transport could outlast its limits, and `cancel()`

**Found by.** A model testing the phones. Another, testing against OkHttp, found the date too.

**How it showed.** With the date set back a day, a call with 2 s of patience still hung after 45 s, and ignored `cancel()`. With three silent name servers, a call ended 28 s after `cancel()`.

**Cause.** The library's thread sat inside OkHttp, and a `java.util.Timer` was to cancel the call. That timer goes by the date, and cancelling does not interrupt a look-up.

**Fix.** The roles are swapped. OkHttp runs on a thread of its own, and the library's thread waits on a `FutureTask`, which goes by `nanoTime`, and leaves when the library says so. A scheduled executor and a threaded `Dns`, as first suggested, would have been two mechanisms for one cause.

**Test.** The two tests of cancelling in `tests/phone/test_java.py`.

**Cost.** One thread a request, as before. An abandoned look-up keeps its thread until the resolver gives up.
