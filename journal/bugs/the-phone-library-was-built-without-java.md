# The phone library was built without its Java calls, in silence

**Found by.** A model mending the phone library, on a newly installed machine.

**How it showed.** `javac` was on the path and the build passed. Every Java call then raised `UnsatisfiedLinkError`.

**Cause.** CMake 3.25 does not look in the folder of OpenJDK 17, unless Debian's `default-java` links to it. The build took that for a machine without Java.

**Fix.** Without `JAVA_HOME`, it looks beside `javac`, and warns if the header is not there.

**Test.** `tests/phone/test_masks.py`, whose Java case failed on that machine.

**Cost.** None.
