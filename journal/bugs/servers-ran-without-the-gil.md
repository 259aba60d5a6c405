# Servers ran with Python's GIL forced off

**Found by.** A model that read the manual's limits against the promises. `experiments/shared_views.py` shows the race. No corrupt round was seen.

**How it showed.** Under `PYTHON_GIL=0` on a free-threaded Python, a server started without a word. There [CPython miscounts a buffer's views](../one-machine.md#free-threaded-python-corrupts-our-buffers), so the pool can lend memory that a sum still uses.

**Cause.** The manual warned of it, and nothing checked.

**Fix.** Every command ends at once if `sys.flags.gil` is 0. On free-threaded 3.14.7 that flag was 0 under `PYTHON_GIL=0` and under `-X gil=0`, and `None` with neither. Asking whether the GIL is on would be wrong at that moment: such a Python turns it on only when it imports our first C module.

**Test.** `tests/test_interpreter.py`, with a stand-in for the flags. No test runs a free-threaded Python.

**Cost.** None. A program that imports the package, and does not use the command, is not checked.
