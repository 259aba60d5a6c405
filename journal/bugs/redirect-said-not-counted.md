# A refusal of the request passed for a refusal of the update

**Found by.** A model testing the clients.

**How it showed.** A front end lost a receipt and then answered 307. The client raised the final `bad_ticket` for a counted update.

**Cause.** aiohttp follows redirects, and drops `Authorization` when the origin changes.

**Fix.** No request with a credential follows a redirect, in the phone's client or the operator's.

Reading for the same mistake found three more. An address that has passed to another cluster says `bad_ticket`. So does a sound server if the ticket was spoiled on the way, and it says `conflict` if the digest was. Both phones now check that server's keyring and ask once more before they believe such an answer. The Java phone also turned any 4xx status with no reason, such as a proxy's 404, into a final `bad_request`, and threw a `Refusal` when it ran out of attempts. Both are now an `IOException`.

**Test.** The tests of redirects, of a spoiled request and of another cluster's refusal in `tests/client/test_answers.py`, and `test_java_takes_no_false_answer_for_its_update` in `tests/trust/test_java.py`.

**Cost.** Two more small requests before those four refusals. A redirect within one origin is no longer followed either.

**Since.** The Java phone and its tests went in `5f68bad1`, when the phone library took its place.
