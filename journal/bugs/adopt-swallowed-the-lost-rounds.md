# An `adopt` before `resume` swallowed the lost rounds

**Found by.** A model testing recovery.

**How it showed.** Two models had spent ε = 7.05. After a restore that lacked seven rounds came `adopt`, and then a true `resume --last-version`. The account said 5.71, against 7.66 in the other order.

**Cause.** `resume` prices the lost rounds from the backup's account, and the close takes the larger of that total and the present one. The adopted part was in only one of them, so it stood in for the lost rounds.

**Fix.** `adopt` is refused until the version that pays for a loss is published, and says which `resume` to run.
Settling the parts one by one would give the right sum. But `adopt` must also judge whether the sum fits the budget, and before `resume` nobody knows it.

**Test.** `tests/operator/test_one_account.py::test_adopt_waits_until_lost_rounds_are_paid_for`.

**Cost.** The two commands have one order.
