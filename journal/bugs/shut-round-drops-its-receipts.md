# A shut round drops its receipts (open)

**Found by.** A model testing the later fixes to key holders and budgets.

**How it shows.** A round had 12 receipts when two holders of three raised `least_phones` to 15. At the deadline it dropped all 12 as `no_key`, in 2 runs of 2. Release 0.5.0 waits, and applies them once the setting is put back.

**Cause.** Since [a fix](holders-raised-least-phones-and-stranded-a-round.md), holders vote and then withhold, and `closing/rules.py` does not wait for counted phones whose keys are shut.

**How bad.** Acknowledged updates are lost, where there was only a wait.

**Fix.** None yet. Untried: hold such a round until `end-round`.

**Test.** `tests/known_issues/scripts/masked_sums/shut_round_drops_its_receipts.py`, an expected failure.
