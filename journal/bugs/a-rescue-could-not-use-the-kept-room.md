# A rescue could not use the kept room

**Found by** a model trying to break [the rule for room](../room-for-versions.md), which caused it.

**How it showed.** Nodes had only their kept room left, and two ledger nodes of three were lost. `nodes declare-lost` failed, and blamed the clock. It left 35 manifests with ever higher numbers.

**Cause.** The rule named a rescue's manifest, but not its list of dropped receipts. That room was kept for the very round that the rescue drops. The command took the refusal for a passing fault, and each try chose a higher number, until that outran the clock.

**Fix.** The list may use the kept room. So may a declaration of spent privacy, which the finder saw had the same gap. A rescue that is refused for room stops at once, and says so.

**Test.** `test_a_rescue_and_a_declaration_of_spending_may_use_the_kept_room`, in `tests/storage/test_earmarks.py`. The early stop has no test of its own.

**Cost.** A declaration can take one block of a close's room.
