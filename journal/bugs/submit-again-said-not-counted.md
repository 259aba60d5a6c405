# `submit` gave a download's refusal as the update's

**Found by.** A model testing the clients.

**How it showed.** `submit`, called again from a new client after the base had passed retention, raised the final `not_found` for an update that was counted.

**Cause.** It needs the base's manifest to encode, and let that download's refusal out.

**Fix.** When the manifest cannot be had or believed, `submit` asks the upload's own route. If only the signature fails, as after `keys replace` with an expired token, it still makes the digest and finds the receipt, but sends nothing. With no manifest it asks under a digest of zeros: `stale` and `no_longer_known` hold for any bytes, and `conflict` means that the phone was counted, which it reports as `Unavailable`.

**Test.** The two tests of `submit` in `tests/client/test_answers.py`.

**Cost.** None.
