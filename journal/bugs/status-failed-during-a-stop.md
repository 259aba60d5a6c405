# With key holders, `status` failed during a clean stop

**Found by.** A model testing whether one caller or one fault can shut the others out.

**How it showed.** In eight stops, 48 requests heard that the server had failed, each with `Session is closed` in the log.

**Cause.** The holders' session was closed while requests were under way.

**Fix.** Every model's is closed after the last request. No request then failed.

**Test.** The last test of `tests/aggregator/test_containment.py`.

**Cost.** Not measured.
