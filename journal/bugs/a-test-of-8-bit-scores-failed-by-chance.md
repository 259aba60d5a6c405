# A test of 8-bit scores failed by chance

**Found by** a run of `make test-phone-arm64`.

**How it showed.** `test_it_scores_one_side_in_8_bits_and_the_other_as_released` wants the phone's score five times nearer to the loss of the right weights than to that of the other precision. The two distances were 0.6 and 1.8 millionths.

**Cause.** The test was wrong. Its first phone drew layers and text at random, so the two precisions' losses differed by a random amount: 0.00005 to 0.0003 in six more runs, and 0.000008 to 0.0002 in six with fixed text. A score has seven digits, so a smaller gap cannot be told.

**Fix.** That phone now trains every layer on fixed text. The gap was then 0.000273 in six runs of six. The assertion is unchanged.

**Test.** The same one.

**Cost.** None.
