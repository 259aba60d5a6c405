# With a tiny `phone_s`, a round that had been cut never grew back

**Found by.** A model stressing the servers noted it from the code. The model of admission then showed it.

**How it showed.** With `phone_s=0`, rounds of 1,000 stayed at about 200 phones after a jammed cache had recovered.

**Cause.** The aim grows by the square of `phone_s` over twice the trip, which was nothing.

**Fix.** That rule takes `phone_s` as at least a quarter of the deadline, which changes nothing under the defaults.

**Test.** `tests/simulation/test_capacity.py`: `test_rounds_that_were_cut_grow_back_whatever_phone_s_says`.

**Cost.** None.
