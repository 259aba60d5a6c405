# A masked body's length told whether the phone had held-out text

**Found by** a model testing what masks hide.

**How it showed.** Three phones sent the same layer, with no score, with a score of tokens, and with one of words too. Their bodies had three lengths, which TLS does not hide.

**Cause.** A report adds its commitments and a share in each box to the envelope, and only for the parts that it has.

**Fix.** Both clients pad a body to the length that the round's fullest report would give it. They also give the recipe's steps as `examples`, in place of their number of batches.
The operator still reads which scores a phone has in the envelope. [The entry on what a server sees](../what-a-server-sees-of-a-turn.md#what-masks-alone-still-show) says why.

**Test.** `tests/masks/test_padding.py`, and `test_a_masked_turn_shows_only_whether_the_phone_could_train` for each client.

**Cost.** Up to 2,052 bytes an upload with nine holders. A bucket of phones with little text no longer weighs less for its examples.
