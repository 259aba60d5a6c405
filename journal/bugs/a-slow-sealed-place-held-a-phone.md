# A slow sealed place held a phone

**Found by.** It was known from reading. A model testing the phones showed it.

**How it showed.** At 5 kB a second, both clients still waited after 100 s, though `files_url` was fast.

**Cause.** The only floor was 16 KiB in each idle time, and anyone on the way can slow plain HTTP.

**Fix.** A sealed place must bring 128 KiB in that time, which is 32 KiB a second at first. Below that the phone goes on at `files_url`, from the byte that it has reached. Racing the two would cost every slow phone a second connection.

**Test.** `tests/phone/test_bad_links.py::test_both_clients_leave_a_slow_sealed_place`.

**Cost.** Phones whose own link is that slow use `files_url`, with its TLS. Just above the floor, 37 MB take 19 minutes. `files_url` [got the same floor later](a-slow-cdn-held-a-phone.md).
