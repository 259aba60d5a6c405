# A thin round spent the budget

**Found by.** A model following the manual as a first customer.

**How it showed.** With the manual's `init` line, 24 phones came by the deadline. The round published at ε = 1.31 of 8, with no warning. An empty round that an operator ended cost the same.

**Cause.** The guard against useless budgets judged `goal`, and the close knew only Q, which was 20. The account advanced with every version, whether or not it released anything.

**Fix.** The guard applies to the phones counted, and a round that releases nothing costs nothing. [The entry](../useless-budgets.md#the-phones-counted) has each case and the choices.

**Test.** `tests/simulation/test_thin_rounds.py`.

**Cost.** A small fleet gets fewer versions. A withheld round's updates are counted and never applied, as those of a layer below Q are.
