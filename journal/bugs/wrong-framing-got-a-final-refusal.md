# A wrongly framed request got a final refusal for a sound update

**Found by.** Two models, testing the core and the clients.

**How it showed.** A `PATCH` that sent the whole body again was `too_large`, and the same bytes then got a receipt. A counted update that was sent again in chunks was `bad_request`.

**Cause.** The request's offset and length were judged as if they were the update's, and before any look-up.

**Fix.** A resumed upload that would be too long is `offset_mismatch`. Every such refusal looks for the receipt first.

**Test.** `tests/aggregator/test_transfers.py`: `test_a_request_that_is_framed_wrongly_gets_no_final_word_on_a_sound_update`.

**Cost.** None.
