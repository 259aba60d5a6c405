# Correcting a first budget spent it

**Found by** a model trying to break the choice of privacy.

**How it showed.** An operator chose ε = 8 and corrected it to 1 before `resume`. `status` said "epsilon 1.31 of 1", and nobody was ever invited.

**Cause.** A round that opened under other terms is ended, and an ended private round was always paid for.

**Fix.** A round that has no receipts, before anyone has ever been invited, costs nothing.

**Test.** `tests/operator/test_corrected_choice.py`.

**Cost.** None.
