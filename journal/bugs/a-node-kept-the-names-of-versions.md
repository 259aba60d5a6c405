# A storage node kept the names of versions for good

**Found by.** A model looking for what grows in a soak.

**How it showed.** On Python 3.12.1 a node kept two strings for each round.

**Cause.** `pathlib` interns every part of a path, and that Python never frees interned strings.

**Fix.** The two calls in `storage/node/disk.py` that used `pathlib` use plain strings.

**Test.** `tests/storage/test_names_are_freed.py`.

**Cost.** None.
