# The Java phone began again when its manifest had used every attempt

**Found by.** A reading of the example, while [its download of the manifest](check-in-waited-for-the-cdn.md) was being mended.

**How it showed.** With no server giving the manifest, the phone spent its 30 attempts, checked in again, and spent them again.

**Cause.** The download's retries run inside the check-in's, which took their failure for one server's.

**Fix.** That failure is a `GivenUp`, which ends the outer retries too (9ea5116).

**Test.** The last of `tests/trust/test_java.py`. It came later than the fix, and builds the phone with three attempts.

**Cost.** None.
