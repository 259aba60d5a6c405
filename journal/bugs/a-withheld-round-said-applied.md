# A withheld round was published as applied

**Found by.** A model that tried to break the fix for [declared spending](declared-spending-was-only-a-setting.md), which caused it. No release had it.

**How it showed.** A private round with Q receipts was withheld after a declaration. The weights stayed the same to the bit, and the signed manifest said `applied`.

**Cause.** `applied` was worked out from the count and the quorum. That covers a round withheld for being thin, but this one had enough phones.

**Fix.** The publisher marks no layer of a withheld round as applied, whatever the scheme.

**Test.** `tests/operator/test_one_account.py::test_a_round_withheld_with_enough_phones_is_not_published_as_applied`. It writes the declaration to the ledger, since `settings` [now refuses it](a-declaration-dropped-the-open-rounds-receipts.md).

**Cost.** Not measured.
