# `keys replace-all` drops an upload that was in flight, unasked (open)

**Found by.** A model testing the fixes to phones and budgets.

**How it showed.** The command asked nothing. A phone whose upload was in flight got a receipt, and its layers were below Q.

**Cause.** The question is about the commits of that moment, and the close then takes in the uploads that had arrived.

**Fix.** None yet. It is in the README's known issues.

**Test.** `tests/known_issues/scripts/operator/replace_all_drops_late_uploads.py`.

**Cost.** None.
