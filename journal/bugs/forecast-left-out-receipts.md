# The forecast of a full disk left out receipts

- **Found by** a model using the product as an operator would.
- **How it showed.** With two versions kept, receipts would have filled the disk in 14 hours, and there was no forecast.
- **Cause.** Receipts were left out because old ones go as new ones come, which is so only once `receipt_days` have passed.
- **Fix.** Each version's receipts, scores and manifest are counted, for as many rounds as are still to be added before the first expire. The time is found by
  bisection on the sum of both kinds of growth.
- **Test.** `test_the_forecast_counts_receipts_until_they_expire`, in `tests/simulation/test_status.py`.
- **Cost.** A status reads every version's entry once a round under any retention, as it did only under `--versions`. The learning state is still left out.
