# Parity was never checked before a receipt

**Found by.** A model reading the erasure code.

**How it showed.** It has not been seen to happen. With a fault planted in the encoder, a write succeeded, since a piece's hash is taken from its wrong bytes. That would show only once a minority was lost.

**Cause.** Readers prefer the plain pieces, and nothing else reads parity.

**Fix.** The code is linear. So each row is folded by XOR to 488 bytes, and the short parity is worked out again from the definition, in NumPy and with tables of its own. A write whose parity differs fails. Two equal errors a multiple of 488 bytes apart cancel.

**Test.** In `tests/storage/test_coding.py`: `test_wrong_parity_is_never_given_a_name`.

**Cost.** It is on the path of every commit. Cutting 30 MB took these core-milliseconds, as medians of 15 on a busy machine: 6.8 before and 10.0 after for 3 nodes, 6.8 and 14.5 for 5, and 20.5 and 27.9 for 15.

**Tries and wrong guesses.** Decoding the blob again was not tried. It would use the same library, and check only *k* of the pieces.
