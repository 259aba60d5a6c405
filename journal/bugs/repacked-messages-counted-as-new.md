# Messages that an app packed in another order counted as new

**Found by.** A model testing masked rounds with an app's own batches.

**How it showed.** Two of three phones sent the same 14 short messages again. [Longer marks](used-marks-cut-words-out-of-new-text.md) then made that true of longer messages too.

**Cause.** Marks run across the ends of messages, which neither client can see in a batch.

**Fix.** A batch is also known by a hash of its sorted tokens, and by phrases of eight tokens. Those count only as far as one earlier turn had them, so common words do not add up over the turns.

**Test.** `tests/phone/test_used_text.py::test_messages_that_an_app_packs_in_another_order_are_not_new`.

**Cost.** Such apps keep twice the marks. Short messages that are mixed with new ones, or drawn from many turns, still pass. An app that gives texts has no such gap.
