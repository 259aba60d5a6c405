# A release after a restore dropped the runnable model

**Found by** a model using the product for the first time.

**How it showed.** Releasing the restored number shipped no runnable model, so keyboards went back to their app's own.

**Cause.** The default came from the present release, which a loss withdraws.

**Fix.** With nothing released, it comes from the last release. The same weights get the same file, so that needs no PyTorch.

**Test.** `test_the_number_that_a_loss_gives_the_released_weights_ships_it_too` in `tests/operator/test_runnables.py`.

**Cost.** The first release after a loss reads the storage nodes, and stores the file a second time.
