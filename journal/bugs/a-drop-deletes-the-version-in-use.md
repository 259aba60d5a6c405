# Dropping older releases can delete the one in use (open)

**Found by.** A model testing the fixes to phones and budgets.

**How it showed.** Version 1 was released in float32 and then in 8 bits. An app that had fetched both, and used the first, named version 1 and lost its files.

**Cause.** The call names a version, which two releases can share.

**Fix.** None yet. It is in the README's known issues.

**Test.** `tests/known_issues/scripts/phone_faults/drop_deletes_the_version_in_use.py`.

**Cost.** None.
