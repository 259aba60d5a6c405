# The audit would have missed a leak in scores

**Found by.** A model that read the checks for weak limits.

**How it showed.** The `budgets` drill read one phone's cost as 135% of what a turn pays, under a limit of 150%.

**Cause.** It took means and a cut count for Gaussians. Its reading hardly followed the noise.

**Fix.** It recovers the noise of each sum from the points, and the limit is 125%. On 200 drawn runs, with sound noise and with noise for 1.5 and 2 times the cost, the old check read 106%, 119% and 156%, and failed 0%, 5% and 57% of them. The new one reads 98%, 135% and 178%, and fails 0%, 77% and 100%. One real run read 107%.

**Test.** The drill must now notice a record with 0.6 of the noise, where it was a quarter.

**Cost.** None.

**Tries and wrong guesses.** None.
