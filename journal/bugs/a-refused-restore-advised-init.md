# A refused restore advised init

**Found by** a model using the product for the first time.

**How it showed.** `restore` on a cluster with a model said that `init --name` adds another.

**Cause.** Both commands shared one text.

**Fix.** A restore says that it needs empty nodes.

**Test.** The last test in `tests/operator/test_whose_word.py`.

**Cost.** None.
