# A second maker's arrival made idle servers say `overloaded`

**Found by.** Two models noted it from the code, and a third showed it.

**How it showed.** One maker had 90 of 200 phones counted with no limit. When another came, whole bodies were read and refused as `overloaded`.

**Cause.** Seats that were used without a limit were never asked for. Requests then grew a small block at a time, and ten tries did not cover them.

**Fix.** A request starts from the seats that are used.

**Test.** `tests/simulation/test_seats.py`: `test_seats_that_were_used_without_a_limit_do_not_overload_a_server_when_one_begins`.

**Cost.** None.
