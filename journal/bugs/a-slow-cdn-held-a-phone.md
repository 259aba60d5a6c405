# A slow CDN held a phone

**Found by.** It was left over from [the slow sealed place](a-slow-sealed-place-held-a-phone.md).

**How it showed.** At 16 KiB a second from `files_url`, neither client ever asked the aggregators, which had the same files.

**Cause.** `files_url` was taken for the last place to go, so it had the lowest floor.

**Fix.** It has the sealed place's floor. Below that, the phone goes on at the aggregators, from the byte that it has reached. If they are as slow, or pass no files, it goes back to the CDN with the low floor, for the rest of that turn or release. So a phone whose own link is slow still finishes.

**Test.** `tests/phone/test_bad_links.py::test_both_clients_leave_a_slow_cdn_unless_the_servers_do_no_better`.

**Cost.** A slow phone opens two more connections, and takes a few seconds' worth of bytes from an aggregator. A CDN that crawls for everyone sends its load to the aggregators. One that sends nothing does not, as before.
