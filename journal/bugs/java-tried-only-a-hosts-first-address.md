# Java tried only a host's first address

**Found by.** A model testing the project against the software around it.

**How it showed.** The first of two addresses dropped SYNs, and the turn was `unavailable` after a minute. By reading: OkHttp 5 tries both, but throws the first failure, which hid an unknown certificate on the second.

**Cause.** OkHttp 3 and 4 move on only when a connection fails, and its own time limits are off. `Exchange` did not look at suppressed exceptions.

**Fix.** `Addresses` starts from the next address after each unanswered request, with IPv4 and IPv6 in turns. A connect limit under 4 s would have shut out links on which the library stretches its own. `Exchange` also searches what is suppressed.

**Test.** `tests/phone/test_java.py`. OkHttp 5 itself was not run: the test throws an exception of its shape.

**Cost.** A dark address costs each `OkHttp` object one attempt of about 4 s.
