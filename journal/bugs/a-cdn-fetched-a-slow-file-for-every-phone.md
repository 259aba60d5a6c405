# The CDN fetched a slow file once for every phone

**Found by.** A model reading nginx's manual against the shipped settings.

**How it showed.** With 24 Mbit/s between the aggregators and nginx, 16 phones asked for one file of 25 MB within 8 s. The link carried it about eight times.

**Cause.** nginx makes later requests wait for the first fetch, but by default only for 5 s. Then each goes to the origin, and they slow each other.

**Fix.** nginx fetches and caches in slices of 1 MB, over kept connections, and waits longer. One run of each, with real nginx and two aggregators on two cores:

| Settings | The link carried | The last phone had the file after |
|---|---|---|
| As shipped in 0.6.0 | 197 MB | 66 s |
| Longer waits alone | 51 MB | 17 s |
| Slices alone | 25 MB | 9 s |
| Both | 25 MB | 9 s |

Longer waits alone still moved the model twice. Our reading is that a waiting phone gets no byte until the whole file is cached, gives the bundle up after 8 s, and asks for its layers.
Slices alone are enough here. The longer waits are for a slice that takes over 5 s, as when many files share a slow link.

**Test.** `test_phones_share_one_slow_fetch_of_the_cdn_and_get_bytes_before_it_ends` in `tests/client/test_balancer.py`. It fails with the old settings, and with slices alone.

**Cost.** A first fetch takes one round trip to the origin for each megabyte, so 50 ms limits it to 20 MB/s a file. That is computed, and was not measured. nginx needs its slice module, which Debian's build has.

**Not chosen.** A small default for `cdn_file_mb` would serve any CDN. But it turns bundles off, and makes every phone send many more requests.
