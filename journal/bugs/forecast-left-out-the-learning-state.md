# The forecast of full disks left out the learning state

**Found by.** The model that added receipts to the forecast.

**How it showed.** By reading. Each version keeps a file of clips, prices and rates, which the forecast did not count.

**Cause.** It summed only the layers' files.

**Fix.** The file counts with the weights, since retention deletes them together.

**Test.** `test_the_forecast_counts_every_file_that_goes_with_the_weights` in `tests/simulation/test_status.py`.

**Cost.** None.
