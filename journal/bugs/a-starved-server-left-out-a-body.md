# A starved server left out a body that had arrived

**Found by.** The audit's `cramped` drill, once.

**How it showed.** The kernel had the body 0.254 s before closing began. The answer was `round_closing`, 3.5 s later.

**Cause.** A close allows such a body `flush_s` of reading, there 0.5 s. That was measured on the clock, so a server that did not run used it up without reading a byte. A test shows this. That it was the cause in the one run is likely, and its logs cannot say.

**Fix.** A gap between two looks at the body counts for at most a quarter of `flush_s`.

**Test.** `tests/simulation/test_arrived.py::test_a_starved_server_does_not_take_its_own_absence_for_time_spent_reading`.

**Cost.** A close can wait four looks of a starved server.
