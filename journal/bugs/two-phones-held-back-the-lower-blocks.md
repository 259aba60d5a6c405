# Two cheap phones held back every lower block

**Found by.** A model testing learning, with a small network on real servers.

**How it showed.** Two new makers each tried one cheap phone, once. Forty rounds later the lower blocks had 0.015 of the top block's rate.

**Cause.** A maker with one phone had a whole vote on reach. The share became a half, and its sixth power is a 64th.

**Fix.** A whole vote needs 20 recent phones and 2% of all, and the trimmed mean is taken over parts of votes. The same case now has 1.10 of the top block's rate.

**Other ways.** A vote in proportion to phones up to a tenth of all would let a maker with 90% of them hold blocks back alone. A sharp least number would make rates jump as a maker crossed it. Neither was run.

**Cost.** Not measured apart from [the paired runs](../measured-units.md#cost).

**Test.** `test_one_cheap_phone_each_of_two_new_makers_holds_no_block_back`, in `tests/learning/test_changes.py`.
