# A round gave receipts after its keys were gone

**Found by** a model testing masked rounds under faults.

**How it showed.** Five of nine holders moved to empty disks in a pause. All were then ready, 20 phones got receipts, and all were dropped as `no_key`.

**Cause.** Nothing looked at the holders between the terms and the close.

**Fix.** A greeting lists the holder's box keys, and the leader greets all of them every few seconds: `aggregator/masking/watch.py`. Its beat names the makers' keys that too few could open, and no aggregator invites or counts their phones. An empty round ends.

**Test.** `test_an_empty_round_whose_keys_are_gone_ends_before_it_counts_anybody` in `tests/simulation/test_holder_faults.py`. The next test has a round with receipts.

**Cost.** One small call to each holder every 4 s for each masked model, or at each poll of one that dozes. Not measured. Receipts are still given until the next look.

**Tries and wrong guesses.** The first fix also ended an empty round at its deadline once any holder had lost its key, to get the full margin back. The chaos run that wipes four of nine then failed in one run of two: a round was ended that nobody had asked to end, and that could still be opened. A minority's loss now ends nothing.
