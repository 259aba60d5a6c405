# Phones believed any receipt

**Found by.** A model testing the clients.

**How it showed.** A proxy answered an upload with a receipt signed with zeros. `submit` returned it, and no server had seen the update.

**Cause.** The Python client compared only the digest, and `receipt` not even that. The Java phone took any JSON with status 200.

**Fix.** Both check the signature, by the key of the receipt's round, and that its round, maker, phone and digest are their own. The first three matter in a private round, whose statement has a blinded digest: an earlier round's receipt with the digest changed would pass. A bad receipt is asked for again, of each server.

The plain check would have broken one sound case. A round keeps the key that it opened with, so an app that pins the new `manifest_key` could not check the receipts of the round that was open at `keys replace`. `/v1/info` now has that key's `countersignature` of the keyring. Signing the receipt again was no way out, since every retry must get the same bytes.

**Test.** `test_only_a_receipt_that_is_signed_for_this_update_is_returned` and the three tests of replaced and pinned keys in `tests/client/test_answers.py`, and `test_java_takes_no_false_answer_for_its_update` in `tests/trust/test_java.py`.

**Cost.** One signature check for each receipt, on the phone. A client with no keyring yet asks `/v1/info`. Off loopback, `upload` now needs `root_key` or `manifest_key`, as downloads did. In a private round nothing ties the receipt to the bytes, only to the phone and round.

**Since.** The Java phone and its tests went in `5f68bad1`, when the phone library took its place.
