# A closed Java phone said to call again at once

**Found by.** A model testing the phones.

**How it showed.** After `cancel()` and `close()`, a call was `BAD_ARGUMENT` with a wait of 0.

**Cause.** The binding passed a null handle to the library.

**Fix.** It gives `CANCELLED` and the usual 15 minutes.

**Test.** The last test of `tests/phone/test_java.py`.

**Cost.** None.
