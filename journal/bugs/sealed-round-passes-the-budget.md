# A sealed round passed the budget

**Found by.** A model testing the later fixes to key holders and budgets.

**How it showed.** A masked private round was sealed, and waited for a paused holder. `spent_at_least=8` was accepted. The round was then published, at an epsilon of 11.96 of 8, in 2 runs of 2.

**Cause.** The close judges an overrun only at the seal.

**Fix.** A declaration that leaves a sealed round no room is refused, with what to do. [The refusal for a round with receipts](a-declaration-dropped-the-open-rounds-receipts.md) covered that run, but not an empty round on loopback, which is paid for too. A change of privacy now also fails if the round is sealed or published between its read and its write.

**Test.** `test_a_declaration_is_refused_while_a_sealed_round_may_still_be_paid_for` in `tests/operator/test_one_account.py`. The race has no test.

**Cost.** Not measured.

**Tries and wrong guesses.** Withholding the round while the holders have certified no plan was weighed. Votes can be on their way when the command reads the ledger, so it cannot know that nothing will be opened.
